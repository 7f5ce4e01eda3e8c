#!/usr/bin/env python3
"""Compares the relay CPU per caller-second of several builds, which may have different wire versions.

Each program plays the same two-relay calls in its own lab, all at once. The measured relays have a core each, and
change cores ten times a second, so a busy machine slows all alike.
"""

import argparse
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from cluster_runner import ClusterRunner, RunMeasurement
from process_usage import find_relays
from scenario_text import LAYERS, format_calls, format_chain

MEASURED_RELAY = "a-0"
ROTATION_INTERVAL_S = 0.1
RATE_COUNTERS = ["passes", "received_messages", "received_datagrams", "sent_messages", "sent_datagrams", "sent_bytes"]


def find_measured_relays() -> list[int]:
    lab_pids = [int(pid) for file in Path("/proc/self/task").glob("*/children") for pid in file.read_text().split()]
    return sorted(relay.pid for pid in lab_pids for relay in find_relays(pid) if relay.name == MEASURED_RELAY)


def pin_process(pid: int, core: int) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), [core])


def summarize_run(run: RunMeasurement) -> dict[str, object]:
    relay = run.relays[MEASURED_RELAY]
    return {"cpu_us_per_caller_second": round(1e6 * relay.get_cores() / relay.get_caller_count()),
            "worst_layer_percent": round(min(run.report[layer]["on_time_percent"]
                                             for layer in LAYERS if run.report[layer]["offered"]), 2),
            "audio_latency_p50_ms": run.report["audio"]["latency_p50_ms"], "valid": run.report["valid"],
            **{name: round(relay.get_rate(name) / relay.get_caller_count(), 1) for name in RATE_COUNTERS}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs="+", help="the first is the reference")
    parser.add_argument("--calls", type=int, default=120)
    parser.add_argument("--audio-only", action="store_true")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    relay_cores, lab_cores = cores[:len(arguments.programs)], cores[len(arguments.programs):]
    if not lab_cores:
        parser.error(f"{len(arguments.programs)} programs need more than {len(cores)} cores")
    os.sched_setaffinity(0, lab_cores)
    scenario = format_chain("ab") + format_calls(arguments.calls, "a", "b", has_video=not arguments.audio_only)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(relay_cores)) as executor:
        futures = [executor.submit(ClusterRunner(program.resolve(), Path(directory), arguments.seconds,
                                                 arguments.seed).measure_run, str(index), scenario)
                   for index, program in enumerate(arguments.programs)]
        pids: list[int] = []
        while not any(future.done() for future in futures):
            time.sleep(ROTATION_INTERVAL_S)
            relay_cores.append(relay_cores.pop(0))
            # Processes start and end meanwhile.
            with suppress(OSError):
                pids = pids if len(pids) == len(futures) else find_measured_relays()
                for pid, core in zip(pids, relay_cores):
                    pin_process(pid, core)
        runs = [future.result() for future in futures]
    for program, run in zip(arguments.programs, runs):
        ratio = run.relays[MEASURED_RELAY].get_cores() / runs[0].relays[MEASURED_RELAY].get_cores()
        print(json.dumps({"program": str(program), "cpu_ratio": round(ratio, 3)} | summarize_run(run)))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Plays one load on one relay process, the hub, and prints its cost and quality as JSON."""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from dataclasses import asdict, dataclass, fields
from pathlib import Path
from typing import Any

from load_plan import Load, write_run_files

MIN_ON_TIME_PERCENT = 99.5
# A driver that runs later than this offers its load in bursts, and the run says little about the hub.
MAX_DRIVER_LATENESS_MS = 20
START_TIMEOUT_S = 30
RATE_COUNTERS = ["passes", "received_messages", "received_datagrams", "sent_messages", "sent_datagrams", "sent_bytes"]
EVENT_COUNTERS = ["stalls", "receive_drops", "send_drops", "shed_packets", "expired_packets", "detoured_packets",
                  "policed_packets", "lane_moves"]


@dataclass
class HubSample:
    time_s: float
    # By the name of the thread.
    cpu_seconds: dict[str, float]
    status: Any

    def get_count(self, name: str) -> int:
        return int(self.status["counters"].get(name, sum(worker.get(name, 0) for worker in self.status["workers"])))


def fetch_status(load: Load) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{load.get_admin_address()}/status", timeout=START_TIMEOUT_S) as response:
        return json.load(response)


def take_sample(load: Load, pid: int) -> HubSample:
    status = fetch_status(load)
    cpu_seconds: dict[str, float] = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        name = (task / "comm").read_text().strip()
        cpu_seconds[name] = cpu_seconds.get(name, 0) + int((task / "schedstat").read_text().split()[0]) / 1e9
    return HubSample(time.monotonic(), cpu_seconds, status)


def wait_for_trunks(load: Load, processes: list["subprocess.Popen[str]"], log_file: Path) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    state = "no status"
    while time.monotonic() < deadline and all(process.poll() is None for process in processes):
        time.sleep(0.2)
        try:
            status = fetch_status(load)
        except OSError as error:
            state = f"no status: {error}"
            continue
        trunk_count = sum(link["usable"] for link in status["links"])
        if status["ready"] and trunk_count == load.leaves:
            return
        state = f"ready: {status['ready']}, {trunk_count} of {len(status['links'])} trunks usable"
    raise RuntimeError(f"the hub did not get its {load.leaves} trunks ({state}; exit codes of the hub and the leaves: "
                       f"{[process.poll() for process in processes]}):\n{log_file.read_text()}")


def summarize_hub(load: Load, first: HubSample, last: HubSample) -> dict[str, Any]:
    interval_s = last.time_s - first.time_s
    cores = {name: (value - first.cpu_seconds.get(name, 0)) / interval_s for name, value in last.cpu_seconds.items()}
    worker_cores = [cores[f"worker-{index}"] for index in range(load.workers)]
    caller_count = load.callers // 2 * 2 + load.sdk_calls
    counts = {name: last.get_count(name) - first.get_count(name) for name in RATE_COUNTERS + EVENT_COUNTERS}
    return {"attached_callers": last.status["primary_callers"], "tls_streams": last.status["tls_streams"],
            "cpu_us_per_caller_second": round(1e6 * sum(cores.values()) / caller_count),
            "load_percent": round(100 * statistics.mean(worker_cores), 2),
            "busiest_worker_ratio": round(max(worker_cores) / statistics.mean(worker_cores), 3),
            "worker_cores": [round(value, 3) for value in worker_cores],
            "per_caller_second": {name: round(counts[name] / interval_s / caller_count, 1) for name in RATE_COUNTERS},
            "events": {name: counts[name] for name in EVENT_COUNTERS if counts[name]}}


def measure_load(build_directory: Path, load: Load) -> dict[str, Any]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_run_files(load, directory)
        log = stack.enter_context((directory / "log").open("w"))

        def start_process(*command: object) -> "subprocess.Popen[str]":
            process = stack.enter_context(subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, command)],
                                                           stdout=subprocess.PIPE, stderr=log, text=True))
            stack.callback(process.kill)
            return process

        def start_driver(role: str) -> "subprocess.Popen[str]":
            return start_process(build_directory / "bench/rated_load/rated_load_driver", role, directory / "plan.json")

        hub = start_process(build_directory / "wovenline", "relay", "--config", directory / "hub.toml")
        wait_for_trunks(load, [hub, start_driver("leaves")], directory / "log")
        drivers = {role: start_driver(role) for role in ["light", "sdk"]}
        time.sleep(load.get_warmup_seconds())
        first = take_sample(load, hub.pid)
        time.sleep(load.seconds)
        run = summarize_hub(load, first, take_sample(load, hub.pid))
        for role, driver in drivers.items():
            output = driver.communicate()[0]
            if driver.returncode != 0:
                raise RuntimeError(f"the {role} driver failed:\n{(directory / 'log').read_text()}")
            run[role] = json.loads(output)
    # Relays may send a light caller second copies, which an SDK removes.
    is_correct = run["light"]["invalid_packets"] + run["sdk"]["invalid_packets"] + run["sdk"]["duplicates"] == 0
    percentages = [*run["light"]["on_time_percent"].values(), *run["sdk"]["on_time_percent"].values()]
    is_valid = run["light"]["receive_drops"] == 0 and (run["light"]["lateness_p99_ms"] or 0) <= MAX_DRIVER_LATENESS_MS
    return {"load": asdict(load), "valid": is_valid, "correct": is_correct,
            "keeps_quality": is_correct and min(percentages, default=0) >= MIN_ON_TIME_PERCENT} | run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--write-only", type=Path, metavar="DIRECTORY",
                        help="only write the run's files there, for starting its programs on several machines")
    for item in fields(Load):
        parser.add_argument("--" + item.name.replace("_", "-"), type=type(item.default), default=item.default,
                            help=item.metadata.get("help", "see docs/performance.md"))
    arguments = parser.parse_args()
    load = Load(**{item.name: getattr(arguments, item.name) for item in fields(Load)})
    if load.callers < 2 or load.workers < 1 or load.seconds <= 0:
        parser.error("--callers must be at least 2, --workers at least 1, and --seconds positive")
    if arguments.write_only:
        arguments.write_only.mkdir(parents=True, exist_ok=True)
        write_run_files(load, arguments.write_only)
    else:
        print(json.dumps(measure_load(arguments.build_directory.resolve(), load)))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Checks that a mesh recovers after all of its relays stall once for 1 s.

Usage: metastable_collapse.py WOVENLINE_BINARY [--calls N] [--seed N]

40 relays share the last core of this process's affinity mask, which needs at least 4 cores. The link emulator, the load
generator and the control node get the other cores, so they stay on time. The relays carry a constant number of audio
calls, get SIGSTOP for 1 s, and then have the same CPU time as before. One attempt takes about 50 s. To suit the
machine's speed there are up to three: with more calls after a recovery, and with fewer if the lab ran late or the
relays could not carry the calls before the stall.

The last line of output is the percentage of audio on time from 15 to 25 s after the stall.
Exit status: 0 if that is at least 98, 1 if it is lower, 2 if the measurement is inconclusive.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

RELAYS_PER_REGION = 4
WARMUP_S = 4
STALL_START_S = 11
STALL_DURATION_S = 1
WINDOWS_S = {"before": (5, 10), "after_0_to_15_s": (12, 27), "after_15_to_25_s": (27, 37)}
DURATION_S = 39
ATTEMPT_COUNT = 3
ATTEMPT_TIMEOUT_S = 59
MIN_CORE_COUNT = 4
MIN_BASELINE_PERCENT = 99.9
MIN_RECOVERED_PERCENT = 98.0
# The first ten regions of region_rtt.csv, which is adapted from Microsoft's "Azure network round-trip latency
# statistics" (CC BY 4.0).
ROUND_TRIPS_MS = [
    [0, 20, 298, 203, 214, 154, 182, 125, 203, 201],
    [16, 0, 309, 211, 218, 141, 189, 119, 209, 208],
    [297, 309, 0, 133, 129, 307, 152, 318, 120, 120],
    [199, 210, 132, 0, 14, 201, 29, 198, 19, 22],
    [213, 221, 135, 15, 0, 201, 41, 207, 33, 35],
    [151, 144, 306, 202, 199, 0, 230, 90, 202, 204],
    [178, 188, 149, 29, 35, 226, 0, 177, 29, 32],
    [118, 118, 314, 197, 205, 87, 177, 0, 211, 206],
    [199, 213, 121, 23, 31, 205, 33, 212, 0, 9],
    [197, 208, 119, 22, 30, 203, 33, 207, 10, 0],
]

Report = dict[str, Any]


class MeasurementError(Exception):
    """The run says nothing about the fault."""


def build_scenario(call_count: int, seed: int) -> str:
    scenario = f"""duration_s = {DURATION_S}
warmup_s = {WARMUP_S}
seed = {seed}
[mesh]
control_nodes = 1
relays_per_region = {RELAYS_PER_REGION}
rtt_matrix = "round_trips.csv"
[link_defaults]
jitter_ms = 2
"""
    # Half of the calls start gradually, because a burst of admissions can trigger the collapse too.
    for name, ramp_s in (("initial", 0), ("ramped", 3)):
        scenario += f"""[[calls]]
name = "{name}"
count = {call_count // 2}
ramp_s = {ramp_s}
from = "*"
to = "*"
access = {{ delay_ms = 20, jitter_ms = 10, loss_percent = 1, burst_ms = 10 }}
"""
    for name, (from_s, until_s) in WINDOWS_S.items():
        scenario += f'[[windows]]\nname = "{name}"\nfrom_s = {from_s}\nuntil_s = {until_s}\n'
    return scenario


def build_round_trip_table() -> str:
    names = [f"r{index}" for index in range(len(ROUND_TRIPS_MS))]
    rows = [["source", *names]] + [[name, *map(str, row)] for name, row in zip(names, ROUND_TRIPS_MS)]
    return "".join(",".join(row) + "\n" for row in rows)


def list_relay_pids(lab_pid: int) -> list[int]:
    relay_pids = []
    for process_directory in Path("/proc").glob("[0-9]*"):
        try:
            parent_pid = int((process_directory / "stat").read_text().rsplit(")", 1)[1].split()[1])
            if parent_pid == lab_pid and (process_directory / "cmdline").read_text().split("\0")[1:2] == ["relay"]:
                relay_pids.append(int(process_directory.name))
        except OSError:
            continue  # The process has exited.
    expected_count = RELAYS_PER_REGION * len(ROUND_TRIPS_MS)
    if len(relay_pids) != expected_count:
        raise MeasurementError(f"process {lab_pid} has {len(relay_pids)} relays, expected {expected_count}")
    return relay_pids


def wait_for_warmup(lab: subprocess.Popen[str]) -> None:
    assert lab.stdout is not None
    output = ""
    for line in lab.stdout:
        if line.startswith("warm-up"):
            return
        output += line
    raise MeasurementError(f"the lab exited before the warm-up: {output.strip()}")


def stall_relays(relay_pids: list[int]) -> None:
    try:
        for pid in relay_pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(STALL_DURATION_S)
    finally:
        for pid in relay_pids:
            os.kill(pid, signal.SIGCONT)


def run_scenario(binary: Path, scenario: str, relay_core: int) -> Report:
    with tempfile.TemporaryDirectory(prefix="metastable_collapse_") as directory_name:
        output_directory = Path(directory_name)
        scenario_path = output_directory / "scenario.toml"
        scenario_path.write_text(scenario)
        (output_directory / "round_trips.csv").write_text(build_round_trip_table())
        command = [str(binary), "run", str(scenario_path), "--out", directory_name]
        command += ["--multiplex-callers", "--emulator-workers", "3"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
            timeout_timer = threading.Timer(ATTEMPT_TIMEOUT_S, lab.kill)
            timeout_timer.start()
            try:
                wait_for_warmup(lab)
                stall_time = time.monotonic() + WARMUP_S + STALL_START_S
                relay_pids = list_relay_pids(lab.pid)
                for pid in relay_pids:
                    for thread_id in os.listdir(f"/proc/{pid}/task"):
                        os.sched_setaffinity(int(thread_id), {relay_core})
                time.sleep(stall_time - time.monotonic())
                stall_relays(relay_pids)
                lab.communicate()
            finally:
                timeout_timer.cancel()
                lab.kill()
        report_path = output_directory / "report.json"
        if not report_path.exists():
            raise MeasurementError(f"the lab exited with status {lab.returncode} and wrote no report.json")
        report: Report = json.loads(report_path.read_text())
        return report


def get_on_time_percent(report: Report, window_name: str) -> float:
    return float(report["windows"][window_name]["audio"]["on_time_percent"])


def print_report(report: Report) -> None:
    print(
        f"{report['calls']['admitted']} calls; valid={report['valid']}; "
        f"lateness p99: emulator {report['emulator']['lateness_p99_ms']} ms, "
        f"load generator {report['load_generator']['lateness_p99_ms']} ms"
    )
    for name, window in report["windows"].items():
        wire_ratio = window["wire"]["bytes_per_payload_byte"] or float("inf")
        print(
            f"  {name}: audio {get_on_time_percent(report, name):.2f}% on time, "
            f"{window['audio']['bad_window_percent']:.1f}% bad windows, {wire_ratio:.1f} wire bytes per payload byte"
        )


def measure_recovery(binary: Path, call_count: int, seed: int) -> float:
    *lab_cores, relay_core = sorted(os.sched_getaffinity(0))
    if len(lab_cores) + 1 < MIN_CORE_COUNT:
        raise MeasurementError(f"the affinity mask has {len(lab_cores) + 1} cores, expected at least {MIN_CORE_COUNT}")
    os.sched_setaffinity(0, lab_cores)
    recovered_percents = []
    has_invalid_collapse = False
    for _ in range(ATTEMPT_COUNT):
        report = run_scenario(binary, build_scenario(call_count, seed), relay_core)
        print_report(report)
        has_baseline = get_on_time_percent(report, "before") >= MIN_BASELINE_PERCENT
        on_time_percent = get_on_time_percent(report, "after_15_to_25_s")
        if not (has_baseline and report["valid"]):
            has_invalid_collapse |= has_baseline and on_time_percent < MIN_RECOVERED_PERCENT
            call_count = round(call_count * (0.94 if has_baseline else 0.88))
        elif on_time_percent < MIN_RECOVERED_PERCENT:
            return on_time_percent
        else:
            recovered_percents.append(on_time_percent)
            call_count = round(call_count * 1.12)
    if has_invalid_collapse:
        raise MeasurementError("the mesh failed to recover only in runs with valid=False")
    if not recovered_percents:
        raise MeasurementError(f"no valid run had {MIN_BASELINE_PERCENT}% of audio on time before the stall")
    return min(recovered_percents)


def run_check() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--calls", type=int, default=92)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    try:
        on_time_percent = measure_recovery(options.binary.resolve(), options.calls, options.seed)
    except (MeasurementError, OSError) as error:
        print(f"inconclusive: {error}")
        return 2
    print(f"audio_on_time_percent_after_stall {on_time_percent:.2f}")
    return 0 if on_time_percent >= MIN_RECOVERED_PERCENT else 1


if __name__ == "__main__":
    sys.exit(run_check())

#!/usr/bin/env python3
"""Compares calls per relay core: Wovenline, coturn and a bare loop, each at its highest load that keeps quality."""

import argparse
import json
import os
import statistics
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from cluster_runner import MIN_DELIVERED_FRACTION, MIN_SECONDS, ClusterRunner, LabError
from scenario_text import (ACCESS_DELAY_MS, LAYERS, LOSS_PERCENT, TRUNK_DELAY_MS, ZIPF_TRUNK_COUNT, format_calls,
                           format_chain, format_star)
from veth_network import enter_veth_network

# "turn" is Wovenline with coturn's clients.
CONTENDERS = ["wovenline", "coturn", "turn", "bare"]
# The mesh, the destination of the calls from region a, and the relays on a call's path.
TOPOLOGIES = {"two_relay": (format_chain("ab"), "b", 2), "one_relay": (format_chain("a"), "a", 1),
              "zipf_trunks": (format_star(ZIPF_TRUNK_COUNT), "*", 2)}
# Queueing that a call would notice.
MAX_ADDED_MEDIAN_LATENCY_MS = 20
FIRST_CALL_COUNT = 60
# The search aims at this share of the worker's core, and ends when its next step would be under MIN_STEP_FACTOR.
TARGET_CPU_LOAD = 0.9
MIN_STEP_FACTOR = 1.1
MAX_SEARCH_RUN_COUNT = 6
# A search run is short, so its highest count can fail in a final run. That is repeated at a lower count.
MAX_FINAL_ATTEMPT_COUNT = 3
RETRY_CALL_FACTOR = 0.85


@dataclass
class Run:
    topology: str
    contender: str
    phase: str
    seed: int
    calls: int
    calls_per_core: float
    packets_per_cpu_second: float
    cpu_load: float
    on_time_percent: dict[str, float]
    added_latency_p50_ms: float
    valid: bool
    keeps_quality: bool


def count_cores(relay_cores: dict[str, float], softirq_cores: float) -> float:
    """The leaves of a star are nearly idle, so its calls count as if both ends were hubs."""
    return softirq_cores + (2 * relay_cores["a-0"] if len(relay_cores) > 2 else sum(relay_cores.values()))


def play_calls(runner: ClusterRunner, name: str, contender: str, scenario: str) -> tuple[Any, float]:
    """Returns the report and the relays' cores, which every contender measures only while all its calls send."""
    if contender == "wovenline":
        run = runner.measure_run(name, scenario)
        return run.report, count_cores({name: relay.get_cores() for name, relay in run.relays.items()},
                                       run.softirq_cores)
    directory = runner.write_scenario(name, scenario)
    result = subprocess.run([runner.program.parent / "bench/forwarding/forwarding_peers", contender,
                             directory / "scenario.toml", directory, str(runner.softirq_pid or 0)],
                            capture_output=True, text=True)
    if result.returncode != 0:
        raise LabError(result.stderr)
    report = json.loads((directory / "report.json").read_text())
    return report, count_cores(report["relay_cores"], report["softirq_cores"])


class Comparison:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.softirq_pid = enter_veth_network() if arguments.veth else None
        self.runs: list[Run] = []
        self.call_counts: dict[str, dict[str, int]] = (
            json.loads(arguments.calls_from.read_text())["call_counts"] if arguments.calls_from else {})

    def measure_run(self, topology: str, contender: str, phase: str, call_count: int, seed: int) -> Run:
        build_directory: Path = self.arguments.build_directory.resolve()
        mesh, destination, relay_count = TOPOLOGIES[topology]
        seconds = self.arguments.seconds if phase == "final" else max(self.arguments.seconds // 2, MIN_SECONDS)
        runner = ClusterRunner(build_directory / "wovenline", build_directory / "bench/forwarding_runs", seconds, seed,
                               self.softirq_pid)
        # One worker per relay, so that a relay saturates at one core.
        scenario = mesh + format_calls(call_count, "a", destination, access_mbit_s=self.arguments.access_mbit_s)
        try:
            report, core_count = play_calls(runner, f"{topology}-{contender}", contender, scenario)
        except LabError as error:
            # Under overload a contender can fail to start its calls.
            print(f"{topology} {contender} wrote no report for {call_count} calls: {error}", flush=True)
            self.runs.append(Run(topology, contender, phase, seed, call_count, 0, 0, 0, {}, 0, False, False))
            return self.runs[-1]

        calls_per_core = call_count / core_count
        # Wovenline must repair every link but a TURN client's own. The others need only pass what the links deliver.
        unrepaired_link_count = {"wovenline": 0, "turn": 2}.get(contender, relay_count + 1)
        possible_percent = 100 * (1 - LOSS_PERCENT / 100) ** unrepaired_link_count
        on_time_percent = {layer: report[layer]["on_time_percent"] or 0.0 for layer in LAYERS}
        link_delay_ms = 2 * ACCESS_DELAY_MS + (relay_count - 1) * TRUNK_DELAY_MS
        added_latency_ms = (report["audio"]["latency_p50_ms"] or 400) - link_delay_ms
        packets_per_call_second = 2 * 50 * sum(report[layer]["offered"] for layer in LAYERS) / max(
            report["audio"]["offered"], 1)
        run = Run(topology, contender, phase, seed, call_count, calls_per_core,
                  calls_per_core * packets_per_call_second * relay_count, call_count / calls_per_core / relay_count,
                  on_time_percent, added_latency_ms, report["valid"],
                  added_latency_ms <= MAX_ADDED_MEDIAN_LATENCY_MS
                  and not any(report.get("violations", {}).values())
                  and report.get("calls", {}).get("admitted", call_count) == call_count
                  and min(on_time_percent.values()) >= MIN_DELIVERED_FRACTION * possible_percent)
        print(f"{topology} {contender:9} {phase:6} {call_count:4} calls: {calls_per_core:6.1f} per core, "
              f"load {run.cpu_load:.2f}, worst layer {min(on_time_percent.values()):6.2f}%, "
              f"+{added_latency_ms:.1f} ms{'' if run.keeps_quality else ', QUALITY LOST'}"
              f"{'' if run.valid else ', INVALID'}", flush=True)
        self.runs.append(run)
        return run

    def find_highest_call_count(self, topology: str, contender: str) -> int:
        """Returns the highest count that kept quality in a valid run, or FIRST_CALL_COUNT if none did."""
        highest_passed, lowest_failed, call_count = 0, 1_000_000, FIRST_CALL_COUNT
        for _ in range(MAX_SEARCH_RUN_COUNT):
            run = self.measure_run(topology, contender, "search", call_count, seed=1)
            if run.keeps_quality and run.valid:
                highest_passed = call_count
                call_count = int(call_count * TARGET_CPU_LOAD / run.cpu_load)
            elif run.valid or highest_passed:
                lowest_failed = call_count
            else:
                # The machine is busy. Fewer calls would not help, and would understate the contender.
                continue
            call_count = min(call_count, (highest_passed + lowest_failed) // 2)
            if call_count < max(highest_passed * MIN_STEP_FACTOR, FIRST_CALL_COUNT / 2):
                break
        return highest_passed or FIRST_CALL_COUNT

    def measure_final_run(self, topology: str, contender: str, seed: int) -> float | None:
        """Returns the calls per core of a valid run that kept quality. Any other run stays in the record, and is
        followed by one at a lower load unless --calls is given."""
        call_counts = self.call_counts[topology]
        for _ in range(1 if self.arguments.calls else MAX_FINAL_ATTEMPT_COUNT):
            run = self.measure_run(topology, contender, "final", call_counts[contender], seed)
            if run.keeps_quality and run.valid:
                return run.calls_per_core
            call_counts[contender] = self.arguments.calls or max(int(RETRY_CALL_FACTOR * run.calls), 1)
        return None

    def compare_contenders(self, topology: str) -> dict[str, float | None]:
        """Returns each contender's median calls per core."""
        call_counts = self.call_counts.setdefault(topology, {})
        results: dict[str, list[float]] = {contender: [] for contender in self.arguments.contenders
                                           if contender != "turn" or topology == "two_relay"}
        for contender in results:
            call_counts[contender] = (self.arguments.calls or call_counts.get(contender)
                                      or self.find_highest_call_count(topology, contender))
        for repeat_index in range(self.arguments.repeats):
            for contender, values in results.items():
                if value := self.measure_final_run(topology, contender, self.arguments.first_seed + repeat_index):
                    values.append(value)
        return {contender: statistics.median(values) if values else None for contender, values in results.items()}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--seconds", type=int, default=12, help="measured time of a final run; a search run has half")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--contenders", nargs="+", choices=CONTENDERS, default=CONTENDERS)
    parser.add_argument("--topologies", nargs="+", choices=TOPOLOGIES, default=list(TOPOLOGIES))
    parser.add_argument("--veth", action="store_true", help="count the relays' receive softirq on veth; needs root")
    parser.add_argument("--access-mbit-s", type=float, help="cap callers' links, so that they serialize a frame")
    parser.add_argument("--calls", type=int, help="run this number of calls instead of searching")
    parser.add_argument("--calls-from", type=Path, help="use an earlier result's call counts instead of searching")
    parser.add_argument("--first-seed", type=int, default=2, help="of the final runs; the search uses seed 1")
    arguments = parser.parse_args()
    if arguments.seconds < MIN_SECONDS:
        parser.error(f"--seconds must be at least {MIN_SECONDS}, but is {arguments.seconds}")
    comparison = Comparison(arguments)
    result: dict[str, object] = {"label": "measured on real processes", "core_count": os.cpu_count(),
                                 "veth": arguments.veth, "access_mbit_s": arguments.access_mbit_s}
    is_complete = True
    for topology in arguments.topologies:
        medians = comparison.compare_contenders(topology)
        is_complete = is_complete and all(medians.values())
        ours, coturn = medians.get("wovenline"), medians.get("coturn")
        result[f"{topology}_calls_per_core"] = medians
        result[f"{topology}_ratio"] = ours / coturn if ours and coturn else None
        if "turn" in medians:
            result["turn_ratio"] = medians["turn"] / coturn if medians["turn"] and coturn else None
    print(json.dumps(result))
    result["call_counts"] = comparison.call_counts
    result["runs"] = [asdict(run) for run in comparison.runs]
    file_name = "forwarding_veth.json" if arguments.veth else "forwarding.json"
    (arguments.build_directory / "bench" / file_name).write_text(json.dumps(result, indent=2) + "\n")
    return 0 if is_complete else 1


if __name__ == "__main__":
    raise SystemExit(main())

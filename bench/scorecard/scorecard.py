#!/usr/bin/env python3
"""Simulate random scenarios of each family, and compare the population's quality with two levels.

See docs/scorecard.md.
"""
import argparse
import json
import math
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from families import FAMILIES, FAULT_START_S, SETTLED_START_S, Case, Table, generate_case

MIN_FLOW_ON_TIME_PERCENT = 98
MAX_GAP_MS = 1000
MAX_INVERSION_PERCENT = 1
SIMULATION_TIMEOUT_S = 900
MAX_RANDOM_SEED = 10**9


@dataclass(frozen=True)
class Level:
    name: str
    max_breach_percent: float
    max_bad_window_percent: float
    max_settled_bad_window_percent: float
    min_worst_flow_percent: float
    min_video_percent: float
    max_wire_ratio: float
    min_competing_share_percent: float


GOAL = Level("goal", 0, 0.5, 0.1, 98, 95, 1.5, 80)
REQUIRED = Level("required", 1, 3, 0.5, 90, 85, 1.7, 60)


@dataclass
class Result:
    family: str
    seed: int
    has_violation: bool
    is_breach: bool
    bad_window_percent: float
    settled_bad_window_percent: float
    worst_flow_percent: float
    max_gap_ms: float
    onset_missed_ms: float
    fitting_video_percent: float | None
    recovered_video_percent: float | None
    wire_ratio: float | None
    competing_share_percent: float | None


class SimulationError(Exception):
    """The binary wrote no report for a scenario."""


def simulate_scenario(binary: str, scenario_path: Path) -> Table:
    with tempfile.TemporaryDirectory() as report_directory:
        process = subprocess.run([binary, "simulate", str(scenario_path), "--out", report_directory, "--threads", "1"],
                                 capture_output=True, text=True, timeout=SIMULATION_TIMEOUT_S)
        report_path = Path(report_directory, "report.json")
        if not report_path.exists():
            raise SimulationError(f"{scenario_path.name}: exit status {process.returncode}: "
                                  f"{process.stderr.strip()[-200:]}")
        report: Table = json.loads(report_path.read_text())
        return report


def get_video_percent(window: Table, case: Case) -> float | None:
    """Return the usable frames of the layers that fit, weighted by their rates."""
    layer_kbit_s = case.video_kbit_s[:case.count_fitting_layers()]
    if not layer_kbit_s:
        return None
    if case.scenario["calls"][0].get("follows_target"):  # A low target alone would make every frame usable.
        decodable_kbit_s = sum(window[f"video{index}"]["decodable_kbit_s"] or 0 for index in range(len(layer_kbit_s)))
        return min(100.0, 100 * decodable_kbit_s / sum(layer_kbit_s))
    has_key_frames_on_demand = case.scenario["calls"][0].get("key_frames_on_demand")
    key = "decodable_frame_percent" if has_key_frames_on_demand else "complete_frame_percent"
    return statistics.fmean([window[f"video{index}"][key] or 0 for index in range(len(layer_kbit_s))], layer_kbit_s)


def play_case(binary: str, family: str, seed: int, output_directory: Path) -> Result:
    case = generate_case(family, seed)
    scenario_path = output_directory / f"{family}-{seed}.toml"
    scenario_path.write_text(case.format_toml())
    report = simulate_scenario(binary, scenario_path)
    onset, settled, recovered = (report["windows"][name] for name in ("onset", "settled", "recovered"))
    worst_flow_percent = settled["audio"]["min_flow_on_time_percent"] or 0
    max_gap_ms = report["audio"]["max_gap_ms"] or math.inf
    has_violation = any(report["violations"].values())
    is_breach = (has_violation or max_gap_ms > MAX_GAP_MS or report["calls"]["admitted"] < case.call_count
                 or min(worst_flow_percent, recovered["audio"]["on_time_percent"] or 0) < MIN_FLOW_ON_TIME_PERCENT
                 or (report["shedding"]["inversion_percent"] or 0) > MAX_INVERSION_PERCENT)
    has_wire_ratio = family == "lossy_path" and len(case.video_kbit_s) >= 2
    has_competing_share = family == "competing_flows" and "loss_percent" not in case.access  # Loss alone slows TCP.
    recovered_case = Case(case.scenario, case.scenario["calls"][0]["access"], [])
    competing_share_percent = min(100, settled["wire"].get("competing_share_percent") or 0)
    return Result(
        family, seed, has_violation, is_breach, report["audio"]["bad_window_percent"],
        settled["audio"]["bad_window_percent"], worst_flow_percent, max_gap_ms,
        onset_missed_ms=(100 - (onset["audio"]["on_time_percent"] or 0)) * 10 * (SETTLED_START_S - FAULT_START_S),
        fitting_video_percent=get_video_percent(settled, case),
        recovered_video_percent=get_video_percent(recovered, recovered_case),
        wire_ratio=settled["wire"]["bytes_per_payload_byte"] if has_wire_ratio else None,
        competing_share_percent=competing_share_percent if has_competing_share else None)


def compute_mean(results: list[Result], field_name: str) -> float:
    """Return NaN, which exceeds no limit, if the field applies to none of the results."""
    values = [value for result in results if (value := getattr(result, field_name)) is not None]
    return statistics.fmean(values) if values else math.nan


def meets_level(results: list[Result], level: Level) -> bool:
    return not (any(result.has_violation for result in results)
                or 100 * compute_mean(results, "is_breach") > level.max_breach_percent
                or min(result.worst_flow_percent for result in results) < level.min_worst_flow_percent
                or compute_mean(results, "bad_window_percent") > level.max_bad_window_percent
                or compute_mean(results, "settled_bad_window_percent") > level.max_settled_bad_window_percent
                or compute_mean(results, "fitting_video_percent") < level.min_video_percent
                or compute_mean(results, "recovered_video_percent") < level.min_video_percent
                or compute_mean(results, "wire_ratio") > level.max_wire_ratio
                or compute_mean(results, "competing_share_percent") < level.min_competing_share_percent)


MEAN_COLUMNS = {
    "Bad windows, %": "bad_window_percent", "Settled bad windows, %": "settled_bad_window_percent",
    "Missed at onset, ms": "onset_missed_ms", "Fitting video, %": "fitting_video_percent",
    "Recovered video, %": "recovered_video_percent", "Wire": "wire_ratio", "TCP share, %": "competing_share_percent",
}


def print_row(cells: list[str]) -> None:
    print("| " + " | ".join(cells) + " |", flush=True)


def print_family(family: str, results: list[Result]) -> None:
    level_name = next((level.name for level in (GOAL, REQUIRED) if meets_level(results, level)), "missed")
    worst = min(results, key=lambda result: result.worst_flow_percent)
    means = [f"{compute_mean(results, field_name):.2f}".replace("nan", "-") for field_name in MEAN_COLUMNS.values()]
    print_row([family, level_name, f"{sum(result.is_breach for result in results)} of {len(results)}",
               f"{worst.worst_flow_percent:.1f} (seed {worst.seed})", *means])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="path of wovenline")
    parser.add_argument("--out", type=Path, required=True, help="directory for the scenarios and results.json")
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument("--first-seed", type=int, default=random.randrange(1, MAX_RANDOM_SEED), help="default: random")
    parser.add_argument("--cases", type=int, default=200, help="scenarios per family")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="concurrent simulations")
    arguments = parser.parse_args()
    if min(arguments.cases, arguments.jobs) < 1 or arguments.first_seed < 0:
        parser.error("--cases and --jobs must be at least 1, and --first-seed at least 0")
    if shutil.which(arguments.binary) is None:
        parser.error(f"{arguments.binary} is not an executable file")
    arguments.out.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.cases)
    print(f"Seeds {seeds[0]} to {seeds[-1]}\n")
    headings = ["Family", "Level", "Breaches", "Worst flow, %", *MEAN_COLUMNS]
    print_row(headings)
    print_row(["---"] * len(headings))
    all_results: list[Result] = []
    missed_families = []
    with ProcessPoolExecutor(arguments.jobs) as executor:
        family_futures = {
            family: [executor.submit(play_case, arguments.binary, family, seed, arguments.out) for seed in seeds]
            for family in arguments.families}
        for family, futures in family_futures.items():
            try:
                results = [future.result() for future in futures]
            except SimulationError as error:
                print_row([family, "missed", str(error)])
                missed_families.append(family)
                continue
            all_results += results
            print_family(family, results)
            if not meets_level(results, REQUIRED):
                missed_families.append(family)
    (arguments.out / "results.json").write_text(json.dumps([asdict(result) for result in all_results], indent=1))
    print(f"{sum(result.is_breach for result in all_results)} of {len(all_results)} scenarios breach a promise; "
          f"bad windows {compute_mean(all_results, 'bad_window_percent'):.2f}%; "
          f"below the required level: {missed_families}")
    return 1 if missed_families else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Measures workloads other than the comparison's, and adds the results to bench/workloads.json."""

import argparse
import json
from collections.abc import Callable
from functools import partial
from pathlib import Path

import relay_workloads
from churn_workload import measure_churn
from cluster_runner import MIN_SECONDS, ClusterRunner, LabError
from gateway_workload import measure_gateway
from relay_workloads import Figures, measure_edge_relay, measure_latency
from scenario_text import format_calls, format_chain

DEFAULT_SECONDS = 12
CHURN_SECONDS = 1800

EDGE_SCENARIOS = {
    "few_calls": format_chain("ab") + format_calls(5, "a", "b"),
    "video": format_chain("ab") + format_calls(200, "a", "b"),
    "one_relay": format_chain("a") + format_calls(150, "a", "a"),
    "audio_only": format_chain("ab") + format_calls(600, "a", "b", has_video=False),
    "loss_15_percent": format_chain("ab", loss_percent=15) + format_calls(150, "a", "b"),
}
WORKLOADS: dict[str, Callable[[ClusterRunner], Figures]] = {
    "idle": relay_workloads.measure_idle,
    **{name: partial(measure_edge_relay, name=name, scenario=scenario) for name, scenario in EDGE_SCENARIOS.items()},
    "transit": relay_workloads.measure_transit,
    "zipf_trunks": relay_workloads.measure_zipf_trunks,
    # The emulator alone would need about 15 cores for it.
    "callers_10000": partial(measure_edge_relay, name="callers_10000", bypasses_emulator=True,
                             scenario=format_chain("a", 10) + format_calls(5000, "a", "a", has_video=False)),
    "latency_one_relay": partial(measure_latency, relay_count=1, bypasses_emulator=True),
    "latency_two_relays": partial(measure_latency, relay_count=2, bypasses_emulator=False),
    "scaling": relay_workloads.measure_scaling,
    "twice_the_load": relay_workloads.measure_twice_the_load,
    "crash_at_peak": relay_workloads.measure_crash_at_peak,
    "gateway": measure_gateway,
    "churn": measure_churn,
}


def round_floats(value: object) -> object:
    if isinstance(value, dict):
        return {key: round_floats(element) for key, element in value.items()}
    return round(value, 3) if isinstance(value, float) else value


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("names", nargs="*", help=f"any of {', '.join(WORKLOADS)}; the default is all but churn")
    parser.add_argument("--seconds", type=int,
                        help=f"measured time of each run; the default is {DEFAULT_SECONDS}, for churn {CHURN_SECONDS}")
    parser.add_argument("--seed", type=int, default=2)
    arguments = parser.parse_intermixed_args()
    if unknown_names := set(arguments.names) - set(WORKLOADS):
        parser.error(f"unknown workloads: {', '.join(sorted(unknown_names))}")
    if arguments.seconds is not None and arguments.seconds < MIN_SECONDS:
        parser.error(f"--seconds must be at least {MIN_SECONDS}, but is {arguments.seconds}")
    build_directory: Path = arguments.build_directory.resolve()
    result_file = build_directory / "bench/workloads.json"
    exit_status = 0
    for name in arguments.names or [name for name in WORKLOADS if name != "churn"]:
        seconds = arguments.seconds or (CHURN_SECONDS if name == "churn" else DEFAULT_SECONDS)
        runner = ClusterRunner(build_directory / "wovenline", build_directory / "bench/workload_runs", seconds,
                               arguments.seed)
        try:
            figures = round_floats(WORKLOADS[name](runner))
        except LabError as error:
            print(name, "failed:", error, flush=True)
            exit_status = 1
            continue
        print(name, json.dumps(figures), flush=True)
        results = json.loads(result_file.read_text()) if result_file.exists() else {}
        results[f"{name} seed {arguments.seed}"] = figures
        result_file.write_text(json.dumps(results, indent=2) + "\n")
    return exit_status


if __name__ == "__main__":
    raise SystemExit(main())

#!/usr/bin/env python3
"""Measures the relay's cost on workloads other than the comparison's, and writes bench/workloads.json."""

import argparse
import json
import shlex
import subprocess
from pathlib import Path

VIDEO = "[300, 500, 800]"


def format_mesh(regions: str, worker_count: int = 1, relay_count: int = 1, loss_percent: int = 1) -> str:
    """Returns a chain of regions, one per character of regions."""
    text = f"[mesh]\nrelay_workers = {worker_count}\n"
    for region in regions:
        text += f"[[regions]]\nname = '{region}'\nrelays = {relay_count}\n"
    for first, second in zip(regions, regions[1:]):
        text += f"[[links]]\nbetween = ['{first}', '{second}']\ndelay_ms = 30\nloss_percent = {loss_percent}\n"
    return text


def format_calls(count: int, destination: str, video: str = VIDEO, extra_keys: str = "", source: str = "a",
                 loss_percent: int = 1) -> str:
    return (f"[[calls]]\nname = 'main'\ncount = {count}\nfrom = '{source}'\nto = '{destination}'\nramp_s = 3\n"
            f"video_kbit_s = {video}\naccess = {{ delay_ms = 20, loss_percent = {loss_percent} }}\n{extra_keys}\n")


def format_zipf_mesh() -> str:
    """Returns 40 regions of one relay each, so that every relay has 39 trunks."""
    return f"[mesh]\nrtt_matrix = '{Path(__file__).resolve().parents[2] / 'region_rtt.csv'}'\n" \
        "region_count = 40\nrelays_per_region = 1\n"


WORKLOADS = {
    "few_calls": format_mesh("ab") + format_calls(5, "b"),
    "video": format_mesh("ab") + format_calls(200, "b"),
    # About 70% load. Without loss, no repair adds to the latency.
    "lossless": format_mesh("ab", loss_percent=0) + format_calls(320, "b", loss_percent=0),
    "audio_only": format_mesh("ab") + format_calls(600, "b", "[]"),
    "loss_15_percent": format_mesh("ab", loss_percent=15) + format_calls(150, "b"),
    "transit": format_mesh("abc") + format_calls(200, "c"),
    "zipf_trunks": format_zipf_mesh() + format_calls(300, "*", source="*"),
    "workers_2": format_mesh("ab", 2) + format_calls(400, "b"),
    "workers_4": format_mesh("ab", 4) + format_calls(800, "b"),
    "workers_8": format_mesh("ab", 8) + format_calls(1600, "b"),
    "callers_10000": format_mesh("a", 12) + format_calls(5000, "a", "[]"),
    "churn": format_mesh("ab") + format_calls(200, "b", "[]", "mean_duration_s = 5"),
    "twice_the_load": format_mesh("ab") + format_calls(700, "b"),
    "crash_at_peak": format_mesh("ab", relay_count=2) + format_calls(500, "b")
    + "[[events]]\nat_s = 3\naction = 'kill'\ntarget = 'a-0'\n",
}
FIELDS = ["cpu.calls_per_core", "cpu.relay_seconds", "memory.max_relay_mib", "calls.admitted", "audio.on_time_percent",
          "audio.max_gap_ms", "audio.excess_latency_p50_ms", "audio.excess_latency_p99_ms",
          "video0.on_time_percent", "video2.on_time_percent"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(WORKLOADS)}")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--prefix", default="", help="a command to put before each run")
    arguments = parser.parse_intermixed_args()
    if unknown_names := set(arguments.names) - set(WORKLOADS):
        parser.error(f"unknown workloads: {', '.join(sorted(unknown_names))}")
    results = {}
    for name in arguments.names or WORKLOADS:
        directory = arguments.build_directory / "bench/workload_runs" / name
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "scenario.toml").write_text(f"duration_s = {arguments.seconds}\nwarmup_s = 6\n{WORKLOADS[name]}")
        (directory / "report.json").unlink(missing_ok=True)
        command = [arguments.build_directory / "wovenline", "run", directory / "scenario.toml", "--out", directory]
        process = subprocess.run([*shlex.split(arguments.prefix), *command], capture_output=True, text=True)
        if not (directory / "report.json").exists():
            raise SystemExit(f"{name} wrote no report:\n{process.stderr}")
        report = json.loads((directory / "report.json").read_text())
        results[name] = {"valid": report["valid"], "violations": sum(report["violations"].values())}
        for field in FIELDS:
            section, key = field.split(".")
            results[name][field] = report[section][key] and round(report[section][key], 2)
        print(name, json.dumps(results[name]), flush=True)
    (arguments.build_directory / "bench/workloads.json").write_text(json.dumps(results, indent=2) + "\n")


if __name__ == "__main__":
    main()

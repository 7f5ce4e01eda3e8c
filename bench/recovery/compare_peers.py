"""Plays the four-hop scenarios through Wovenline and each peer, one at a time, and writes bench/recovery.json."""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Optional

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"
SCENARIO_NAMES = ["four_hop_loss", "four_hop_bursts", "four_hop_single_call"]
# `wovenline run` also writes its report when a bound fails (1) or the run is not valid (3).
REPORTING_EXIT_STATUSES = (0, 1, 3)

Json = dict[str, Any]


def write_scenario(name: str, duration_s: Optional[int], max_calls: Optional[int], directory: Path) -> Path:
    """Copies a scenario, shortened to duration_s and scaled down to max_calls where those are given."""
    text = (SCENARIO_DIRECTORY / f"{name}.toml").read_text()
    if duration_s is not None:
        text = re.sub(r"^(duration_s|until_s) = \d+", rf"\1 = {duration_s}", text, flags=re.MULTILINE)
    if max_calls is not None:
        limit = max_calls
        text = re.sub(r"^count = (\d+)", lambda match: f"count = {min(int(match[1]), limit)}", text, flags=re.MULTILINE)
    path = directory / f"{name}.toml"
    path.write_text(text)
    return path


def extract_figures(window: Json, is_valid: bool) -> Json:
    return {
        "valid": is_valid,
        "missed_audio_percent": 100 - window["audio"]["on_time_percent"],
        "missed_video2_percent": 100 - window["video2"]["on_time_percent"],
        "wire_bytes_per_payload_byte": window["wire"]["bytes_per_payload_byte"],
    }


def measure_wovenline(build_directory: Path, scenario: Path) -> Json:
    output_directory = scenario.with_suffix("")
    command = [str(build_directory / "wovenline"), "run", str(scenario), "--out", str(output_directory)]
    result = subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    if result.returncode not in REPORTING_EXIT_STATUSES:
        raise subprocess.CalledProcessError(result.returncode, command)
    report = json.loads((output_directory / "report.json").read_text())
    return extract_figures(report["windows"]["lossy"], report["valid"])


def measure_peer(program: Path, scenario: Path, peer: str) -> Json:
    result = subprocess.run([program, scenario, peer], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        return {"error": f"exit status {result.returncode}: {result.stderr[-300:]}"}
    window = json.loads(result.stdout)
    return extract_figures(window, window["valid"])


def compare_contenders(ours: Json, peers: dict[str, Json]) -> Json:
    """Compares with the best peer that uses no more wire bytes, or with the best of all if there is none."""
    measured = [name for name, figures in peers.items() if figures.get("wire_bytes_per_payload_byte") is not None]
    cheaper = [name for name in measured
               if peers[name]["wire_bytes_per_payload_byte"] <= ours["wire_bytes_per_payload_byte"]]
    reference = min(cheaper or measured, key=lambda name: float(peers[name]["missed_audio_percent"]))
    reference_missed = peers[reference]["missed_audio_percent"]
    return {
        "contenders": {"wovenline": ours, **peers},
        "reference_peer": reference,
        "reference_uses_no_more_wire_bytes": bool(cheaper),
        "valid": ours["valid"] and peers[reference]["valid"],
        "missed_audio_ratio": ours["missed_audio_percent"] / reference_missed if reference_missed > 0 else None,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--duration-s", type=int, help="shortens each run; at least 10")
    parser.add_argument("--max-calls", type=int, help="scales each run down; 100 calls need about 20 idle cores")
    parser.add_argument("--scenario", action="append", choices=SCENARIO_NAMES, help="repeats; default: all")
    arguments = parser.parse_args()
    if arguments.duration_s is not None and arguments.duration_s < 10:
        parser.error(f"--duration-s is {arguments.duration_s}, but the measured window starts at 7 s")

    program = arguments.build_directory / "bench/recovery/recovery_peer"
    peer_names = subprocess.run([program, "--list"], capture_output=True, text=True, check=True).stdout.split()
    scenarios = {}
    with tempfile.TemporaryDirectory() as directory:
        for name in arguments.scenario or SCENARIO_NAMES:
            scenario = write_scenario(name, arguments.duration_s, arguments.max_calls, Path(directory))
            ours = measure_wovenline(arguments.build_directory, scenario)
            print(name, "wovenline", json.dumps(ours), flush=True)
            peers = {}
            for peer in peer_names:
                peers[peer] = measure_peer(program, scenario, peer)
                print(name, peer, json.dumps(peers[peer]), flush=True)
            scenarios[name] = compare_contenders(ours, peers)

    ratios = [scenario["missed_audio_ratio"] for scenario in scenarios.values()]
    results = {
        "duration_s": arguments.duration_s,
        "max_calls": arguments.max_calls,
        "missed_audio_ratio": None if None in ratios else max(ratios),
        "scenarios": scenarios,
    }
    path = arguments.build_directory / "bench/recovery.json"
    path.write_text(json.dumps(results, indent=2) + "\n")
    print(f"missed_audio_ratio = {results['missed_audio_ratio']}; wrote {path}")


if __name__ == "__main__":
    main()

"""Plays the four-hop scenarios through Wovenline and each peer, and writes bench/recovery.json."""

import argparse
import json
import os
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Optional

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"
SCENARIO_NAMES = ["four_hop_loss", "four_hop_bursts", "four_hop_single_call"]
# `wovenline run` also writes its report when a bound fails (1) or the run is not valid (3).
REPORTING_EXIT_STATUSES = (0, 1, 3)
OUR_NAME = "wovenline"
# The measured window starts at 7 s. With 10 calls or more, 20 s of it hold 20,000 audio packets and 2,400 outages.
SHORT_DURATION_S = 27
MIN_CALLS_FOR_SHORT_DURATION = 10
# The scenarios are lossless for their first 5 s too.
WARMUP_S = 2
# Twice the measured use, so that bursts of work do not make the emulator late.
CORES_PER_CALL = {"per_hop": 0.3, "end_to_end": 0.1}
MIN_CORES_PER_RUN = 2

Json = dict[str, Any]


def replace_value(text: str, key: str, value: int) -> str:
    return re.sub(rf"^{key} = \d+", f"{key} = {value}", text, flags=re.MULTILINE)


def read_value(text: str, key: str) -> int:
    return int(re.findall(rf"^{key} = (\d+)", text, flags=re.MULTILINE)[0])


def write_scenario(name: str, duration_s: Optional[int], max_calls: Optional[int], directory: Path) -> Path:
    """Copies a scenario with a duration of duration_s, or of the shortest sufficient one, and at most max_calls."""
    text = (SCENARIO_DIRECTORY / f"{name}.toml").read_text()
    if max_calls is not None:
        text = replace_value(text, "count", min(read_value(text, "count"), max_calls))
    if duration_s is None and read_value(text, "count") >= MIN_CALLS_FOR_SHORT_DURATION:
        duration_s = SHORT_DURATION_S
    if duration_s is not None:
        text = replace_value(replace_value(text, "duration_s", duration_s), "until_s", duration_s)
    path = directory / f"{name}.toml"
    path.write_text(f"warmup_s = {WARMUP_S}\n{text}")
    return path


def group_contenders(names: list[str], call_count: int, core_count: int) -> list[list[str]]:
    """Divides names into groups that core_count cores can run at the same time."""
    groups: list[list[str]] = []
    free_cores = 0.0
    for name in names:
        kind = "per_hop" if name == OUR_NAME or "per_hop" in name else "end_to_end"
        required_cores = max(call_count * CORES_PER_CALL[kind], MIN_CORES_PER_RUN)
        if required_cores > free_cores:
            groups.append([])
            free_cores = core_count
        groups[-1].append(name)
        free_cores -= required_cores
    return groups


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
        return {"valid": False, "error": f"exit status {result.returncode}: {result.stderr[-300:]}"}
    window = json.loads(result.stdout)
    emulator_health = {key: value for key, value in window.items() if key.startswith("emulator_")}
    return {**extract_figures(window, window["valid"]), **emulator_health}


def measure_contenders(build_directory: Path, scenario: Path) -> dict[str, Json]:
    program = build_directory / "bench/recovery/recovery_peer"
    peer_names = subprocess.run([program, "--list"], capture_output=True, text=True, check=True).stdout.split()
    names = [OUR_NAME, *sorted(peer_names, key=lambda name: "per_hop" not in name)]

    def measure_contender(name: str) -> Json:
        if name == OUR_NAME:
            return measure_wovenline(build_directory, scenario)
        return measure_peer(program, scenario, name)

    contenders = {}
    for group in group_contenders(names, read_value(scenario.read_text(), "count"), len(os.sched_getaffinity(0))):
        with ThreadPoolExecutor(len(group)) as executor:
            for name, figures in zip(group, executor.map(measure_contender, group)):
                print(scenario.stem, name, json.dumps(figures), flush=True)
                contenders[name] = figures
    return contenders


def compare_contenders(contenders: dict[str, Json]) -> Json:
    """Compares with the best peer that uses no more wire bytes, or with the best of all if there is none."""
    ours = contenders[OUR_NAME]
    measured = [name for name, figures in contenders.items()
                if name != OUR_NAME and figures.get("wire_bytes_per_payload_byte") is not None]
    cheaper = [name for name in measured
               if contenders[name]["wire_bytes_per_payload_byte"] <= ours["wire_bytes_per_payload_byte"]]
    reference = min(cheaper or measured, key=lambda name: float(contenders[name]["missed_audio_percent"]))
    reference_missed = contenders[reference]["missed_audio_percent"]
    # A peer that overloads the emulator looks expensive, and so escapes being the reference.
    invalid_names = [name for name, figures in contenders.items() if not figures["valid"]]
    return {
        "contenders": contenders,
        "reference_peer": reference,
        "reference_uses_no_more_wire_bytes": bool(cheaper),
        "valid": not invalid_names,
        "invalid_contenders": invalid_names,
        "missed_audio_ratio": ours["missed_audio_percent"] / reference_missed if reference_missed > 0 else None,
    }


def format_figures(figures: Json) -> str:
    if figures.get("wire_bytes_per_payload_byte") is None:
        return "failed"
    return (f"{figures['missed_audio_percent']:.2f} / {figures['missed_video2_percent']:.2f} / "
            f"{figures['wire_bytes_per_payload_byte']:.2f}{'' if figures['valid'] else ' *'}")


def print_table(scenarios: dict[str, Json]) -> None:
    print("Missed audio % / missed video2 % / wire bytes per payload byte; * marks a run that was not valid")
    print("| Contender |", " | ".join(f"`{name}`" for name in scenarios), "|")
    print("|---" * (len(scenarios) + 1) + "|")
    for name in next(iter(scenarios.values()))["contenders"]:
        cells = [format_figures(scenario["contenders"][name]) for scenario in scenarios.values()]
        print(f"| `{name}` |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--duration-s", type=int,
                        help=f"of each run, at least 10; default: {SHORT_DURATION_S}, or 60 for few calls")
    parser.add_argument("--max-calls", type=int, help="scales each run down; 100 calls need about 20 idle cores")
    parser.add_argument("--scenario", action="append", choices=SCENARIO_NAMES, help="repeats; default: all")
    arguments = parser.parse_args()
    if arguments.duration_s is not None and arguments.duration_s < 10:
        parser.error(f"--duration-s is {arguments.duration_s}, but the measured window starts at 7 s")

    scenarios = {}
    with tempfile.TemporaryDirectory() as directory:
        for name in arguments.scenario or SCENARIO_NAMES:
            scenario = write_scenario(name, arguments.duration_s, arguments.max_calls, Path(directory))
            text = scenario.read_text()
            scenarios[name] = {"call_count": read_value(text, "count"), "duration_s": read_value(text, "duration_s"),
                               **compare_contenders(measure_contenders(arguments.build_directory, scenario))}

    print_table(scenarios)
    ratios = [scenario["missed_audio_ratio"] for scenario in scenarios.values()]
    results = {
        "valid": all(scenario["valid"] for scenario in scenarios.values()),
        "missed_audio_ratio": None if None in ratios else max(ratios),
        "scenarios": scenarios,
    }
    path = arguments.build_directory / "bench/recovery.json"
    path.write_text(json.dumps(results, indent=2) + "\n")
    print(f"missed_audio_ratio = {results['missed_audio_ratio']}, valid = {results['valid']}; wrote {path}")


if __name__ == "__main__":
    main()

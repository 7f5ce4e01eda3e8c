#!/usr/bin/env python3
"""Checks the promises on real processes, through the public interfaces only. Run `make build` first.

Exits with 1 if a promise is broken or the checker misses a mutation. See journal/independent-check.md.
"""
import argparse
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from checker import Checker
from mutations import MUTATIONS, list_undetected_mutations
from recording import load_recording, record_scenario
from scenarios import BROKEN_SCENARIO, SCENARIOS

SOURCE_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_DIRECTORY = SOURCE_DIRECTORY.parents[1]
ALL_SCENARIOS = {scenario.name: scenario for scenario in [*SCENARIOS, BROKEN_SCENARIO]}


def check_scenario(arguments, name):
    """Returns whether the scenario passed, and its report."""
    scenario, directory = ALL_SCENARIOS[name], arguments.out / name
    if not (directory / "recording.json").exists():
        record_scenario(scenario, directory, arguments.build / "wovenline", arguments.out / "recording_caller")
    recording = load_recording(directory)
    if scenario is BROKEN_SCENARIO:
        undetected = list_undetected_mutations(scenario, recording)
        return not undetected, f"{name}: 2 real faults and {len(MUTATIONS)} mutations, undetected: {undetected}"
    checker = Checker(scenario, recording).check_recording()
    lines = [f"{name}: {'FAILED' if checker.failures else 'passed'}",
             "  " + ", ".join(f"{key}={round(value, 2)}" for key, value in sorted(checker.values.items()))]
    for promise, failures in checker.failures.items():
        lines += [f"  {promise}: {len(failures)}", *(f"    {text}" for text in failures[:arguments.examples])]
    return not checker.failures, "\n".join(lines)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=f"default: {', '.join(ALL_SCENARIOS)}")
    parser.add_argument("--build", type=Path, default=REPOSITORY_DIRECTORY / "build", help="the build directory")
    parser.add_argument("--out", type=Path, help="the output directory; a recording in it is checked, not repeated")
    parser.add_argument("--jobs", type=int, default=2, help="concurrent clusters, of up to 4 cores each")
    parser.add_argument("--examples", type=int, default=5, help="failures to print per promise")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(ALL_SCENARIOS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    arguments.build = arguments.build.resolve()
    arguments.out = (arguments.out or Path(tempfile.mkdtemp(prefix="wovenline-independent-"))).resolve()
    arguments.out.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cc", "-O2", "-Wall", "-Wextra", SOURCE_DIRECTORY / "recording_caller.c",
                    f"-I{REPOSITORY_DIRECTORY / 'include'}", f"-L{arguments.build}", f"-Wl,-rpath,{arguments.build}",
                    "-lwovenline", "-o", arguments.out / "recording_caller"], check=True)
    print(f"Recordings are in {arguments.out}", flush=True)
    has_passed = True
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for is_passed, report in executor.map(partial(check_scenario, arguments), arguments.names or ALL_SCENARIOS):
            print(report, flush=True)
            has_passed &= is_passed
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())

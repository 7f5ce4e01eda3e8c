#!/usr/bin/python3 -B
"""Checks the promises on real processes in network namespaces. Exits with status 1 if a check fails. See README.md."""
import argparse
import collections
import json
import os
import pathlib
import resource
import shutil
import subprocess
import sys
import traceback

from checks import Span, compute_on_time_percent, select_flows, split_into_windows
from record import SECOND_US
from scenarios import NEGATIVE_CONTROL_FAILURES, SCENARIOS
from testbed import Testbed

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]


def evaluate_checks(testbed):
    rows = []
    for check, arguments in testbed.expectations:
        span = arguments[0] if arguments and isinstance(arguments[0], Span) else None
        scope = f"{span.from_s:g} to {span.until_s:g} s {span.group_prefixes}".strip() if span else ""
        rows.append({"check": check.__name__.removeprefix("check_"), "scope": scope,
                     **check(testbed.record, *arguments)._asdict()})
    return rows


def write_timeline(testbed, path):
    """Writes each group's on-time percentage of each layer, for every second."""
    with open(path, "w") as file:
        for group in testbed.groups.values():
            seconds = collections.defaultdict(list)
            for window in split_into_windows(select_flows(testbed.record, Span(0, 3600, group.name)), SECOND_US):
                seconds[(window.start_us - testbed.record.start_us) // SECOND_US].append(window)
            for layer, name in enumerate(["audio", "video0", "video1", "video2"][:1 + len(group.video_kbit_s)]):
                print(group.name, name, *(f"{second}:{compute_on_time_percent(windows, layer):.0f}"
                                          for second, windows in sorted(seconds.items())), file=file)


def read_cpu_ticks():
    names = "user nice system idle iowait irq softirq steal".split()
    return collections.Counter(dict(zip(names, map(int, pathlib.Path("/proc/stat").read_text().split()[1:9]))))


def run_scenario(name, build_directory, output_directory):
    """Prints one line per check, writes result.json, and returns whether the scenario passed."""
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir(parents=True)
    testbed = Testbed(build_directory, output_directory)
    initial_ticks = read_cpu_ticks()
    SCENARIOS[name](testbed)
    ticks = read_cpu_ticks() - initial_ticks
    testbed.finish_run()
    rows = evaluate_checks(testbed)
    (output_directory / "result.json").write_text(json.dumps(rows, indent=1))
    print(f"{name}: the busiest relay used {max(testbed.relay_loads.values())} cores in the warm-up; the machine had"
          f" {ticks['idle'] / ticks.total():.0%} idle and {ticks['steal'] / ticks.total():.0%} steal time")
    for row in rows:
        breaches = row["breaches"]
        details = f" [{len(breaches)}: {'; '.join(breaches[:3])}]" if breaches else ""
        print(f"  {'FAIL' if breaches else 'ok  '} {row['check']} {row['scope']}: {row['measurement']}{details}")
    write_timeline(testbed, output_directory / "timeline.txt")
    failed_checks = {row["check"] for row in rows if row["breaches"]}
    return failed_checks >= NEGATIVE_CONTROL_FAILURES if name == "negative_control" else not failed_checks


def run_isolated(name, arguments):
    """Runs a scenario as the first process of new PID and network namespaces, so that nothing outlives it."""
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    status = subprocess.call(["unshare", *user_options, "--net", "--pid", "--mount-proc", "--kill-child",
                              sys.executable, "-B", __file__, name, "--isolated",
                              "--build-directory", arguments.build_directory, "--out", arguments.out])
    print(f"{name} {'passed' if status == 0 else 'FAILED'}", flush=True)
    return status == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), help=f"default: {' '.join(SCENARIOS)}")
    parser.add_argument("--build-directory", type=pathlib.Path, default=REPOSITORY / "build")
    parser.add_argument("--out", type=pathlib.Path, default=REPOSITORY / "build" / "independent",
                        help="each scenario replaces the subdirectory of its name")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {' '.join(sorted(unknown_names))}")
    if not arguments.isolated:
        sys.exit(not all([run_isolated(name, arguments) for name in arguments.scenarios]))
    os.environ["PATH"] += ":/usr/sbin"
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    name, has_passed = arguments.scenarios[0], False
    try:
        has_passed = run_scenario(name, arguments.build_directory.resolve(), arguments.out.resolve() / name)
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
    sys.stdout.flush()
    # A normal exit would wait for the backend's threads.
    os._exit(not has_passed)


if __name__ == "__main__":
    main()

#!/usr/bin/python3 -B
"""Checks the promises on real processes in network namespaces. Exits with status 1 if a check fails. See README.md."""
import argparse
import json
import os
import pathlib
import resource
import shutil
import subprocess
import sys
import traceback

from checks import Span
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


def run_scenario(name, build_directory, output_directory):
    """Prints one line per check, writes result.json, and returns whether the scenario passed."""
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir(parents=True)
    testbed = Testbed(build_directory, output_directory)
    SCENARIOS[name](testbed)
    testbed.finish_run()
    rows = evaluate_checks(testbed)
    (output_directory / "result.json").write_text(json.dumps(rows, indent=1))
    print(f"{name}: the busiest relay used {max(testbed.relay_loads.values())} cores in the warm-up")
    for row in rows:
        breaches = row["breaches"]
        details = f" [{len(breaches)}: {'; '.join(breaches[:3])}]" if breaches else ""
        print(f"  {'FAIL' if breaches else 'ok  '} {row['check']} {row['scope']}: {row['measurement']}{details}")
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

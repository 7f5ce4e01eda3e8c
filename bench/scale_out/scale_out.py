#!/usr/bin/env python3
"""Find the most calls that a mesh carries at full quality, in one run that adds calls in steps. See docs/lab.md."""
import argparse
import json
import sys
from pathlib import Path
from typing import Any

REGIONS = ["a", "b"]
# A step admits its calls, lets them connect, and is then measured for one 5 s window of each flow.
STEP_DURATION_S, RAMP_DURATION_S, WINDOW_START_S = 8, 1.5, 2.9
SENDER_STOP_MARGIN_S = 1.6
MAX_BAD_WINDOW_PERCENT = 0.1
MIN_COMPLETE_FRAME_PERCENT = 99


def format_scenario(relay_count: int, first_callers: int, step_callers: int, step_count: int) -> str:
    """Return a scenario in which each relay gets first_callers, and then step_callers more in each further step."""
    lines = [f"duration_s = {step_count * STEP_DURATION_S + SENDER_STOP_MARGIN_S}"]
    lines += [f"[[regions]]\nname = '{name}'\nrelays = {relay_count // len(REGIONS)}" for name in REGIONS]
    lines.append(f"[[links]]\nbetween = {REGIONS}\ndelay_ms = 30\nloss_percent = 1")
    for step in range(step_count):
        start_s = step * STEP_DURATION_S
        call_count = relay_count * (step_callers if step else first_callers) // 2
        lines.append(f"[[calls]]\nname = 'step{step}'\ncount = {call_count}\nfrom = 'a'\nto = 'b'\n"
                     f"start_s = {start_s}\nramp_s = {RAMP_DURATION_S}\n"
                     "video_kbit_s = [300]\naccess = { delay_ms = 20, loss_percent = 1 }")
        lines.append(f"[[windows]]\nname = 'step{step}'\nfrom_s = {start_s + WINDOW_START_S}\n"
                     f"until_s = {start_s + STEP_DURATION_S}")
    return "\n".join(lines)


def print_capacity(report: dict[str, Any]) -> None:
    print("| Requested | Admitted | Bad windows, % | Complete video frames, % |\n|---|---|---|---|")
    requested_count = admitted_count = sustained_count = best_count = 0
    has_failed = False
    for step in range(len(report["windows"])):
        window = report["windows"][f"step{step}"]
        requested_count += report["groups"][f"step{step}"]["calls"]["requested"]
        admitted_count += report["groups"][f"step{step}"]["calls"]["admitted"]
        bad_percent, frame_percent = window["audio"]["bad_window_percent"], window["video0"]["complete_frame_percent"]
        print(f"| {requested_count} | {admitted_count} | {bad_percent:.2f} | {frame_percent:.2f} |")
        if bad_percent <= MAX_BAD_WINDOW_PERCENT and frame_percent >= MIN_COMPLETE_FRAME_PERCENT:
            best_count = admitted_count
            sustained_count = sustained_count if has_failed else admitted_count
        else:
            has_failed = True
    print(f"Full quality in every step up to {sustained_count} calls, and at most with {best_count}. "
          f"The run was {'valid' if report['valid'] else 'NOT valid'}.")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    generate = commands.add_parser("generate", help="print the scenario")
    generate.add_argument("--relays", type=int, required=True, help=f"a multiple of {len(REGIONS)}")
    generate.add_argument("--first-callers", type=int, default=320, help="per relay")
    generate.add_argument("--step-callers", type=int, default=40, help="per relay")
    generate.add_argument("--steps", type=int, default=9)
    commands.add_parser("summarize", help="print each step's quality").add_argument("report", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "summarize":
        report = json.loads(arguments.report.read_text())
        print_capacity(report)
        return int(report["exit_status"])
    counts = (arguments.relays, arguments.first_callers, arguments.step_callers, arguments.steps)
    if min(counts) < 1 or arguments.relays % len(REGIONS):
        parser.error(f"every count must be positive, and --relays a multiple of {len(REGIONS)}")
    print(format_scenario(*counts))
    return 0


if __name__ == "__main__":
    sys.exit(main())

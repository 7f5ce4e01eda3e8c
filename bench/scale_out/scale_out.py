#!/usr/bin/env python3
"""Find the most calls that a mesh carries at full quality, in one run whose load rises steadily. See docs/lab.md."""
import argparse
import json
import statistics
import sys
from pathlib import Path
from typing import Any

REGIONS = ["a", "b"]
# Each report window holds one 5 s window of every flow. They overlap, which doubles the resolution.
WINDOW_DURATION_S, WINDOW_INTERVAL_S = 5, 2.5
SENDER_STOP_MARGIN_S = 1.6
AUDIO_PACKETS_PER_CALL_SECOND = 100
MAX_BAD_WINDOW_PERCENT = 0.1
MIN_COMPLETE_FRAME_PERCENT = 99


def format_scenario(relay_count: int, first_callers: int, last_callers: int, ramp_s: int,
                    video_kbit_s: list[int]) -> str:
    """Return a scenario in which the callers per relay rise from first_callers to last_callers within ramp_s."""
    lines = [f"duration_s = {ramp_s + SENDER_STOP_MARGIN_S}"]
    lines += [f"[[regions]]\nname = '{name}'\nrelays = {relay_count // len(REGIONS)}" for name in REGIONS]
    lines.append(f"[[links]]\nbetween = {REGIONS}\ndelay_ms = 30\nloss_percent = 1")
    for name, caller_count, timing in [("initial", first_callers, "ramp_s = 3.5"),
                                       ("ramp", last_callers - first_callers, f"start_s = 0.001\nramp_s = {ramp_s}")]:
        lines.append(f"[[calls]]\nname = '{name}'\ncount = {relay_count * caller_count // 2}\nfrom = 'a'\nto = 'b'\n"
                     f"{timing}\nvideo_kbit_s = {video_kbit_s}\naccess = {{ delay_ms = 20, loss_percent = 1 }}")
    for index in range(int((ramp_s - WINDOW_DURATION_S) / WINDOW_INTERVAL_S) + 1):
        start_s = index * WINDOW_INTERVAL_S
        lines.append(f"[[windows]]\nname = 'window{index}'\nfrom_s = {start_s}\n"
                     f"until_s = {start_s + WINDOW_DURATION_S}")
    return "\n".join(lines)


def count_mean_calls(window: dict[str, Any]) -> int:
    return int(window["audio"]["offered"] / (AUDIO_PACKETS_PER_CALL_SECOND * WINDOW_DURATION_S))


def has_full_quality(window: dict[str, Any]) -> bool:
    bad_percent, frame_percent = window["audio"]["bad_window_percent"], window["video0"]["complete_frame_percent"]
    return (bad_percent is not None and bad_percent <= MAX_BAD_WINDOW_PERCENT
            and (frame_percent is None or frame_percent >= MIN_COMPLETE_FRAME_PERCENT))


def find_capacity(report: dict[str, Any]) -> tuple[int, str]:
    """Return the calls of the last window before the first one without full quality, and what limited them."""
    call_count = 0
    for window in report["windows"].values():
        if not has_full_quality(window):
            return call_count, "quality"
        call_count = count_mean_calls(window)
    return call_count, "admission" if report["calls"]["refused"] else "--last-callers, which is too low"


def format_range(values: list[float]) -> str:
    return f"{statistics.mean(values):.1f} ({min(values):.1f} to {max(values):.1f})"


def print_summary(report: dict[str, Any]) -> None:
    print("| Calls | Refused | Bad windows, % | Complete video frames, % |\n|---|---|---|---|")
    for window in report["windows"].values():
        percents = (window["audio"]["bad_window_percent"], window["video0"]["complete_frame_percent"])
        print(f"| {count_mean_calls(window)} | {window['calls']['refused']} |",
              *("|" if percent is None else f"{percent:.2f} |" for percent in percents))
    call_count, limit = find_capacity(report)
    peak_count = max(map(count_mean_calls, filter(has_full_quality, report["windows"].values())), default=0)
    print(f"Full quality in every window up to {call_count} calls, limited by {limit}, and at most with {peak_count}. "
          f"The run was {'valid' if report['valid'] else 'NOT valid'}.")
    machines = [machine for machine in report.get("machines", {}).get("each", []) if machine and machine["relay_cores"]]
    for field in ("kernel_message_us", "steal_percent", "relay_cores") if machines else ():
        print(f"{field} of the relays' machines: {format_range([machine[field] for machine in machines])}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    generate = commands.add_parser("generate", help="print the scenario")
    generate.add_argument("--relays", type=int, required=True, help=f"a multiple of {len(REGIONS)}")
    generate.add_argument("--first-callers", type=int, default=600, help="per relay")
    generate.add_argument("--last-callers", type=int, default=2100, help="per relay")
    generate.add_argument("--ramp-s", type=int, default=60)
    generate.add_argument("--video-kbit-s", type=int, nargs="*", default=[], help="by default, calls are audio only")
    commands.add_parser("summarize", help="print the quality at each load").add_argument("report", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "summarize":
        report = json.loads(arguments.report.read_text())
        print_summary(report)
        return int(report["exit_status"])
    if arguments.relays < 1 or arguments.relays % len(REGIONS):
        parser.error(f"--relays must be a positive multiple of {len(REGIONS)}")
    if not 0 < arguments.first_callers < arguments.last_callers:
        parser.error("--first-callers must be positive and below --last-callers")
    if arguments.ramp_s < WINDOW_DURATION_S:
        parser.error(f"--ramp-s must be at least {WINDOW_DURATION_S}")
    print(format_scenario(arguments.relays, arguments.first_callers, arguments.last_callers, arguments.ramp_s,
                          arguments.video_kbit_s))
    return 0


if __name__ == "__main__":
    sys.exit(main())

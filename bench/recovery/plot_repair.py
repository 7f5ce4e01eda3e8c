"""Simulates each repair mechanism alone and combined from 0% to 30% loss, and plots missed audio against wire bytes.

Needs matplotlib (Debian: python3-matplotlib). Prints the figures as a Markdown table.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from matplotlib import pyplot, rcParams  # type: ignore

LOSS_PERCENTS = [0, 2, 5, 10, 15, 20, 30]
# The one-way delay of each hop in ms.
PATHS = {"Four hops of 30 ms": [30, 30, 30, 30], "One hop of 140 ms, no time for a retry": [140]}
# Retransmission, copies, parity.
MECHANISMS = {
    "retransmission only": (True, False, "off"),
    "copies only": (False, True, "off"),
    "block parity only": (False, False, "block"),
    "sliding-window parity only": (False, False, "sliding_window"),
    "retransmission + copies": (True, True, "off"),
    "all, block parity": (True, True, "block"),
    "all, sliding-window parity": (True, True, "sliding_window"),
}
# Where a result of zero is drawn on the logarithmic axis: a fifth of the weight of one missed packet.
ZERO_PERCENT = 0.001


@dataclass(frozen=True)
class Case:
    path: str
    mechanism: str
    loss_percent: int


@dataclass(frozen=True)
class Result:
    wire_bytes_per_payload_byte: float
    missed_audio_percent: float
    missed_video2_percent: float


def format_scenario(case: Case) -> str:
    delays = PATHS[case.path]
    retransmission, copies, parity = MECHANISMS[case.mechanism]
    lines = ["duration_s = 23"]
    for index in range(len(delays) + 1):
        lines += ["[[regions]]", f'name = "r{index}"', "relays = 1"]
    for index, delay in enumerate(delays):
        between = f'between = ["r{index}", "r{index + 1}"]'
        lines += ["[[links]]", between, f"delay_ms = {delay}"]
        lines += ["[[events]]", "at_s = 0", 'action = "set_link"', between, f"loss_percent = {case.loss_percent}"]
    lines += ["[[calls]]", 'name = "main"', "count = 12", 'from = "r0"', f'to = "r{len(delays)}"',
              "video_kbit_s = [300, 500, 800]", "access = { delay_ms = 20 }",
              "[[windows]]", 'name = "lossy"', "from_s = 3", "until_s = 23",
              "[tuning]", f"retransmission = {json.dumps(retransmission)}", f"copies = {json.dumps(copies)}",
              f'parity = "{parity}"']
    return "\n".join(lines) + "\n"


def simulate_case(program: Path, case: Case) -> Result:
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory) / "repair.toml"
        scenario.write_text(format_scenario(case))
        command = [str(program), "simulate", str(scenario), "--threads", "1", "--out", directory]
        subprocess.run(command, capture_output=True, check=True)
        window = json.loads((Path(directory) / "report.json").read_text())["windows"]["lossy"]
    return Result(window["wire"]["bytes_per_payload_byte"], 100 - window["audio"]["on_time_percent"],
                  100 - window["video2"]["on_time_percent"])


def draw_plot(results: dict[Case, Result], output_file: Path) -> None:
    rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(2, len(PATHS), figsize=(11, 8.5), sharey=True, layout="constrained")
    for row, layer in zip(axes, ["audio", "video2"]):
        for axis, path in zip(row, PATHS):
            for mechanism, marker in zip(MECHANISMS, "osv^Dx+"):
                points = [results[Case(path, mechanism, loss)] for loss in LOSS_PERCENTS]
                wire = [point.wire_bytes_per_payload_byte for point in points]
                missed = [max(getattr(point, f"missed_{layer}_percent"), ZERO_PERCENT) for point in points]
                axis.plot(wire, missed, marker=marker, linewidth=1, label=mechanism)
            axis.set(title=path, yscale="log", xlim=(1, 2.8), ylabel=f"Missed {layer}, % (none drawn at 0.001)",
                     xlabel="Wire bytes per delivered payload byte")
            axis.grid(alpha=0.3)
    axes[0][0].legend(fontsize=8)
    figure.suptitle(f"Simulated, 12 calls. Points along each line: {', '.join(map(str, LOSS_PERCENTS))}% loss per hop")
    figure.savefig(output_file, metadata={"Date": None})


def print_table(results: dict[Case, Result]) -> None:
    for path in PATHS:
        print(f"\n| {path} |", " | ".join(f"{loss}%" for loss in LOSS_PERCENTS), "|")
        print("|---" * (len(LOSS_PERCENTS) + 1) + "|")
        for mechanism in MECHANISMS:
            points = [results[Case(path, mechanism, loss)] for loss in LOSS_PERCENTS]
            cells = [f"{point.missed_audio_percent:.2f} / {point.missed_video2_percent:.2f} / "
                     f"{point.wire_bytes_per_payload_byte:.2f}" for point in points]
            print(f"| {mechanism} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("output_file", type=Path, help="an .svg file")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    cases = [Case(path, mechanism, loss) for path in PATHS for mechanism in MECHANISMS for loss in LOSS_PERCENTS]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = executor.map(lambda case: simulate_case(arguments.build_directory / "wovenline", case), cases)
        results = dict(zip(cases, outcomes))
    print_table(results)
    draw_plot(results, arguments.output_file)


if __name__ == "__main__":
    main()

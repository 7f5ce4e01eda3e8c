"""Simulates each repair mechanism alone and combined from 0% to 30% loss, and plots missed audio against wire bytes.

Needs matplotlib (Debian: python3-matplotlib). Prints the figures as a Markdown table.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from matplotlib import pyplot, rcParams  # type: ignore

LOSS_PERCENTS = [0, 2, 5, 10, 15, 20, 30]
CALL_COUNT = 12


@dataclass(frozen=True)
class Topology:
    """Two disjoint paths between the same regions. The second is slightly longer, so that flows prefer the first."""

    # The one-way delay of each hop in ms.
    paths: tuple[list[int], list[int]]
    burst_ms: int = 0


@dataclass(frozen=True)
class Tuning:
    """The keys of a scenario's [tuning] table."""

    retransmission: bool = False
    copies: bool = False
    parity: str = "off"
    two_path_copies: str = "off"
    protect_long_paths: bool = False


TOPOLOGIES = {
    "Four hops of 30 ms": Topology(([30] * 4, [32] * 4)),
    "Four hops of 30 ms, outages of 40 ms": Topology(([30] * 4, [32] * 4), burst_ms=40),
    "Two hops of 80 ms, no time for a retry": Topology(([80] * 2, [83] * 2)),
    "Two hops of 80 ms, outages of 5 ms": Topology(([80] * 2, [83] * 2), burst_ms=5),
}
MECHANISMS = {
    "retransmission only": Tuning(retransmission=True),
    "copies on one path only": Tuning(copies=True),
    "copies on two paths only": Tuning(two_path_copies="always"),
    "block parity only": Tuning(parity="block"),
    "sliding-window parity only": Tuning(parity="sliding_window"),
    "retransmission + copies on one path": Tuning(True, True),
    "retransmission + copies on two paths": Tuning(True, two_path_copies="always"),
    "all on one path, block parity": Tuning(True, True, "block"),
    "all on one path, sliding-window parity": Tuning(True, True, "sliding_window"),
    "all, always two paths": Tuning(True, True, "block", "always"),
    "default: all, two paths as needed": Tuning(True, True, "block", "adaptive", True),
}
# Where a result of zero is drawn on the logarithmic axis: a fifth of the weight of one missed packet.
ZERO_PERCENT = 0.001


@dataclass(frozen=True)
class Case:
    topology: str
    mechanism: str
    loss_percent: int


@dataclass(frozen=True)
class Result:
    wire_bytes_per_payload_byte: float
    missed_audio_percent: float
    missed_video2_percent: float


def format_scenario(case: Case) -> str:
    topology = TOPOLOGIES[case.topology]
    lines = ["duration_s = 23"]
    regions = ["source", "destination"]
    for path_index, delays in enumerate(topology.paths):
        transit_regions = [f"transit{path_index}{index}" for index in range(len(delays) - 1)]
        regions += transit_regions
        for first, second, delay in zip(["source", *transit_regions], [*transit_regions, "destination"], delays):
            between = f'between = ["{first}", "{second}"]'
            lines += ["[[links]]", between, f"delay_ms = {delay}",
                      "[[events]]", "at_s = 0", 'action = "set_link"', between,
                      f"loss_percent = {case.loss_percent}", f"burst_ms = {topology.burst_ms}"]
    for region in regions:
        lines += ["[[regions]]", f'name = "{region}"', "relays = 1"]
    lines += ["[[calls]]", 'name = "main"', f"count = {CALL_COUNT}", 'from = "source"', 'to = "destination"',
              "video_kbit_s = [300, 500, 800]", "access = { delay_ms = 20 }",
              "[[windows]]", 'name = "lossy"', "from_s = 3", "until_s = 23", "[tuning]"]
    lines += [f"{key} = {json.dumps(value)}" for key, value in asdict(MECHANISMS[case.mechanism]).items()]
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
    figure, axes = pyplot.subplots(len(TOPOLOGIES), 2, figsize=(11, 15), sharey=True, layout="constrained")
    colors = [*pyplot.get_cmap("tab10").colors, "black"]
    for row, topology in zip(axes, TOPOLOGIES):
        for axis, layer in zip(row, ["audio", "video2"]):
            for mechanism, marker, color in zip(MECHANISMS, "osv^D<>x+p*", colors):
                points = [results[Case(topology, mechanism, loss)] for loss in LOSS_PERCENTS]
                wire = [point.wire_bytes_per_payload_byte for point in points]
                missed = [max(getattr(point, f"missed_{layer}_percent"), ZERO_PERCENT) for point in points]
                axis.plot(wire, missed, marker=marker, color=color, linewidth=1, label=mechanism)
            axis.set(title=topology, yscale="log", xlim=(1, 3), ylabel=f"Missed {layer}, % (none drawn at 0.001)",
                     xlabel="Wire bytes per delivered payload byte")
            axis.grid(alpha=0.3)
    axes[1][1].legend(fontsize=8, loc="lower right")
    loss_list = ", ".join(map(str, LOSS_PERCENTS))
    figure.suptitle(f"Simulated, {CALL_COUNT} calls. Points along each line: {loss_list}% loss per hop")
    figure.savefig(output_file, metadata={"Date": None})


def print_table(results: dict[Case, Result]) -> None:
    for topology in TOPOLOGIES:
        print(f"\n| {topology} |", " | ".join(f"{loss}%" for loss in LOSS_PERCENTS), "|")
        print("|---" * (len(LOSS_PERCENTS) + 1) + "|")
        for mechanism in MECHANISMS:
            points = [results[Case(topology, mechanism, loss)] for loss in LOSS_PERCENTS]
            cells = [f"{point.missed_audio_percent:.2f} / {point.missed_video2_percent:.2f} / "
                     f"{point.wire_bytes_per_payload_byte:.2f}" for point in points]
            print(f"| {mechanism} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("output_file", type=Path, help="an .svg file")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    cases = [Case(topology, mechanism, loss)
             for topology in TOPOLOGIES for mechanism in MECHANISMS for loss in LOSS_PERCENTS]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = executor.map(lambda case: simulate_case(arguments.build_directory / "wovenline", case), cases)
        results = dict(zip(cases, outcomes))
    print_table(results)
    draw_plot(results, arguments.output_file)


if __name__ == "__main__":
    main()

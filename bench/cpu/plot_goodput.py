#!/usr/bin/python3
"""Raises the relays' CPU load from 50% to 300% in steps, lowers it again, and plots the audio that arrives on time.

Needs matplotlib (Debian: python3-matplotlib). Prints the figures as a Markdown table.
"""

import argparse
import json
import subprocess
from pathlib import Path

RISING_PERCENTS = [50, 75, 100, 125, 150, 175, 200, 250, 300]
LOAD_PERCENTS = RISING_PERCENTS + RISING_PERCENTS[-2::-1]
BASELINE_S = 5
STEP_S = 8
# The start of each step is not measured.
SETTLE_S = 2.5


def build_scenario(call_count: int) -> str:
    text = f"""duration_s = {BASELINE_S + STEP_S * len(LOAD_PERCENTS) + 2}
mesh = {{ control_nodes = 1 }}
regions = [{{ name = "a" }}, {{ name = "b" }}]
links = [{{ between = ["a", "b"], delay_ms = 30 }}]
calls = [{{ name = "voice", count = {call_count}, from = "a", to = "b" }}]
"""
    for index, percent in enumerate(LOAD_PERCENTS):
        start_s = BASELINE_S + index * STEP_S
        text += f"""[[events]]
at_s = {BASELINE_S}
delay_s = {index * STEP_S}
until_s = {start_s + STEP_S}
action = "limit_cpu"
target = "*"
load_percent = {percent}
[[windows]]
name = "step{index}"
from_s = {start_s + SETTLE_S}
until_s = {start_s + STEP_S - 0.4}
"""
    return text


def read_figures(output_directory: Path, field: str) -> list[float]:
    windows = json.loads((output_directory / "report.json").read_text())["windows"]
    return [windows[f"step{index}"]["audio"][field] for index in range(len(LOAD_PERCENTS))]


def plot_reports(output_directories: list[Path], plot_file: Path) -> None:
    from matplotlib import pyplot, rcParams  # type: ignore

    rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(7, 4), layout="constrained")
    all_percents = range(RISING_PERCENTS[0], RISING_PERCENTS[-1] + 1, 5)
    axes.plot(all_percents, [min(100, 1e4 / load) for load in all_percents], ":", color="grey", label="CPU over demand")
    peak_index = len(RISING_PERCENTS) - 1
    print(f"| Load, % | {' | '.join(map(str, LOAD_PERCENTS))} |\n|{'---|' * (len(LOAD_PERCENTS) + 1)}")
    for index, output_directory in enumerate(output_directories):
        name = output_directory.name
        goodput = read_figures(output_directory, "on_time_percent")
        axes.plot(RISING_PERCENTS, goodput[: peak_index + 1], f"C{index}>-", label=f"{name}, rising")
        axes.plot(LOAD_PERCENTS[peak_index:], goodput[peak_index:], f"C{index}<--", label=f"{name}, falling")
        for field in ("on_time_percent", "whole_call_percent"):
            cells = " | ".join(f"{value:.0f}" for value in read_figures(output_directory, field))
            print(f"| {name}, `{field}` | {cells} |")
    axes.set(xlabel="CPU load, %", ylabel="Audio on time, %", ylim=(0, 105))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(plot_file, metadata={"Date": None})


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    for mode in ("run", "simulate"):
        command = commands.add_parser(mode, help=f"play the steps with `wovenline {mode}`")
        command.add_argument("binary", type=Path)
        command.add_argument("output_directory", type=Path)
        command.add_argument("--calls", type=int, default=200)
    command = commands.add_parser("plot", help="plot the reports, each labelled with the name of its directory")
    command.add_argument("plot_file", type=Path)
    command.add_argument("output_directories", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "plot":
        return plot_reports(options.output_directories, options.plot_file)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    scenario_file = options.output_directory / "goodput.toml"
    scenario_file.write_text(build_scenario(options.calls))
    arguments = [options.binary.resolve(), options.command, scenario_file, "--out", options.output_directory]
    if options.command == "run":
        arguments.append("--multiplex-callers")
    raise SystemExit(subprocess.run(arguments).returncode)


if __name__ == "__main__":
    run_command()

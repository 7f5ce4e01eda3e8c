"""Plays one call per network through Wovenline and directly with WebRTC, and writes bench/call_quality.json."""

import argparse
import json
import os
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from browser_call import measure_browser_call
from softphone_call import measure_softphone_call
from testbed import NETWORKS, Figures, Trial, write_media_files

OUR_NAME = "wovenline"
REFERENCE_NAME = "webrtc"
CONTENDERS: dict[str, Callable[[Trial], list[Figures]]] = {
    OUR_NAME: measure_softphone_call,
    REFERENCE_NAME: partial(measure_browser_call, audio_codec="audio/opus"),
    "webrtc_red": partial(measure_browser_call, audio_codec="audio/red"),
}
RATIO_FIGURES = {"concealed_ratio": "concealed_percent", "frozen_ratio": "frozen_percent",
                 "video_rate_ratio": "video_kbit_s", "playout_delay_ratio": "playout_delay_ms"}
# Twice what two browsers use.
CORES_PER_CALL = 2
MIN_DURATION_S = 6
# As for the lab's reports. A thread that wakes later shows that the machine delayed the call's processes too.
MAX_LATENESS_P99_MS = 10
LATENESS_INTERVAL_S = 0.02


def measure_call(contender: str, trial: Trial) -> dict[str, Any]:
    lateness_ms = []
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(CONTENDERS[contender], trial)
        while not future.done():
            due_time = time.monotonic() + LATENESS_INTERVAL_S
            time.sleep(LATENESS_INTERVAL_S)
            lateness_ms.append(1000 * (time.monotonic() - due_time))
    call = {"seed": trial.seed, "receivers": future.result(),
            "lateness_p99_ms": statistics.quantiles(lateness_ms, n=100)[-1]}
    print(trial.directory.name, format_figures(average_figures([call])), flush=True)
    return call


def average_figures(calls: list[dict[str, Any]]) -> Figures:
    receivers = [receiver for call in calls for receiver in call["receivers"]]
    return {name: statistics.fmean(receiver[name] for receiver in receivers) for name in receivers[0]}


def compute_ratios(ours: Figures, theirs: Figures) -> dict[str, float | None]:
    return {ratio: ours[name] / theirs[name] if theirs[name] > 0 else None for ratio, name in RATIO_FIGURES.items()}


def summarize_calls(calls: dict[str, list[dict[str, Any]]]) -> dict[str, Any]:
    """calls is indexed by contender."""
    means = {contender: average_figures(contender_calls) for contender, contender_calls in calls.items()}
    return {
        "valid": all(call["lateness_p99_ms"] <= MAX_LATENESS_P99_MS for entry in calls.values() for call in entry),
        **compute_ratios(means[OUR_NAME], means[REFERENCE_NAME]),
        "ratios_to_webrtc_red": compute_ratios(means[OUR_NAME], means["webrtc_red"]),
        "contenders": means,
    }


def format_figures(figures: Figures) -> str:
    return (f"{figures['concealed_percent']:.2f} / {figures['frozen_percent']:.2f} / "
            f"{figures['playout_delay_ms']:.0f} / {figures['video_kbit_s']:.0f}")


def print_results(results: dict[str, Any]) -> None:
    print("\nConcealed audio % / frozen time % / playout delay in ms / video in kbit/s")
    print("| Network |", " | ".join(f"`{name}`" for name in CONTENDERS), "|")
    print("|---" * (len(CONTENDERS) + 1) + "|")
    for name, summary in [*results["networks"].items(), ("mean", results)]:
        print(f"| {name} |", " | ".join(map(format_figures, summary["contenders"].values())), "|")
    print(", ".join(f"{name} = {results[name]}" for name in [*RATIO_FIGURES, "valid"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--duration-s", type=int, default=60, help="the measured time of each call")
    parser.add_argument("--networks", nargs="+", choices=NETWORKS, default=list(NETWORKS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="each gives other traces")
    parser.add_argument("--jobs", type=int, default=max(len(os.sched_getaffinity(0)) // CORES_PER_CALL, 1),
                        help="concurrent calls")
    arguments = parser.parse_args()
    if arguments.duration_s < MIN_DURATION_S or arguments.jobs < 1 or min(arguments.seeds) < 0:
        parser.error(f"--duration-s must be at least {MIN_DURATION_S}, --jobs at least 1, and each seed at least 0")
    build_directory = arguments.build_directory.resolve()
    if not (build_directory / "softphone/softphone").exists():
        parser.error(f"{build_directory} has no softphone/softphone; run `make build-all`")
    log_directory = build_directory / "bench/call_quality"
    shutil.rmtree(log_directory, ignore_errors=True)

    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as media_directory:
        write_media_files(Path(media_directory))
        with ProcessPoolExecutor(arguments.jobs) as executor:
            futures = {
                (network, seed, contender): executor.submit(measure_call, contender, Trial(
                    build_directory, Path(media_directory), log_directory / f"{network}-{seed}-{contender}",
                    NETWORKS[network], seed, arguments.duration_s))
                for network in dict.fromkeys(arguments.networks) for seed in dict.fromkeys(arguments.seeds)
                for contender in CONTENDERS}

    def select_calls(networks: list[str]) -> dict[str, list[dict[str, Any]]]:
        return {contender: [futures[network, seed, contender].result()
                            for network in networks for seed in arguments.seeds] for contender in CONTENDERS}

    results = summarize_calls(select_calls(arguments.networks)) | {
        "duration_s": arguments.duration_s,
        "networks": {name: summarize_calls(select_calls([name])) | {"calls": select_calls([name])}
                     for name in arguments.networks}}
    log_directory.with_suffix(".json").write_text(json.dumps(results, indent=2) + "\n")
    print_results(results)


if __name__ == "__main__":
    main()

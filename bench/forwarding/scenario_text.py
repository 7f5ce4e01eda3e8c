"""Builds the TOML text of the benchmarks' scenarios."""

from collections.abc import Iterable
from itertools import pairwise

LAYERS = ["audio", "video0", "video1", "video2"]
# The layers and links of scenarios/capacity.toml.
VIDEO_KBIT_S = [300, 500, 800]
ACCESS_DELAY_MS = 20
TRUNK_DELAY_MS = 30
LOSS_PERCENT = 1
ZIPF_TRUNK_COUNT = 46
# Calls start in the first half of the warm-up, so that the measured time holds no handshake.
WARMUP_S = 6


def format_regions(regions: Iterable[str], worker_count: int = 1, relay_count: int = 1) -> str:
    return f"[mesh]\nrelay_workers = {worker_count}\n" + "".join(
        f"[[regions]]\nname = '{region}'\nrelays = {relay_count}\n" for region in regions)


def format_link(first: str, second: str, loss_percent: float = LOSS_PERCENT,
                delay_ms: float = TRUNK_DELAY_MS) -> str:
    return f"[[links]]\nbetween = ['{first}', '{second}']\ndelay_ms = {delay_ms}\nloss_percent = {loss_percent}\n"


def format_chain(regions: str, worker_count: int = 1, relay_count: int = 1, loss_percent: float = LOSS_PERCENT) -> str:
    """Returns a chain of regions, one per character of regions."""
    return format_regions(regions, worker_count, relay_count) + "".join(
        format_link(first, second, loss_percent) for first, second in pairwise(regions))


def format_star(leaf_count: int) -> str:
    """Region a is the hub. It is the last region, so that it has the lowest Zipf rank as a destination."""
    leaves = [f"leaf{index}" for index in range(leaf_count)]
    return format_regions([*leaves, "a"]) + "".join(format_link("a", leaf) for leaf in leaves)


def format_calls(count: int, source: str, destination: str, has_video: bool = True,
                 loss_percent: float = LOSS_PERCENT, access_mbit_s: float | None = None) -> str:
    """Returns a call group named SOURCE_DESTINATION. Further keys of the group may follow it."""
    capacity = f", capacity_mbit_s = {access_mbit_s}" if access_mbit_s else ""
    return (f"[[calls]]\nname = '{source}_{destination.replace('*', 'any')}'\ncount = {count}\n"
            f"from = '{source}'\nto = '{destination}'\nramp_s = {WARMUP_S / 2}\n"
            f"video_kbit_s = {VIDEO_KBIT_S if has_video else []}\n"
            f"access = {{ delay_ms = {ACCESS_DELAY_MS}, loss_percent = {loss_percent}{capacity} }}\n")

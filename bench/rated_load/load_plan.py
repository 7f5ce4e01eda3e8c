"""Describes one run, and writes the files that its programs read."""

import json
import math
import random
import secrets
from dataclasses import dataclass, field
from pathlib import Path

HUB_ID = 1
# scenarios/capacity.toml's links. A leaf returns a packet, so it crosses the trunk's whole round trip.
ACCESS_ROUND_TRIP_MS = 40
TRUNK_ROUND_TRIP_MS = 60
# What one thread of the driver carries at about half of a core. An audio caller counts as a part of a video caller.
VIDEO_CALLERS_PER_CALLER_THREAD = 300
VIDEO_CALLERS_PER_LEAF_THREAD = 400
AUDIO_CALLER_WEIGHT = 0.4
# One call in this many has no trunk and no loss, so its latency is the hub's alone.
LATENCY_CALL_INTERVAL = 32
# One video call in this many is checked, and every audio call.
CHECKED_CALL_INTERVAL = 4
# For rates and the placement to settle after the last call has started.
SETTLING_SECONDS = 4


@dataclass(frozen=True)
class Load:
    """Each field is also an option of measure_load.py."""
    callers: int = 200
    workers: int = 1
    video_fraction: float = 1.0
    tls_fraction: float = 0.0
    loss_percent: float = 1.0
    leaves: int = field(default=12, metadata={"help": "relays among which calls choose by Zipf's law"})
    callers_per_leaf_thread: int = field(default=VIDEO_CALLERS_PER_LEAF_THREAD, metadata={"help": "with video"})
    sdk_calls: int = 4
    ramp_seconds: float = field(default=8.0, metadata={"help": "calls start evenly over this time"})
    seconds: float = field(default=10.0, metadata={"help": "the measured time"})
    seed: int = 1
    hub_ip: str = "127.99.0.1"
    leaf_ip: str = "127.99.0.2"
    caller_ip: str = "127.99.0.3"
    port: int = field(default=17000, metadata={"help": "the hub's; its admin port and the leaves' ports follow"})
    hub_config: str = field(default="", metadata={"help": "further TOML for the hub"})

    def get_warmup_seconds(self) -> float:
        return self.ramp_seconds + SETTLING_SECONDS

    def get_admin_address(self) -> str:
        return f"{self.hub_ip}:{self.port + 1}"

    def count_video_equivalents(self) -> float:
        return self.callers * (self.video_fraction + AUDIO_CALLER_WEIGHT * (1 - self.video_fraction))

    def list_leaf_shares(self) -> dict[int, float]:
        total = sum(1 / rank for rank in range(1, self.leaves + 1))
        return {HUB_ID + rank: 1 / rank / total for rank in range(1, self.leaves + 1)}


def plan_calls(load: Load, generator: random.Random, count: int) -> list[dict[str, object]]:
    shares = load.list_leaf_shares()
    calls: list[dict[str, object]] = []
    for index in range(count):
        measures_latency = index % LATENCY_CALL_INTERVAL == CHECKED_CALL_INTERVAL
        has_trunk = shares and not measures_latency
        has_video = generator.random() < load.video_fraction
        calls.append({"call_id": generator.getrandbits(63),
                      "relay_id": generator.choices(list(shares), list(shares.values()))[0] if has_trunk else HUB_ID,
                      "has_video": has_video, "uses_tls": generator.random() < load.tls_fraction,
                      "is_checked": not has_video or index % CHECKED_CALL_INTERVAL == 0,
                      "loss_fraction": 0 if measures_latency else load.loss_percent / 100,
                      "start_s": load.ramp_seconds * index / count})
    # The driver deals them to its threads in turn.
    generator.shuffle(calls)
    return calls


def plan_leaf(load: Load, relay_id: int, share: float) -> dict[str, object]:
    min_thread_count = min(share * load.count_video_equivalents() / load.callers_per_leaf_thread, load.workers)
    thread_count = next(count for count in range(1, load.workers + 1)
                        if count >= min_thread_count and load.workers % count == 0)
    return {"id": relay_id, "name": f"leaf-{relay_id}", "address": f"{load.leaf_ip}:{load.port + relay_id}",
            "workers": load.workers, "threads": thread_count}


def write_run_files(load: Load, directory: Path) -> None:
    """Writes hub.toml for `wovenline relay`, plan.json for rated_load_driver, and the files that those name."""
    (directory / "mesh.keys").touch(mode=0o600)
    (directory / "mesh.keys").write_text(
        f"version = 1\nactive_key = 1\n[[keys]]\nid = 1\nsecret = '{secrets.token_hex(32)}'\n")
    # The hub takes its wall clock as synchronized, as the leaves do.
    (directory / "clock_offset").write_text("0\n")
    hub_address = f"{load.hub_ip}:{load.port}"
    (directory / "hub.toml").write_text(
        f"id = {HUB_ID}\nname = 'hub'\nregion = 'hub'\nlisten = ['{hub_address}']\nkey_file = 'mesh.keys'\n"
        f"admin_listen = '{load.get_admin_address()}'\nworkers = {load.workers}\n"
        f"wall_clock_offset_file = 'clock_offset'\n{load.hub_config}\n")
    generator = random.Random(load.seed)
    plan = {"seed": load.seed, "key_file": "mesh.keys", "hub": {"id": HUB_ID, "name": "hub", "address": hub_address},
            "leaves": [plan_leaf(load, *item) for item in load.list_leaf_shares().items()],
            "light_calls": plan_calls(load, generator, load.callers // 2),
            "sdk_calls": plan_calls(load, generator, load.sdk_calls),
            "caller_ip": load.caller_ip,
            "caller_threads": math.ceil(load.count_video_equivalents() / VIDEO_CALLERS_PER_CALLER_THREAD),
            "access_round_trip_ms": ACCESS_ROUND_TRIP_MS, "trunk_round_trip_ms": TRUNK_ROUND_TRIP_MS,
            "trunk_loss_fraction": load.loss_percent / 100,
            "warmup_s": load.get_warmup_seconds(), "measured_s": load.seconds}
    (directory / "plan.json").write_text(json.dumps(plan))

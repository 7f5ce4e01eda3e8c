"""Generators of random scenarios in which an ideal sender keeps promises 3 and 4."""
import itertools
import json
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

Table = dict[str, Any]

AUDIO_WIRE_KBIT_S = 100  # One flow's audio with headers, acknowledgements and standbys.
FAULT_START_S, SETTLED_START_S, FAULT_END_S, RECOVERED_START_S, DURATION_S = 6, 7.5, 22.6, 27.5, 34.2
MAX_IDEAL_MISS_FRACTION = 0.002
MIN_QUEUE_BYTES = 3000
POLICER_BUCKET_MS = 5
# Per trace_model: the ranges of the mean rate, in Mbit/s, and of the delay, in ms.
RADIO_RANGES = {"lte": ((2, 10), (15, 35)), "umts": ((0.8, 1.5), (25, 45)), "weak": ((0.5, 0.9), (15, 35)),
                "wifi": ((5, 20), (3, 15)), "starlink": ((3, 10), (12, 25))}
# A generated link has this share of its mean rate for about nine tenths of the time.
DEPENDABLE_TRACE_FRACTION = 0.55
VIDEO_LADDERS: list[list[int]] = [[], [300], [300, 500], [150, 350, 700], [300, 500, 800]]


@dataclass
class Case:
    """One scenario. `access` and `trunks` are the links that a flow crosses while the fault lasts."""
    scenario: Table
    access: Table
    trunks: list[Table]
    video_kbit_s: list[int] = field(init=False)
    call_count: int = field(init=False)

    def __post_init__(self) -> None:
        self.video_kbit_s = self.scenario["calls"][0]["video_kbit_s"]
        self.call_count = self.scenario["calls"][0]["count"]

    def list_links(self) -> list[tuple[Table, float]]:
        """Return each link of a flow with the least rate, in kbit/s, that is the flow's fair share of it."""
        links = [(self.access, 1), (self.access, 1)] + [(trunk, self.call_count) for trunk in self.trunks]
        return [(link, 1000 * get_dependable_mbit_s(link) / flow_count / (1 + link.get("competing_flows", 0)))
                for link, flow_count in links]

    def estimate_ideal_miss_fraction(self) -> float:
        """Return the audio that a sender with known capacities misses, using retransmission and up to two copies."""
        slack_ms = 400 - 2 * self.access["delay_ms"] - 15 - 30  # The deadline proof, clock error and own queueing.
        rounds: list[tuple[float, float]] = []
        for link, share_kbit_s in self.list_links():
            loss_fraction = link.get("loss_percent", 0) / 100
            if share_kbit_s < 1.25 * AUDIO_WIRE_KBIT_S / (1 - loss_fraction):
                return 1
            delay_ms = link["delay_ms"] + link.get("jitter_ms", 0)
            if link.get("competing_flows"):
                delay_ms += link["queue_ms"]
            slack_ms -= delay_ms
            fitting_count = max(1, int(min(3, share_kbit_s / AUDIO_WIRE_KBIT_S / 1.2)))
            transmission_count = 1 if "burst_ms" in link else fitting_count
            rounds.append((2 * delay_ms + 20 + link.get("burst_ms", 0), loss_fraction ** transmission_count))
        on_time_fraction = 0.0
        for failure_counts in itertools.product(range(4), repeat=len(rounds)):
            if sum(count * round_ms for count, (round_ms, _) in zip(failure_counts, rounds)) <= slack_ms:
                on_time_fraction += math.prod(loss ** count * (1 - loss)
                                              for count, (_, loss) in zip(failure_counts, rounds))
        return 1 - on_time_fraction

    def count_fitting_layers(self) -> int:
        """Return how many video layers fit in 80% of every link beside doubled audio, with headers and repair."""
        budget_kbit_s = min(0.8 * share_kbit_s * (1 - 1.5 * link.get("loss_percent", 0) / 100) - 2 * AUDIO_WIRE_KBIT_S
                            for link, share_kbit_s in self.list_links())
        return sum(1.12 * total <= budget_kbit_s for total in itertools.accumulate(self.video_kbit_s))

    def format_toml(self) -> str:
        windows = [{"name": "onset", "from_s": FAULT_START_S, "until_s": SETTLED_START_S},
                   {"name": "settled", "from_s": SETTLED_START_S, "until_s": FAULT_END_S},
                   {"name": "recovered", "from_s": RECOVERED_START_S, "until_s": DURATION_S - 1.6}]
        document = {"duration_s": DURATION_S} | self.scenario | {"windows": windows}
        return "".join(f"{key} = {format_value(value)}\n" for key, value in document.items())


def get_dependable_mbit_s(link: Table) -> float:
    if "trace_mbit_s" in link:
        return float(DEPENDABLE_TRACE_FRACTION * link["trace_mbit_s"])
    return float(link.get("capacity_mbit_s", math.inf) * (1 - link.get("capacity_variation_percent", 0) / 100))


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(format_value(item) for item in value) + "]"
    return json.dumps(round(value, 3) if isinstance(value, float) else value)


def draw_log_uniform(rng: random.Random, low: float, high: float) -> float:
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def draw_loss(rng: random.Random, max_percent: float) -> Table:
    if rng.random() < 0.25:
        return {}
    loss = {"loss_percent": rng.uniform(0.5, max_percent)}
    return loss | ({"burst_ms": rng.uniform(5, 25)} if rng.random() < 0.3 else {})


def draw_cap(rng: random.Random, low_mbit_s: float, high_mbit_s: float) -> Table:
    """Draw a cap whose queue, or whose policer's bucket, holds at least two full datagrams, as real devices do."""
    capacity_mbit_s = draw_log_uniform(rng, low_mbit_s, high_mbit_s)
    min_queue_ms = MIN_QUEUE_BYTES * 8 / 1000 / capacity_mbit_s
    is_policer = rng.random() < 0.15 and min_queue_ms <= POLICER_BUCKET_MS
    return {"capacity_mbit_s": capacity_mbit_s,
            "queue_ms": 0 if is_policer else draw_log_uniform(rng, max(20, min_queue_ms), 600)}


def draw_mobile_link(rng: random.Random, max_loss_percent: float) -> Table:
    return {"delay_ms": rng.uniform(10, 45), "jitter_ms": rng.uniform(0, 25)} | draw_loss(rng, max_loss_percent)


def make_fault(action: str, **keys: Any) -> Table:
    return {"at_s": FAULT_START_S, "until_s": FAULT_END_S, "action": action} | keys


def make_chain(rng: random.Random, trunks: list[Table], access: Table, call_count: int,
               ladders: list[list[int]]) -> Table:
    names = [f"r{index}" for index in range(len(trunks) + 1)]
    return {
        "regions": [{"name": name, "relays": rng.choice([2, 2, 3, 6])} for name in names],
        "links": [{"between": [first, second]} | trunk for first, second, trunk in zip(names, names[1:], trunks)],
        "calls": [{"name": "main", "count": call_count, "from": names[0], "to": names[-1],
                   "video_kbit_s": rng.choice(ladders), "access": access}],
        "events": [],
    }


def make_access_case(rng: random.Random, access: Table, change: Table, ladders: list[list[int]]) -> Case:
    trunks = [{"delay_ms": rng.uniform(5, 60), "jitter_ms": 2}]
    scenario = make_chain(rng, trunks, access, 6, ladders)
    scenario["events"] = [make_fault("set_access", group="main", **change)] if change else []
    return Case(scenario, access | change, trunks)


def generate_thin_access(rng: random.Random) -> Case:
    """Both callers are on slow, lossy mobile links for the whole call."""
    return make_access_case(rng, draw_mobile_link(rng, 12) | draw_cap(rng, 0.13, 0.8), {}, [[], [], *VIDEO_LADDERS])


def generate_access_fall(rng: random.Random) -> Case:
    """The links of a video call lose most of their capacity, and get it back."""
    cap = draw_cap(rng, 0.15, 2)
    access = draw_mobile_link(rng, 5) | cap | {"capacity_mbit_s": rng.uniform(4, 20)}
    return make_access_case(rng, access, cap, VIDEO_LADDERS[1:])


def generate_trunk_fall(rng: random.Random) -> Case:
    """The only link between two regions gets a cap, loss and jitter at once."""
    call_count = int(draw_log_uniform(rng, 3, 60))
    trunk, access = {"delay_ms": rng.uniform(10, 100)}, {"delay_ms": rng.uniform(5, 25), "jitter_ms": 3}
    change = draw_cap(rng, 0.14 * call_count + 0.1, 1.6 * call_count) | draw_loss(rng, 15)
    change |= {"jitter_ms": rng.uniform(0, 15)}
    scenario = make_chain(rng, [trunk], access, call_count, VIDEO_LADDERS)
    scenario["events"] = [make_fault("set_link", between=["r0", "r1"], **change)]
    return Case(scenario, access, [trunk | change])


def generate_lossy_path(rng: random.Random) -> Case:
    """Every hop of the only path starts to lose up to 15%, with capacity to spare."""
    hop_count = rng.randint(1, 4)
    trunks = [{"delay_ms": rng.uniform(10, 120 / hop_count), "jitter_ms": 2} for _ in range(hop_count)]
    access, loss = draw_mobile_link(rng, 3), {"loss_percent": 15} | draw_loss(rng, 15)
    scenario = make_chain(rng, trunks, access, int(draw_log_uniform(rng, 1, 30)), VIDEO_LADDERS)
    scenario["events"] = [make_fault("set_link", between=link["between"], **loss) for link in scenario["links"]]
    return Case(scenario, access, [trunk | loss for trunk in trunks])


def generate_mobile_failover(rng: random.Random) -> Case:
    """A relay, a region or a link fails while the callers are on capped mobile links. The detour may be narrow."""
    call_count = int(draw_log_uniform(rng, 6, 30))
    access = draw_mobile_link(rng, 5) | draw_cap(rng, 0.2, 6)
    direct: Table = {"delay_ms": rng.uniform(10, 50), "jitter_ms": 2}
    detour: list[Table] = [{"delay_ms": rng.uniform(5, 20), "jitter_ms": 2},
                           direct | {"delay_ms": direct["delay_ms"] + 5}]
    if rng.random() < 0.5:
        detour[1] |= draw_cap(rng, 0.2 * call_count, 2 * call_count)
    scenario = make_chain(rng, [direct], access, call_count, VIDEO_LADDERS)
    scenario["regions"].append({"name": "hub", "relays": 2})
    scenario["links"] += [{"between": ["r0", "hub"]} | detour[0], {"between": ["hub", "r1"]} | detour[1]]
    fault = rng.choice([make_fault("cut_link", between=["r0", "r1"], one_way=rng.random() < 0.3),
                        make_fault("cut_link", between=["r0", "r1"]), make_fault("kill", target="r0"),
                        make_fault("kill", target="r0-0"), make_fault("pause", target="r1-1")])
    scenario["events"] = [fault]
    if fault.get("target") == "r0":  # Its callers' first hop then ends in the hub.
        return Case(scenario, access | {"delay_ms": access["delay_ms"] + detour[0]["delay_ms"] + 2}, detour[1:])
    return Case(scenario, access, [direct] if "target" in fault else detour)


def generate_herd(rng: random.Random) -> Case:
    """A busy link is cut or collapses. Its unlike detours hold the audio together, and often none does alone."""
    call_count = int(draw_log_uniform(rng, 60, 300))
    access = draw_mobile_link(rng, 2) | {"delay_ms": rng.uniform(5, 25)}
    direct: Table = {"delay_ms": rng.uniform(20, 50), "jitter_ms": 2}
    scenario = make_chain(rng, [direct], access, call_count, [[], [150], [300]])
    for region in scenario["regions"]:
        region["relays"] = rng.randint(2, 16)
    total_mbit_s = call_count * draw_log_uniform(rng, 0.15, 1.2)
    weights = [rng.uniform(1, 3) for _ in range(rng.randint(2, 4))]
    for index, weight in enumerate(weights):
        name, capacity_mbit_s = f"detour{index}", total_mbit_s * weight / sum(weights)
        scenario["regions"].append({"name": name, "relays": rng.randint(1, 6)})
        scenario["links"] += [{"between": ["r0", name], "delay_ms": rng.uniform(3, 25)},
                              {"between": [name, "r1"]} | direct
                              | draw_cap(rng, capacity_mbit_s, capacity_mbit_s)]
    collapse = {"capacity_mbit_s": 0.03 * call_count, "loss_percent": 15}
    scenario["events"] = [rng.choice([make_fault("cut_link", between=["r0", "r1"]),
                                      make_fault("set_link", between=["r0", "r1"], **collapse)])]
    return Case(scenario, access, [{"delay_ms": 25}, direct | {"capacity_mbit_s": total_mbit_s}])


def generate_packet_queue(rng: random.Random) -> Case:
    """An access link or a trunk falls behind a queue that counts packets, so audio is dropped as often as video."""
    case = rng.choice([generate_access_fall, generate_trunk_fall])(rng)
    fault = case.scenario["events"][0]
    full_datagram_count = fault.pop("queue_ms") * fault["capacity_mbit_s"] / 12
    fault["queue_packets"] = max(10 + case.call_count * (fault["action"] == "set_link"), int(full_datagram_count))
    return case


def generate_competing_flows(rng: random.Random) -> Case:
    """Bulk TCP transfers start to share the links of a video call."""
    access = draw_mobile_link(rng, 1) | {"capacity_mbit_s": draw_log_uniform(rng, 1.5, 20),
                                         "queue_ms": rng.uniform(20, 100)}
    return make_access_case(rng, access, {"competing_flows": rng.randint(1, 3)}, VIDEO_LADDERS)


def generate_cellular(rng: random.Random) -> Case:
    """The capacity varies for the whole call, and the encoder starts and resumes each layer with a large key frame."""
    access = draw_mobile_link(rng, 3) | draw_cap(rng, 0.5, 10) | {"capacity_variation_percent": rng.uniform(10, 60)}
    case = make_access_case(rng, access, {}, VIDEO_LADDERS[1:])
    case.scenario["calls"][0] |= {"key_frames_on_demand": True, "key_frame_multiple": rng.uniform(4, 12)}
    return case


def generate_radio(rng: random.Random) -> Case:
    """Both callers' links stall, batch and vary as recorded radios do, and the encoders follow their targets."""
    model, (rate_range, delay_range) = rng.choice(list(RADIO_RANGES.items()))
    access = {"delay_ms": rng.uniform(*delay_range), "trace_model": model,
              "trace_mbit_s": draw_log_uniform(rng, *rate_range), "queue_bytes": int(draw_log_uniform(rng, 6e4, 1e6))}
    case = make_access_case(rng, access, {}, VIDEO_LADDERS[1:])
    case.scenario["calls"][0] |= {"key_frames_on_demand": True, "follows_target": True}
    return case


FAMILIES: dict[str, Callable[[random.Random], Case]] = {
    "thin_access": generate_thin_access,
    "access_fall": generate_access_fall,
    "trunk_fall": generate_trunk_fall,
    "lossy_path": generate_lossy_path,
    "mobile_failover": generate_mobile_failover,
    "herd": generate_herd,
    "packet_queue": generate_packet_queue,
    "competing_flows": generate_competing_flows,
    "cellular": generate_cellular,
    "radio": generate_radio,
}


def generate_case(family: str, seed: int) -> Case:
    rng = random.Random(f"{family}-{seed}")
    while True:
        case = FAMILIES[family](rng)
        if case.estimate_ideal_miss_fraction() <= MAX_IDEAL_MISS_FRACTION:
            case.scenario["seed"] = seed
            return case

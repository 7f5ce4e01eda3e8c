"""Scenarios of the independent check. Times are in seconds from the start of the measurement."""
from dataclasses import dataclass, field

THREE_LAYERS = (150, 250, 400)


@dataclass
class Group:
    """Calls that the check admits and records itself."""
    name: str
    count: int
    regions: tuple
    video_kbit_s: tuple = ()
    start_s: float = -4
    ramp_s: float = 1
    # The call is deleted at this time while both callers keep sending. Its ID is then admitted again, and another
    # pair of callers opens the revoked tickets.
    delete_s: float | None = None
    # (kill time, restart time) of the second participant, which restarts with its first ticket.
    restarts: tuple = ()
    # (SIGSTOP time, SIGCONT time) of the second participant.
    pauses: tuple = ()
    # The second participant first joins at this time.
    join_s: float | None = None
    # Spans in which no path exists in at least one direction, so only the status and the recovery are checked.
    outages: tuple = ()


@dataclass
class Scenario:
    name: str
    duration_s: float
    regions: dict
    links: list
    groups: list
    events: list
    # [[calls]] that `wovenline up` carries as unrecorded background load.
    background: list
    mesh: dict = field(default_factory=dict)
    tuning: dict = field(default_factory=dict)
    # Spans in which every flow must have 98% of its audio on time.
    audio_spans: tuple = ()
    # (from, until, layer, minimum on-time percent over all flows)
    video_spans: tuple = ()
    checks_layer_order: bool = False
    # docs/control.md: about 1 s while a leader is reachable, and 9 s more if the revocation is lost with a leader.
    deletion_limit_s: float = 2


def make_link(first, second, delay_ms, **conditions):
    return {"between": [first, second], "delay_ms": delay_ms, **conditions}


def make_event(at_s, until_s, action, **keys):
    return {"at_s": at_s, **({} if until_s is None else {"until_s": until_s}), "action": action, **keys}


def make_background(source, destination, count, video_kbit_s=(), **keys):
    return {"name": f"background_{source}_{destination}".replace("*", "any"), "count": count, "from": source,
            "to": destination, "video_kbit_s": list(video_kbit_s), "ramp_s": 2, **keys}


UNEVEN_REGIONS = {"a": 3, "b": 2, "c": 1, "d": 2}
UNEVEN_LINKS = [make_link("a", "b", 35, jitter_ms=3), make_link("a", "c", 18), make_link("c", "b", 28, jitter_ms=2),
                make_link("a", "d", 55, reverse_delay_ms=40), make_link("b", "d", 22), make_link("c", "d", 45)]
ZIPF_CHURN = [make_background("*", "*", 14, [200], mean_duration_s=9)]
PAIR_BACKGROUND = [make_background("a", "b", 10, mean_duration_s=12)]

SCENARIOS = [
    Scenario(
        "overlapping_failures", 42, UNEVEN_REGIONS, UNEVEN_LINKS,
        [Group("ab", 6, ("a", "b"), (150, 250)), Group("ad", 3, ("a", "d"), (150,)), Group("cd", 3, ("c", "d")),
         Group("local", 2, ("a", "a")), Group("arriving", 8, ("b", "a"), start_s=2, ramp_s=30)],
        [make_event(1, 40, "set_link", between=["a", "c"], loss_percent=6, burst_ms=15),
         make_event(3, 12, "cut_link", between=["a", "b"], one_way=True),
         make_event(6, 11, "kill", target="c-0"), make_event(6.3, 13, "kill", target="a-0"),
         make_event(15, 19, "pause", target="b-0"), make_event(15.1, 21, "kill", target="a-1"),
         make_event(16, 24, "kill", target="control-leader", disk="empty"),
         make_event(23, 29, "black_hole", target="a-2"), make_event(25, 31, "cut_link", between=["d", "a"]),
         make_event(31, 37, "kill", target="b"), make_event(33, 38, "drain", target="d-0")],
        ZIPF_CHURN),
    Scenario(
        "rolling_failures_without_control", 42, UNEVEN_REGIONS, UNEVEN_LINKS,
        [Group("ab", 6, ("a", "b"), (150,)), Group("cd", 4, ("c", "d")),
         Group("late_join", 3, ("a", "d"), join_s=14), Group("restart", 3, ("b", "a"), restarts=((9, 21), (30, 30.2)))],
        [*(make_event(1, None, "kill", target=f"control-{index}") for index in range(3)),
         make_event(3, 18, "kill", target="a-0"), make_event(6, 24, "kill", target="a-1"),
         make_event(9, 27, "kill", target="a-2"), make_event(12, 30, "kill", target="b-0"),
         make_event(15, 33, "kill", target="d-1"), make_event(22, 36, "pause", target="b-1"),
         make_event(28, 38, "kill", target="c-0"), make_event(34, 39, "kill", target="a-0")],
        [make_background("*", "*", 12, [200])]),
    Scenario(
        "shared_bottleneck", 48, {"a": 3, "b": 2}, [make_link("a", "b", 40, jitter_ms=2)],
        [Group("video", 7, ("a", "b"), THREE_LAYERS), Group("voice", 5, ("b", "a"))],
        [make_event(3, 13, "set_link", between=["a", "b"], capacity_mbit_s=5.5, queue_ms=120),
         make_event(13, 23, "set_link", between=["a", "b"], capacity_mbit_s=2.8, queue_ms=30, loss_percent=3),
         make_event(17, 22, "kill", target="a-1"),
         make_event(23, 31, "set_link", between=["b", "a"], one_way=True, capacity_mbit_s=3.5, queue_ms=0)],
        PAIR_BACKGROUND, audio_spans=((3, 13), (13, 23), (23, 31)),
        video_spans=((7, 13, 1, 90), (42, 48, 3, 90)), checks_layer_order=True),
    Scenario(
        "sudden_deep_queue", 36, {"a": 2, "m": 1, "b": 2}, [make_link("a", "m", 25), make_link("m", "b", 45)],
        [Group("through", 6, ("a", "b"), THREE_LAYERS), Group("short", 3, ("m", "b"), THREE_LAYERS)],
        [make_event(3, 13, "set_link", between=["m", "b"], capacity_mbit_s=2.6, queue_ms=500),
         make_event(2, 24, "set_link", between=["a", "m"], one_way=True, loss_percent=10),
         make_event(20, 25, "set_link", between=["m", "b"], capacity_mbit_s=2.6, queue_ms=15)],
        [make_background("a", "b", 6)], audio_spans=((3, 13), (15, 25)), video_spans=((34, 36, 1, 90),),
        checks_layer_order=True),
    Scenario(
        "hostile_chain", 40, {"a": 2, "b": 1, "c": 2, "d": 1, "e": 1, "f": 2},
        [make_link(first, second, 17, jitter_ms=3) for first, second in zip("abcde", "bcdef")],
        [Group("six_relays", 5, ("a", "f"), (150, 250)), Group("middle", 3, ("b", "e"))],
        [make_event(1, 39, "brownout", region="b", duplicate_percent=20, corrupt_percent=4, reorder_percent=15),
         make_event(4, 16, "brownout", region="d", loss_percent=12, burst_ms=20),
         make_event(10, 26, "set_link", between=["f", "e"], one_way=True, loss_percent=25),
         make_event(18, 24, "kill", target="c-0"), make_event(21, 34, "set_link", between=["d", "e"], mtu=1100),
         make_event(28, 33, "pause", target="c-1"), make_event(30, 35, "kill", target="f-0")],
        [make_background("*", "*", 8, [200], mean_duration_s=9)], audio_spans=((4, 16), (16, 28))),
    Scenario(
        "clock_steps_at_deadline", 42, {"a": 2, "b": 2, "c": 1},
        [make_link("a", "b", 60), make_link("a", "c", 20), make_link("c", "b", 70)],
        [Group("far", 5, ("a", "b"), (150,), outages=((22, 36),)), Group("near", 3, ("a", "c")),
         Group("paused", 3, ("c", "a"), (150,), pauses=((5, 5.45), (12, 14), (30, 30.38)))],
        [make_event(2, 10, "step_clock", target="a-0", offset_ms=300),
         make_event(6, None, "step_clock", target="b", offset_ms=-180),
         make_event(12, 20, "step_clock", target="c-0", offset_ms=3600000),
         make_event(14, 16, "kill", target="b-0"), make_event(17, 19, "kill", target="b-1"),
         make_event(22, 36, "set_link", between=["a", "b"], delay_ms=340, reverse_delay_ms=5, jitter_ms=70),
         make_event(22, 36, "cut_link", between=["c", "b"]),
         make_event(27, None, "step_clock", target="a-1", offset_ms=90)],
        ZIPF_CHURN),
    Scenario(
        "outages_and_deletion", 44, {"a": 2, "b": 2, "c": 1},
        [make_link("a", "b", 45), make_link("a", "c", 20)],
        [Group("cut_off", 5, ("a", "b"), (150,), outages=((3, 7), (14, 18), (25, 25.6), (33, 37))),
         Group("healthy", 3, ("a", "c"), (150,)), Group("deleted", 3, ("c", "a"), (150,), delete_s=9),
         Group("restart", 3, ("a", "c"), (150,), restarts=((4, 4.05), (11, 13), (20, 32)))],
        [make_event(3, 7, "cut_link", between=["a", "b"]),
         make_event(14, 18, "cut_link", between=["a", "b"], one_way=True),
         make_event(25, 25.6, "cut_link", between=["b", "a"], one_way=True),
         make_event(33, 37, "set_link", between=["a", "b"], loss_percent=85)],
        ZIPF_CHURN),
    Scenario(
        "control_minority", 55, {"a": 2, "b": 1, "c": 1},
        [make_link("a", "b", 20), make_link("a", "c", 30), make_link("b", "c", 25)],
        [Group("established", 4, ("a", "b"), (150,)), Group("arriving", 12, ("c", "a"), start_s=1, ramp_s=46),
         Group("deleted", 2, ("a", "c"), delete_s=11.9)],
        [make_event(2, 5, "kill", target="control-leader", disk="old"),
         make_event(12, 17, "pause", target="control-leader"),
         make_event(20, 26, "partition", sides=[["control-0"], ["control-1", "control-2"]]),
         make_event(28, 31, "kill", target="control-1", disk="empty"),
         make_event(31.5, 37, "kill", target="control-2"),
         make_event(44, 46, "kill", target="control-0", disk="old"), make_event(44, 47, "kill", target="control-1"),
         make_event(44, 49, "kill", target="control-2"), make_event(13, 18, "kill", target="a-0")],
        ZIPF_CHURN, mesh={"control_regions": ["a", "b", "c"]}, deletion_limit_s=11),
    Scenario(
        "five_control_nodes", 45, {"a": 2, "b": 2}, [make_link("a", "b", 30, loss_percent=5)],
        [Group("established", 4, ("a", "b"), (150,)), Group("arriving", 10, ("b", "a"), start_s=1, ramp_s=36)],
        [make_event(2, 6, "kill", target="control-leader", disk="empty"),
         make_event(2.2, 6, "kill", target="control-follower", disk="old"),
         make_event(16, 22, "pause", target="control-leader"), make_event(18, 23, "pause", target="control-follower"),
         make_event(26, 33, "partition", sides=[["control-0", "control-3"], ["control-1", "control-2", "control-4"]]),
         make_event(28, 30, "kill", target="control-0", disk="old"),
         make_event(36, 38, "kill", target="control-leader", disk="old")],
        PAIR_BACKGROUND, mesh={"control_nodes": 5}),
    Scenario(
        "last_path", 40, {"a": 3, "b": 3, "c": 1, "edge": 1},
        [make_link("a", "b", 50), make_link("a", "c", 15), make_link("edge", "a", 12, jitter_ms=6)],
        [Group("ab", 6, ("a", "b"), (150,)), Group("cb", 2, ("c", "b")), Group("edge", 4, ("edge", "b"), (150,))],
        [*(make_event(3, 14, "cut_link", between=[f"a-{first}", f"b-{second}"])
           for first in range(3) for second in range(3) if (first, second) != (2, 1)),
         make_event(1, None, "kill", target="edge-0"),
         make_event(8, 30, "set_link", between=["edge", "a"], loss_percent=10, burst_ms=20),
         *(make_event(17 + 1.5 * index, 17.8 + 1.5 * index, "cut_link", between=["a-0", "b-0"]) for index in range(8)),
         *(make_event(18 + 2 * index, 18.4 + 2 * index, "pause", target="b-1") for index in range(5)),
         make_event(31, 37, "partition", sides=[["a-0", "b-0"], ["a-1", "a-2", "b-1", "b-2", "c-0"]])],
        PAIR_BACKGROUND),
    Scenario(
        "narrow_alternate", 36, {"a": 2, "b": 2, "c": 2},
        [make_link("a", "b", 45), make_link("a", "c", 30), make_link("c", "b", 35, capacity_mbit_s=4.5, queue_ms=60)],
        [Group("ab", 8, ("a", "b"), THREE_LAYERS), Group("bystander", 3, ("c", "b"), (150,))],
        [make_event(4, 16, "cut_link", between=["a", "b"]),
         make_event(21, 31, "set_link", between=["b", "a"], one_way=True, loss_percent=45)],
        [make_background("a", "b", 6, mean_duration_s=12)], mesh={"relay_workers": 2},
        audio_spans=((5, 15), (21, 31)), checks_layer_order=True),
    Scenario(
        "audio_exceeds_link", 36, {"a": 2, "b": 2}, [make_link("a", "b", 35)],
        [Group("old", 6, ("a", "b"), (150,), outages=((3, 24),)),
         Group("new", 10, ("b", "a"), start_s=-2, outages=((3, 24),))],
        [make_event(3, 14, "set_link", between=["a", "b"], capacity_mbit_s=1, queue_ms=80),
         make_event(14, 24, "set_link", between=["a", "b"], one_way=True, capacity_mbit_s=0.7, queue_ms=0)],
        [make_background("a", "b", 4)], checks_layer_order=True),
    Scenario(
        "long_paths", 42, {"a": 2, "b": 3, "c": 1},
        [make_link("a", "b", 135, jitter_ms=4), make_link("a", "c", 70), make_link("c", "b", 85)],
        [Group("ab", 8, ("a", "b"), (150,)), Group("restart", 2, ("b", "a"), restarts=((12.1, 12.6), (26, 28)))],
        [make_event(1, 9, "set_link", between=["a", "b"], loss_percent=15),
         make_event(12, 17, "kill", target="a-0"), make_event(12, 17, "kill", target="b-0"),
         make_event(20, 25, "cut_link", between=["b", "a"], one_way=True),
         make_event(27, 32, "black_hole", target="b-1"), make_event(35, 40, "kill", target="a")],
        ZIPF_CHURN, audio_spans=((1, 9),)),
    Scenario(
        "marginal_loss", 44, {"a": 1, "b": 1}, [make_link("a", "b", 170)],
        [Group("main", 10, ("a", "b"))],
        [*(make_event(3 + 1.7 * index, 3.12 + 1.7 * index, "cut_link", between=["a", "b"], one_way=True)
           for index in range(7)),
         make_event(24, 36, "set_link", between=["b", "a"], one_way=True, loss_percent=12, burst_ms=40)],
        PAIR_BACKGROUND),
    Scenario(
        "two_disputed_clocks", 40, {"a": 1, "b": 1}, [make_link("a", "b", 30)],
        [Group("main", 6, ("a", "b"), (150,), outages=((8, 34),))],
        [make_event(2, None, "step_clock", target="a-0", offset_ms=120),
         make_event(4, None, "step_clock", target="b-0", offset_ms=-120),
         make_event(8, 20, "set_link", between=["a", "b"], delay_ms=330, reverse_delay_ms=3, jitter_ms=90),
         make_event(12, 13, "kill", target="b-0"),
         make_event(20, 34, "set_link", between=["a", "b"], delay_ms=3, reverse_delay_ms=330, jitter_ms=90),
         make_event(26, 27, "kill", target="a-0")],
        [make_background("a", "b", 5)]),
    Scenario(
        "old_disk_without_other_holder", 45, {"a": 2, "b": 1}, [make_link("a", "b", 20)],
        [Group("arriving", 8, ("a", "b"), start_s=2, ramp_s=5),
         Group("deleted", 3, ("a", "b"), delete_s=32)],
        [make_event(1, 8.2, "pause", target="control-2"), make_event(8, 20, "kill", target="control-0"),
         make_event(8, 9, "kill", target="control-1", disk="old"),
         make_event(28, 30, "kill", target="control-leader", disk="empty"),
         make_event(33, 35, "kill", target="a-0"), make_event(36, 37, "kill", target="b-0")],
        PAIR_BACKGROUND),
    Scenario(
        "ring_at_relay_limit", 40, dict.fromkeys("abcdefghij", 1),
        [make_link(first, second, 12) for first, second in zip("abcdefghij", "bcdefghija")],
        [Group("six_relays", 4, ("a", "f"), (150,)), Group("nine_relays", 3, ("a", "c"), outages=((3, 12), (26, 33)))],
        [make_event(3, 12, "cut_link", between=["b", "c"]), make_event(18, 23, "cut_link", between=["h", "i"]),
         make_event(26, 33, "black_hole", target="b-0")],
        [make_background("a", "d", 5)]),
    Scenario(
        "silent_relays", 44, UNEVEN_REGIONS, UNEVEN_LINKS,
        [Group("ab", 8, ("a", "b"), (150,)), Group("local", 3, ("a", "a")), Group("cd", 3, ("c", "d")),
         Group("restart", 3, ("d", "a"), restarts=((5, 5.01), (15, 15.01), (24, 27)))],
        [make_event(3, 9, "black_hole", target="a-0"), make_event(3, 9, "black_hole", target="b-0"),
         make_event(13, 19, "black_hole", target="a"),
         make_event(23, 29, "pause", target="a"), make_event(23, 29, "pause", target="d"),
         make_event(33, 40, "black_hole", target="b-1"), make_event(33.1, 40, "kill", target="b-0"),
         make_event(35, 40, "black_hole", target="c-0")],
        ZIPF_CHURN),
    Scenario(
        "greedy_neighbours", 36, {"a": 2, "b": 2}, [make_link("a", "b", 30, capacity_mbit_s=7, queue_ms=40)],
        [Group("video", 6, ("a", "b"), THREE_LAYERS), Group("arriving", 8, ("b", "a"), (150,), start_s=4, ramp_s=16)],
        [make_event(10, 28, "set_link", between=["a", "b"], loss_percent=8, burst_ms=10),
         make_event(22, 30, "drain", target="a-0")],
        [make_background("a", "b", 4, [300, 500], rate_multiplier=6, start_s=2)],
        audio_spans=((0, 10), (10, 22), (22, 34)), checks_layer_order=True),
]

# Negative control: with repair off and the only path cut without a declared outage, the check must fail.
BROKEN_SCENARIO = Scenario(
    "negative_control", 14, {"a": 1, "b": 1}, [make_link("a", "b", 30)], [Group("main", 3, ("a", "b"), (150,))],
    [make_event(1, 7, "set_link", between=["a", "b"], loss_percent=15),
     make_event(9, 11, "cut_link", between=["a", "b"])], [],
    tuning={"retransmission": False, "copies": False, "parity": "off"}, audio_spans=((1, 7),))

"""The scenarios. Each function plays faults on a Testbed, and adds the checks whose preconditions they meet.

One flow's audio takes about 76 kbit/s of a trunk, headers included.
"""
import os
import random
import signal
import subprocess

from checks import (Span, check_admission_limit, check_admission_progress, check_audio, check_events, check_failovers,
                    check_gaps, check_layer_order, check_loss_is_reported, check_messages, check_no_delivery,
                    check_transport, check_video, check_whole_calls)
from nodes import Node
from testbed import Group

VIDEO_KBIT_S = 150, 250, 400
TRIANGLE = {"ab": 35, "ac": 20, "bc": 30}
# 210 calls. Each link carries 5.3 Mbit/s of audio and about 13 Mbit/s of video.
TRIANGLE_CALLS = [group for pair in TRIANGLE
                  for group in (Group(f"{pair}_voice", pair, 55), Group(f"{pair}_video", pair, 15, VIDEO_KBIT_S))]
# 200 calls on one link: 15.2 Mbit/s of audio and about 35 Mbit/s of video.
PAIR_CALLS = [Group("ab_voice", "ab", 160), Group("ab_video", "ab", 40, VIDEO_KBIT_S)]
# 200 calls, with each kind of client.
MIXED_CALLS = [
    Group("sdk_voice", "ab", 60), Group("sdk_video", "ab", 15, VIDEO_KBIT_S), Group("sdk_other", "cb", 53),
    *(Group(f"sdk_{name}", "ab", 20, uses_current_header=True) for name in ("two_networks", "tls", "restarting")),
    Group("turn_udp", "ab", 6, turn_transports=("udp", "udp")),
    Group("turn_tcp", "ab", 6, turn_transports=("tcp", "udp"))]


def crash_nodes(testbed, nodes, at_s, until_s, while_down=lambda: None):
    testbed.wait_until(at_s)
    for node in nodes:
        node.kill_process()
    while_down()
    testbed.wait_until(until_s)
    for node in nodes:
        node.start_process()


def pause_processes(testbed, processes, at_s, until_s):
    for time_s, number in (at_s, signal.SIGSTOP), (until_s, signal.SIGCONT):
        testbed.wait_until(time_s)
        for process in processes:
            process.send_signal(number)


def cut_links(testbed, pairs, at_s, until_s, one_way=False):
    testbed.wait_until(at_s)
    testbed.set_cuts(*pairs, one_way=one_way)
    testbed.wait_until(until_s)
    testbed.set_cuts()


def expect_protected_audio(testbed, span):
    for check in check_gaps, check_audio, check_layer_order:
        testbed.add_check(check, span)


def expect_recovery(testbed, fault_end_s):
    """Ends a scenario: audio is whole 3 s after the last fault, and all video is back after 10 s."""
    testbed.wait_until(fault_end_s + 13)
    testbed.add_check(check_audio, Span(fault_end_s + 3, fault_end_s + 13))
    for group in testbed.groups.values():
        if group.video_kbit_s:
            span = Span(fault_end_s + 10, fault_end_s + 13, group.name)
            testbed.add_check(check_video, span, len(group.video_kbit_s) - 1, 90)


def play_short(testbed):
    """The form that CI runs."""
    testbed.start_mesh(TRIANGLE, [Group("voice", "ab", 16), Group("video", "ab", 4, VIDEO_KBIT_S)], retained_share=0.5)
    testbed.set_link("ab", loss_percent=15, damage_percent=2)
    leader = testbed.list_controls_leader_first()[0]
    crash_nodes(testbed, [testbed.nodes["a-0"], leader], 1, 3, leader.erase_disk)
    cut_links(testbed, [(f"a-{index}", "b") for index in range(2)], 5, 7)
    testbed.wait_until(8)
    testbed.add_check(check_gaps, Span(0, 8))


def play_full_video(testbed):
    """Every call has three layers, and admission is tried beyond the capacity."""
    rates = 300, 500, 800
    testbed.start_mesh({"ab": 35}, [Group(pair, pair, count, rates) for pair, count in
                                    (("ab", 60), ("aa", 70), ("bb", 70))])
    extra_count = sum(bool(testbed.backend.admit_call(f"extra-{index}", "ab")) for index in range(20))
    testbed.add_check(check_admission_limit, 2 * (200 + extra_count), 4 * testbed.capacity_callers)
    for index in range(20):
        testbed.run_in_background(testbed.backend.request_decision, "DELETE", f"extra-{index}")
    crash_nodes(testbed, testbed.select_nodes("a-0"), 5, 10)
    expect_protected_audio(testbed, Span(0, 4.5))
    testbed.add_check(check_video, Span(0, 4.5), 2, 98)
    testbed.add_check(check_gaps, Span(0, 23))
    expect_recovery(testbed, 10)


def play_relay_faults(testbed):
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS)
    crash_nodes(testbed, testbed.select_nodes("a-0"), 1, 4)
    pause_processes(testbed, testbed.select_nodes("b-1"), 8, 11)
    crash_nodes(testbed, testbed.select_nodes("a-1", "b-0"), 15, 18)
    crash_nodes(testbed, testbed.select_nodes("c-0"), 22, 22)
    testbed.wait_until(26)
    testbed.nodes["b-1"].drain_process()
    testbed.nodes["b-1"].start_process()
    crash_nodes(testbed, testbed.select_nodes("c-", "control-"), 37, 41)
    testbed.add_check(check_gaps, Span(0, 54))
    expect_recovery(testbed, 41)


def play_link_faults(testbed):
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS)
    for pair in TRIANGLE:
        testbed.set_link(pair, loss_percent=15, jitter_ms=5, damage_percent=1)
    expect_protected_audio(testbed, Span(0, 10))
    testbed.add_check(check_video, Span(3, 10), 2, 90)
    testbed.wait_until(10)
    testbed.add_check(check_loss_is_reported, testbed.backend.fetch_problems(), list(TRIANGLE))
    cut_links(testbed, ["ab"], 11, 14)
    for pair in TRIANGLE:
        testbed.set_link(pair)
    cut_links(testbed, ["ca"], 18, 21, one_way=True)
    for start_s in 24, 26, 28:
        cut_links(testbed, ["bc"], start_s, start_s + 1.3)
    cut_links(testbed, ["ac", "bc"], 33, 39)
    testbed.add_check(check_gaps, Span(0, 33))
    testbed.add_check(check_gaps, Span(32, 52, "ab"))
    testbed.add_check(check_gaps, Span(testbed.get_time_s(), 52))
    expect_recovery(testbed, 39)


def play_overlapping_faults(testbed):
    """On lossy links, one link is cut while two relays fail, within 300 ms. Each region keeps one relay."""
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS)
    seed = random.randrange(1_000_000)
    print(f"overlapping_faults: seed {seed}")
    generator = random.Random(seed)
    for pair in TRIANGLE:
        testbed.set_link(pair, loss_percent=generator.choice([2, 8, 15]), jitter_ms=5)
    for start_s in range(1, 36, 7):
        relays = [[testbed.nodes[f"{region}-{generator.randrange(2)}"]] for region in generator.sample("abc", 2)]
        for fault, targets in zip((crash_nodes, pause_processes, cut_links),
                                  (*relays, [generator.choice(list(TRIANGLE))])):
            at_s = start_s + generator.uniform(0, 0.3)
            testbed.run_in_background(fault, testbed, targets, at_s, at_s + generator.uniform(0.2, 3))
    testbed.wait_until(33)
    for pair in TRIANGLE:
        testbed.set_link(pair)
    testbed.add_check(check_gaps, Span(0, 46))
    expect_recovery(testbed, 33)


def play_silent_faults(testbed):
    """New addresses, a relay that forwards nothing, and a network that drops large datagrams without ICMP."""
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS)
    testbed.rebind_callers("ab_video")
    for time_s, is_enabled in (4, True), (9, False):
        testbed.wait_until(time_s)
        testbed.nodes["b-0"].set_black_hole(is_enabled)
    crash_nodes(testbed, testbed.select_nodes("a-1"), 13, 15, lambda: testbed.rebind_callers("ac_video"))
    for time_s, matches in (20, ["ip protocol udp ip length > 1124"]), (30, []):
        testbed.wait_until(time_s)
        testbed.network.set_drop_rules("mtu", matches)
    testbed.add_check(check_gaps, Span(-1, 43))
    testbed.add_check(check_audio, Span(21, 30))
    expect_recovery(testbed, 30)


def play_caller_restarts(testbed):
    """Callers restart with their first tickets: in a healthy mesh, then after a failover and with no control node."""
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS)
    testbed.set_link("ab", loss_percent=5, damage_percent=5)
    testbed.restart_callers("ab_video", 0)
    testbed.run_in_background(crash_nodes, testbed, testbed.select_nodes("a-", "b-0", "control-"), 4, 14)
    for time_s, group_name, side in (7, "ab_video", 1), (10, "ac_video", 0):
        testbed.wait_until(time_s)
        testbed.restart_callers(group_name, side)
    testbed.add_check(check_gaps, Span(-1, 27))
    expect_recovery(testbed, 14)


def play_control_faults(testbed, control_count=3):
    """Each fault hits a minority that includes the leader, except for the last, which is a crash of all nodes."""
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS + [Group("late", "ab", 10, starts_late=True)],
                       control_count=control_count, retained_share=0.5)
    for node in testbed.controls:
        node.save_disk()

    def begin_fault():
        testbed.record.unexpected_exits += testbed.wait_for_health()
        return testbed.list_controls_leader_first()[:control_count // 2], testbed.get_time_s() + 1

    minority, start_s = begin_fault()
    pause_processes(testbed, minority, start_s, start_s + 7)
    testbed.add_check(check_admission_progress, Span(start_s, start_s + 7))
    minority, start_s = begin_fault()
    cut_links(testbed, [(first.name, second.name) for first in minority for second in testbed.controls
                        if second not in minority], start_s, start_s + 7)
    testbed.add_check(check_admission_progress, Span(start_s, start_s + 7))
    testbed.start_late_group("late")
    for change_disk in Node.erase_disk, Node.restore_old_disk, lambda node: node.damage_disk("db"):
        minority, start_s = begin_fault()
        crash_nodes(testbed, minority, start_s, start_s + 5, lambda: list(map(change_disk, minority)))
        testbed.add_check(check_admission_progress, Span(start_s, start_s + 5))
    minority, start_s = begin_fault()
    crash_nodes(testbed, testbed.controls, start_s, start_s + 1, lambda: minority[0].damage_disk("*.wal"))
    _, end_s = begin_fault()
    testbed.wait_until(end_s + 2)
    testbed.add_check(check_admission_progress, Span(start_s, end_s + 2))
    expect_protected_audio(testbed, Span(0, end_s))


def play_five_control_faults(testbed):
    play_control_faults(testbed, control_count=5)


def play_stale_majority(testbed):
    """Calls are stored on two nodes only. One returns with an old disk beside the third, while the other is down."""
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS + [Group("deleted", "ab", 10)], retained_share=0.5)
    for index in testbed.call_indices["deleted"]:
        testbed.backend.request_decision("DELETE", f"media-{index}")
    testbed.add_check(check_no_delivery, Span(testbed.get_time_s() + 2, 35, "deleted"))
    leader, follower, isolated = testbed.list_controls_leader_first()
    follower.save_disk()
    testbed.wait_until(5)
    testbed.set_cuts((isolated.name, leader.name), (isolated.name, follower.name))
    testbed.add_check(check_admission_progress, Span(5, 12))
    testbed.wait_until(12)
    leader.kill_process()
    crash_nodes(testbed, [follower], 12, 13, follower.restore_old_disk)
    testbed.set_cuts()
    testbed.wait_until(21)
    leader.start_process()
    testbed.wait_until(40)
    testbed.add_check(check_admission_progress, Span(21, 40))
    expect_protected_audio(testbed, Span(0, 40, tuple(TRIANGLE)))


def play_wrong_clocks(testbed):
    """The delay from a to b straddles the deadline, so that a wrong clock bound lets late packets through."""
    testbed.start_mesh({"ab": 30}, PAIR_CALLS + [Group("suspended", "ab", 4)])
    pause_processes(testbed, testbed.clients["suspended", 1], 0, 0.7)
    for time_s, name, offset_ms in (1, "a-0", 3_600_000), (3, "b-1", -150), (6, "a-0", 0), (6, "b-1", 0):
        testbed.wait_until(time_s)
        testbed.nodes[name].set_clock(offset_ms)
    expect_protected_audio(testbed, Span(0, 8, "ab"))
    testbed.wait_until(8.5)
    forward_link = testbed.network.links["ab"][0]
    forward_link.set_conditions(delay_ms=370, jitter_ms=40)
    for step in range(1, 11):
        testbed.wait_until(10 + step / 2)
        for node in testbed.select_nodes("b-"):
            node.set_clock(-8 * step, 2 + 8 * step)
    forward_link.set_conditions(delay_ms=410)
    for time_s, prefix, offset_ms in (17, "b-", -120), (23, "a-", 120):
        nodes = testbed.select_nodes(prefix)
        testbed.wait_until(time_s - 1)
        for node in nodes:
            node.set_clock(offset_ms, "unsynchronized")
        crash_nodes(testbed, nodes, time_s, time_s + 1, lambda: list(map(Node.erase_disk, nodes)))
    testbed.wait_until(29)
    forward_link.set_conditions()
    testbed.add_check(check_audio, Span(33, 38))
    testbed.wait_until(38)
    for node in testbed.select_nodes("a-", "b-"):
        node.set_clock(0)
    expect_recovery(testbed, 38)


def play_false_clock_bound(testbed):
    """Relays reboot in turn with a wrong clock that the kernel claims to be right. The others must outvote each."""
    testbed.start_mesh({"ab": 30}, PAIR_CALLS)
    testbed.network.links["ab"][0].set_conditions(delay_ms=370, jitter_ms=60)
    for time_s, name, offset_ms in (2, "b-0", -120), (8, "b-1", -120), (14, "a-0", 120):
        testbed.nodes[name].set_clock(offset_ms)
        crash_nodes(testbed, testbed.select_nodes(name), time_s, time_s + 1, testbed.nodes[name].erase_disk)
    testbed.wait_until(22)
    testbed.record.false_clock_relays = "a-0", "b-0", "b-1"
    testbed.record.outvoted_clock_relays = ("a-1",)


def play_capacity_falls(testbed):
    testbed.start_mesh({"ab": 40}, PAIR_CALLS)
    for start_s, conditions in ((0, dict(kbit_s=36_000, queue_ms=100)), (12, dict(kbit_s=22_000, queue_packets=60)),
                                (24, dict(kbit_s=30_000, queue_ms=500, loss_percent=15))):
        testbed.set_link("ab", **conditions)
        testbed.measure_queue_drops(testbed.network.links["ab"], start_s + 3, start_s + 12)
        expect_protected_audio(testbed, Span(start_s, start_s + 12))
    testbed.add_check(check_video, Span(5, 12), 0, 90)
    testbed.add_check(check_failovers, Span(0, 24))
    testbed.set_link("ab")
    expect_recovery(testbed, 36)


def play_narrow_detour(testbed):
    """The calls of a capped, then cut link need a detour that holds all audio but little video."""
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS)
    testbed.set_link("ac", kbit_s=22_000)
    testbed.set_link("bc", kbit_s=22_000, queue_packets=50)
    testbed.wait_until(3)
    testbed.set_link("ab", kbit_s=8_000)
    cut_links(testbed, ["ab"], 15, 27)
    expect_protected_audio(testbed, Span(3, 14.5))
    testbed.add_check(check_gaps, Span(0, 40))
    expect_protected_audio(testbed, Span(15, 27, ("ac", "bc")))
    expect_protected_audio(testbed, Span(16, 27, "ab"))
    for pair in TRIANGLE:
        testbed.set_link(pair)
    expect_recovery(testbed, 27)


def play_audio_overload(testbed):
    """The only link holds two thirds of the audio."""
    testbed.start_mesh({"ab": 40}, PAIR_CALLS)
    testbed.set_link("ab", kbit_s=10_000)
    testbed.measure_queue_drops(testbed.network.links["ab"], 6, 20)
    testbed.add_check(check_whole_calls, Span(6, 20), 33)
    testbed.add_check(check_failovers, Span(0, 20))
    testbed.set_link("ab")
    expect_recovery(testbed, 20)


def play_trunk_beside_tcp(testbed):
    testbed.start_mesh({"ab": 25}, PAIR_CALLS)
    hosts = [region.add_host() for region in testbed.network.regions.values()]
    for start_s, queue_ms in (0, 50), (15, 200):
        testbed.set_link("ab", kbit_s=60_000, queue_ms=queue_ms)
        testbed.run_tcp_transfers([hosts, hosts[::-1]] * 4, start_s + 15)
        expect_protected_audio(testbed, Span(start_s, start_s + 15))
        testbed.add_check(check_video, Span(start_s + 5, start_s + 15), 0, 50)
    testbed.add_check(check_failovers, Span(0, 30))
    testbed.set_link("ab")
    expect_recovery(testbed, 30)


def start_mobile_mesh(testbed, names, uses_tls):
    groups = [Group(name, "ab", 4, VIDEO_KBIT_S, access_delay_ms=20) for name in names]
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS + groups,
                       prepare_nodes=lambda: testbed.set_udp_blocks(*(names if uses_tls else ())))
    testbed.add_check(check_transport, Span(0, 20, tuple(names)), uses_tls)
    expect_protected_audio(testbed, Span(0, 20, tuple(TRIANGLE)))
    for name in names:
        expect_protected_audio(testbed, Span(0, 20, name))


def play_thin_links(testbed, uses_tls=False):
    """Callers' links fall below their video rate. TLS promises less under random loss, so it gets none."""
    links = {"mobile_200k": dict(kbit_s=200, queue_ms=100), "mobile_deep_queue": dict(kbit_s=500, queue_ms=1000),
             "mobile_short_queue": dict(kbit_s=600, queue_packets=8)}
    if not uses_tls:
        links["mobile_lossy"] = dict(kbit_s=500, queue_ms=100, loss_percent=10, jitter_ms=15)
    start_mobile_mesh(testbed, list(links), uses_tls)
    for name, conditions in links.items():
        testbed.set_access(name, **conditions)
    testbed.measure_queue_drops([link for name in links for link in testbed.list_access_links(name)], 5, 20)
    testbed.add_check(check_failovers, Span(0, 20, "mobile"))
    testbed.add_check(check_audio, Span(5, 20, "mobile"))
    testbed.add_check(check_video, Span(10, 20, ("mobile_deep_queue", "mobile_short_queue")), 0, 50)
    for name in links:
        testbed.set_access(name)
    expect_recovery(testbed, testbed.get_time_s())


def play_thin_links_over_tls(testbed):
    play_thin_links(testbed, uses_tls=True)


def play_access_beside_tcp(testbed, uses_tls=False):
    """Each mobile caller shares 2 Mbit/s with a download or an upload."""
    queues = {"mobile_60ms": dict(queue_ms=60), "mobile_200ms": dict(queue_ms=200),
              "mobile_pfifo": dict(queue_packets=30)}
    start_mobile_mesh(testbed, list(queues), uses_tls)
    region = testbed.network.regions["a"]
    server = region.add_host()
    for name, queue in queues.items():
        testbed.set_access(name, kbit_s=2000, **queue)
    callers = [(region.callers, ip) for name in queues for ip in testbed.list_first_caller_ips(name)]
    testbed.run_tcp_transfers([(server, caller) if index % 2 else (caller, server)
                               for index, caller in enumerate(callers)], 20)
    testbed.add_check(check_failovers, Span(0, 20, "mobile"))
    testbed.add_check(check_video, Span(10, 20, "mobile"), 0, 50)
    expect_recovery(testbed, 21)


def play_access_beside_tcp_over_tls(testbed):
    play_access_beside_tcp(testbed, uses_tls=True)


def play_tls_failover(testbed):
    """UDP is blocked for 70 callers from the start and for 70 more in mid-call. Then their relays fail."""
    testbed.start_mesh(TRIANGLE, TRIANGLE_CALLS, prepare_nodes=lambda: testbed.set_udp_blocks("ab_voice", "ab_video"))
    testbed.set_udp_blocks("ab_voice", "ab_video", "ac_voice", "ac_video")
    testbed.add_check(check_transport, Span(5, 9, "a"), True)
    expect_protected_audio(testbed, Span(5, 9.5))
    crash_nodes(testbed, testbed.select_nodes("a-0"), 10, 13)
    pause_processes(testbed, testbed.select_nodes("a-1"), 19, 22)
    testbed.wait_until(25)
    testbed.set_udp_blocks()
    testbed.add_check(check_gaps, Span(5, 38))
    expect_recovery(testbed, 25)


def play_cpu_shortage(testbed, cpu_share=0.5):
    """The relays share one core with busy processes. Later they all stall at once."""
    testbed.start_mesh({"ab": 30}, PAIR_CALLS)
    relays, cores = testbed.select_nodes("a-", "b-"), os.sched_getaffinity(0)
    for node in relays:
        node.set_cores({max(cores)})
    expect_protected_audio(testbed, Span(0, 6))
    testbed.wait_until(6)
    # The scheduler then grants each relay cpu_share of the CPU time that it used in the warm-up.
    competitor_count = round(1 / cpu_share / max(testbed.relay_loads.values())) - len(relays)
    competitors = [subprocess.Popen(["taskset", "--cpu-list", str(max(cores)), "sh", "-c", "while :; do :; done"])
                   for _ in range(competitor_count)]
    testbed.add_check(check_whole_calls, Span(12, 24), 25)
    testbed.add_check(check_layer_order, Span(12, 24))
    testbed.wait_until(24)
    for process in competitors:
        process.kill()
    for node in relays:
        node.set_cores(cores)
    testbed.add_check(check_audio, Span(27, 32))
    pause_processes(testbed, relays, 33, 34)
    expect_recovery(testbed, 34)


def play_severe_cpu_shortage(testbed):
    play_cpu_shortage(testbed, cpu_share=0.2)


def play_relay_stalls(testbed):
    """All relays stall for 1 s, three times."""
    testbed.start_mesh({"ab": 30}, PAIR_CALLS)
    for start_s in 0, 10, 20:
        pause_processes(testbed, testbed.select_nodes("a-", "b-"), start_s, start_s + 1)
        testbed.add_check(check_gaps, Span(testbed.get_time_s(), start_s + 10))
    expect_recovery(testbed, 21)


def play_hop_limit(testbed):
    """A chain of ten regions. Callers reach adjacent regions too, so a call from a to j needs eight relays."""
    chain = {first + second: 8 for first, second in zip("abcdefghi", "bcdefghij")}
    shortcuts = {"a" + name: 8 for name in "cdefghij"}
    groups = [Group("near", "af", 60), Group("near_video", "ej", 20, VIDEO_KBIT_S), Group("near_short", "bd", 60),
              Group("near_middle", "ch", 50), Group("far", "aj", 10)]
    testbed.start_mesh(chain | shortcuts, groups, relays_per_region=1, control_count=1)
    # The control node is in a, so the shortcuts go on carrying TCP to its port.
    devices = ", ".join(testbed.network.links[pair][0].device for pair in shortcuts)
    testbed.network.set_drop_rules("shortcuts", [f"iifname {{ {devices} }} th dport 7000",
                                                 f"iifname {{ {devices} }} th sport 7000"])
    testbed.add_check(check_gaps, Span(0, 15, "near"))
    testbed.add_check(check_no_delivery, Span(1, 14, "far"))
    expect_protected_audio(testbed, Span(2, 15, "near"))
    testbed.wait_until(15)
    testbed.network.set_drop_rules("shortcuts", [])
    expect_recovery(testbed, 15.5)


def start_mixed_mesh(testbed, relay_options, control_options):
    def prepare_nodes():
        testbed.set_udp_blocks("sdk_tls")
        for node in testbed.nodes.values():
            for key, value in (relay_options if node.role == "relay" else control_options).items():
                node.set_option(key, value)

    testbed.start_mesh(TRIANGLE, MIXED_CALLS, prepare_nodes=prepare_nodes)
    testbed.add_second_networks("sdk_two_networks")
    testbed.set_messages(True)
    testbed.add_check(check_messages)


def expect_mixed_recovery(testbed, fault_end_s):
    testbed.set_messages(False)
    for group in MIXED_CALLS:
        testbed.add_check(check_gaps, Span(0, fault_end_s + 13, group.name))
    expect_recovery(testbed, fault_end_s)


def play_mixed_clients(testbed):
    """Each kind of client on relays with 8 workers, under each kind of fault."""
    start_mixed_mesh(testbed, {"workers": 8}, {})
    testbed.set_link("ab", loss_percent=5, jitter_ms=5, damage_percent=1)
    testbed.wait_until(3)
    testbed.set_first_network_cuts("sdk_two_networks")
    leader = testbed.list_controls_leader_first()[0]
    crash_nodes(testbed, [testbed.nodes["a-0"], leader], 6, 9, leader.erase_disk)
    testbed.set_first_network_cuts()
    testbed.restart_callers("sdk_restarting", 0)
    pause_processes(testbed, testbed.select_nodes("a-1"), 15, 18)
    cut_links(testbed, ["ab"], 22, 25)
    testbed.restart_callers("sdk_restarting", 1)
    cut_links(testbed, [("b-0", name) for name in "abc"], 29, 32)
    testbed.wait_until(37)
    testbed.nodes["b-1"].drain_process()
    testbed.nodes["b-1"].start_process()
    crash_nodes(testbed, testbed.select_nodes("a-1", "control-"), 50, 54,
                lambda: testbed.set_first_network_cuts("sdk_two_networks"))
    testbed.set_first_network_cuts()
    testbed.set_link("ab")
    expect_mixed_recovery(testbed, 54)


def play_relay_expiry(testbed):
    """A dead and an isolated relay expire, and return. Then the other relays of their regions crash."""
    start_mixed_mesh(testbed, {"workers": 2, "id": None}, {"admission.idle_timeout_s": 10})
    testbed.nodes["a-0"].kill_process()
    testbed.set_cuts(*(("b-0", name) for name in "abc"))
    testbed.wait_for_membership(["a-0", "b-0"], False)
    testbed.set_cuts()
    testbed.nodes["a-0"].start_process()
    testbed.wait_for_membership(["a-0", "b-0"], True)
    start_s = testbed.get_time_s() + 10
    crash_nodes(testbed, testbed.select_nodes("a-1", "b-1"), start_s, start_s + 3)
    expect_mixed_recovery(testbed, start_s + 3)


def play_event_stream(testbed):
    """Two control nodes fail in turn, and during each fault the only link degrades all calls."""
    testbed.start_mesh({"ab": 30}, [Group("voice", "ab", 200)])
    testbed.run_in_background(testbed.backend.follow_events, testbed.record, testbed.stop_event)
    first, second, _ = testbed.controls
    second.save_disk()

    def interrupt_media(at_s):
        for time_s, matches in (at_s, ['iifname "tun*" ip protocol udp']), (at_s + 0.6, []):
            testbed.wait_until(time_s)
            testbed.network.set_drop_rules("media", matches)

    for at_s in 4.5, 21, 38, 61:
        testbed.run_in_background(interrupt_media, at_s)
    crash_nodes(testbed, [first], 5, 10, first.erase_disk)
    pause_processes(testbed, [second], 20, 30)
    cut_links(testbed, [(first.name, name) for name in "ab"], 37, 52)
    crash_nodes(testbed, [second], 60, 65, second.restore_old_disk)
    testbed.wait_until(90)
    testbed.add_check(check_events, Span(1, 70))


def play_negative_control(testbed):
    """Violates the promises' assumptions on real processes. The checks in NEGATIVE_CONTROL_FAILURES must fail."""
    def falsify_clocks():
        # A false wall clock can hide only the part of a delay that exceeds half of the round trip.
        testbed.network.links["ab"][0].set_conditions(delay_ms=430)
        testbed.nodes["b-0"].set_clock(-150)

    testbed.start_mesh({"ab": 30}, [Group("video", "ab", 10, VIDEO_KBIT_S)], relays_per_region=1, control_count=1,
                       prepare_nodes=falsify_clocks)
    testbed.backend.send_request(testbed.controls[0].ip, "DELETE", "/v1/calls/media-0")
    testbed.wait_until(3)
    testbed.set_link("ab")
    testbed.wait_until(8)
    testbed.nodes["b-0"].send_signal(signal.SIGUSR2)
    crash_nodes(testbed, testbed.select_nodes("b-0"), 9, 9)
    expect_protected_audio(testbed, Span(0, 9))
    testbed.add_check(check_video, Span(0, 9), 2, 90)
    testbed.add_check(check_whole_calls, Span(0, 9), 33)
    testbed.add_check(check_no_delivery, Span(0, 9))
    testbed.add_check(check_failovers, Span(0, 9))
    testbed.add_check(check_transport, Span(0, 9), True)


NEGATIVE_CONTROL_FAILURES = {"deliveries", "ledger", "node_health", "gaps", "audio", "video", "whole_calls",
                             "no_delivery", "failovers", "transport"}
SCENARIOS = {name.removeprefix("play_"): function for name, function in globals().items() if name.startswith("play_")}

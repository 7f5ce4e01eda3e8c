"""The workloads that `wovenline run` plays. docs/performance.md explains each figure."""

from collections.abc import Callable
from itertools import combinations

from cluster_runner import ClusterRunner, LabError, RelayMeasurement, RunMeasurement
from scenario_text import (ACCESS_DELAY_MS, TRUNK_DELAY_MS, ZIPF_TRUNK_COUNT, format_calls, format_chain, format_link,
                           format_regions, format_star)

Figures = dict[str, object]

REPORT_FIELDS = ["calls.admitted", "calls.refused", "audio.on_time_percent", "audio.min_flow_on_time_percent",
                 "audio.max_gap_ms", "video0.on_time_percent", "video1.on_time_percent", "video2.on_time_percent",
                 "memory.max_relay_mib"]
# A worker's rated load.
RATED_CPU_LOAD = 0.7
CALIBRATION_CALL_COUNT = 200
CALIBRATION_TOLERANCE = 0.04
MAX_CALIBRATION_RUN_COUNT = 4
# With 8 workers, the lab and both relays together then fit on 32 cores.
SCALING_CALLS_PER_WORKER = 100
SCALING_WORKER_COUNTS = [2, 4, 8]
# Three pairs of edge relays at about 45% load take the transit relay to about half a core.
TRANSIT_CALLS_PER_PAIR = 170


def summarize_run(run: RunMeasurement) -> Figures:
    report = run.report
    figures: Figures = {"valid": report["valid"], "keeps_quality": run.keeps_quality(),
                        "violations": sum(report["violations"].values()),
                        "calls_per_core": run.get_calls_per_core(),
                        "busiest_relay_cores": max(relay.get_cores() for relay in run.relays.values()),
                        "worker_stalls": sum(relay.last.get_count("stalls") for relay in run.relays.values())}
    for field in REPORT_FIELDS:
        section, key = field.split(".")
        figures[field] = report[section][key]
    return figures


def summarize_caller_cost(relay: RelayMeasurement) -> Figures:
    caller_count = relay.get_caller_count()
    return {"attached_callers": caller_count,
            "cpu_us_per_caller_second": 1e6 * relay.get_cores() / caller_count,
            "kib_per_caller": 1024 * (relay.last.resident_mib - relay.idle.resident_mib) / caller_count,
            "received_messages_per_caller_second": relay.get_rate("received_messages") / caller_count,
            "sent_messages_per_caller_second": relay.get_rate("sent_messages") / caller_count}


def measure_edge_relay(runner: ClusterRunner, name: str, scenario: str, bypasses_emulator: bool = False) -> Figures:
    """Adds the cost per caller of relay a-0, and that of the SDK in the load generator."""
    run = runner.measure_run(name, scenario, bypasses_emulator)
    caller_count = sum(relay.get_caller_count() for relay in run.relays.values())
    return summarize_run(run) | summarize_caller_cost(run.relays["a-0"]) | {
        "sdk_core_percent_per_caller": 100 * run.load_generator_cores / caller_count}


def measure_at_rated_load(runner: ClusterRunner, name: str, format_scenario: Callable[[int], str],
                          bypasses_emulator: bool = False) -> RunMeasurement:
    """Adjusts the number of calls until the busiest relay has RATED_CPU_LOAD, and returns the last run."""
    call_count = CALIBRATION_CALL_COUNT
    for _ in range(MAX_CALIBRATION_RUN_COUNT):
        run = runner.measure_run(name, format_scenario(call_count), bypasses_emulator)
        load = max(relay.get_cores() for relay in run.relays.values())
        # A relay that sheds video has a low load, which says nothing about its capacity.
        if not run.keeps_quality():
            continue
        if abs(load - RATED_CPU_LOAD) <= CALIBRATION_TOLERANCE:
            break
        call_count = round(call_count * RATED_CPU_LOAD / load)
    return run


def find_rated_call_count(runner: ClusterRunner) -> int:
    """Returns the calls that two relays of one worker carry at RATED_CPU_LOAD."""
    run = measure_at_rated_load(runner, "rated_load", lambda count: format_chain("ab") + format_calls(count, "a", "b"))
    if not run.keeps_quality():
        raise LabError("cannot find the rated load: the last calibration run lost quality; is the machine idle?")
    return round(2 * RATED_CPU_LOAD * run.get_calls_per_core())


def measure_idle(runner: ClusterRunner) -> Figures:
    relay = runner.measure_run("idle", format_chain("ab", relay_count=2)).relays["a-0"]
    return {"trunks": len(relay.last.status["links"]), "core_percent": 100 * relay.get_cores(),
            "resident_mib": relay.last.resident_mib}


def measure_transit(runner: ClusterRunner) -> Figures:
    """Each side has three close regions, which hold its callers' two standbys, so that relay t-0 has no caller."""
    sides = ["abc", "xyz"]
    scenario = (format_regions("t" + "".join(sides)) + "".join(format_link("t", region) for region in "".join(sides))
                + "".join(format_link(*pair, delay_ms=2) for side in sides for pair in combinations(side, 2))
                + "".join(format_calls(TRANSIT_CALLS_PER_PAIR, *pair) for pair in zip(*sides)))
    run = runner.measure_run("transit", scenario)
    relay = run.relays["t-0"]
    return summarize_run(run) | {
        "transit_relay_cores": relay.get_cores(), "transit_relay_standby_callers": relay.last.status["standby_callers"],
        "transit_packets_per_cpu_second": relay.get_rate("transit_packets") / relay.get_cores()}


def measure_zipf_trunks(runner: ClusterRunner) -> Figures:
    run = runner.measure_run("zipf_trunks", format_star(ZIPF_TRUNK_COUNT) + format_calls(120, "a", "*"))
    hub = run.relays["a-0"]
    return summarize_run(run) | summarize_caller_cost(hub) | {"trunks": len(hub.last.status["links"])}


def measure_latency(runner: ClusterRunner, relay_count: int, bypasses_emulator: bool) -> Figures:
    """Without loss, no repair adds to the latency. The result includes the time of both SDKs and of the lab."""
    regions = "ab"[:relay_count]
    run = measure_at_rated_load(
        runner, f"latency_{relay_count}",
        lambda count: format_chain(regions, loss_percent=0) + format_calls(count, "a", regions[-1], loss_percent=0),
        bypasses_emulator)
    link_delay_ms = 0 if bypasses_emulator else 2 * ACCESS_DELAY_MS + (relay_count - 1) * TRUNK_DELAY_MS
    return summarize_run(run) | {f"path_added_{percentile}_ms": run.report["audio"][f"latency_{percentile}_ms"]
                                 - link_delay_ms for percentile in ["p50", "p99"]}


def measure_scaling(runner: ClusterRunner) -> Figures:
    """Compares the CPU time per call of N workers with that of one worker, at equal calls per worker.

    The lab slows the relays as it takes more of the machine's caches and cores. So the largest count is also compared
    with as many separate pairs of one-worker relays, which load the machine equally.
    """
    runs = {f"workers_{count}": runner.measure_run(
        f"workers_{count}", format_chain("ab", count) + format_calls(count * SCALING_CALLS_PER_WORKER, "a", "b"))
        for count in [1, *SCALING_WORKER_COUNTS]}
    pairs = [(f"a{index}", f"b{index}") for index in range(SCALING_WORKER_COUNTS[-1])]
    runs["separate_pairs"] = runner.measure_run(
        "separate_pairs", format_regions(region for pair in pairs for region in pair)
        + "".join(format_link(*pair) + format_calls(SCALING_CALLS_PER_WORKER, *pair) for pair in pairs))
    efficiency = {name: run.get_calls_per_core() for name, run in runs.items()}
    figures: Figures = {"valid": all(run.report["valid"] for run in runs.values()),
                        "keeps_quality": all(run.keeps_quality() for run in runs.values())}
    for count in SCALING_WORKER_COUNTS:
        figures[f"percent_of_linear_at_{count}"] = 100 * efficiency[f"workers_{count}"] / efficiency["workers_1"]
    figures["percent_of_separate_pairs"] = 100 * efficiency[f"workers_{len(pairs)}"] / efficiency["separate_pairs"]
    return figures | {name: summarize_run(run) for name, run in runs.items()}


def measure_twice_the_load(runner: ClusterRunner) -> Figures:
    """Offers twice the rated calls at once, then a tenth more, which admission should refuse."""
    call_count = 2 * find_rated_call_count(runner)
    scenario = (format_chain("ab") + format_calls(call_count, "a", "b")
                + format_calls(call_count // 10, "b", "a") + "start_s = 1\n")
    run = runner.measure_run("twice_the_load", scenario)
    return summarize_run(run) | {"rated_calls": call_count // 2, "late_calls": run.report["groups"]["b_a"]["calls"],
                                 "inversion_percent": run.report["shedding"]["inversion_percent"]}


def measure_crash_at_peak(runner: ClusterRunner) -> Figures:
    """Four relays at their rated load lose one, so the other relay of its region gets twice that."""
    scenario = (format_chain("ab", relay_count=2) + format_calls(2 * find_rated_call_count(runner), "a", "b")
                + "[[events]]\nat_s = 2\naction = 'kill'\ntarget = 'a-0'\n")
    return summarize_run(runner.measure_run("crash_at_peak", scenario))

#!/usr/bin/env python3
"""Fits the costs in src/common/cpu_work.h to the CPU time of real relays. It takes about 3 minutes on 8 idle cores."""

import argparse
import json
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

# The metrics, without their prefix and suffix, whose sum counts each kind of work. A relay receives about as many
# bytes as it sends, so sent bytes are listed twice.
METRICS_BY_WORK = {
    "kPass": ["worker_passes"],
    "kReceivedMessage": ["udp_received_messages"],
    "kSentMessage": ["udp_sent_messages"],
    "kByte": ["udp_sent_bytes", "udp_sent_bytes"],
    "kForwardedPacket": ["relay_ingress_packets", "relay_transit_packets", "relay_egress_packets"],
    "kSearchedLink": ["relay_searched_links"],
    "kHandshake": ["relay_handshakes"],
}
VIDEO = "video_kbit_s = [300, 500, 800]"
# Name: regions, relays per region, calls, further keys of the calls, and whether the relays stall.
WORKLOADS = {
    "few_audio": (2, 1, 20, "", False),
    "audio": (2, 1, 150, "", False),
    "much_audio": (2, 1, 500, "", False),
    "video": (2, 1, 30, VIDEO, False),
    "much_video": (2, 1, 150, VIDEO, False),
    "small_video": (2, 1, 200, "video_kbit_s = [50, 50, 50]", False),
    "mesh": (4, 4, 300, "", False),
    "video_mesh": (4, 4, 60, VIDEO, False),
    "churn": (2, 2, 400, "mean_duration_s = 0.5", False),
    "stalls": (8, 4, 100, "", True),
}
STALL_EVENT = 'events = [{ at_s = 0, action = "stall", target = "*", percent = 20, stall_ms = 150 }]'
SETTLE_TIME_S = 5
MEASURED_TIME_S = 6


def build_scenario(region_count: int, relay_count: int, call_count: int, call_keys: str) -> str:
    lines = ["duration_s = 60", "warmup_s = 1", "mesh = { control_nodes = 1 }"]
    for region in range(region_count):
        lines.append(f'[[regions]]\nname = "r{region}"\nrelays = {relay_count}')
        lines += [f'[[links]]\nbetween = ["r{other}", "r{region}"]\ndelay_ms = 20' for other in range(region)]
    lines.append(f'[[calls]]\nname = "all"\ncount = {call_count}\nfrom = "*"\nto = "*"\nzipf_exponent = 0\n{call_keys}')
    return "\n".join(lines)


def read_totals(cluster_file: Path) -> list[float]:
    """Returns the count of each kind of work, then the CPU microseconds, summed over the relays."""
    metrics: dict[str, float] = defaultdict(float)
    cpu_time_us = 0.0
    for name, node in json.loads(cluster_file.read_text())["nodes"].items():
        if name.startswith("control-"):
            continue
        with urllib.request.urlopen(node["metrics_url"]) as reply:
            for line in reply.read().decode().splitlines():
                if line.startswith("wovenline_"):
                    metrics[line.split()[0].split("{")[0]] += float(line.split()[-1])
        for path in Path(f"/proc/{node['pid']}/task").glob("*/schedstat"):
            cpu_time_us += int(path.read_text().split()[0]) / 1000
    counts = [sum(metrics[f"wovenline_{name}_total"] for name in names) for names in METRICS_BY_WORK.values()]
    return [*counts, cpu_time_us]


def measure_workload(binary: Path, name: str) -> list[float]:
    """Returns the count of each kind of work per CPU microsecond."""
    with tempfile.TemporaryDirectory() as state_directory:
        scenario_file = Path(state_directory, "scenario.toml")
        scenario_file.write_text(build_scenario(*WORKLOADS[name][:4]))
        cluster_file = Path(state_directory, "cluster.json")
        command = [str(binary), "up", str(scenario_file), "--state-dir", state_directory]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cluster:
            try:
                while not cluster_file.exists():
                    if cluster.poll() is not None:
                        raise SystemExit(f"`wovenline up` exited with status {cluster.returncode} for workload {name}")
                    time.sleep(0.2)
                if WORKLOADS[name][4]:
                    command = [str(binary), "inject", "--state-dir", state_directory, "-"]
                    subprocess.run(command, input=STALL_EVENT, text=True, stdout=subprocess.DEVNULL, check=True)
                time.sleep(SETTLE_TIME_S)
                start_totals = read_totals(cluster_file)
                time.sleep(MEASURED_TIME_S)
                *counts, cpu_time_us = (end - start for start, end in zip(start_totals, read_totals(cluster_file)))
            finally:
                cluster.terminate()
    print(f"{name}: {cpu_time_us / 1e6:.2f} CPU seconds for {[round(count) for count in counts]}", flush=True)
    return [count / cpu_time_us for count in counts]


def compute_dot_product(first: list[float], second: list[float]) -> float:
    return sum(left * right for left, right in zip(first, second))


def fit_costs(rows: list[list[float]]) -> list[float]:
    """Minimizes the squared relative error over non-negative costs, by coordinate descent."""
    costs = [0.0] * len(METRICS_BY_WORK)
    columns = [list(column) for column in zip(*rows)]
    for _ in range(20_000):
        for index, column in enumerate(columns):
            errors = [1 - compute_dot_product(row, costs) for row in rows]
            step = compute_dot_product(column, errors) / compute_dot_product(column, column)
            costs[index] = max(costs[index] + step, 0)
    return costs


def run_calibration() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    binary = parser.parse_args().binary.resolve()
    rows = [measure_workload(binary, name) for name in WORKLOADS]
    costs = fit_costs(rows)
    for name, row in zip(WORKLOADS, rows):
        print(f"{name}: the fit gives {100 * compute_dot_product(row, costs):.0f}% of the measured CPU time")
    for work, cost in zip(METRICS_BY_WORK, costs):
        print(f"{work}: {cost:.3g} us")


if __name__ == "__main__":
    run_calibration()

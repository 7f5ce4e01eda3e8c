#!/usr/bin/env python3
"""Plays faults on a browser's call through the mesh and through coturn, behind the same emulated links."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from browser_call import CallRecord, enter_private_network, example, make_browser_command, serve_pages, start_process

# The sender's estimate has reached the encoder's highest rate by then.
WARMUP_S = 20
MEASURED_S = 15
ADAPTATION_S = 3
COTURN_PORTS = (20000, 20031)
RELAY_COUNTS = {"a": 2, "b": 2, "c": 1, "d": 1}


@dataclass
class Case:
    # The one-way delay of each pair of regions.
    delays_ms: dict[str, int]
    # The keys of an event between regions a and b, or a signal for a relay, or for the primary of region a or b.
    link_event: str = ""
    relay_signal: signal.Signals | None = None
    relay_name: str | None = None

    def format_events(self) -> str:
        return f"events = [{{ at_s = 0, between = ['a', 'b'], {self.link_event} }}]\n" if self.link_event else ""

    def format_scenario(self, seed: int) -> str:
        return (f"duration_s = 600\nseed = {seed}\n{self.format_events()}[mesh]\ncontrol_nodes = 1\n"
                + "".join(f"[[regions]]\nname = '{name}'\nrelays = {RELAY_COUNTS[name]}\n"
                          for name in sorted(set("".join(self.delays_ms))))
                + "".join(f"[[links]]\nbetween = {list(pair)}\ndelay_ms = {delay_ms}\n"
                          for pair, delay_ms in self.delays_ms.items()))


CASES = {"loss": Case({"ab": 30}, "action = 'set_link', loss_percent = 15"),
         "trunk_cut": Case({"ab": 30, "ac": 25, "cb": 25}, "action = 'cut_link'"),
         "transit_crash": Case({"ac": 20, "cb": 20, "ad": 30, "db": 30}, "", signal.SIGKILL, "c-0"),
         "relay_crash": Case({"ab": 30}, "", signal.SIGKILL),
         "relay_drain": Case({"ab": 30}, "", signal.SIGTERM),
         # Chromium sends this video at 1.7 Mbit/s.
         "capacity_fall": Case({"ab": 30}, "action = 'set_link', capacity_mbit_s = 0.85")}


@dataclass
class Deployment:
    backend: Any
    relay_pids: dict[str, int]
    start_link_event: Callable[[], object]
    find_primary: Callable[[str], str]


def send_request(url: str, body: Any = None) -> bytes:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, body and json.dumps(body).encode(), timeout=10) as response:
        return bytes(response.read())


def start_wovenline(stack: ExitStack, program: Path, case: Case, directory: Path) -> Deployment:
    cluster = stack.enter_context(example.start_mesh(program, directory / "scenario.toml", directory / "mesh"))

    def count_primary_callers(name: str) -> int:
        status_url = cluster["nodes"][name]["metrics_url"].replace("/metrics", "/status")
        return int(json.loads(send_request(status_url))["primary_callers"])

    return Deployment(example.Backend(0, cluster), {name: node["pid"] for name, node in cluster["nodes"].items()},
                      lambda: subprocess.run([program, "inject", "--state-dir", directory / "mesh", "-"], text=True,
                                             input=case.format_events(), capture_output=True, check=True),
                      lambda region: max([f"{region}-0", f"{region}-1"], key=count_primary_callers))


def start_coturn(stack: ExitStack, program: Path, case: Case, directory: Path) -> Deployment:
    emulator = stack.enter_context(start_process(program, "emulate", directory / "scenario.toml", "--udp-port",
                                                 "{}-{}".format(*COTURN_PORTS), stdout=subprocess.PIPE))
    assert emulator.stdout
    layout = json.loads(emulator.stdout.readline())
    relay_pids = {name: stack.enter_context(start_process(
        "turnserver", "-n", "--no-cli", "--no-tls", "--no-dtls", "--no-rfc5780", "--allow-loopback-peers",
        "--lt-cred-mech", "--user=bench:bench", "--realm=bench", "--relay-threads=1", "--log-file=stdout",
        f"--listening-ip={relay['listen_ip']}", f"--relay-ip={relay['listen_ip']}",
        f"--external-ip={relay['advertised_ip']}", f"--listening-port={layout['port']}",
        f"--min-port={COTURN_PORTS[0]}", f"--max-port={COTURN_PORTS[1]}", f"--pidfile={directory / name}.pid",
        f"--userdb={directory / name}.sqlite")).pid for name, relay in layout["relays"].items()}
    backend = example.Backend(0, None)
    backend.list_degradation_reasons = lambda call_id: []
    backend.fetch_ice_servers = lambda call_id, index: [
        {"urls": [f"turn:{relay['advertised_ip']}:{layout['port']}?transport={name}" for name in ["udp", "tcp"]],
         "username": "bench", "credential": "bench"}
        for relay_name, relay in layout["relays"].items() if relay_name[0] == "ab"[index]]
    return Deployment(backend, relay_pids,
                      lambda: send_request(layout["url"] + "/clock", {"start_time_us": time.monotonic_ns() // 1000}),
                      lambda region: f"{region}-0")


CONTENDERS = {"wovenline": start_wovenline, "coturn": start_coturn}


def summarize_call(record: CallRecord, fault_time: float) -> dict[str, float]:
    end_time = fault_time + MEASURED_S

    def get_rate(field: str, delay_s: float = 0) -> float:
        return record.get_rate(field, fault_time + delay_s, end_time)

    expected_rate = max(get_rate("audio_packets") + get_rate("lost_audio_packets"), 49.5)
    return {"audio_gap_ms": record.get_longest_gap_ms("audio_packets", fault_time - 0.2, end_time),
            "audio_percent": 100 * get_rate("audio_packets") / expected_rate,
            "concealed_percent": 100 * get_rate("concealed_samples") / max(get_rate("total_samples"), 1),
            "settled_concealed_percent":
                100 * get_rate("concealed_samples", ADAPTATION_S) / max(get_rate("total_samples", ADAPTATION_S), 1),
            "nacks_per_s": get_rate("nack_count", ADAPTATION_S),
            "video_gap_ms": record.get_longest_gap_ms("frames", fault_time - 0.2, end_time),
            "video_kbit_s_before": record.get_rate("video_bytes", fault_time - 3, fault_time) / 125,
            "video_kbit_s": get_rate("video_bytes", ADAPTATION_S) / 125,
            "retransmitted_kbit_s": get_rate("retransmitted_bytes", ADAPTATION_S) / 125,
            "frames_per_s": get_rate("frames", ADAPTATION_S)}


def measure_call(arguments: argparse.Namespace, case_name: str, contender: str, seed: int) -> dict[str, float]:
    case = CASES[case_name]
    output_directory = arguments.build_directory.resolve() / "bench/turn"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        (directory / "scenario.toml").write_text(case.format_scenario(seed))
        deployment = CONTENDERS[contender](stack, arguments.build_directory.resolve() / "wovenline", case, directory)
        record = stack.enter_context(serve_pages(deployment.backend, f"stall_timeout_ms={arguments.restart_after_ms}"))
        stack.enter_context(start_process(*make_browser_command(
            arguments.browser, directory / "profile", f"http://127.0.0.1:{deployment.backend.server_port}/tabs",
            f"--use-file-for-fake-video-capture={output_directory / 'camera.y4m'}")))
        record.wait_for_samples(0)
        # The seed varies the fault's phase within ICE's 2.5 s between checks.
        time.sleep(arguments.warmup_s + seed * 0.618 % 1 * 2.5)
        fault_time = time.time()
        if case.relay_signal:
            # Region a has the controlling ICE agent, and region b the controlled one.
            relay_name = case.relay_name or deployment.find_primary("ab"[seed % 2])
            os.kill(deployment.relay_pids[relay_name], case.relay_signal)
        else:
            deployment.start_link_event()
        summary = summarize_call(record, fault_time)
        (output_directory / f"{case_name}-{contender}-{seed}.json").write_text(
            json.dumps({"fault_time_s": fault_time, "samples": record.samples}))
    return {name: round(value, 2) for name, value in summary.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--contenders", nargs="+", choices=CONTENDERS, default=list(CONTENDERS))
    parser.add_argument("--browser", choices=["chromium", "firefox"], default="chromium")
    parser.add_argument("--restart-after-ms", type=int, default=10**9, help="the page's stall before an ICE restart")
    parser.add_argument("--warmup-s", type=int, choices=range(4, 61), default=WARMUP_S, metavar="4..60")
    parser.add_argument("--repeats", type=int, default=2)
    parser.add_argument("--first-seed", type=int, default=1)
    arguments = parser.parse_args()
    enter_private_network()
    camera_file = arguments.build_directory / "bench/turn/camera.y4m"
    if not camera_file.exists():
        camera_file.parent.mkdir(parents=True, exist_ok=True)
        # The noise makes the encoder use the rate that it is given.
        subprocess.run(["ffmpeg", "-loglevel", "error", "-f", "lavfi", "-i",
                        "testsrc2=size=640x360:rate=30:duration=4,noise=alls=8:allf=t,format=yuv420p", camera_file],
                       check=True)
    runs = []
    for case_name in arguments.cases:
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.repeats):
            # coturn has no transit relays, so it needs a direct link.
            for contender in [name for name in arguments.contenders
                              if name != "coturn" or "ab" in CASES[case_name].delays_ms]:
                runs.append({"case": case_name, "contender": contender, "seed": seed,
                             **measure_call(arguments, case_name, contender, seed)})
                print(json.dumps(runs[-1]), flush=True)
    (arguments.build_directory / "bench/turn.json").write_text(
        json.dumps({"label": "measured on real processes", "browser": arguments.browser, "runs": runs}, indent=2))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Carries one call across two veth interfaces, of which the unmetered one goes down for 4 s.

Run it from a built checkout as `unshare --net experiments/two_interfaces.py`. It exits with 1 if audio is lost.
"""
import contextlib
import json
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

PACKET_COUNT = 700
PACKET_INTERVAL_S = 0.02
SCENARIO = 'duration_s = 60\nregions = [{ name = "a", relays = 2 }, { name = "b", relays = 1 }]\n' \
           'links = [{ between = ["a", "b"], delay_ms = 30 }]\n'


def exchange_audio() -> int:
    """Sends numbered packets through the gateway of this namespace, and counts the peer's."""
    arrival_times = []
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("192.0.2.1", 5002))
        start_time = time.monotonic()
        for index in range(-25, PACKET_COUNT + 50):
            if 0 <= index < PACKET_COUNT:
                endpoint.sendto(index.to_bytes(120, "big"), ("192.0.2.1", 5000))
            while (timeout_s := start_time + (index + 26) * PACKET_INTERVAL_S - time.monotonic()) > 0:
                endpoint.settimeout(timeout_s)
                with contextlib.suppress(TimeoutError):
                    endpoint.recv(2000)
                    arrival_times.append(time.monotonic())
    gap_s = max(later - earlier for earlier, later in zip(arrival_times, arrival_times[1:]))
    print(f"{len(arrival_times)} of {PACKET_COUNT} packets, longest gap {1000 * gap_s:.0f} ms")
    return int(len(arrival_times) < PACKET_COUNT)


def play_call(stack: contextlib.ExitStack, directory: Path) -> int:
    def start_process(*command: str) -> subprocess.Popen[bytes]:
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(process.terminate)
        return process

    def run_shell(prefix: list[str], script: str) -> None:
        subprocess.run([*prefix, "sh", "-ec", script], check=True)

    if len(socket.if_nameindex()) > 1 and subprocess.check_output(["ip", "route"]):
        sys.exit("this script needs a new network namespace")
    run_shell([], "ip link set lo up; ip address add 192.0.2.1 dev lo")
    (directory / "scenario.toml").write_text(SCENARIO)
    start_process("build/wovenline", "up", str(directory / "scenario.toml"), "--state-dir", str(directory / "mesh"))
    device_pid = start_process("unshare", "--net", "sleep", "120").pid
    device = ["nsenter", "--net", "--target", str(device_pid)]
    run_shell(["timeout", "60"], f"until [ -e {directory}/mesh/cluster.json ]; do sleep 0.2; done")
    cluster = json.loads((directory / "mesh/cluster.json").read_text())
    regions = cluster["regions"]
    addresses = {"wifi": regions["a"]["caller_ip"], "cellular": regions["a"]["second_caller_ip"]}
    # The lab's addresses are in 127.0.0.0/8, which the device must route like any others.
    run_shell(device, "ip link set lo up; ip address flush dev lo; ip address add 192.0.2.1 dev lo")
    for table, (name, address) in enumerate(addresses.items(), 1):
        enable = f"echo 1 > /proc/sys/net/ipv4/conf/{name}/route_localnet; ip link set {name} up"
        run_shell([], f"ip link add {name} type veth peer {name} netns {device_pid}; {enable}; "
                      f"ip route add {address} dev {name} table local")
        run_shell(device, f"{enable}; ip address add {address}/32 dev {name} scope global; "
                          f"ip route add default dev {name} table {table}; ip rule add from {address} table {table}")
    body = {"participants": [{"id": region, "region": region, "video_kbit_s": []} for region in "ab"]}
    request = urllib.request.Request(cluster["control_urls"][0] + "/v1/calls/call", json.dumps(body).encode(),
                                     {"Authorization": "Bearer " + cluster["api_token"]}, method="PUT")
    participants = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))["participants"]
    bind_options = ([addresses["wifi"], "--bind-metered", addresses["cellular"]], [regions["b"]["caller_ip"]])
    prefixes: list[list[str]] = [device, []]
    for prefix, participant, options in zip(prefixes, participants, bind_options):
        ticket_file = directory / participant["id"]
        ticket_file.write_text(participant["ticket"])
        start_process(*prefix, "build/wovenline", "gateway", "--ticket-file", str(ticket_file), "--bind", *options,
                      "--send", "audio=192.0.2.1:5000", "--receive", "audio=192.0.2.1:5002")
    time.sleep(3)
    endpoints = [start_process(*prefix, sys.executable, __file__, "endpoint") for prefix in prefixes]
    for state in "down", "up":
        time.sleep(4)
        run_shell([], f"ip link set wifi {state}")
    run_shell([], f"ip route add {addresses['wifi']} dev wifi table local")
    return max(endpoint.wait() for endpoint in endpoints)


if __name__ == "__main__":
    if sys.argv[1:] == ["endpoint"]:
        sys.exit(exchange_audio())
    with tempfile.TemporaryDirectory() as directory_name, contextlib.ExitStack() as exit_stack:
        sys.exit(play_call(exit_stack, Path(directory_name)))

"""The cost of one three-layer call in a gateway, which includes the SDK."""

import json
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from cluster_runner import ClusterRunner
from process_usage import read_cpu_seconds, read_resident_mib
from scenario_text import LAYERS, VIDEO_KBIT_S, format_chain

ADMISSION_SCRIPT = Path(__file__).resolve().parents[2] / "examples/python/admit_call.py"
# The media of the lab, with frames of a constant size. The tick divides both frame intervals.
TICKS_PER_SECOND = 150
AUDIO_PACKETS_PER_SECOND = 50
VIDEO_FRAMES_PER_SECOND = 30
AUDIO_PACKET_SIZE = 120
MAX_VIDEO_PACKET_SIZE = 1150
GATEWAY_WARMUP_S = 2

Address = tuple[str, int]


def open_loopback_socket() -> socket.socket:
    result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    result.bind(("127.0.0.1", 0))
    return result


def find_free_address() -> Address:
    with open_loopback_socket() as probe:
        return probe.getsockname()[0], probe.getsockname()[1]


def list_packet_sizes(tick: int, layer_index: int) -> list[int]:
    if layer_index == 0:
        return [AUDIO_PACKET_SIZE] if tick % (TICKS_PER_SECOND // AUDIO_PACKETS_PER_SECOND) == 0 else []
    if tick % (TICKS_PER_SECOND // VIDEO_FRAMES_PER_SECOND) != 0:
        return []
    frame_size = VIDEO_KBIT_S[layer_index - 1] * 125 // VIDEO_FRAMES_PER_SECOND
    return [min(frame_size - offset, MAX_VIDEO_PACKET_SIZE) for offset in range(0, frame_size, MAX_VIDEO_PACKET_SIZE)]


def send_media(tool: socket.socket, gateway_inputs: list[list[Address]], seconds: int) -> None:
    start_time = time.monotonic()
    for tick in range(seconds * TICKS_PER_SECOND):
        time.sleep(max(start_time + tick / TICKS_PER_SECOND - time.monotonic(), 0))
        for addresses in gateway_inputs:
            for layer_index, address in enumerate(addresses):
                for size in list_packet_sizes(tick, layer_index):
                    tool.sendto(bytes(size), address)


def measure_gateway(runner: ClusterRunner) -> dict[str, object]:
    directory = runner.output_directory / "gateway"
    with ExitStack() as stack:
        cluster, _ = stack.enter_context(runner.start_cluster("gateway", format_chain("ab")))
        subprocess.run([sys.executable, ADMISSION_SCRIPT, "cluster.json", "bench", "a", "b"], cwd=directory, check=True)
        tool = stack.enter_context(open_loopback_socket())
        gateways, gateway_inputs = [], []
        for participant, region in [("p1", "a"), ("p2", "b")]:
            gateway_inputs.append([find_free_address() for _ in LAYERS])
            command = [str(runner.program), "gateway", "--ticket-file", str(directory / f"{participant}.ticket"),
                       "--bind", cluster["regions"][region]["caller_ip"]]
            for layer, (ip, port) in zip(LAYERS, gateway_inputs[-1]):
                command += ["--send", f"{layer}={ip}:{port}", "--receive", f"{layer}={ip}:{tool.getsockname()[1]}"]
            log = stack.enter_context((directory / f"{participant}.log").open("wb"))
            gateways.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)))
            stack.callback(gateways[-1].terminate)
        send_media(tool, gateway_inputs, GATEWAY_WARMUP_S)
        gateway = gateways[0]
        start_cpu_seconds = read_cpu_seconds(gateway.pid)
        send_media(tool, gateway_inputs, runner.seconds)
        result: dict[str, object] = {
            "gateway_core_percent": 100 * (read_cpu_seconds(gateway.pid) - start_cpu_seconds) / runner.seconds,
            "gateway_resident_mib": read_resident_mib(gateway.pid)}
        gateway.terminate()
        record = json.loads(gateway.communicate()[0])
    return result | {"delivered_over_offered": {layer: record[layer]["delivered"] / record[layer]["offered"]
                                                for layer in LAYERS}}

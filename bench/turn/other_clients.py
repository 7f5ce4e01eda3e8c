#!/usr/bin/env python3
"""Checks that aiortc, GStreamer's webrtcbin and coturn's turnutils_uclient have a call through the lossy example mesh.
Prints how many of the audio packets each has received."""

import argparse
import asyncio
import importlib
import itertools
import re
import tempfile
import threading
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from browser_call import BENCH_DIRECTORY, TIMEOUT_S, enter_private_network, example

PACKET_COUNT = 250
PACKETS_PER_SECOND = 50
# The admitted burst, 1.25 s of 128 kbit/s, holds this many of webrtcbin's packets of up to 200 bytes.
BURST_PACKET_COUNT = 100


def get_udp_address(server: Any) -> tuple[str, int]:
    url = urlsplit(server["urls"][0].replace(":", "://", 1))
    return url.hostname, url.port


async def call_with_aiortc(servers: list[Any]) -> int:
    aiortc = importlib.import_module("aiortc")
    connections = [aiortc.RTCPeerConnection(aiortc.RTCConfiguration([aiortc.RTCIceServer(**server)]))
                   for server in servers]
    for connection in connections:
        connection.addTrack(aiortc.mediastreams.AudioStreamTrack())
    offerer, answerer = connections
    await offerer.setLocalDescription(await offerer.createOffer())
    for sender, receiver in [(offerer, answerer), (answerer, offerer)]:
        # aiortc has no iceTransportPolicy.
        description = sender.localDescription
        description.sdp = re.sub(r"a=candidate.* typ host.*\n", "", description.sdp)
        await receiver.setRemoteDescription(description)
        if receiver is answerer:
            await answerer.setLocalDescription(await answerer.createAnswer())
    frames = [await answerer.getReceivers()[0].track.recv() for _ in range(PACKET_COUNT)]
    await offerer.getReceivers()[0].track.recv()
    for connection in connections:
        await connection.close()
    return sum(frame.pts < frames[0].pts + PACKET_COUNT * frame.samples for frame in frames)


async def count_webrtcbin_packets(servers: list[Any], has_backlog: bool) -> int:
    """Counts from the first packet sent. With has_backlog, audio from before the handshake is sent too."""
    for name in ["Gst", "GstWebRTC"]:
        importlib.import_module("gi").require_version(name, "1.0")
        importlib.import_module(f"gi.repository.{name}")
    gst = importlib.import_module("gi.repository.Gst")
    gst.init(None)
    pipeline = gst.parse_launch(" ".join(
        "audiotestsrc is-live=true ! opusenc ! rtpopuspay seqnum-offset=0 ! application/x-rtp,media=audio,"
        f"encoding-name=OPUS,payload=96,clock-rate=48000 ! valve name=valve{index} drop={not has_backlog} "
        f"drop-mode=forward-sticky-events ! identity name=tap{index} ! "
        f"webrtcbin name=side{index} ice-transport-policy=relay bundle-policy=max-bundle "
        "turn-server=turn://{}:{}@{}:{}".format(server["username"], server["credential"], *get_udp_address(server))
        for index, server in enumerate(servers)))
    sides = [pipeline.get_by_name(f"side{index}") for index in range(2)]
    sequences: list[list[int]] = [[], []]
    sent_sequences: list[int] = []
    needs_offer = threading.Event()

    def read_sequence(buffer: Any) -> int:
        return int.from_bytes(buffer.extract_dup(2, 2), "big")

    def add_sink(_: Any, pad: Any, received: list[int]) -> None:
        sink = gst.parse_launch("fakesink signal-handoffs=true async=false")
        sink.connect("handoff", lambda _, buffer, __: received.append(read_sequence(buffer)))
        pipeline.add(sink)
        sink.sync_state_with_parent()
        pad.link(sink.get_static_pad("sink"))

    def run_action(side: Any, action: str, argument: Any) -> Any:
        promise = gst.Promise.new()
        side.emit(action, argument, promise)
        promise.wait()
        return promise

    for side, other, received in zip(sides, sides[::-1], sequences):
        side.connect("on-ice-candidate", lambda _, line, text, peer: peer.emit("add-ice-candidate", line, text), other)
        side.connect("pad-added", add_sink, received)
    sides[0].connect("on-negotiation-needed", lambda _: needs_offer.set())
    pipeline.get_by_name("tap0").connect("handoff", lambda _, buffer: sent_sequences.append(read_sequence(buffer)))
    pipeline.set_state(gst.State.PLAYING)
    start_time = time.monotonic()
    needs_offer.wait(TIMEOUT_S)
    # The second side needs the capabilities of its source too.
    time.sleep(1)
    for side, other, kind in zip(sides, sides[::-1], ["offer", "answer"]):
        promise = run_action(side, f"create-{kind}", None)
        reply = promise.get_reply()
        run_action(other, "set-remote-description", reply.get_value(kind))
        run_action(side, "set-local-description", reply.get_value(kind))
    while not has_backlog and any(side.get_property("connection-state").value_nick != "connected" for side in sides):
        await asyncio.sleep(0.01)
    for index in range(2):
        pipeline.get_by_name(f"valve{index}").set_property("drop", False)
    while not sequences[1]:
        await asyncio.sleep(0.01)
    expected_sequences = list(range(sent_sequences[0], sent_sequences[0] + PACKET_COUNT))
    if has_backlog:
        # The backlog leaves at once, even if the receiver has no keys yet. The relay polices its excess over the burst.
        excess = range(BURST_PACKET_COUNT, round((time.monotonic() - start_time) * PACKETS_PER_SECOND))
        candidates = itertools.count(sequences[1][0])
        expected_sequences = list(itertools.islice((item for item in candidates if item not in excess), PACKET_COUNT))
    while len(sequences[0]) < PACKET_COUNT or sequences[1][-1] < expected_sequences[-1]:
        await asyncio.sleep(0.1)
    # Repaired packets follow within the deadline.
    await asyncio.sleep(0.4)
    pipeline.set_state(gst.State.NULL)
    return len(set(sequences[1]).intersection(expected_sequences))


async def call_with_webrtcbin(servers: list[Any]) -> int:
    return await count_webrtcbin_packets(servers, has_backlog=False)


async def call_with_webrtcbin_backlog(servers: list[Any]) -> int:
    return await count_webrtcbin_packets(servers, has_backlog=True)


class Echo(asyncio.DatagramProtocol):
    transport: Any

    def datagram_received(self, data: bytes, address: Any) -> None:
        self.transport.sendto(data, address)


async def call_with_uclient(servers: list[Any]) -> int:
    """The other participant echoes."""
    transport, echo = await importlib.import_module("aioice.turn").create_turn_endpoint(
        Echo, get_udp_address(servers[1]), servers[1]["username"], servers[1]["credential"])
    echo.transport = transport
    ip, port = transport.get_extra_info("sockname")
    client = await asyncio.create_subprocess_exec(
        "stdbuf", "-oL", "turnutils_uclient", "-v", "-c", "-n", str(PACKET_COUNT), "-u", servers[0]["username"],
        "-w", servers[0]["credential"], "-e", ip, "-r", str(port), "-p", str(get_udp_address(servers[0])[1]),
        get_udp_address(servers[0])[0], stdout=asyncio.subprocess.PIPE)
    assert client.stdout
    received_count = 0
    async for line in client.stdout:
        if match := re.search(rb"Received relay addr: ([0-9.]+):(\d+)", line):
            transport.sendto(b"", (match[1].decode(), int(match[2])))
        if match := re.search(rb"tot_recv_msgs=(\d+)", line):
            received_count = int(match[1])
    await client.wait()
    return received_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    program = parser.parse_args().build_directory.resolve() / "wovenline"
    enter_private_network()
    participants = [{"id": region, "region": region, "transport": "turn", "audio_kbit_s": 128, "video_kbit_s": [300],
                     "audio_payload_types": [96]} for region in "ab"]
    counts = []
    with (tempfile.TemporaryDirectory() as directory,
          example.start_mesh(program, BENCH_DIRECTORY / "../../examples/lossy_mesh.toml", Path(directory)) as cluster,
          example.Backend(0, cluster) as backend):
        for make_call in [call_with_uclient, call_with_aiortc, call_with_webrtcbin, call_with_webrtcbin_backlog]:
            call = backend.call_control_api(f"/v1/calls/{make_call.__name__}", {"participants": participants})
            servers = [participant["ice_servers"][0] for participant in call["participants"]]
            counts.append(asyncio.run(asyncio.wait_for(make_call(servers), TIMEOUT_S / 3)))
            print(f"{make_call.__name__}: {counts[-1]} of {PACKET_COUNT}", flush=True)
    return 0 if min(counts) >= 0.98 * PACKET_COUNT else 1


if __name__ == "__main__":
    raise SystemExit(main())

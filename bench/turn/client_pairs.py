"""Both participants of a call in one unmodified WebRTC client, behind an interface that all clients share."""

import asyncio
import importlib
import json
import os
import queue
import re
import threading
import time
from abc import ABC, abstractmethod
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from browser_call import BENCH_DIRECTORY, TIMEOUT_S, example, make_browser_command, start_process

SIGNALLING_TIMEOUT_S = 5


class ClientPair(ABC):
    """Index 0 is the offerer."""
    audio_payload_type = 96
    has_standby = False
    has_ice_restart = False

    def __init__(self) -> None:
        # Of the received audio.
        self.packet_counts = [0, 0]

    @abstractmethod
    def connect_peers(self, server_lists: list[Any]) -> None:
        """A further call makes an ICE restart, or new peer connections if the client has none."""

    @abstractmethod
    def close_peers(self) -> None:
        """Hangs up."""


class BrowserPair(ClientPair):
    has_ice_restart = True

    def __init__(self, browser: str, directory: Path, stack: ExitStack) -> None:
        super().__init__()
        self.audio_payload_type = 111 if browser == "chromium" else 109
        self.has_standby = browser == "chromium"
        self.commands: queue.Queue[Any] = queue.Queue()
        self.is_ready = threading.Event()
        server = stack.enter_context(example.Backend(0, None))
        server.pages["/"] = (BENCH_DIRECTORY / "client_pair.html").read_text()
        server.answer_request = self.answer_poll
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        command = make_browser_command(browser, directory / browser, f"http://127.0.0.1:{server.server_port}/",
                                       "--autoplay-policy=no-user-gesture-required")
        stack.enter_context(start_process(*command, env=os.environ | {"HOME": str(directory)}))
        if not self.is_ready.wait(TIMEOUT_S):
            raise TimeoutError(f"{browser} did not load the page within {TIMEOUT_S} s")

    def answer_poll(self, method: str, path: str, body: bytes) -> Any:
        if path != "/poll":
            raise KeyError(path)
        self.is_ready.set()
        self.packet_counts = json.loads(body) or [0, 0]
        with suppress(queue.Empty):
            return self.commands.get_nowait()

    def connect_peers(self, server_lists: list[Any]) -> None:
        self.commands.put({"ice_servers": server_lists})

    def close_peers(self) -> None:
        self.commands.put({"close": True})


class AiortcPair(ClientPair):
    """aiortc has no ICE restart, and uses only the first URL."""

    def __init__(self) -> None:
        super().__init__()
        self.aiortc = importlib.import_module("aiortc")
        self.connections: list[Any] = []
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def count_frames(self, index: int, track: Any) -> None:
        with suppress(self.aiortc.mediastreams.MediaStreamError):
            while await track.recv():
                self.packet_counts[index] += 1

    async def negotiate_connections(self, server_lists: list[Any]) -> None:
        for index, servers in enumerate(server_lists):
            configuration = self.aiortc.RTCConfiguration([self.aiortc.RTCIceServer(**server) for server in servers])
            self.connections.append(self.aiortc.RTCPeerConnection(configuration))
            self.connections[index].addTrack(self.aiortc.mediastreams.AudioStreamTrack())
            self.connections[index].on("track", lambda track, index=index: self.count_frames(index, track))
        offerer, answerer = self.connections
        for sender, receiver, create_description in [(offerer, answerer, offerer.createOffer),
                                                     (answerer, offerer, answerer.createAnswer)]:
            await sender.setLocalDescription(await create_description())
            # aiortc has no iceTransportPolicy.
            description = sender.localDescription
            description.sdp = re.sub(r"a=candidate.* typ (host|srflx).*\n", "", description.sdp)
            await receiver.setRemoteDescription(description)

    def run_coroutine(self, coroutine: Any) -> None:
        """A relay that is down or draining makes it fail. The application then tries again."""
        with suppress(TimeoutError, OSError, importlib.import_module("aioice.stun").TransactionError):
            asyncio.run_coroutine_threadsafe(asyncio.wait_for(coroutine, SIGNALLING_TIMEOUT_S), self.loop).result()

    def connect_peers(self, server_lists: list[Any]) -> None:
        self.close_peers()
        self.run_coroutine(self.negotiate_connections(server_lists))

    def close_peers(self) -> None:
        # A close waits for the release of its allocation, which a stopped relay does not answer.
        while self.connections:
            asyncio.run_coroutine_threadsafe(self.connections.pop().close(), self.loop)


class WebrtcbinPair(ClientPair):
    """webrtcbin has no ICE restart. It gets only the first URL, as docs/turn.md advises."""

    def __init__(self) -> None:
        super().__init__()
        for name in ["Gst", "GstWebRTC"]:
            importlib.import_module("gi").require_version(name, "1.0")
            importlib.import_module(f"gi.repository.{name}")
        self.gst = importlib.import_module("gi.repository.Gst")
        self.gst.init(None)
        self.pipeline: Any = None

    def count_packet(self, sink: Any, buffer: Any, pad: Any, index: int) -> None:
        self.packet_counts[index] += 1

    def add_sink(self, side: Any, pad: Any, index: int) -> None:
        sink = self.gst.parse_launch("fakesink signal-handoffs=true async=false")
        sink.connect("handoff", self.count_packet, index)
        side.get_parent().add(sink)
        sink.sync_state_with_parent()
        pad.link(sink.get_static_pad("sink"))

    def run_action(self, side: Any, action: str, argument: Any) -> Any:
        promise = self.gst.Promise.new()
        side.emit(action, argument, promise)
        promise.wait()
        return promise

    def connect_peers(self, server_lists: list[Any]) -> None:
        self.close_peers()
        self.pipeline = self.gst.parse_launch(" ".join(
            "audiotestsrc is-live=true ! opusenc ! rtpopuspay ! application/x-rtp,media=audio,encoding-name=OPUS,"
            f"payload={self.audio_payload_type},clock-rate=48000 ! valve name=valve{index} drop=true "
            f"drop-mode=forward-sticky-events ! webrtcbin name=side{index} ice-transport-policy=relay "
            "bundle-policy=max-bundle turn-server=" +
            server["urls"][0].replace(":", f"://{server['username']}:{server['credential']}@", 1)
            for index, (server, *_) in enumerate(server_lists)))
        sides = [self.pipeline.get_by_name(f"side{index}") for index in range(2)]
        for index, side in enumerate(sides):
            side.connect("on-ice-candidate", lambda _, line, text, peer: peer.emit("add-ice-candidate", line, text),
                         sides[1 - index])
            side.connect("pad-added", self.add_sink, index)
        self.pipeline.set_state(self.gst.State.PLAYING)
        deadline = time.monotonic() + SIGNALLING_TIMEOUT_S
        # The descriptions need the capabilities of the sources.
        while time.monotonic() < deadline and not all(side.sinkpads[0].has_current_caps() for side in sides):
            time.sleep(0.01)
        for side, other, kind in zip(sides, sides[::-1], ["offer", "answer"]):
            promise = self.run_action(side, f"create-{kind}", None)
            reply = promise.get_reply()
            self.run_action(other, "set-remote-description", reply.get_value(kind))
            self.run_action(side, "set-local-description", reply.get_value(kind))
        while time.monotonic() < deadline and any(
                side.get_property("connection-state").value_nick != "connected" for side in sides):
            time.sleep(0.01)
        for index in range(2):
            self.pipeline.get_by_name(f"valve{index}").set_property("drop", False)

    def close_peers(self) -> None:
        if self.pipeline is not None:
            self.pipeline.set_state(self.gst.State.NULL)
        self.pipeline = None


def start_client_pair(client: str, directory: Path, stack: ExitStack) -> ClientPair:
    if client == "aiortc":
        return AiortcPair()
    return WebrtcbinPair() if client == "webrtcbin" else BrowserPair(client, directory, stack)

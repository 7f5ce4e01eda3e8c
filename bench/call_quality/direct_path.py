"""Carries the datagrams of two browsers over both access links and the trunk, without any repair."""

import select
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

Address = tuple[str, int]

# Chromium's RTP payload types of Opus, and of Opus with redundancy.
AUDIO_PAYLOAD_TYPES = (111, 63)
RTP_VERSION = 2
MAX_DATAGRAM_SIZE = 2000


class DirectPath:
    """Each browser dials a local port, whose datagrams enter the emulator from its region's caller_ip.

    The emulator joins callers only to relays, so a socket at the address of relay a-0 passes them to the other caller.
    """

    def __init__(self, emulator: dict[str, Any], stack: ExitStack) -> None:
        def open_socket(ip: str, port: int = 0) -> socket.socket:
            udp_socket = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            udp_socket.bind((ip, port))
            return udp_socket

        relay = emulator["relays"]["a-0"]
        self.router_socket = open_socket(relay["listen_ip"], emulator["port"])
        self.router_address = (relay["advertised_ip"], emulator["port"])
        self.caller_sockets = [open_socket(region["caller_ip"]) for region in emulator["regions"].values()]
        self.browser_sockets = [open_socket("127.0.0.1") for _ in self.caller_sockets]
        self.public_addresses: set[Address] = set()
        self.browser_addresses: dict[int, Address] = {}
        # Per receiver, by RTP timestamp: the Unix times, in seconds, at which each audio packet left and arrived.
        self.audio_send_times: list[dict[int, float]] = [{}, {}]
        self.audio_arrival_times: list[dict[int, float]] = [{}, {}]

    def forward_datagrams(self, stop_event: threading.Event) -> None:
        sockets = [self.router_socket, *self.caller_sockets, *self.browser_sockets]
        while not stop_event.is_set():
            for ready_socket in select.select(sockets, [], [], 0.1)[0]:
                self.forward_datagram(ready_socket, *ready_socket.recvfrom(MAX_DATAGRAM_SIZE))

    def forward_datagram(self, ready_socket: socket.socket, datagram: bytes, source: Address) -> None:
        if ready_socket is self.router_socket:
            self.public_addresses.add(source)
            for address in self.public_addresses - {source}:
                ready_socket.sendto(datagram, address)
        elif ready_socket in self.browser_sockets:
            side = self.browser_sockets.index(ready_socket)
            # A browser tries each of its interfaces. Only the first gets through.
            if self.browser_addresses.setdefault(side, source) == source:
                record_audio_time(self.audio_send_times[1 - side], datagram)
                self.caller_sockets[side].sendto(datagram, self.router_address)
        else:
            side = self.caller_sockets.index(ready_socket)
            record_audio_time(self.audio_arrival_times[side], datagram)
            self.browser_sockets[side].sendto(datagram, self.browser_addresses[side])


def record_audio_time(times: dict[int, float], datagram: bytes) -> None:
    first_byte, second_byte, timestamp = struct.unpack_from("!BB2xI", datagram)
    if first_byte >> 6 == RTP_VERSION and second_byte & 0x7F in AUDIO_PAYLOAD_TYPES:
        times.setdefault(timestamp, time.time())


@contextmanager
def open_direct_path(emulator: dict[str, Any]) -> Iterator[DirectPath]:
    """emulator is what `wovenline emulate` prints."""
    with ExitStack() as stack:
        path = DirectPath(emulator, stack)
        stop_event = threading.Event()
        thread = threading.Thread(target=path.forward_datagrams, args=[stop_event])
        thread.start()
        stack.callback(thread.join)
        stack.callback(stop_event.set)
        yield path

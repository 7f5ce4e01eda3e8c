#!/usr/bin/env python3
"""Captures what TURN clients send and receive in this network namespace, and checks it against promise 1."""

import argparse
import bisect
import signal
import socket
import struct
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

DEADLINE_S = 0.4
ETH_P_IP = 0x0800
SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
SOL_PACKET = 263
PACKET_STATISTICS = 6
STUN_COOKIE = bytes.fromhex("2112a442")
STUN_HEADER_SIZE = 20
USERNAME_ATTRIBUTE = 0x06
DATA_ATTRIBUTE = 0x13
BINDING_REQUEST = b"\x00\x01"
BINDING_INDICATION = b"\x00\x11"
# The transaction ID of a relay's probe.
PROBE_ID = b"reachability"
# The packet's time and size.
RECORD_HEADER = struct.Struct("<dI")


@dataclass
class Traffic:
    """Of one participant: (time.time(), payload) in the order of time."""
    sent: list[tuple[float, bytes]] = field(default_factory=list)
    received: list[tuple[float, bytes]] = field(default_factory=list)


@dataclass
class Delivery:
    """Of one direction. violations counts the payloads that break promise 1, by kind."""
    violations: Counter[str] = field(default_factory=Counter)
    payload_count: int = 0
    repeated_check_count: int = 0
    max_age_s: float = 0
    audio_times: list[float] = field(default_factory=list)
    # When the audio packets were sent that never arrived, between the first and the last that did.
    lost_audio_times: list[float] = field(default_factory=list)

    def list_gaps(self, min_duration_s: float) -> list[tuple[float, float]]:
        return [(start, end) for start, end in zip(self.audio_times, self.audio_times[1:])
                if end - start >= min_duration_s]


def is_stun(message: bytes) -> bool:
    return message[4:8] == STUN_COOKIE and message[0] < 4


def parse_attributes(message: bytes) -> dict[int, bytes]:
    attributes, offset = {}, STUN_HEADER_SIZE
    while offset + 4 <= len(message):
        kind, size = struct.unpack_from("!HH", message, offset)
        attributes[kind] = message[offset + 4:offset + 4 + size]
        offset += 4 + (size + 3) // 4 * 4
    return attributes


def pop_stream_messages(buffer: bytearray) -> Iterator[bytes]:
    while len(buffer) >= 4:
        size = (4 if buffer[0] & 0x40 else STUN_HEADER_SIZE) + (int.from_bytes(buffer[2:4], "big") + 3) // 4 * 4
        if len(buffer) < size:
            return
        yield bytes(buffer[:size])
        del buffer[:size]


def read_messages(capture_file: Path) -> Iterator[tuple[float, bytes, bytes, bytes]]:
    """Yields the time, source, destination and content of each UDP datagram, and of each TURN message over TCP."""
    buffers: dict[bytes, bytearray] = defaultdict(bytearray)
    next_sequences: dict[bytes, int] = {}
    with capture_file.open("rb") as file:
        while header := file.read(RECORD_HEADER.size):
            time_s, size = RECORD_HEADER.unpack(header)
            packet = file.read(size)
            segment = packet[4 * (packet[0] & 15):]
            source = packet[9:10] + packet[12:16] + segment[0:2]
            destination = packet[9:10] + packet[16:20] + segment[2:4]
            if packet[9] == socket.IPPROTO_UDP:
                yield time_s, source, destination, segment[8:]
                continue
            flow, sequence = source + destination, int.from_bytes(segment[4:8], "big")
            data = segment[4 * (segment[12] >> 4):]
            if segment[13] & 2:  # SYN
                next_sequences[flow], buffers[flow] = (sequence + 1) % 2**32, bytearray()
            elif data and sequence == next_sequences.get(flow):
                next_sequences[flow] = (sequence + len(data)) % 2**32
                buffers[flow] += data
                for message in pop_stream_messages(buffers[flow]):
                    yield time_s, source, destination, message


def read_traffic(capture_file: Path, participants_by_username: dict[str, str]) -> dict[str, Traffic]:
    traffic: dict[str, Traffic] = defaultdict(Traffic)
    participants_by_flow: dict[bytes, str] = {}
    for time_s, source, destination, message in read_messages(capture_file):
        if is_stun(message):
            attributes = parse_attributes(message)
            if participant := participants_by_username.get(attributes.get(USERNAME_ATTRIBUTE, b"").decode("latin-1")):
                participants_by_flow[source + destination] = participant
            payload = attributes.get(DATA_ATTRIBUTE, b"")
        else:
            payload = message[4:4 + int.from_bytes(message[2:4], "big")]
        if payload and (sender := participants_by_flow.get(source + destination)):
            traffic[sender].sent.append((time_s, payload))
        elif payload and (receiver := participants_by_flow.get(destination + source)):
            traffic[receiver].received.append((time_s, payload))
    return traffic


def check_delivery(sender: Traffic, receiver: Traffic, audio_payload_type: int) -> Delivery:
    """Equal payloads, such as retransmitted STUN requests, are matched with the latest that was sent before."""
    def is_audio(payload: bytes) -> bool:
        return payload[0] >> 6 == 2 and payload[1] & 0x7f == audio_payload_type

    send_times: dict[bytes, list[float]] = defaultdict(list)
    for time_s, payload in sender.sent:
        send_times[payload].append(time_s)
    delivery, counts = Delivery(), Counter[bytes]()
    for time_s, payload in receiver.received:
        # The relays' own keepalives and probes.
        is_keepalive = payload[:2] == BINDING_INDICATION and payload not in send_times
        if is_stun(payload) and (is_keepalive or payload[8:20] == PROBE_ID):
            continue
        delivery.payload_count += 1
        counts[payload] += 1
        sent_count = bisect.bisect(send_times.get(payload, []), time_s)
        if sent_count == 0:
            delivery.violations["corrupted or cross-call"] += 1
        elif counts[payload] > sent_count and is_stun(payload) and payload[:2] == BINDING_REQUEST:
            delivery.repeated_check_count += 1
        elif counts[payload] > sent_count:
            delivery.violations["duplicate"] += 1
        else:
            age_s = time_s - send_times[payload][sent_count - 1]
            delivery.max_age_s = max(delivery.max_age_s, age_s)
            if age_s > DEADLINE_S:
                delivery.violations["late"] += 1
            if is_audio(payload):
                delivery.audio_times.append(time_s)
    audio = [(time_s, payload in counts) for time_s, payload in sender.sent if is_audio(payload)]
    delivered_times = [time_s for time_s, is_delivered in audio if is_delivered] or [0]
    delivery.lost_audio_times = [time_s for time_s, is_delivered in audio
                                 if not is_delivered and delivered_times[0] < time_s < delivered_times[-1]]
    return delivery


def main() -> None:
    parser = argparse.ArgumentParser(description="Captures until SIGINT. Exits with 1 if the kernel dropped a packet.")
    parser.add_argument("mesh_ip", help="only packets between its /16 block and other addresses are captured")
    parser.add_argument("capture_file", type=Path)
    arguments = parser.parse_args()
    block = socket.inet_aton(arguments.mesh_ip)[:2]
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with (socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as packet_socket,
          arguments.capture_file.open("wb") as file):
        for option in [socket.SO_RCVBUF, SO_RCVBUFFORCE]:
            with suppress(PermissionError):
                packet_socket.setsockopt(socket.SOL_SOCKET, option, 1 << 26)
        packet_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        print("ready", flush=True)
        with suppress(KeyboardInterrupt):
            while True:
                packet, control_messages, _, _ = packet_socket.recvmsg(1 << 16, 64)
                if (packet[12:14] == block) != (packet[16:18] == block) and packet[9] != socket.IPPROTO_ICMP:
                    seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
                    file.write(RECORD_HEADER.pack(seconds + nanoseconds / 1e9, len(packet)) + packet)
        _, drop_count = struct.unpack("II", packet_socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
    if drop_count:
        raise SystemExit(f"the capture missed {drop_count} packets")


if __name__ == "__main__":
    main()

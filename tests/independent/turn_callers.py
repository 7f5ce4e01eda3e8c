"""Usage: turn_callers.py OUTPUT_PREFIX

Runs callers that send audio through TURN without ICE, and writes the sends and receptions as recording_client does.
Each line of standard input is "stop", or a call: a JSON array with the arguments of TurnCaller for both participants.
"""
import contextlib
import json
import os
import select
import socket
import struct
import sys
import threading
import time
import zlib

from network import switch_namespace
from record import AUDIO, RECEPTION_FORMAT, SEND_FORMAT, read_time_us
from turn_client import REFRESH, TurnClient, decode_response, get_payload

SO_TIMESTAMP = 29
# The first two bytes of RTP with Opus, the sender's ID and the sequence number.
HEADER_FORMAT = struct.Struct("!HHI")
RTP_PREFIX = 0x8000 + 111
PACKET_SIZE = 120
AUDIO_INTERVAL_S = 0.02
SILENCE_TIMEOUT_S = 0.3
REFRESH_INTERVAL_S = 1


def peek_arrival_time_us(connection):
    """The kernel's timestamp, so that a stall of this process makes no packet late."""
    _, ancillary_data, _, _ = connection.recvmsg(1, 64, socket.MSG_PEEK)
    if not ancillary_data:
        return read_time_us()  # The stream has ended.
    seconds, microseconds = struct.unpack("qq", ancillary_data[0][2])
    return read_time_us() - (time.time_ns() // 1000 - seconds * 1_000_000 - microseconds)


class TurnCaller:
    """Keeps an allocation on both relays. It sends to the one that delivers, and during a silence to each in turn."""

    def __init__(self, caller_id, namespace_fd, ip, transport, ice_servers):
        self.id, self.namespace_fd, self.ip, self.transport = caller_id, namespace_fd, ip, transport
        self.ice_servers = ice_servers
        self.sends, self.receptions = [], []
        self.clients, self.addresses = map(list, zip(*map(self.create_allocation, ice_servers)))
        self.bound_indices = set()
        self.selected_index, self.reception_time = 0, time.monotonic() + 1

    def create_allocation(self, ice_server):
        with switch_namespace("setns", self.namespace_fd):
            client = TurnClient(ice_server, self.transport, self.ip)
        client.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        return client, client.allocate_address()

    def maintain_allocation(self, index, peer_address):
        while True:
            with contextlib.suppress(OSError), self.clients[index].socket:
                self.clients[index].bind_channel(peer_address)
                self.bound_indices.add(index)
                self.receive_until_refused(index)
            self.bound_indices.discard(index)
            time.sleep(REFRESH_INTERVAL_S)
            with contextlib.suppress(OSError):
                self.clients[index], _ = self.create_allocation(self.ice_servers[index])

    def receive_until_refused(self, index):
        client, refresh_time = self.clients[index], 0
        while True:
            if time.monotonic() - refresh_time > REFRESH_INTERVAL_S:
                refresh_time = time.monotonic()
                client.socket.sendall(client.encode_request(REFRESH, {}))
            if not select.select([client.socket], [], [], REFRESH_INTERVAL_S)[0]:
                continue
            time_us = peek_arrival_time_us(client.socket)
            for message in client.read_messages():
                if payload := get_payload(message):
                    _, sender_id, sequence = HEADER_FORMAT.unpack_from(payload.ljust(HEADER_FORMAT.size))
                    self.receptions.append(
                        RECEPTION_FORMAT.pack(sender_id, AUDIO, sequence, zlib.crc32(payload), time_us, self.id, b""))
                    self.selected_index, self.reception_time = index, time.monotonic()
                elif decode_response(message).error:
                    return

    def send_audio(self):
        sequence = len(self.sends)
        payload = HEADER_FORMAT.pack(RTP_PREFIX, self.id, sequence) + os.urandom(PACKET_SIZE - HEADER_FORMAT.size)
        is_silent = time.monotonic() - self.reception_time > SILENCE_TIMEOUT_S
        index = sequence % len(self.clients) if is_silent else self.selected_index
        if index in self.bound_indices:
            with contextlib.suppress(OSError):
                self.clients[index].send_payload(payload)
        self.sends.append(SEND_FORMAT.pack(self.id, AUDIO, sequence, zlib.crc32(payload), read_time_us()))


def send_until_stopped(callers, stop_event):
    send_time = time.monotonic()
    while not stop_event.wait((send_time := send_time + AUDIO_INTERVAL_S) - time.monotonic()):
        for caller in callers:
            caller.send_audio()


def main():
    callers, stop_event = [], threading.Event()
    threading.Thread(target=send_until_stopped, args=(callers, stop_event), daemon=True).start()
    for line in sys.stdin:
        if line == "stop\n":
            stop_event.set()
            continue
        pair = [TurnCaller(*arguments) for arguments in json.loads(line)]
        for caller, peer in pair, pair[::-1]:
            for index in range(len(caller.clients)):
                threading.Thread(target=caller.maintain_allocation, args=(index, peer.addresses[0]),
                                 daemon=True).start()
        callers += pair
    for name in "sends", "receptions":
        with open(f"{sys.argv[1]}.{name}", "wb") as file:
            file.writelines(row for caller in callers for row in getattr(caller, name))


if __name__ == "__main__":
    main()

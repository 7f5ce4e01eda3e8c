#!/usr/bin/env python3
"""Sends a stand-in for audio through libwovenline with ctypes, and counts what arrives."""

import argparse
import ctypes
import select
import sys
import time
from pathlib import Path
from typing import Any

LAYER_AUDIO = 0


class Packet(ctypes.Structure):
    _fields_ = [("layer", ctypes.c_int), ("data", ctypes.c_void_p), ("size", ctypes.c_size_t)]


PacketCallback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.POINTER(Packet))


class Options(ctypes.Structure):
    """The leading fields of wovenline_options. struct_size tells the library that the rest is absent."""

    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("ticket", ctypes.c_char_p),
        ("bind_ip", ctypes.c_char_p),
        ("use_application_loop", ctypes.c_int32),
        ("disable_tls", ctypes.c_int32),
        ("user_data", ctypes.c_void_p),
        ("on_packet", PacketCallback),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ticket_file", type=Path)
    parser.add_argument("seconds", type=int)
    parser.add_argument("bind_ip", nargs="?", type=str.encode)
    arguments = parser.parse_args()

    library = ctypes.CDLL("libwovenline.so.1")
    library.wovenline_get_last_error.restype = ctypes.c_char_p
    library.wovenline_get_timeout_us.restype = ctypes.c_int64
    payloads: list[bytes] = []

    def store_packet(_user_data: int, packet: Any) -> None:
        if packet.contents.layer == LAYER_AUDIO:
            payloads.append(ctypes.string_at(packet.contents.data, packet.contents.size))

    options = Options(
        struct_size=ctypes.sizeof(Options),
        ticket=arguments.ticket_file.read_bytes(),
        bind_ip=arguments.bind_ip,
        use_application_loop=1,
        on_packet=PacketCallback(store_packet),
    )
    call = ctypes.c_void_p()
    if library.wovenline_open_call(ctypes.byref(options), ctypes.byref(call)) != 0:
        sys.exit(library.wovenline_get_last_error().decode())

    send_time = time.monotonic()
    for index in range(50 * arguments.seconds):
        payload = f"audio frame {index}".encode()
        library.wovenline_send_packet(call, LAYER_AUDIO, payload, ctypes.c_size_t(len(payload)))
        send_time += 0.02
        while (remaining_seconds := send_time - time.monotonic()) > 0:
            timeout_seconds = min(remaining_seconds, library.wovenline_get_timeout_us(call) / 1e6)
            select.select([library.wovenline_get_fd(call)], [], [], timeout_seconds)
            library.wovenline_process_io(call)
    library.wovenline_close_call(call, None)
    print(f"audio_packets={len(payloads)}")


if __name__ == "__main__":
    main()

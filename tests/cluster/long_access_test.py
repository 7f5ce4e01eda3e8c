"""Callers that are 100 ms from their relay, through the control API and libwovenline on a running cluster."""

import ctypes
import json
import time
import unittest
import urllib.error

from process_test_case import BUILD_DIRECTORY, ProcessTestCase, send_request, wait_until

SCENARIO = """
duration_s = 1
mesh = { control_nodes = 1 }
regions = [{ name = "a", relays = 1 }, { name = "remote", relays = 0 }]
links = [{ between = ["a", "remote"], delay_ms = 90 }]
"""
PacketCallback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p)
UtcCallback = ctypes.CFUNCTYPE(ctypes.c_int32, ctypes.c_void_p, *[ctypes.POINTER(ctypes.c_int64)] * 2)


class Options(ctypes.Structure):
    _fields_ = [("struct_size", ctypes.c_size_t), ("ticket", ctypes.c_char_p), ("bind_ip", ctypes.c_char_p),
                ("use_application_loop", ctypes.c_int32), ("disable_tls", ctypes.c_int32),
                ("user_data", ctypes.c_void_p), ("on_packet", PacketCallback), ("on_event", ctypes.c_void_p),
                ("on_discarded_packet", ctypes.c_void_p), ("read_clock_us", ctypes.c_void_p),
                ("read_utc_us", UtcCallback)]


@UtcCallback
def read_utc(_user_data, time_us, max_error_us):
    time_us[0] = time.time_ns() // 1000
    max_error_us[0] = 1000
    return 1


def make_request_body(**fields):
    return {"participants": [{"id": name, "region": "a", **fields} for name in ["p1", "p2"]]}


class Caller:
    def __init__(self, ticket, bind_ip, **options):
        self.library = ctypes.CDLL(BUILD_DIRECTORY / "libwovenline.so")
        self.packet_count = 0
        self.options = Options(ctypes.sizeof(Options), ticket.encode(), bind_ip.encode(), disable_tls=1,
                               on_packet=PacketCallback(self.count_packet), **options)
        self.call = ctypes.c_void_p()
        assert self.library.wovenline_open_call(ctypes.byref(self.options), ctypes.byref(self.call)) == 0

    def count_packet(self, _user_data, _packet):
        self.packet_count += 1

    def send_audio(self):
        self.library.wovenline_send_packet(self.call, 0, bytes(120), ctypes.c_size_t(120))

    def close_call(self):
        self.library.wovenline_close_call(self.call, None)


class LongAccessTest(ProcessTestCase):
    def put_call(self, call_id, **fields):
        url = f"{self.cluster['control_urls'][0]}/v1/calls/{call_id}"
        return json.loads(send_request(url, self.cluster["api_token"], make_request_body(**fields)))

    def join_call(self, call, **options):
        callers = [Caller(participant["ticket"], self.cluster["regions"]["remote"]["caller_ip"], **options)
                   for participant in call["participants"]]
        for caller in callers:
            self.addCleanup(caller.close_call)
        return callers

    def test_audio_arrives_only_with_an_application_clock_or_an_asymmetry_bound(self):
        (self.directory / "mesh.toml").write_text(SCENARIO)
        process = self.start_process(self.program, "up", "mesh.toml", "--state-dir", "state")
        cluster_file = self.directory / "state/cluster.json"
        wait_until(lambda: cluster_file.exists() or process.poll() is not None, "the cluster")
        self.cluster = json.loads(cluster_file.read_text())
        default_callers = self.join_call(self.put_call("default"))
        served_callers = (self.join_call(self.put_call("clock"), read_utc_us=read_utc)
                          + self.join_call(self.put_call("bound", max_access_asymmetry_ms=20)))

        def exchange_audio():
            for caller in default_callers + served_callers:
                caller.send_audio()
            return all(caller.packet_count >= 25 for caller in served_callers)
        wait_until(exchange_audio, "audio")
        self.assertEqual([caller.packet_count for caller in default_callers], [0, 0])

        for bound, expected_status in [(21, 409), (401, 400), (-1, 400), ("20", 400)]:
            with self.assertRaises(urllib.error.HTTPError) as failure:
                self.put_call("bound", max_access_asymmetry_ms=bound)
            self.assertEqual(failure.exception.code, expected_status)


if __name__ == "__main__":
    unittest.main()

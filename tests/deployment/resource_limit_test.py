"""Nodes whose log is not read, or whose file descriptors are contested."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import time
import unittest

from process_test_case import TIMEOUT_S, ProcessTestCase, send_request, wait_until


class ResourceLimitTest(ProcessTestCase):
    def setUp(self):
        super().setUp()
        self.ip = self.get_private_ip(0)
        (self.directory / "hosts.toml").write_text(
            f'[[relays]]\nname = "a-0"\nregion = "a"\nip = "{self.ip}"\nport = 7500\n'
            f'[[controls]]\nname = "control-0"\nip = "{self.ip}"\n')
        self.run_wovenline("init", "hosts.toml", "--out", "mesh")
        self.relay_command = [self.program, "relay", "--config", "mesh/nodes/a-0/relay.toml"]

    def open_full_pipe(self):
        read_fd, write_fd = os.pipe()
        self.addCleanup(os.close, read_fd)
        self.addCleanup(os.close, write_fd)
        os.set_blocking(write_fd, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(write_fd, bytes(4096))
        os.set_blocking(write_fd, True)
        return write_fd

    def fetch_page(self, path):
        with contextlib.suppress(OSError):
            return send_request(f"http://{self.ip}:7501{path}")

    def test_relay_with_a_full_log_pipe_answers_counts_dropped_lines_and_exits(self):
        relay = self.start_process(*self.relay_command, stderr=self.open_full_pipe())
        wait_until(lambda: self.fetch_page("/healthz"), "/healthz")

        def has_dropped_lines():
            # Each reload of the keys is logged.
            for _ in range(500):
                relay.send_signal(signal.SIGHUP)
                time.sleep(0.0005)
            return re.search(r"^wovenline_log_dropped_lines_total [1-9]", self.fetch_page("/metrics"), re.M)
        wait_until(has_dropped_lines, "a dropped log line")
        relay.terminate()
        self.assertEqual(relay.wait(TIMEOUT_S), 0)

    def test_failed_start_with_a_full_log_pipe_exits(self):
        relay = self.start_process(self.program, "relay", "--config", "absent.toml", stderr=self.open_full_pipe())
        self.assertEqual(relay.wait(TIMEOUT_S), 2)

    def test_idle_connections_leave_a_relay_free_file_descriptors(self):
        open_file_limit = 256
        relay = self.start_process("prlimit", f"--nofile={open_file_limit}", *self.relay_command,
                                   stderr=subprocess.DEVNULL)
        wait_until(lambda: self.fetch_page("/healthz"), "/healthz")
        for _ in range(2 * open_file_limit):
            self.enterContext(socket.create_connection((self.ip, 7500)))
            time.sleep(0.001)
            self.assertLess(len(os.listdir(f"/proc/{relay.pid}/fd")), open_file_limit)
        self.assertTrue(self.fetch_page("/healthz"))


if __name__ == "__main__":
    unittest.main()

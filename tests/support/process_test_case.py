"""A base for tests that use `wovenline` as a user does: from a temporary directory, through its commands."""

import json
import os
import socket
import struct
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.request
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ["WOVENLINE_BUILD_DIRECTORY"]).resolve()
# Far above what any step needs, to allow for a loaded machine.
TIMEOUT_S = 90


def wait_until(condition, description):
    """Returns the first true result of condition."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting for {description}")
        time.sleep(0.1)
    return result


def send_request(url, token="", body=None, tls_context=None, method="GET"):
    """Sends a PUT if there is a body, and returns the reply's text."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=tls_context))
    request = urllib.request.Request(url, data=body and json.dumps(body).encode(), method="PUT" if body else method,
                                     headers={"Authorization": f"Bearer {token}"})
    with opener.open(request, timeout=10) as response:
        return response.read().decode()


def get_process_state(pid):
    """Returns the state letter of /proc/PID/stat, or None for a process that has ended."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if state in "ZX" else state


def list_descendants(pid):
    children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                for child in path.read_text().split()]
    return children + [descendant for child in children for descendant in list_descendants(child)]


class AudioStream:
    """Sends 50 numbered datagrams a second into one gateway, and records those that leave the other."""

    def __init__(self, send_address, receive_address):
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(receive_address)
        self.send_address = send_address
        self.sent_count = 0
        self.received_numbers = []
        self.is_closed = False
        self.thread = threading.Thread(target=self.run_loop, daemon=True)
        self.thread.start()

    def run_loop(self):
        self.socket.setblocking(False)
        while not self.is_closed:
            self.socket.sendto(struct.pack("I116x", self.sent_count), self.send_address)
            self.sent_count += 1
            time.sleep(0.02)
            try:
                while True:
                    self.received_numbers.append(struct.unpack("I116x", self.socket.recv(2000))[0])
            except BlockingIOError:
                pass

    def wait_for_audio(self, count=25):
        """Waits until a datagram arrives that is count later than the last one sent, and returns its number."""
        number = self.sent_count + count
        wait_until(lambda: max(self.received_numbers, default=0) >= number, "audio")
        return number

    def close(self):
        self.is_closed = True
        self.thread.join()
        self.socket.close()


class ProcessTestCase(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.program = BUILD_DIRECTORY / "wovenline"
        self.gateways = []

    def get_private_ip(self, index):
        """Returns one of 16 loopback addresses that belong to this process and to no lab cluster."""
        number = 256 + os.getpid() % 4000 * 16 + index
        return f"127.0.{number // 256}.{number % 256}"

    def run_command(self, *arguments, expected_status=0, **options):
        result = subprocess.run(arguments, cwd=self.directory, capture_output=True, text=True, timeout=2 * TIMEOUT_S,
                                **options)
        if expected_status is not None:
            self.assertEqual(result.returncode, expected_status, f"{arguments}:\n{result.stdout}{result.stderr}")
        return result

    def run_wovenline(self, *arguments, **options):
        return self.run_command(self.program, *arguments, **options)

    def start_process(self, *arguments, **options):
        # setpriv ends the process if this one is killed.
        process = self.enterContext(
            subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *arguments], cwd=self.directory, text=True, **options))
        self.addCleanup(process.kill)
        return process

    def admit_call(self, url, token, call_id, tls_context=None, **fields):
        body = {"participants": [{"id": f"p{region}", "region": region, "video_kbit_s": [], **fields}
                                 for region in "ab"]}

        def try_admission():
            try:
                return json.loads(send_request(f"{url}/v1/calls/{call_id}", token, body, tls_context))
            except urllib.error.HTTPError as error:
                self.assertEqual(error.code, 503)
        return wait_until(try_admission, "an admission")

    def start_audio(self, call, bind_ips, port=5004, programs=None):
        """programs has the `wovenline` of the sending and of the receiving gateway, by default self.program."""
        programs = programs or [self.program] * 2
        addresses = [(self.get_private_ip(15), port + index) for index in range(2)]
        for index, flag in enumerate(["--send", "--receive"]):
            ticket_file = self.directory / f"{port}-{index}.ticket"
            ticket_file.touch(0o600)
            ticket_file.write_text(call["participants"][index]["ticket"])
            self.gateways.append(self.start_process(programs[index], "gateway", "--ticket-file", ticket_file, "--bind",
                                                    bind_ips[index], flag, "audio={}:{}".format(*addresses[index])))
        stream = AudioStream(*addresses)
        self.addCleanup(stream.close)
        return stream

    def assert_no_loss_since(self, stream, first_number):
        last_number = stream.wait_for_audio(0)
        stream.wait_for_audio()
        self.assertEqual(sorted(number for number in stream.received_numbers if first_number <= number <= last_number),
                         list(range(first_number, last_number + 1)))

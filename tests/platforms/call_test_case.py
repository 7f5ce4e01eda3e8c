"""One call that uses every part of the SDK on a running cluster, with any platform's build at one end.

It asserts what is delivered and never when, because an emulated caller is slow.
"""

import json
import re
import subprocess
import threading
from pathlib import Path

from process_test_case import BUILD_DIRECTORY, TIMEOUT_S, ProcessTestCase, send_request, wait_until

NATIVE_CALLER = BUILD_DIRECTORY / "tests/platforms/test_caller/test_caller"
LAYER_COUNT = 3
MAX_MESSAGE_SIZE = 16384
# By then, a caller has sent for over a second, and every earlier packet has arrived or expired.
SETTLING_PACKET_COUNT = 60


class Caller:
    """Drives a process that behaves as test_caller/test_caller.cc."""

    def __init__(self, process, ticket):
        self.process = process
        self.lines = []
        self.reader = threading.Thread(target=self.read_output, daemon=True)
        self.reader.start()
        self.send_line(ticket)

    def read_output(self):
        for line in self.process.stdout:
            self.lines.append(line.strip().partition(" ")[::2])

    def send_line(self, *words):
        """Returns the index of the first output line that can follow from it."""
        line_index = len(self.lines)
        print(*words, file=self.process.stdin, flush=True)
        return line_index

    def list_values(self, name, first_index=0):
        assert self.process.stdin.closed or self.process.poll() is None, "the caller has exited"
        return [value for line_name, value in self.lines[first_index:] if line_name == name]

    def wait_for_value(self, name, pattern, first_index=0):
        return wait_until(lambda: [value for value in self.list_values(name, first_index) if re.search(pattern, value)],
                          f"a line {name} with {pattern!r}")[0]

    def count_packets(self, layer, first_index=0):
        return sum(value.startswith(str(layer)) for value in self.list_values("packet", first_index))

    def wait_for_packets(self, layer, packet_count=1):
        first_index = len(self.lines)
        wait_until(lambda: self.count_packets(layer, first_index) >= packet_count, f"packets of layer {layer}")

    def get_path(self):
        return ["", *(value for value in self.list_values("log") if re.match(r"\d (no )?path ", value))][-1]

    def wait_for_path(self, text):
        wait_until(lambda: text in self.get_path(), f"a path with {text}")

    def leave_call(self):
        self.process.stdin.close()
        self.reader.join(TIMEOUT_S)
        return self.process.wait(TIMEOUT_S)

    def print_summary(self):
        print(*[f"{name} {value:.120}" for name, value in self.lines if name not in ("packet", "message", "result")],
              "", sep="\n")


class CallTestCase(ProcessTestCase):
    # Where the caller measures the regions from.
    measured_regions = "ab"

    def start_cluster(self):
        mesh = self.start_process(self.program, "up", Path(__file__).resolve().with_name("mesh.toml"),
                                  "--state-dir", "state")
        self.addCleanup(mesh.wait, TIMEOUT_S)
        self.addCleanup(mesh.terminate)
        cluster_file = self.directory / "state/cluster.json"
        wait_until(lambda: cluster_file.exists() or mesh.poll() is not None, "cluster.json")
        self.cluster = json.loads(cluster_file.read_text())
        self.caller_ips = [self.cluster["regions"][region]["caller_ip"] for region in "ab"]
        call = self.admit_call(self.cluster["control_urls"][0], self.cluster["api_token"], "platform",
                               video_kbit_s=[100] * (LAYER_COUNT - 1))
        self.tickets = [participant["ticket"] for participant in call["participants"]]

    def inject_event(self, fields):
        self.run_wovenline("inject", "--state-dir", "state", "-", input=f"events = [{{ at_s = 0, {fields} }}]")

    def start_caller(self, command, participant):
        process = self.start_process(*command, self.caller_ips[participant], stdin=subprocess.PIPE,
                                     stdout=subprocess.PIPE)
        caller = Caller(process, self.tickets[participant])
        self.addCleanup(caller.print_summary)
        return caller

    def start_call(self, command):
        """The caller of command is in region a, and a native one is its peer."""
        self.start_cluster()
        self.caller = self.start_caller(command, 0)
        self.peer = self.start_caller([NATIVE_CALLER], 1)
        self.directions = [(self.caller, self.peer), (self.peer, self.caller)]
        wait_until(lambda: all(receiver.count_packets(layer) for _, receiver in self.directions
                               for layer in range(LAYER_COUNT)), "a packet of each layer in each direction")

    def wait_for_new_audio(self):
        counts = [receiver.count_packets(0) + SETTLING_PACKET_COUNT for _, receiver in self.directions]
        wait_until(lambda: all(receiver.count_packets(0) >= count
                               for (_, receiver), count in zip(self.directions, counts)), "audio in each direction")

    def check_whole_call(self, command):
        self.start_call(command)
        self.caller.wait_for_path("transport=udp")
        self.check_errors()
        self.check_region_measurement()
        self.check_messages_and_layers_across_a_crash()
        self.check_network_change()
        self.check_tls_fallback()
        self.check_hang_up()

    def check_errors(self):
        self.caller.wait_for_value("error", "must be a video layer", self.caller.send_line("unsubscribe", 0))
        self.caller.wait_for_value("error", "probe_list does not start with",
                                   self.caller.send_line("measure_regions", "nonsense", self.caller_ips[0]))

    def check_region_measurement(self):
        def measure_regions(bind_ip):
            reply = send_request(f"{self.cluster['control_urls'][0]}/v1/regions", self.cluster["api_token"])
            first_index = self.caller.send_line("measure_regions", json.loads(reply)["probe_list"], bind_ip)
            regions = re.findall(r"(\w+)=(\d+)", self.caller.wait_for_value("regions", "", first_index))
            # The access link takes 10 ms each way.
            self.assertTrue(all(int(round_trip_us) >= 19_000 for _, round_trip_us in regions), regions)
            return "".join(name for name, _ in regions)
        # A stall of the machine can spoil one measurement.
        for region in self.measured_regions:
            wait_until(lambda: measure_regions(self.cluster["regions"][region]["caller_ip"]) ==
                       region + "ab".replace(region, ""), f"region {region} to be the nearest")

    def wait_for_primary_relay(self):
        def is_primary(name):
            metrics = send_request(self.cluster["nodes"][name]["metrics_url"])
            return 'wovenline_relay_callers{role="primary"} 1' in metrics
        return wait_until(lambda: next(filter(is_primary, ["a-0", "a-1"]), None), "a primary relay in region a")

    def check_messages_and_layers_across_a_crash(self):
        for sender, receiver in self.directions:
            receiver.send_line("unsubscribe", 2)
            wait_until(lambda: sender.list_values("layer_mask")[-1:] == [str(0b011)], "a mask without layer 2")
        self.wait_for_new_audio()
        first_indexes = [len(receiver.lines) for _, receiver in self.directions]
        relay_name = self.wait_for_primary_relay()
        # The largest message takes seconds, so the crash interrupts it.
        messages = ["first", "".join(map(str, range(5000)))[:MAX_MESSAGE_SIZE], *map(str, range(40))]
        for index, message in enumerate(messages):
            if index == len(messages) // 2:
                self.inject_event(f'action = "kill", target = "{relay_name}"')
            for sender, _ in self.directions:
                sender.send_line("send_message", message)
        for sender, _ in self.directions:
            sender.wait_for_value("result", f"^{len(messages)} ")
        self.wait_for_new_audio()
        for (sender, receiver), first_index in zip(self.directions, first_indexes):
            self.assertEqual(receiver.list_values("message"), messages)
            self.assertEqual(sender.list_values("result"), [f"{index + 1} 0" for index in range(len(messages))])
            receiver.wait_for_packets(1)
            self.assertEqual(receiver.count_packets(2, first_index), 0)
            sender_index = len(sender.lines)
            receiver.send_line("subscribe", 2)
            sender.wait_for_value("key_frame_request", "2", sender_index)
            receiver.wait_for_packets(2)

    def check_network_change(self):
        first_index = self.caller.send_line("replace_network", self.caller_ips[0])
        self.assertEqual(self.caller.wait_for_value("socket", "", first_index), self.caller_ips[0])
        self.caller.wait_for_value("log", "network closed: network_id=0")
        self.caller.wait_for_path("network_id=1")
        self.inject_event('action = "set_access", region = "a", loss_percent = 10')
        self.wait_for_new_audio()

    def check_tls_fallback(self):
        self.inject_event('action = "set_access", region = "a", loss_percent = 0, udp_capacity_mbit_s = 0')
        self.caller.wait_for_path("transport=tls")
        self.wait_for_new_audio()

    def check_hang_up(self):
        self.assertEqual(self.caller.leave_call(), 0)
        self.peer.wait_for_value("status", "call_ended")
        self.assertEqual(self.peer.leave_call(), 0)
        for _, receiver in self.directions:
            self.assertEqual(receiver.list_values("delivered_audio"), [str(receiver.count_packets(0))])
            packets = receiver.list_values("packet")
            self.assertEqual(len(set(packets)), len(packets))
            for packet in packets:
                layer, number = map(int, re.match(r"(\d) (\d+)", packet).groups())
                padding = chr(ord("a") + (number + layer) % 26)
                self.assertEqual(packet[2:], str(number).ljust(1500 if layer else 100, padding))
            # An IP address, or a word as long as an encoded key.
            self.assertNotRegex("\n".join(receiver.list_values("log")), r"\d\.\d|[\w+/-]{22}")

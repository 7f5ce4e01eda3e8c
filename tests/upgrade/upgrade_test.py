"""Takes a running mesh of the previous release to this one by the steps of CHANGELOG.md. `make upgrade-test` runs it.

WOVENLINE_PREVIOUS_DIRECTORY is a source tree of that release, with its build in build/.
"""

import json
import os
import re
import ssl
import unittest
from pathlib import Path

from installed_mesh import CONTROLS, RELAYS, InstalledMeshTestCase
from process_test_case import BUILD_DIRECTORY, SOURCE_DIRECTORY, send_request, wait_until

PREVIOUS_DIRECTORY = Path(os.environ["WOVENLINE_PREVIOUS_DIRECTORY"]).resolve()
HELD_CALL_IDS = [f"held-{index}" for index in range(200)]


class UpgradeTest(InstalledMeshTestCase):
    def install_release(self, build_directory, prefix):
        for component in ["server", "sdk"]:
            self.run_command("cmake", "--install", build_directory, "--component", component, "--prefix", prefix)
        self.use_prefix(prefix)

    def call_api(self, path, node="control-1", method="GET"):
        return send_request(f"https://{self.ips[node]}:7401{path}", self.token, method=method,
                            tls_context=ssl.create_default_context(cafile=self.directory / "mesh/ca.pem"))

    def list_records(self, call_id):
        return json.loads(self.call_api(f"/v1/call-records?call_id={call_id}"))["records"]

    def end_call(self, call_id):
        self.call_api(f"/v1/calls/{call_id}", method="DELETE")
        return wait_until(lambda: self.list_records(call_id), f"the record of call {call_id}")

    def restart_nodes(self, names):
        for name in names:
            self.nodes[name].terminate()
        for name in names:
            self.assertEqual(self.nodes[name].wait(60), 0)
        for name in names:
            self.start_node(name)

    def count_refused_hellos(self):
        pattern = r"^wovenline_relay_unsupported_version_hellos_total (\d+)"
        return sum(int(re.search(pattern, send_request(f"http://{self.ips[name]}:7501/metrics"), re.M)[1])
                   for name in RELAYS)

    def write_tickets(self, call):
        for index, participant in enumerate(call["participants"]):
            (self.directory / f"{index}.ticket").touch(0o600)
            (self.directory / f"{index}.ticket").write_text(participant["ticket"])

    def assert_ticket_is_refused(self, prefix, call, expected_message):
        self.write_tickets(call)
        result = self.run_command(f"{prefix}/bin/wovenline", "gateway", "--ticket-file", "0.ticket",
                                  "--send", f"audio={self.get_private_ip(15)}:5100", expected_status=2)
        self.assertIn(expected_message, result.stderr)

    def assert_previous_c_example_echoes(self, call):
        """The program is compiled and linked with the previous SDK, and runs with the current one."""
        previous_library, current_library = (next((self.directory / prefix).rglob("libwovenline.so"))
                                             for prefix in ["previous", "current"])
        self.run_command("cc", PREVIOUS_DIRECTORY / "examples/c/echo.c", "-o", "echo", "-Iprevious/include",
                         f"-L{previous_library.parent}", "-lwovenline")
        self.write_tickets(call)
        environment = dict(os.environ, LD_LIBRARY_PATH=str(current_library.parent))
        self.start_process("./echo", "1.ticket", "60", self.get_private_ip(14), env=environment)
        output = self.run_command(SOURCE_DIRECTORY / "examples/python/caller.py", "0.ticket", "5",
                                  self.get_private_ip(14), env=environment).stdout
        self.assertGreaterEqual(int(re.search(r"audio_packets=(\d+)", output)[1]), 50 * 4)

    def test_calls_keys_and_records_survive_and_the_other_version_is_refused(self):
        self.install_release(PREVIOUS_DIRECTORY / "build", "previous")
        self.start_mesh()
        self.start_test_audio(self.admit_test_call("ended"), 5002).wait_for_audio()
        previous_records = self.end_call("ended")
        previous_call = self.admit_test_call("live")
        self.start_test_audio(previous_call, 5004).wait_for_audio()
        for call_id in HELD_CALL_IDS:
            self.admit_test_call(call_id)

        self.install_release(BUILD_DIRECTORY, "current")
        self.restart_nodes(CONTROLS)
        self.restart_nodes(RELAYS)
        self.wait_for_healthy_mesh()

        for node in CONTROLS:
            for call_id in HELD_CALL_IDS:
                self.assertEqual(json.loads(self.call_api(f"/v1/calls/{call_id}", node))["call_id"], call_id)
        self.assertEqual(self.list_records("ended"), previous_records)
        self.run_wovenline("call", "ended", "--config", "mesh/operator.toml")
        current_call = json.loads(self.call_api("/v1/calls/live"))
        stream = self.start_test_audio(current_call, 5006)
        self.assert_no_loss_since(stream, stream.wait_for_audio())
        self.assertTrue(all(participant["sessions"] for participant in self.end_call("live")[0]["participants"]))

        wait_until(self.count_refused_hellos, "a relay to count the hellos of the previous gateways")
        self.assert_ticket_is_refused("previous", current_call, "unsupported version")
        self.assert_ticket_is_refused("current", previous_call, "ticket is for wire version 2")
        self.assert_previous_c_example_echoes(json.loads(self.call_api(f"/v1/calls/{HELD_CALL_IDS[0]}")))


if __name__ == "__main__":
    unittest.main()

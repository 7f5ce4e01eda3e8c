"""Takes a running mesh of release 0.2.1 to this one by the steps of CHANGELOG.md."""

import json
import os
import re
import unittest

from installed_mesh import CONTROLS, RELAYS
from process_test_case import BUILD_DIRECTORY, SOURCE_DIRECTORY, send_request, wait_until
from upgrade_test_case import HELD_CALL_IDS, PREVIOUS_DIRECTORY, UpgradeTestCase


class UpgradeTest(UpgradeTestCase):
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

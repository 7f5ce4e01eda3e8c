"""Follows "Autoscaling groups" of docs/deployment.md: all relays of a region have the same files, and no ID."""

import contextlib
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import unittest
import urllib.error
from pathlib import Path

from process_test_case import ProcessTestCase, send_request, wait_until

CONTROL_INDEX = 13


class RelayGroupTest(ProcessTestCase):
    def setUp(self):
        super().setUp()
        self.relays = {}
        (self.directory / "hosts.toml").write_text(
            "".join(f'[[relay_groups]]\nname = "{region}"\nregion = "{region}"\n' for region in "ab") +
            f'[[controls]]\nname = "control"\nip = "{self.get_private_ip(CONTROL_INDEX)}"\n')
        self.run_wovenline("init", "hosts.toml", "--out", "mesh")
        # The relays share one host, so they cannot all listen on its wildcard address.
        for path in self.directory.glob("mesh/nodes/*/relay.toml"):
            path.write_text(path.read_text().replace("0.0.0.0:", "${WOVENLINE_IP}:")
                            .replace("127.0.0.1:", "${WOVENLINE_IP}:"))
        for index, region in enumerate("aabb"):
            self.start_relay(index, f"mesh/nodes/{region}")
        self.start_control_node()
        self.run_wovenline("control", "bootstrap", "--config", "mesh/nodes/control/control.toml")
        self.wait_for_relay_ids()

    def start_control_node(self):
        self.control = self.start_process(self.program, "control", "--config", "mesh/nodes/control/control.toml")

    def start_relay(self, index, image_directory=None):
        if image_directory:
            shutil.copytree(self.directory / image_directory, self.directory / f"host-{index}",
                            ignore=shutil.ignore_patterns("*.tmp*", "*.clock*"))
        self.relays[index] = self.start_process(self.program, "relay", "--config", f"host-{index}/relay.toml",
                                                env={**os.environ, "WOVENLINE_IP": self.get_private_ip(index)})

    def stop_relay(self, index, signal_number):
        process = self.relays.pop(index)
        process.send_signal(signal_number)
        process.wait(30)

    def wait_for_relay_ids(self):
        """Returns the ID of each running relay, once exactly those are ready and have trunks."""
        def fetch_ids():
            result = self.run_wovenline("status", "--config", "mesh/operator.toml", "--json", expected_status=None)
            relays = [relay for relay in json.loads(result.stdout or "{}").get("relays", [])
                      if relay["state"] == "ready"]
            ids = {relay["addresses"][0]: relay["id"] for relay in relays}
            addresses = {index: f"{self.get_private_ip(index)}:7000" for index in self.relays}
            if set(ids) == set(addresses.values()) and len({relay["component_id"] for relay in relays}) == 1:
                return {index: ids[address] for index, address in addresses.items()}
        return wait_until(fetch_ids, "the running relays to be ready")

    def admit_test_call(self):
        return self.admit_call(f"https://{self.get_private_ip(CONTROL_INDEX)}:7401",
                               (self.directory / "mesh/api.token").read_text().strip(), "call",
                               ssl.create_default_context(cafile=self.directory / "mesh/ca.pem"))

    def test_a_call_loses_no_audio_while_every_relay_is_replaced(self):
        stream = self.start_audio(self.admit_test_call(), [self.get_private_ip(14)] * 2)
        first_number = stream.wait_for_audio()
        ids = {}
        for index in range(4):
            # The new host is an image of the running one, with its identity file.
            self.start_relay(4 + index, f"host-{index}")
            ids.update(self.wait_for_relay_ids())
            stream.wait_for_audio(150)
            self.stop_relay(index, signal.SIGTERM)
        last_number = stream.wait_for_audio()
        stream.wait_for_audio()
        self.assertEqual(set(range(first_number, last_number)) - set(stream.received_numbers), set())
        self.assertEqual(len(set(ids.values())), 8)

    def test_relays_restart_with_their_ids_and_carry_a_call_without_a_control_node(self):
        ids = self.wait_for_relay_ids()
        call = self.admit_test_call()
        wait_until(lambda: all(f"relay-{relay_id}".encode() in path.read_bytes() for relay_id in ids.values()
                               for path in self.directory.glob("host-*/relay.identity")), "the members to be saved")
        self.control.terminate()
        self.control.wait(30)
        for index in ids:
            self.stop_relay(index, signal.SIGKILL)
        (self.directory / "host-0/relay.identity").write_text("damaged")
        for index in ids:
            self.start_relay(index)
        self.start_audio(call, [self.get_private_ip(14)] * 2).wait_for_audio()
        with self.assertRaises(OSError, msg="the relay without a valid file waits for the ledger"):
            send_request(f"http://{self.get_private_ip(0)}:7501/readyz")
        self.start_control_node()
        self.assertEqual(self.wait_for_relay_ids(), ids)
        result = self.run_wovenline("relay", "--config", "host-0/relay.toml", "--check", expected_status=2)
        self.assertIn("needs the environment variable WOVENLINE_IP", result.stderr)

    def test_a_relay_that_waits_for_its_id_reloads_its_keys(self):
        shutil.copytree(self.directory / "mesh/nodes/a", self.directory / "host-4")
        self.run_wovenline("init", "hosts.toml", "--out", "other")
        shutil.copy(self.directory / "other/mesh.keys", self.directory / "host-4")
        self.relays[4] = self.start_process(self.program, "relay", "--config", "host-4/relay.toml",
                                            env={**os.environ, "WOVENLINE_IP": self.get_private_ip(4)},
                                            stderr=subprocess.PIPE)
        self.assertTrue(any("waiting for a relay ID" in line for line in self.relays[4].stderr))
        shutil.copy(self.directory / "mesh/mesh.keys", self.directory / "host-4")
        self.relays[4].send_signal(signal.SIGHUP)
        self.assertIn(4, self.wait_for_relay_ids())

    def test_a_host_that_asks_for_an_id_with_a_wrong_key_does_not_keep_the_relay_of_its_address(self):
        relay_id = self.wait_for_relay_ids()[0]
        self.stop_relay(0, signal.SIGKILL)
        self.run_wovenline("init", "hosts.toml", "--out", "other")
        shutil.copy(self.directory / "other/mesh.keys", self.directory / "host-0")
        (self.directory / "host-0/relay.identity").unlink(missing_ok=True)
        config = self.directory / "host-0/relay.toml"
        config.write_text(f'control_bind_ip = "{self.get_private_ip(0)}"\n' + config.read_text())
        self.start_relay(0)
        time.sleep(3)
        tls_context = ssl.create_default_context(cafile=self.directory / "mesh/ca.pem")
        token = (self.directory / "mesh/api.token").read_text().strip()
        url = f"https://{self.get_private_ip(CONTROL_INDEX)}:7401/v1/relays/{relay_id}"

        def remove_relay():
            with contextlib.suppress(urllib.error.HTTPError):
                return send_request(url, token, tls_context=tls_context, method="DELETE") == ""
        wait_until(remove_relay, "the removal")

    def test_a_relay_reports_and_drains_while_its_writes_hang(self):
        shutil.copytree(self.directory / "mesh/nodes/a", self.directory / "host-4")
        self.relays[4] = self.start_process(
            "strace", "-D", "-f", "-o", "trace.log", "-e", "trace=/rename", "-e", "inject=/rename:delay_enter=600s",
            self.program, "relay", "--config", "host-4/relay.toml",
            env={**os.environ, "WOVENLINE_IP": self.get_private_ip(4)}, stderr=subprocess.PIPE)
        # The tracer would hold the delayed threads, even after SIGKILL.
        status_file = Path(f"/proc/{self.relays[4].pid}/status")
        tracer_pid = wait_until(lambda: int(re.search(r"TracerPid:\s+(\d+)", status_file.read_text())[1]), "strace")
        self.addCleanup(os.kill, tracer_pid, signal.SIGKILL)
        self.assertIn(4, self.wait_for_relay_ids())
        self.assertIn(".clock", (self.directory / "trace.log").read_text())
        self.relays[4].terminate()
        self.assertTrue(any('event="stopped"' in line for line in self.relays[4].stderr))

    def test_nodes_stop_although_a_reload_waits_for_its_volume(self):
        # Nothing writes to the pipe, so opening it never returns.
        for process, path in [(self.relays[0], "host-0/mesh.keys"), (self.control, "mesh/nodes/control/mesh.keys")]:
            (self.directory / path).unlink()
            os.mkfifo(self.directory / path, 0o600)
            process.send_signal(signal.SIGHUP)
            process.terminate()
            self.assertEqual(process.wait(30), 0)

    def test_a_drained_relay_is_not_ready_in_its_metrics(self):
        self.run_wovenline("policy", "--config", "mesh/operator.toml", "drain", "region", "a")
        wait_until(lambda: "\nwovenline_relay_ready 0" in send_request(f"http://{self.get_private_ip(0)}:7501/metrics"),
                   "the metric to follow the drain")

    def test_a_drained_region_has_no_capacity_in_status(self):
        def fetch_capacities():
            output = self.run_wovenline("status", "--config", "mesh/operator.toml", expected_status=None).stdout
            header, *rows = output[output.index("REGION"):].splitlines()[:3]
            end_index = header.index("CAPACITY") + len("CAPACITY")
            return [int(row[:end_index].split()[-1]) for row in rows]
        self.assertGreater(min(fetch_capacities()), 0)
        self.run_wovenline("policy", "--config", "mesh/operator.toml", "drain", "region", "a")
        self.assertEqual([capacity > 0 for capacity in fetch_capacities()], [False, True])

    def test_a_drained_relay_is_not_ready_before_the_leaders_first_reply(self):
        self.run_wovenline("policy", "--config", "mesh/operator.toml", "drain", "region", "a")
        self.stop_relay(0, signal.SIGKILL)
        self.control.send_signal(signal.SIGSTOP)
        self.addCleanup(self.control.send_signal, signal.SIGCONT)
        # The first report times out no earlier.
        report_deadline = time.monotonic() + 2
        self.start_relay(0)
        status_url = f"http://{self.get_private_ip(0)}:7501/status"

        def fetch_status():
            with contextlib.suppress(urllib.error.URLError):
                return json.loads(send_request(status_url))
            return {}
        wait_until(lambda: fetch_status().get("ready"), "the first report to time out")
        self.assertGreaterEqual(time.monotonic(), report_deadline)
        self.control.send_signal(signal.SIGCONT)
        wait_until(lambda: fetch_status()["draining"], "the policy")


if __name__ == "__main__":
    unittest.main()

"""Follows docs/deployment.md and docs/runbook.md with the installed program: TLS, no emulator, no checkout."""

import json
import re
import signal
import ssl
import unittest

from process_test_case import BUILD_DIRECTORY, ProcessTestCase, send_request, wait_until

RELAYS = ["a-0", "a-1", "b-0", "b-1"]
CONTROLS = ["control-0", "control-1", "control-2"]


class InstalledMeshTest(ProcessTestCase):
    def use_prefix(self, prefix):
        self.prefix = self.directory / prefix
        self.program = self.prefix / "bin/wovenline"

    def start_node(self, name):
        """Runs the ExecStart of the installed unit, with the node's directory in place of /etc/wovenline."""
        role = "relay" if name in RELAYS else "control"
        unit = (self.prefix / f"lib/systemd/system/wovenline-{role}.service").read_text()
        arguments = re.search(r"^ExecStart=wovenline (.*)", unit, re.M)[1]
        arguments = arguments.replace("/etc/wovenline", f"mesh/nodes/{name}")
        with open(self.directory / f"{name}.log", "a") as log_file:
            self.nodes[name] = self.start_process(self.program, *arguments.split(), stderr=log_file)

    def wait_for_healthy_mesh(self):
        def is_healthy():
            result = self.run_wovenline("status", "--config", "mesh/operator.toml", "--json", expected_status=None)
            return result.returncode == 0 and len(json.loads(result.stdout)["relays"]) == len(RELAYS)
        wait_until(is_healthy, "`status` to report no problem")

    def is_relay_ready(self, name):
        try:
            return send_request(f"http://{self.ips[name]}:7501/readyz")
        except OSError:
            return False

    def start_mesh(self):
        self.ips = {name: self.get_private_ip(index) for index, name in enumerate(RELAYS + CONTROLS)}
        (self.directory / "hosts.toml").write_text(
            "".join(f'[[relays]]\nname = "{name}"\nregion = "{name[0]}"\nip = "{self.ips[name]}"\n'
                    for name in RELAYS) +
            "".join(f'[[controls]]\nname = "{name}"\nip = "{self.ips[name]}"\n' for name in CONTROLS))
        self.run_wovenline("init", "hosts.toml", "--out", "mesh")
        self.nodes = {}
        for name in RELAYS + CONTROLS:
            self.start_node(name)
        self.run_wovenline("control", "bootstrap", "--config", "mesh/nodes/control-0/control.toml")
        self.wait_for_healthy_mesh()
        self.token = (self.directory / "mesh/api.token").read_text().strip()

    def admit_test_call(self, call_id):
        return self.admit_call(f"https://{self.ips['control-1']}:7401", self.token, call_id,
                               ssl.create_default_context(cafile=self.directory / "mesh/ca.pem"))

    def start_test_audio(self, call, port):
        return self.start_audio(call, [self.get_private_ip(14)] * 2, port)

    def assert_no_loss_since(self, stream, first_number):
        last_number = stream.wait_for_audio(0)
        stream.wait_for_audio()
        self.assertEqual(sorted(number for number in stream.received_numbers if first_number <= number <= last_number),
                         list(range(first_number, last_number + 1)))

    def test_a_rolling_restart_of_the_debian_package_loses_no_audio(self):
        self.run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", self.directory / "packages")
        package = next(self.directory.glob("packages/wovenline_*.deb"))
        self.assertIn("libssl3", self.run_command("dpkg-deb", "--field", package, "Depends").stdout)
        self.run_command("dpkg-deb", "--extract", package, "root")
        self.use_prefix("root/usr")
        self.start_mesh()
        stream = self.start_test_audio(self.admit_test_call("before"), 5004)
        first_number = stream.wait_for_audio()
        for name in CONTROLS + RELAYS:
            self.nodes[name].terminate()
            self.assertEqual(self.nodes[name].wait(30), 0)
            self.start_node(name)
            if name in RELAYS:
                wait_until(lambda: self.is_relay_ready(name), f"{name} to be ready")
            self.wait_for_healthy_mesh()
        self.assert_no_loss_since(stream, first_number)
        self.run_wovenline("call", "before", "--config", "mesh/operator.toml")
        self.start_test_audio(self.admit_test_call("after"), 5006).wait_for_audio()

    def test_key_rotation_after_cmake_install_loses_no_audio(self):
        self.run_command("cmake", "--install", BUILD_DIRECTORY, "--component", "server", "--prefix", "prefix")
        self.use_prefix("prefix")
        self.start_mesh()
        old_call = self.admit_test_call("unused")
        stream = self.start_test_audio(self.admit_test_call("before"), 5004)
        first_number = stream.wait_for_audio()
        secrets = {self.token, old_call["participants"][0]["ticket"]}
        for step in ["add", "activate", "retire"]:
            self.run_wovenline("keys", step, "mesh/mesh.keys")
            self.run_wovenline("init", "hosts.toml", "--out", "mesh")
            secrets.update(re.findall(r"[0-9a-f]{64}", (self.directory / "mesh/mesh.keys").read_text()))
            for node in self.nodes.values():
                node.send_signal(signal.SIGHUP)
                stream.wait_for_audio(10)
            stream.wait_for_audio(100)
            self.wait_for_healthy_mesh()
        refused_stream = self.start_test_audio(old_call, 5008)
        self.start_test_audio(self.admit_test_call("after"), 5006).wait_for_audio(100)
        self.assert_no_loss_since(stream, first_number)
        self.assertEqual(refused_stream.received_numbers, [], "a ticket of the retired key is refused")
        logs = "".join(path.read_text() for path in self.directory.glob("*.log"))
        self.assertEqual([secret for secret in secrets if secret in logs], [])


if __name__ == "__main__":
    unittest.main()

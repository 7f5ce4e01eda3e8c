"""A base for tests that run a mesh as docs/deployment.md says: installed, with TLS and without the emulator."""

import json
import re
import ssl

from process_test_case import BUILD_DIRECTORY, ProcessTestCase, send_request, wait_until

RELAYS = ["a-0", "a-1", "b-0", "b-1"]
CONTROLS = ["control-0", "control-1", "control-2"]


class InstalledMeshTestCase(ProcessTestCase):
    def install_with_cmake(self):
        self.run_command("cmake", "--install", BUILD_DIRECTORY, "--component", "server", "--prefix", "prefix")
        self.use_prefix("prefix")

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

    def initialize_mesh(self):
        self.ips = {name: self.get_private_ip(index) for index, name in enumerate(RELAYS + CONTROLS)}
        (self.directory / "hosts.toml").write_text(
            "".join(f'[[relays]]\nname = "{name}"\nregion = "{name[0]}"\nip = "{self.ips[name]}"\n'
                    for name in RELAYS) +
            "".join(f'[[controls]]\nname = "{name}"\nip = "{self.ips[name]}"\n' for name in CONTROLS))
        self.run_wovenline("init", "hosts.toml", "--out", "mesh")

    def start_nodes(self):
        self.nodes = {}
        for name in RELAYS + CONTROLS:
            self.start_node(name)
        self.run_wovenline("control", "bootstrap", "--config", "mesh/nodes/control-0/control.toml")

    def start_mesh(self):
        self.initialize_mesh()
        self.start_nodes()
        self.wait_for_healthy_mesh()
        self.token = (self.directory / "mesh/api.token").read_text().strip()

    def admit_test_call(self, call_id):
        return self.admit_call(f"https://{self.ips['control-1']}:7401", self.token, call_id,
                               ssl.create_default_context(cafile=self.directory / "mesh/ca.pem"))

    def start_test_audio(self, call, port):
        return self.start_audio(call, [self.get_private_ip(14)] * 2, port)

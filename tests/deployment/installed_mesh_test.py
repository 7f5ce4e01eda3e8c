"""Follows docs/deployment.md and docs/runbook.md with the installed program: TLS, no emulator, no checkout."""

import base64
import hashlib
import re
import shutil
import signal
import ssl
import unittest
import urllib.error

from browser import Browser
from installed_mesh import CONTROLS, RELAYS, InstalledMeshTestCase
from process_test_case import BUILD_DIRECTORY, send_request, wait_until


def fetch_error_body(url):
    try:
        send_request(url)
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError:
        pass
    return ""


class InstalledMeshTest(InstalledMeshTestCase):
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

    def test_the_dashboard_over_https_warns_when_the_quorum_is_lost(self):
        self.install_with_cmake()
        self.start_mesh()
        # Chromium has no option for a CA file, so it is told to trust the node's own key.
        certificate = ssl.get_server_certificate((self.ips["control-0"], 7401), ca_certs=self.directory / "mesh/ca.pem")
        public_key = self.run_command("openssl", "x509", "-pubkey", "-noout", input=certificate).stdout
        key_hash = hashlib.sha256(base64.b64decode("".join(public_key.splitlines()[1:-1]))).digest()
        browser = self.enterContext(
            Browser(f"--ignore-certificate-errors-spki-list={base64.b64encode(key_hash).decode()}"))
        browser.get(f"https://{self.ips['control-0']}:7401/")
        browser.submit_text("token", self.token)
        browser.wait_for_text(".tile", "Control nodes\n3 of 3")
        browser.wait_for_text("#control-nodes", "leader")
        for name in CONTROLS[1:]:
            self.nodes[name].kill()
        for name in CONTROLS[1:]:
            browser.wait_for_text("#problems", f"Control node {name} is unreachable")
        browser.wait_for_text("#problems", "no control leader")
        browser.wait_for_text(".tile.bad", "No leader")
        browser.wait_for_text(".tile", "Admitted calls\n–")
        browser.wait_for_text("#connection", "Updated at")
        self.assertEqual(browser.list_script_errors(), [])

    def set_certificate_lifetime(self, path, day_count):
        source = ["-in", path, "-key"]
        if path.endswith("control.pem"):
            self.run_command("openssl", "x509", "-x509toreq", *source, path.replace(".pem", ".key"),
                             "-copy_extensions", "copy", "-out", "request.pem")
            source = ["-req", "-in", "request.pem", "-copy_extensions", "copy", "-CA", "mesh/ca.pem", "-CAkey"]
        result = self.run_command("openssl", "x509", *source, "mesh/ca.key", "-days", str(day_count))
        (self.directory / path).write_text(result.stdout)

    def wait_for_status(self, pattern):
        wait_until(lambda: re.search(pattern, self.run_wovenline("status", "--config", "mesh/operator.toml",
                                                                 expected_status=None).stdout), pattern)

    def test_expiring_certificates_and_a_missed_key_rotation_are_reported(self):
        self.install_with_cmake()
        self.initialize_mesh()
        nodes = [("control-2", "mesh/nodes/control-2/control.pem", 7402), ("a-0", "mesh/nodes/a-0/ca.pem", 7501)]
        for _, path, _ in nodes:
            self.set_certificate_lifetime(path, 29)
        self.start_nodes()
        self.wait_for_status("certificate or authority of control-2, a-0 expires within 29 days")

        self.run_wovenline("keys", "add", "mesh/mesh.keys")
        for name in set(self.nodes) - {"b-1"}:
            shutil.copy(self.directory / "mesh/mesh.keys", self.directory / "mesh/nodes" / name)
            self.nodes[name].send_signal(signal.SIGHUP)
        version = self.run_wovenline("--version").stdout.split()[1]
        self.wait_for_status(rf"(?s){version} +1 +b-1\n.*are \[1\] on b-1 but \[1,2\] on 6 other nodes")
        self.run_wovenline("keys", "add", "mesh/nodes/b-1/mesh.keys")
        self.nodes["b-1"].send_signal(signal.SIGHUP)
        self.wait_for_status(r"keys \[1,2\] have other secrets on b-1 than on 6 other nodes")

        for name, path, port in nodes:
            url = f"http://{self.ips[name]}:{port}"
            validity_s = re.search(r"^wovenline_certificate_validity_seconds (.*)", send_request(f"{url}/metrics"),
                                   re.M)[1]
            self.assertAlmostEqual(float(validity_s) / 86400, 29, delta=0.1)
            self.set_certificate_lifetime(path, 0)
            self.nodes[name].terminate()
            self.nodes[name].wait(30)
            self.start_node(name)
            wait_until(lambda: "certificate_expired" in fetch_error_body(f"{url}/readyz"), f"{name} not to be ready")
        self.wait_for_status("is unreachable: .*certificate has expired")

    def restore_control_nodes_from_one_backup(self):
        for name in CONTROLS:
            self.nodes[name].terminate()
            self.nodes[name].wait(30)
        member_directory = self.directory / "mesh/nodes/control-2/data/etcd/member"
        backup_directory = member_directory.rename(self.directory / "backup")
        for name in CONTROLS:
            shutil.rmtree(self.directory / "mesh/nodes" / name / "data")
        shutil.copytree(backup_directory, member_directory)
        for name in CONTROLS:
            self.start_node(name)
        self.wait_for_status("only 1 of 3 voting members")
        self.run_wovenline("control", "recover", "--yes", "--config", "mesh/nodes/control-0/control.toml")
        self.wait_for_healthy_mesh()

    def test_a_restore_and_a_key_rotation_after_cmake_install_lose_no_audio(self):
        self.install_with_cmake()
        self.start_mesh()
        old_call = self.admit_test_call("unused")
        stream = self.start_test_audio(self.admit_test_call("before"), 5004)
        first_number = stream.wait_for_audio()
        self.restore_control_nodes_from_one_backup()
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

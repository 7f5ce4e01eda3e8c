"""Control nodes whose connections come from an address that their certificates lack."""

import unittest

from installed_mesh import CONTROLS, RELAYS, InstalledMeshTestCase

# Connections to any loopback address come from this one.
SOURCE_IP = "127.0.0.1"


class SourceAddressTest(InstalledMeshTestCase):
    def issue_certificate_without_source_ip(self, name):
        """Issues what `init` does for a host that is not on loopback."""
        self.run_command("openssl", "req", "-x509", "-CA", "mesh/ca.pem", "-CAkey", "mesh/ca.key",
                         "-subj", f"/CN={name}", "-addext", f"subjectAltName=IP:{self.ips[name]}",
                         "-key", f"mesh/nodes/{name}/control.key", "-out", f"mesh/nodes/{name}/control.pem")

    def test_bootstrap_and_status_name_the_cause_and_a_remedy_that_works(self):
        self.install_with_cmake()
        self.initialize_mesh()
        for name in CONTROLS:
            self.issue_certificate_without_source_ip(name)
        self.nodes = {}
        for name in RELAYS + CONTROLS:
            self.start_node(name)
        bootstrap = self.run_wovenline("control", "bootstrap", "--config", "mesh/nodes/control-0/control.toml",
                                       "--timeout", "5", expected_status=1)
        status = self.run_wovenline("status", "--config", "mesh/operator.toml", expected_status=1)
        for output in [bootstrap.stderr, status.stdout]:
            for name in CONTROLS:
                self.assertRegex(output, f"certificate of {name} lacks its source address {SOURCE_IP},.* source_ips")

        hosts_file = self.directory / "hosts.toml"
        hosts_file.write_text(
            hosts_file.read_text().replace("[[controls]]", f'[[controls]]\nsource_ips = ["{SOURCE_IP}"]'))
        for expected_count in [len(CONTROLS), 0]:
            output = self.run_wovenline("init", "hosts.toml", "--out", "mesh").stdout
            self.assertEqual(output.count("control.pem (source_ips)"), expected_count, output)
        for name in CONTROLS:
            self.nodes[name].terminate()
            self.assertEqual(self.nodes[name].wait(30), 0)
            self.start_node(name)
        self.wait_for_healthy_mesh()

    def test_init_refuses_invalid_source_ips(self):
        self.initialize_mesh()
        hosts_file = self.directory / "hosts.toml"
        hosts = hosts_file.read_text()
        for table, ip in [("[[controls]]", "0.0.0.0"), ("[[controls]]", "192.0.2.0/24"), ("[[relays]]", SOURCE_IP)]:
            hosts_file.write_text(hosts.replace(table, f'{table}\nsource_ips = ["{ip}"]'))
            refusal = self.run_wovenline("init", "hosts.toml", "--out", "mesh", expected_status=2)
            self.assertIn("source_ips", refusal.stderr)


if __name__ == "__main__":
    unittest.main()

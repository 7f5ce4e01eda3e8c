"""`init`, `keys`, and the sample files. Nothing here starts a node."""

import os
import shutil
import signal
import stat
import tomllib
import unittest

from process_test_case import SOURCE_DIRECTORY, ProcessTestCase

EXAMPLES = SOURCE_DIRECTORY / "packaging/examples"
HOSTS = (EXAMPLES / "hosts.toml").read_text()


class InitTest(ProcessTestCase):
    def initialize_mesh(self, hosts=HOSTS, name="mesh", **options):
        (self.directory / "hosts.toml").write_bytes(hosts.encode())
        return self.run_wovenline("init", "hosts.toml", "--out", name, **options)

    def read_files(self, name="mesh"):
        root = self.directory / name
        return {str(path.relative_to(root)): path.read_text() for path in root.rglob("*") if path.is_file()}

    def test_generated_and_sample_configurations_pass_the_check(self):
        self.initialize_mesh("\ufeff" + HOSTS.replace("\n", "\r\n"))
        for role, count, sample_node in [("relay", 4, "fra-0"), ("control", 3, "control-0")]:
            paths = list(self.directory.glob(f"mesh/nodes/*/{role}.toml"))
            self.assertEqual(len(paths), count)
            sample = shutil.copy(EXAMPLES / f"{role}.toml", self.directory / "mesh/nodes" / sample_node / "sample.toml")
            for path in [*paths, sample]:
                self.run_wovenline(role, "--config", path, "--check")

    def test_a_repeat_keeps_the_files_of_a_relay_group(self):
        hosts = HOSTS + '[[relay_groups]]\nname = "group"\nregion = "frankfurt"\n'
        self.initialize_mesh(hosts)
        files = self.read_files()
        self.initialize_mesh(hosts)
        self.assertEqual(self.read_files(), files)

    def test_a_reload_while_a_node_reads_its_configuration_does_not_end_it(self):
        os.mkfifo(self.directory / "config.toml")
        for role in ["relay", "control"]:
            process = self.start_process(self.program, role, "--config", "config.toml")
            with open(self.directory / "config.toml", "w"):
                process.send_signal(signal.SIGHUP)
            self.assertEqual(process.wait(30), 2, "it must live to refuse the empty file")

    def test_a_reload_in_the_dynamic_loader_is_expected_to_end_a_node(self):
        os.mkfifo(self.directory / "library.so")
        process = self.start_process(self.program, "relay", "--config", "absent.toml",
                                     env={**os.environ, "LD_PRELOAD": str(self.directory / "library.so")})
        with open(self.directory / "library.so", "w"):
            process.send_signal(signal.SIGHUP)
        self.assertIn(process.wait(30), [-signal.SIGHUP, 2])
        print("EXPECTED FAILURE:" if process.returncode < 0 else "UNEXPECTED PASS:", "K802: early SIGHUP ends a node")

    def test_a_change_of_the_control_nodes_asks_for_a_reload(self):
        self.initialize_mesh()
        output = self.initialize_mesh(HOSTS.replace("203.0.113.10", "203.0.113.99")).stdout
        self.assertRegex(output, r"control-0/control.toml \(nodes\); install the directory and reload the node")

    def test_no_command_ignores_an_option(self):
        for arguments, expected_error in [
                ("policy --config other.toml drain region b", "other.toml does not exist"),
                ("policy --state-dir other deny-transit b", "other/cluster.json"),
                ("policy --config one.toml undrain region b --config two.toml", "--config is given twice"),
                ("control --check bootstrap --config control.toml", "--check is not an option of bootstrap"),
                ("status --config other.toml --state-dir other", "exclude each other"),
                ("call one --config other.toml --records calls.jsonl", "exclude each other"),
                ("search-faults --out out --seeds 1 --clock-faults --unreported-clock-faults", "exclude each other")]:
            self.assertIn(expected_error, self.run_wovenline(*arguments.split(), expected_status=2).stderr, arguments)
        # As from an unset shell variable. It must not select the default mesh.
        self.assertIn("must not be empty", self.run_wovenline("policy", "--state-dir", "", expected_status=2).stderr)

    def test_the_check_refuses_the_certificate_of_another_node(self):
        self.initialize_mesh()
        nodes = self.directory / "mesh/nodes"
        for name in ["control.pem", "control.key"]:
            shutil.copy(nodes / "control-1" / name, nodes / "control-0")
        refusal = self.run_wovenline("control", "--config", nodes / "control-0/control.toml", "--check",
                                     expected_status=2)
        self.assertIn("control.pem does not name 192.0.2.10", refusal.stderr)

    def test_the_check_refuses_a_turn_key_of_another_type(self):
        self.initialize_mesh()
        node = self.directory / "mesh/nodes/fra-0"
        for name, key_type in ("rsa", "rsa:2048"), ("edwards", "ed25519"):
            self.run_command("openssl", "req", "-x509", "-newkey", key_type, "-nodes", "-subj", "/CN=turn",
                             "-keyout", node / f"{name}.key", "-out", node / f"{name}.pem")
        with open(node / "relay.toml", "a") as config:
            config.write('[turn_tls]\nlisten = ["127.0.0.1:5349"]\n'
                         'certificate_file = "edwards.pem"\nkey_file = "rsa.key"\n')
        refusal = self.run_wovenline("relay", "--config", node / "relay.toml", "--check", expected_status=2)
        self.assertIn("edwards.pem with the key", refusal.stderr)

    def test_secrets_are_random_private_and_only_where_needed(self):
        output = self.initialize_mesh().stdout
        self.initialize_mesh(name="other")
        files, other_files = self.read_files(), self.read_files("other")
        secret_names = [name for name in files if name.endswith((".key", ".keys", ".token"))]
        self.assertEqual(len(secret_names), 3 + 4 + 3 * 3)
        for name in secret_names:
            self.assertEqual(stat.S_IMODE((self.directory / "mesh" / name).stat().st_mode), 0o600, name)
            self.assertNotEqual(files[name], other_files[name])
        self.assertNotIn(files["api.token"].strip(), output)
        self.assertEqual([name for name in secret_names if "fra-0" in name], ["nodes/fra-0/mesh.keys"])
        self.assertEqual([name for name, text in files.items() if text == files["ca.key"]], ["ca.key"])

    def test_every_command_refuses_a_secret_that_others_can_read(self):
        self.initialize_mesh(HOSTS.replace("192.0.2.", "127.0.2.").replace("198.51.100.", "127.0.3.")
                             .replace("203.0.113.", "127.0.4."))
        mesh = self.directory / "mesh"
        relay_config = mesh / "nodes/fra-0/relay.toml"
        relay_config.write_text('control_certificate_file = "../control-0/control.pem"\n'
                                'control_key_file = "../control-0/control.key"\n' + relay_config.read_text())
        cases = [(name, ["init", "hosts.toml", "--out", "mesh"]) for name in ["ca.key", "mesh.keys", "api.token"]]
        cases += [("api.token", ["status", "--config", "mesh/operator.toml"]),
                  ("nodes/control-0/control.key", ["relay", "--config", relay_config, "--check"])]
        for name, arguments in cases:
            (mesh / name).chmod(0o644)
            self.assertIn("chmod 600", self.run_wovenline(*arguments, expected_status=2).stderr)
            (mesh / name).chmod(0o600)

    def test_a_repeat_restores_a_deleted_relay_file_with_its_id(self):
        self.initialize_mesh()
        files = self.read_files()
        (self.directory / "mesh/nodes/fra-0/relay.toml").unlink()
        self.initialize_mesh()
        self.assertEqual(self.read_files(), files)

    def test_a_repeat_issues_the_certificate_that_a_failed_run_did_not(self):
        self.initialize_mesh()
        hosts = HOSTS.replace("192.0.2.10", "192.0.2.99")
        offline_key = (self.directory / "mesh/ca.key").rename(self.directory / "offline.key")
        self.initialize_mesh(hosts, expected_status=2)
        offline_key.rename(self.directory / "mesh/ca.key")
        self.initialize_mesh(hosts)
        self.run_wovenline("control", "--config", "mesh/nodes/control-0/control.toml", "--check")

    def test_a_repeat_adds_a_relay_and_keeps_everything_else(self):
        self.initialize_mesh()
        with open(self.directory / "mesh/nodes/nyc-0/relay.toml", "a") as config:
            config.write("capacity_callers = 50\n")
        old_files = self.read_files()
        self.initialize_mesh(HOSTS.replace('name = "fra-0"', 'name = "fra-2"'))
        files = self.read_files()
        self.assertEqual({name.rpartition("/")[2] for name in old_files if files[name] != old_files[name]},
                         {"members.toml"})
        self.assertEqual({relay["name"]: relay["id"] for relay in tomllib.loads(files["members.toml"])["relays"]},
                         {"fra-2": 5, "fra-1": 2, "nyc-0": 3, "nyc-1": 4})
        (self.directory / "mesh/mesh.keys").unlink()
        self.assertIn("mesh.keys is missing", self.initialize_mesh(expected_status=2).stderr)

    def test_a_repeat_applies_changes_of_the_list_and_keeps_the_operators_edits(self):
        for name in ["mesh", "mesh_of_an_earlier_version"]:
            self.initialize_mesh(name=name)
            nodes = self.directory / name / "nodes"
            if name != "mesh":
                shutil.rmtree(self.directory / name / "generated")
            path = nodes / "fra-1/relay.toml"
            path.write_text(path.read_text().replace("127.0.0.1:7501", "10.0.0.9:7501") + "drain_timeout_ms = 50\n")
            hosts = HOSTS.replace('"192.0.2.2"', '"192.0.2.7"\ncapacity_callers = 700')
            hosts = hosts.replace('"192.0.2.10"', '"192.0.2.99"')
            edited_text = path.read_text()
            self.assertRegex(self.initialize_mesh(hosts, name).stdout, r"changed .*fra-1/relay.toml \(advertise, ")
            self.assertEqual(path.with_suffix(".toml.previous").read_text(), edited_text)
            config = tomllib.loads(path.read_text())
            self.assertEqual([config[key] for key in ["advertise", "capacity_callers", "admin_listen"]],
                             [["192.0.2.7:443"], 700, "10.0.0.9:7501"])
            self.assertEqual((config["control_urls"][0], config["drain_timeout_ms"]), ("https://192.0.2.99:7401", 50))
            self.assertNotIn("192.0.2.10:", (nodes / "control-0/control.toml").read_text())
            self.run_wovenline("control", "--config", nodes / "control-0/control.toml", "--check")
            self.assertNotIn("changed", self.initialize_mesh(hosts, name).stdout)

    def test_a_bad_host_list_names_the_line_and_writes_nothing(self):
        for old, new, cause in [('"fra-1"', '"../x"', "name"), ('"fra-1"', '"fra-0"', "another node"),
                                ('"192.0.2.2"', '"192.0.2.1"', "also the address of fra-0"),
                                ('"192.0.2.2"', '"0.0.0.0"', "wildcard"), ('"10.0.0.2"', '"::1"', "same family"),
                                ("workers", "threads", "threads"), ('"frankfurt"', '"Frankfurt"', "letter case"),
                                ('"frankfurt"', '"frankfurt."', "punctuation")]:
            error = self.initialize_mesh(HOSTS.replace(old, new, 1), expected_status=2).stderr
            self.assertRegex(error, rf"hosts.toml:\d+: .*{cause}")
            self.assertFalse((self.directory / "mesh").exists())

    def test_key_rotation_refuses_steps_out_of_order(self):
        self.initialize_mesh()
        for step, status, active_key, key_count in [("activate", 2, 1, 1), ("retire", 2, 1, 1), ("add", 0, 1, 2),
                                                    ("add", 2, 1, 2), ("retire", 2, 1, 2), ("activate", 0, 2, 2),
                                                    ("activate", 2, 2, 2), ("retire", 0, 2, 1)]:
            self.run_wovenline("keys", step, "mesh/mesh.keys", expected_status=status)
            keys = tomllib.loads(self.read_files()["mesh.keys"])
            self.assertEqual((keys["active_key"], len(keys["keys"])), (active_key, key_count))

    def test_integer_options_refuse_what_they_cannot_hold(self):
        for text in ["", "-1", "1.5", "0x10", str(2 ** 64)]:
            result = self.run_wovenline("simulate", "absent.toml", "--out", "out", "--seed", text, expected_status=2)
            self.assertRegex(result.stderr, "--seed: must")

    def test_alert_rules_fire_for_faults_only(self):
        if not shutil.which("promtool"):
            self.skipTest("promtool is not installed")
        self.run_command("promtool", "check", "rules", EXAMPLES / "alerts.yml")
        self.run_command("promtool", "test", "rules", SOURCE_DIRECTORY / "tests/deployment/alerts_test.yml")


if __name__ == "__main__":
    unittest.main()

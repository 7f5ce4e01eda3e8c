"""`run` on several machines, each of which is a network and time namespace."""

import json
import unittest
from pathlib import Path

from process_test_case import ProcessTestCase

UNSHARE = ["unshare", "--user", "--map-root-user", "--net"]
MESH = """
duration_s = 10
warmup_s = 3
regions = [{ name = "a", relays = 3 }, { name = "b", relays = 3 }, { name = "c", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 30, loss_percent = 2 },
         { between = ["a", "c"], delay_ms = 10, capacity_mbit_s = 3 }]
[[calls]]
name = "main"
count = 12
from = "a"
to = "b"
video_kbit_s = [300]
[expect]
"calls.admitted" = { min = 12 }
"groups.main.audio.max_gap_ms" = { max = 1000 }
"""
CAPPED_CALLS_AND_FAULTS = """
[[calls]]
name = "capped"
count = 6
from = "a"
to = "c"
video_kbit_s = [100, 900]
[[events]]
at_s = 2
until_s = 4
action = "kill"
target = "control-leader"
[[events]]
at_s = 3
action = "rebind"
group = "main"
[[events]]
at_s = 5
until_s = 7
action = "kill"
target = "b-1"
"""


class MachinesTest(ProcessTestCase):
    def skip_if_invalid(self, report):
        if not report["valid"]:
            self.skipTest("every check passed, but the lab ran over 10 ms late")

    def run_on_machines(self, scenario, machines, *arguments, option=""):
        if self.run_command(*UNSHARE, "--time", "--fork", "true", expected_status=None).returncode != 0:
            self.skipTest("this system allows no user namespaces")
        (self.directory / "scenario.toml").write_text(scenario)
        self.run_command("env", f"RUN_OPTION={option}", *UNSHARE,
                         Path(__file__).resolve().with_name("run_on_namespaces.sh"), self.program,
                         "scenario.toml", machines, *arguments)
        return json.loads((self.directory / "machine0/report.json").read_text())

    def test_three_machines_give_one_report_with_the_scenarios_conditions(self):
        report = self.run_on_machines(MESH + CAPPED_CALLS_AND_FAULTS, "10.0.0.1,10.0.0.2,10.0.0.3:9000")
        self.assertEqual(report["machines"]["count"], 3)
        self.assertGreater(report["machines"]["clock_error_bound_ms"], 0)
        self.assertEqual([machine["relay_cores"] > 0 for machine in report["machines"]["each"]], [True] * 3)
        self.assertGreater(report["machines"]["each"][2]["kernel_message_us"], 0.1)
        self.assertEqual(report["calls"]["admitted"], 18)
        self.assertGreaterEqual(report["groups"]["main"]["audio"]["latency_p50_ms"], 10 + 30 + 10)
        # 6 Mbit/s of video1 meet one cap of 3 Mbit/s in each direction, however many machines send them.
        self.assertLess(report["groups"]["capped"]["video1"]["on_time_percent"], 50)
        logs = [(self.directory / f"machine{index}.log").read_text() for index in range(3)]
        self.assertEqual(len({log.partition("kill control-leader")[2].split()[0] for log in logs}), 1)
        self.skip_if_invalid(report)

    def test_a_run_survives_the_loss_of_a_machine_without_callers(self):
        report = self.run_on_machines(MESH, "10.0.0.1,10.0.0.2,10.0.0.3/relays+control", "2")
        self.assertIn("Machine 2 was lost", str(report["notes"]))
        self.assertIsNone(report["wire"]["relay_pairs"])
        self.skip_if_invalid(report)

    def test_attached_callers_run_on_the_machines_of_their_relays(self):
        report = self.run_on_machines(
            MESH, "10.0.0.1/control+callers,10.0.0.2/relays+attached-callers,10.0.0.3/relays+attached-callers")
        played = [machine["load_generator"]["lost_percent"] is not None for machine in report["machines"]["each"]]
        self.assertEqual(played, [False, True, True])
        self.assertGreater(report["audio"]["delivered"], 24 * 400)
        self.skip_if_invalid(report)

    def test_multiplexed_callers_meet_the_scenarios_conditions_and_faults(self):
        report = self.run_on_machines(MESH + CAPPED_CALLS_AND_FAULTS, "10.0.0.1,10.0.0.2", option="--multiplex-callers")
        self.assertIn("without its sockets", str(report["notes"]))
        self.assertGreaterEqual(report["groups"]["main"]["audio"]["latency_p50_ms"], 10 + 30 + 10)
        self.assertGreater(report["groups"]["main"]["video0"]["on_time_percent"], 50)
        self.assertLess(report["groups"]["capped"]["video1"]["on_time_percent"], 50)
        self.skip_if_invalid(report)

    def test_a_machine_with_another_rtt_matrix_is_refused(self):
        if self.run_command(*UNSHARE, "true", expected_status=None).returncode != 0:
            self.skipTest("this system allows no user namespaces")
        for index, round_trip_ms in enumerate([40, 300]):
            (self.directory / str(index)).mkdir()
            (self.directory / f"{index}/rtt.csv").write_text(f"region,a,b\na,0,{round_trip_ms}\nb,{round_trip_ms},0\n")
            (self.directory / f"{index}/scenario.toml").write_text('duration_s = 1\nmesh = { rtt_matrix = "rtt.csv" }')
        result = self.run_command(*UNSHARE, "bash", "-c", """
            ip link set lo up
            run_machine() { exec "$0" run $1/scenario.toml --out $1 --machines 127.0.0.1,127.0.0.2 --machine-index $1; }
            run_machine 0 &
            trap "kill $!" EXIT
            (run_machine 1)""", self.program, expected_status=2)
        self.assertIn("but this machine has", result.stderr)

    def test_a_bad_machine_list_names_the_cause(self):
        (self.directory / "scenario.toml").write_text(MESH)
        for machines, index, cause in [("127.0.0.1,localhost", 0, "is not IP or IP:PORT"),
                                       ("127.0.0.1,127.0.0.2", 2, "is outside the 2 entries"),
                                       ("127.0.0.1/relays,127.0.0.2/control", 0, "needs a machine"),
                                       ("127.0.0.1/relays=d", 0, "no region 'd'"),
                                       ("127.0.0.1/relay", 0, "role 'relay'"), ("127.0.0.1,127.0.0.1", 0, "twice")]:
            result = self.run_wovenline("run", "scenario.toml", "--out", "out", "--machines", machines,
                                        "--machine-index", str(index), expected_status=2)
            self.assertIn(cause, result.stderr)


if __name__ == "__main__":
    unittest.main()

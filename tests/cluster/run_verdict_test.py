"""`run` must not pass a scenario whose fault or crash it has missed."""

import json
import os
import re
import signal
import subprocess
import tomllib
import unittest
from pathlib import Path

from process_test_case import TIMEOUT_S, ProcessTestCase, list_descendants, send_request, wait_until

SCENARIO = """
duration_s = 8
warmup_s = 1
regions = [{ name = "a", relays = 1 }]
mesh = { control_nodes = 1 }
calls = [{ name = "main", count = 2, from = "a", to = "a" }]
windows = [{ name = "late", from_s = 5, until_s = 8 }]
"""


class RunVerdictTest(ProcessTestCase):
    def read_report(self):
        return json.loads((self.directory / "out/report.json").read_text())

    def test_black_hole_outlasts_a_restart_of_its_relay(self):
        (self.directory / "scenario.toml").write_text(SCENARIO + """
events = [{ at_s = 0.5, action = "black_hole", target = "a-0" },
          { at_s = 1, until_s = 1.2, action = "kill", target = "a-0" }]""")
        self.run_wovenline("run", "scenario.toml", "--out", "out", expected_status=None)
        self.assertEqual(self.read_report()["windows"]["late"]["audio"]["on_time_percent"], 0)

    def test_crash_of_a_node_fails_the_run_and_no_earlier_report_remains_meanwhile(self):
        (self.directory / "scenario.toml").write_text(SCENARIO)
        (self.directory / "out").mkdir()
        (self.directory / "out/report.json").write_text('{"passed": true}')
        run = self.start_process(self.program, "run", "scenario.toml", "--out", "out", stdout=subprocess.DEVNULL)

        def find_relay_with_callers():
            try:
                config = (self.directory / "out/nodes/a-0/config.toml").read_text()
                metrics = send_request(f"http://{tomllib.loads(config)['admin_listen']}/metrics")
                return re.search(r"^wovenline_relay_callers\S* [1-9]", metrics, re.M) and [
                    pid for pid in list_descendants(run.pid) if "\0relay\0" in Path(f"/proc/{pid}/cmdline").read_text()]
            except OSError:
                return None
        relay_pid = wait_until(find_relay_with_callers, "callers at the relay")[0]
        has_earlier_report = (self.directory / "out/report.json").exists()
        os.kill(relay_pid, signal.SIGKILL)
        self.assertNotEqual(run.wait(TIMEOUT_S), 0)
        self.assertEqual((self.read_report()["passed"], self.read_report()["nodes"]["crashed"]), (False, 1))
        self.assertFalse(has_earlier_report)


if __name__ == "__main__":
    unittest.main()

"""The benchmark depends on the lab's output and on the relay's /status page, so a change to either must fail here."""

import json
import sys
import unittest

from process_test_case import SOURCE_DIRECTORY, ProcessTestCase


class WorkloadsTest(ProcessTestCase):
    def test_samples_the_relays_of_a_run(self):
        (self.directory / "wovenline").symlink_to(self.program)
        self.run_command(sys.executable, "-B", SOURCE_DIRECTORY / "bench/forwarding/workloads.py", self.directory,
                         "few_calls", "--seconds", "4")
        figures = json.loads((self.directory / "bench/workloads.json").read_text())["few_calls seed 2"]
        self.assertEqual(figures["calls.admitted"], 5)
        self.assertGreater(figures["cpu_us_per_caller_second"], 0)
        self.assertGreater(figures["sent_messages_per_caller_second"], 0)


if __name__ == "__main__":
    unittest.main()

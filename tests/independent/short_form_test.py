"""Runs the scenario `short` of run.py."""
import os
import subprocess
import tempfile
import unittest
from pathlib import Path


class IndependentCheckTest(unittest.TestCase):
    def test_short_form_finds_no_breach(self):
        if not os.access("/dev/net/tun", os.W_OK) or subprocess.call(["unshare", "--map-root-user", "--net", "true"]):
            self.skipTest("this system allows no TUN devices or no user namespaces")
        with tempfile.TemporaryDirectory() as output_directory:
            status = subprocess.call([Path(__file__).resolve().with_name("run.py"), "short", "--out", output_directory,
                                      "--build-directory", os.environ["WOVENLINE_BUILD_DIRECTORY"]])
        self.assertEqual(status, 0)


if __name__ == "__main__":
    unittest.main()

"""The benchmark's light callers and leaves speak the wire protocol, so a change that breaks them must fail here."""

import json
import socket
import subprocess
import sys
import unittest

from process_test_case import SOURCE_DIRECTORY, ProcessTestCase


class RatedLoadTest(ProcessTestCase):
    def test_light_tls_and_sdk_callers_get_media_through_the_hub(self):
        # The port is unique while it is held, so tests that run at once get different addresses.
        with socket.create_server(("127.99.0.4", 0)) as reservation:
            address = "127.99.{}.{}".format(*divmod(reservation.getsockname()[1], 256))
            run = json.loads(subprocess.check_output(
                [sys.executable, "-B", SOURCE_DIRECTORY / "bench/rated_load/measure_load.py", self.program.parent,
                 "--callers=16", "--workers=2", "--leaves=2", "--sdk-calls=1", "--video-fraction=0.5",
                 "--tls-fraction=0.5", "--ramp-seconds=0", "--seconds=3", f"--hub-ip={address}",
                 f"--leaf-ip={address}", "--callers-per-leaf-thread=5"]))
        self.assertTrue(run["correct"])
        self.assertGreater(run["tls_streams"], 0)
        self.assertGreater(run["cpu_us_per_caller_second"], 0)
        self.assertGreater(run["light"]["on_time_percent"]["video0"], 0)
        for role in ["light", "sdk"]:
            self.assertGreater(run[role]["audio_min_flow_percent"], 50)
        # A late driver makes packets late by itself.
        if run["valid"]:
            self.assertGreaterEqual(min(run[role]["audio_min_flow_percent"] for role in ["light", "sdk"]), 98)
            self.assertGreaterEqual(run["light"]["on_time_percent"]["video0"], 90)


if __name__ == "__main__":
    unittest.main()

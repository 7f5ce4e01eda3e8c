"""The times of a call record, on a host whose NTP daemon has slewed CLOCK_MONOTONIC away from CLOCK_MONOTONIC_RAW."""

import json
import os
import time
import unittest
import urllib.error
from datetime import datetime

from long_access_test import Caller, make_request_body
from process_test_case import ProcessTestCase, send_request, wait_until

SCENARIO = """
duration_s = 1
mesh = { control_nodes = 1 }
regions = [{ name = "a", relays = 1 }]
"""
# A month at 23 ppm. A time namespace would shift both clocks alike.
SLOW_RAW_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_MONOTONIC_RAW) time->tv_sec -= 60;
  return result;
}
"""


class RecordTimeTest(ProcessTestCase):
    def test_session_start_is_independent_of_the_slew_since_boot(self):
        self.run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", "raw_clock.so", input=SLOW_RAW_CLOCK_SOURCE)
        (self.directory / "mesh.toml").write_text(SCENARIO)
        process = self.start_process(self.program, "up", "mesh.toml", "--state-dir", "state",
                                     env={**os.environ, "LD_PRELOAD": str(self.directory / "raw_clock.so")})
        cluster_file = self.directory / "state/cluster.json"
        wait_until(lambda: cluster_file.exists() or process.poll() is not None, "the cluster")
        cluster = json.loads(cluster_file.read_text())
        url, token = cluster["control_urls"][0], cluster["api_token"]
        call = json.loads(send_request(f"{url}/v1/calls/slew", token, make_request_body()))
        open_time = time.time()
        callers = [Caller(participant["ticket"], cluster["regions"]["a"]["caller_ip"])
                   for participant in call["participants"]]

        def exchange_audio():
            for caller in callers:
                caller.send_audio()
            return all(caller.packet_count > 0 for caller in callers)
        wait_until(exchange_audio, "audio")
        for caller in callers:
            caller.close_call()
        send_request(f"{url}/v1/calls/slew", token, method="DELETE")

        def list_sessions():
            try:
                records = json.loads(send_request(f"{url}/v1/call-records?call_id=slew", token))["records"]
            except urllib.error.HTTPError:
                return []
            return records and records[0]["participants"][0]["sessions"]
        start_time = datetime.fromisoformat(wait_until(list_sessions, "the record")[0]["start_time"]).timestamp()
        self.assertGreater(start_time, open_time - 5)
        self.assertLess(start_time, time.time())


if __name__ == "__main__":
    unittest.main()

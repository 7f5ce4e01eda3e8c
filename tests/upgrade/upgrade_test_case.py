"""A base for tests that upgrade a running mesh. `make upgrade-test` runs them.

WOVENLINE_PREVIOUS_DIRECTORY is a source tree of the earlier release, with its build in build/.
"""

import json
import os
import ssl
from pathlib import Path

from installed_mesh import InstalledMeshTestCase
from process_test_case import send_request, wait_until

PREVIOUS_DIRECTORY = Path(os.environ["WOVENLINE_PREVIOUS_DIRECTORY"]).resolve()
HELD_CALL_IDS = [f"held-{index}" for index in range(200)]


class UpgradeTestCase(InstalledMeshTestCase):
    def install_release(self, build_directory, prefix):
        for component in ["server", "sdk"]:
            self.run_command("cmake", "--install", build_directory, "--component", component, "--prefix", prefix)
        self.use_prefix(prefix)

    def call_api(self, path, node="control-1", method="GET"):
        return send_request(f"https://{self.ips[node]}:7401{path}", self.token, method=method,
                            tls_context=ssl.create_default_context(cafile=self.directory / "mesh/ca.pem"))

    def list_records(self, call_id, node="control-1"):
        return json.loads(self.call_api(f"/v1/call-records?call_id={call_id}", node))["records"]

    def end_call(self, call_id):
        self.call_api(f"/v1/calls/{call_id}", method="DELETE")
        return wait_until(lambda: self.list_records(call_id), f"the record of call {call_id}")

    def restart_nodes(self, names):
        for name in names:
            self.nodes[name].terminate()
        for name in names:
            self.assertEqual(self.nodes[name].wait(60), 0)
        for name in names:
            self.start_node(name)

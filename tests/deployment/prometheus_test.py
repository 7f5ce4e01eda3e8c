"""Runs the queries of the installed Grafana dashboard in a Prometheus that scrapes a real mesh."""

import json
import math
import re
import unittest
import urllib.error
import urllib.parse

from installed_mesh import CONTROLS, RELAYS, InstalledMeshTestCase
from process_test_case import send_request, wait_until


class PrometheusTest(InstalledMeshTestCase):
    def start_prometheus(self):
        targets = [f"{self.ips[name]}:{7501 if name in RELAYS else 7402}" for name in RELAYS + CONTROLS]
        (self.directory / "prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "500ms"},
            "scrape_configs": [{"job_name": "wovenline", "static_configs": [{"targets": targets}]}]}))
        self.address = f"{self.get_private_ip(13)}:9090"
        self.start_process("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=samples",
                           f"--web.listen-address={self.address}", "--log.level=error")

    def query_series(self, expression, region=".*"):
        """Substitutes the variables as Grafana does. Returns no series until Prometheus is ready."""
        query = expression.replace("$__rate_interval", "1m").replace("$region", region)
        try:
            reply = send_request(f"http://{self.address}/api/v1/query?query={urllib.parse.quote(query)}")
        except OSError as error:
            if isinstance(error, urllib.error.HTTPError) and error.code != 503:
                self.fail(f"{query}: {error.read().decode()}")
            return []
        return [series for series in json.loads(reply)["data"]["result"] if math.isfinite(float(series["value"][1]))]

    def test_every_query_of_the_grafana_dashboard_has_data(self):
        self.install_with_cmake()
        self.start_mesh()
        self.start_prometheus()
        self.start_test_audio(self.admit_test_call("call"), 5004).wait_for_audio()
        panels = json.loads((self.prefix / "share/wovenline/examples/grafana.json").read_text())["panels"]
        for target in [target for panel in panels for target in panel["targets"]]:
            for series in wait_until(lambda: self.query_series(target["expr"]), target["expr"]):
                self.assertEqual(set(series["metric"]), set(re.findall(r"{{(\w+)}}", target["legendFormat"])))

        expressions = {panel["title"]: panel["targets"][0]["expr"] for panel in panels}
        for title, region, expected_values in [("Admitted calls", ".*", [1]), ("Callers", ".*", [1, 1]),
                                               ("Ready relays", "a", [2]), ("Packets on time", "b", [1])]:
            wait_until(lambda: [round(float(series["value"][1]), 1)
                                for series in self.query_series(expressions[title], region)] == expected_values, title)


if __name__ == "__main__":
    unittest.main()

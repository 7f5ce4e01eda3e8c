"""The dashboard in Chromium, with a made-up /v1/mesh of 320 relays. tests/cluster shows it a real mesh."""

import http.server
import json
import re
import threading
import unittest

from process_test_case import SOURCE_DIRECTORY, ProcessTestCase

REGIONS = ["<i>markup</i>"] + [f"region {index}" for index in range(1, 40)]
TOKEN = "test-token"


def make_mesh(poll_count):
    """Audio is 99% on time. Relay 1 restarts between the polls, and relay 2 is down."""
    def make_relay(index):
        expected = 1000 * poll_count if index > 0 else 10_000 // poll_count
        counts = {"expected_packets": expected, "on_time_packets": expected * 99 // 100}
        idle = {"expected_packets": 0, "on_time_packets": 0}
        return {"id": index + 1, "name": f"relay {index + 1}", "region": REGIONS[index // 8], "cpu_load": 0.3,
                "state": "down" if index == 1 else "ready", "primary_callers": 100,
                "degraded_callers": int(index < 4),
                "layers": {"audio": counts, "video0": idle, "video1": idle, "video2": idle}}
    links = [{"from": source, "to": destination, "usable": True, "delay_ms": 50, "send_kbit_s": 9000,
              "loss_percent": 15 if (source, destination) == (REGIONS[30], REGIONS[31]) else 0,
              "capacity_kbit_s": None, "shed_layer": None, "audio_kbit_s": 10}
             for source in REGIONS for destination in REGIONS if source != destination]
    return {"call_count": 16000, "relays": [make_relay(index) for index in range(320)], "region_links": links,
            "region_routes": [{"regions": [link["from"], link["to"]], "flow_count": 20} for link in links]}


class MeshHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        status, content_type = 200, "application/json"
        if not self.path.startswith("/v1/mesh"):
            name = "dashboard.html" if self.path == "/dashboard" else self.path.rpartition("/")[2]
            content_type = "text/" + name.rpartition(".")[2].replace("js", "javascript")
            body = (SOURCE_DIRECTORY / "src/runtime/dashboard" / name).read_text()
        elif self.headers["Authorization"] != f"Bearer {TOKEN}":
            status, body = 401, '{"error": {"message": "bad token"}}'
        elif self.server.poll_count == self.server.max_poll_count:
            status, body = 503, '{"error": {"message": "node is down"}}'
        else:
            self.server.poll_count += 1
            body = json.dumps(make_mesh(self.server.poll_count))
        self.send_response(status)
        self.send_header("Content-Type", f"{content_type}; charset=utf-8")
        self.end_headers()
        self.wfile.write(body.encode())


class DashboardTest(ProcessTestCase):
    def render_dashboard(self, token, max_poll_count=None):
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), MeshHandler))
        server.poll_count, server.max_poll_count = 0, max_poll_count
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return self.render_page(f"http://127.0.0.1:{server.server_port}/dashboard#token={token}")

    def test_a_large_mesh_is_summarized_with_the_worst_first(self):
        page = self.render_dashboard(TOKEN)
        self.assertEqual(re.findall(r"<strong>(.*?)</strong>", page),
                         ["319 of 320", "16,000", "3", "99.00%"] + ["–"] * 3)
        self.assertRegex(page, r'Sheds from</th></tr><tr class="bad"><td>region 30 → region 31</td>')
        self.assertEqual(page.count("<rect"), 40 * 39)
        self.assertLessEqual(page.count("<path"), 200)
        self.assertLessEqual(page.count("<tr"), 50)
        self.assertIn("&lt;i&gt;markup&lt;/i&gt; →", page)
        self.assertNotIn("<i>", re.sub(r'"[^"]*"', "", page))

    def test_a_bad_token_brings_back_the_form(self):
        page = self.render_dashboard("another-token")
        self.assertIn('<form id="login">', page)
        self.assertIn("No current data: bad token", page)

    def test_old_data_is_marked_when_the_node_stops_answering(self):
        page = self.render_dashboard(TOKEN, max_poll_count=1)
        self.assertIn('<main id="mesh" class="stale">', page)
        self.assertIn("No current data: node is down", page)


if __name__ == "__main__":
    unittest.main()

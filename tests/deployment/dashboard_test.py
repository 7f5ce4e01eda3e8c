"""The dashboard in Chromium, with a made-up /v1/mesh of 320 relays. tests/cluster shows it a real mesh."""

import hmac
import http.server
import itertools
import json
import threading
import time
import unittest

from browser import Browser
from process_test_case import SOURCE_DIRECTORY, ProcessTestCase, wait_until

REGIONS = ["<i>markup</i>"] + [f"region {index}" for index in range(1, 40)]
TOKEN = "test+token"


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

    def make_link(source, destination):
        """Region 39 was never linked, the link from 20 to 21 is cut, and the lossier of two links has less load."""
        loss_percent = {(28, 29): 13, (30, 31): 38}.get((source, destination), 0)
        was_usable = 39 not in (source, destination)
        return {"from": REGIONS[source], "to": REGIONS[destination], "was_usable": was_usable,
                "usable": was_usable and (source, destination) != (20, 21), "delay_ms": 50,
                "send_kbit_s": 9000 - loss_percent, "loss_percent": loss_percent, "capacity_kbit_s": None,
                "shed_layer": None, "audio_kbit_s": 10, "loss_window_s": 10 if source == 28 else None}
    links = [make_link(*pair) for pair in itertools.permutations(range(len(REGIONS)), 2)]
    return {"call_count": 16000, "relays": [make_relay(index) for index in range(320)], "region_links": links,
            "region_routes": [{"regions": [link["from"], link["to"]], "flow_count": 20} for link in links],
            "node": "control-0", "problems": [f"Relay {REGIONS[0]} is down."] * 50,
            "control_nodes": [{"name": "control-0", "state": "serving", "is_leader": True}]}


def derive_credential(node_name, nonce):
    return hmac.new(TOKEN.encode(), f"wovenline dashboard credential\n{node_name}\n{nonce}".encode(),
                    "sha256").hexdigest()


class MeshHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        status, content_type = 200, "application/json"
        self.server.authorizations.add(self.headers["Authorization"])
        if self.path == "/dashboard/challenge":
            body = json.dumps(self.server.challenge)
        elif self.path.startswith("/v1/calls/"):
            status, body = 503, '{"error": {"message": "no leader"}}'
        elif self.path.endswith("%20"):
            body = '{"records": []}'
        elif self.path.startswith("/v1/call-records"):
            time.sleep(10.5 if self.path.endswith("=slow") else 0)
            body = json.dumps({"records": [{"call_id": "one", "end_time": "2027-01-01T00:00:00.000Z",
                                            "participants": [], "omitted_sessions": 1}]})
        elif not self.path.startswith("/v1/mesh"):
            name = "dashboard.html" if self.path == "/dashboard" else self.path.rpartition("/")[2]
            content_type = "text/" + name.rpartition(".")[2].replace("js", "javascript")
            body = (SOURCE_DIRECTORY / "src/runtime/dashboard" / name).read_text()
        elif self.headers["Authorization"] != f"Bearer {derive_credential('control-0', '1')}":
            status, body = 401, '{"error": {"message": "bad token"}}'
        elif self.server.poll_count == self.server.max_poll_count:
            status, body = 503, '{"error": {"message": "node is down"}}'
        else:
            self.server.is_running.wait()
            self.server.poll_count += 1
            mesh = make_mesh(self.server.poll_count)
            mesh["relays"][-1].update(self.server.last_relay_fields)
            mesh["region_links"][-1].update(self.server.last_link_fields)
            body = json.dumps({**mesh, **self.server.mesh_fields})
        self.send_response(status)
        self.send_header("Content-Type", f"{content_type}; charset=utf-8")
        self.end_headers()
        self.wfile.write(body.encode())


class DashboardTest(ProcessTestCase):
    def open_dashboard(self, token, max_poll_count=None):
        self.server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), MeshHandler))
        self.server.poll_count, self.server.max_poll_count = 0, max_poll_count
        self.server.last_relay_fields = {}
        self.server.last_link_fields = {}
        self.server.mesh_fields = {}
        self.server.challenge = {"node": "control-0", "nonce": "1"}
        self.server.authorizations = set()
        self.server.is_running = threading.Event()
        self.server.is_running.set()
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.addCleanup(self.server.shutdown)
        self.addCleanup(self.server.is_running.set)
        browser = self.enterContext(Browser())
        browser.get(f"http://127.0.0.1:{self.server.server_port}/dashboard#token={token}")
        return browser

    def test_a_large_mesh_is_summarized_with_the_worst_first(self):
        browser = self.open_dashboard(TOKEN)
        browser.wait_for_text("#tiles", "%")
        self.assertEqual(browser.list_texts(".tile strong"),
                         ["1 of 1", "319 of 320", "16,000", "3", "99.00%"] + ["–"] * 3)
        self.assertEqual(browser.list_texts("#links tr:not(.good) td:first-child"),
                         ["region 20 → region 21", "region 30 → region 31", "region 28 → region 29"])
        self.assertEqual(browser.list_texts("#links tr.bad td:nth-child(3)"), ["38.0%", "13.0% (10 s mean)"])
        self.assertEqual(len(browser.list_texts("rect")), 39 * 38)
        self.assertLessEqual(len(browser.list_texts("path")), 200)
        self.assertLessEqual(len(browser.list_texts("tr, li")), 50)
        self.assertIn("<i>markup</i> →", browser.list_texts("#paths")[0])
        self.assertEqual(browser.find_elements("tag name", "i"), [])
        self.assertEqual(browser.list_unreadable_texts_on_phone(), [])
        self.assertEqual(browser.list_script_errors(), [])

    def test_rules_suspect_relays_and_unknown_loss_are_shown(self):
        browser = self.open_dashboard(TOKEN)
        self.server.last_link_fields = {"was_usable": True, "usable": True, "is_loss_known": False}
        self.server.mesh_fields = {"suspect_groups": [["relay 99"]], "policy_rules": [
            {"link": ["a", "b"], "drain": True}, {"region": "c", "transit": False}, {"link": ["a", "c"], "price": 1}]}
        browser.wait_for_text("#policy", "drains")
        self.assertEqual(browser.list_texts("#policy li"), ["The policy drains the link between a and b.",
                                                            "The policy denies transit through region c."])
        self.assertIn("1 suspect", browser.list_texts("#tiles")[0])
        self.assertIn("ready, suspect", browser.list_texts("#relays td"))
        self.assertEqual(browser.list_texts("#links tr.unknown td:nth-child(3)"), ["–"])

    def test_every_problem_can_be_shown(self):
        browser = self.open_dashboard(TOKEN)
        browser.wait_for_text("#further-problems", "44 more")
        browser.find_element("tag name", "summary").click()
        browser.wait_for_text("#further-problems li", "is down")
        self.assertEqual(len(browser.list_texts("#problems li, #further-problems li")), 50)

    def test_a_lookup_finds_an_id_that_was_pasted_with_a_space(self):
        browser = self.open_dashboard(TOKEN)
        browser.wait_for_text("#connection", "Updated at")
        browser.submit_text("call-id", "one ")
        browser.wait_for_text("#call", "one ended on")

    def test_a_bad_token_brings_back_the_form_and_can_be_corrected(self):
        browser = self.open_dashboard("another-token")
        browser.wait_for_text("#login", "refuses the token. Paste one line of the node's api_token_file")
        browser.submit_text("token", f"{TOKEN}”")
        browser.wait_for_text("#login", "printable ASCII")
        browser.submit_text("token", f"“{TOKEN}”")
        browser.wait_for_text("#connection", "Updated at")
        browser.get(f"{browser.current_url}#token=another-token")
        browser.wait_for_text("#login", "refuses the token")
        browser.get(f"{browser.current_url}#token={TOKEN}")
        browser.wait_for_text("#connection", "Updated at")
        self.assertEqual(browser.list_texts("#login"), [])
        self.assertNotIn("token", browser.current_url)

    def test_a_server_that_replaces_the_node_gets_neither_the_token_nor_a_credential_for_another_node(self):
        browser = self.open_dashboard(TOKEN)
        browser.wait_for_text("#connection", "Updated at")
        browser.refresh()
        browser.wait_for_text("#connection", "Updated at")
        self.assertNotIn(TOKEN, browser.execute_script("return JSON.stringify([sessionStorage, localStorage])"))
        browser.get(f"{browser.current_url}#token={TOKEN}")
        poll_count = self.server.poll_count
        wait_until(lambda: self.server.poll_count > poll_count, "a poll with the token")
        self.server.challenge = {"node": "control-1", "nonce": "2"}
        browser.wait_for_text("#login", "refuses the token")
        self.assertEqual(self.server.authorizations,
                         {None} | {f"Bearer {derive_credential('control-0', nonce)}" for nonce in "12"})

    def test_old_data_is_marked_when_the_node_fails(self):
        browser = self.open_dashboard(TOKEN, max_poll_count=1)
        browser.wait_for_text("#connection", "No current data: node is down")
        self.assertTrue(browser.list_texts("main.stale"))

    def test_no_figure_spans_an_outage_or_omits_a_relay(self):
        browser = self.open_dashboard(TOKEN, max_poll_count=1)
        browser.wait_for_text("#connection", "No current data")
        self.server.last_relay_fields = {"state": "unknown", "degraded_callers": None}
        self.server.max_poll_count = 2
        browser.wait_for_text("#tiles", "318 of 320")
        self.assertEqual(browser.list_texts(".tile strong")[3:5], ["–", "–"])

    def test_a_lookup_without_a_leader_says_that_the_call_may_be_live(self):
        browser = self.open_dashboard(TOKEN)
        browser.wait_for_text("#connection", "Updated at")
        browser.submit_text("call-id", "one")
        browser.wait_for_text("#call", "Whether one is live now is unknown: no leader")
        browser.wait_for_text("#call", "1 sessions or short degradations are not in the record")

    def test_a_lookup_waits_for_a_slow_search_of_the_records(self):
        browser = self.open_dashboard(TOKEN)
        browser.wait_for_text("#connection", "Updated at")
        browser.submit_text("call-id", "slow")
        browser.wait_for_text("#call", "1 sessions or short degradations are not in the record")

    def test_a_node_that_refuses_connections_is_named(self):
        browser = self.open_dashboard(TOKEN)
        browser.wait_for_text("#connection", "Updated at")
        self.server.shutdown()
        self.server.server_close()
        browser.wait_for_text("#connection", "No current data: control-0 does not answer")

    def test_old_data_is_marked_before_a_request_to_a_paused_node_times_out(self):
        browser = self.open_dashboard(TOKEN)
        browser.wait_for_text("#connection", "Updated at")
        self.server.is_running.clear()
        browser.wait_for_text("#connection", "No current data: control-0 does not answer")
        self.assertTrue(browser.list_texts("main.stale"))
        self.server.is_running.set()
        browser.wait_for_text("main:not(.stale)", "319 of 320")


if __name__ == "__main__":
    unittest.main()

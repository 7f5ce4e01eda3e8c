"""`up` and `inject`, and the operator's views of such a cluster."""

import json
import re
import signal
import stat
import time
import unittest
import urllib.error
from datetime import datetime

from browser import Browser
from process_test_case import (SOURCE_DIRECTORY, ProcessTestCase, get_process_state, list_descendants, send_request,
                               wait_until)

SCENARIO = """
duration_s = 1
warmup_s = 1
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ name = "main", count = 2, from = "a", to = "b", video_kbit_s = [300] }]
events = [{ at_s = 0, action = "kill", target = "b" }]
"""
TRIANGLE_SCENARIO = """
duration_s = 1
warmup_s = 1
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 1 }, { name = "c", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 10 }, { between = ["a", "c"], delay_ms = 15 },
         { between = ["b", "c"], delay_ms = 15 }]
"""


class UpTest(ProcessTestCase):
    def start_cluster(self, name="state", scenario=SCENARIO):
        (self.directory / "mesh.toml").write_text(scenario)
        process = self.start_process(self.program, "up", "mesh.toml", "--state-dir", name)
        wait_until(lambda: (self.directory / name / "cluster.json").exists() or process.poll() is not None, name)
        self.cluster = self.read_cluster(name)
        return process

    def read_cluster(self, name="state"):
        return json.loads((self.directory / name / "cluster.json").read_text())

    def inject_event(self, **keys):
        text = "[[events]]\nat_s = 0\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        self.run_wovenline("inject", "--state-dir", "state", "-", input=text)

    def get_view(self, *arguments):
        return json.loads(self.run_wovenline(*arguments, "--state-dir", "state", "--json", expected_status=None).stdout)

    def get_leader(self):
        return wait_until(lambda: [node for node in self.get_view("status")["control_nodes"] if node.get("is_leader")],
                          "a leader")[0]

    def open_dashboard(self):
        browser = self.enterContext(Browser())
        browser.get(f"{self.cluster['control_urls'][1]}/dashboard#token={self.cluster['api_token']}")
        browser.wait_for_text("#connection", "Updated at")
        return browser

    def start_call(self):
        call = self.admit_call(self.cluster["control_urls"][0], self.cluster["api_token"], "test-call")
        stream = self.start_audio(call, [self.cluster["regions"][region]["caller_ip"] for region in "ab"])
        stream.wait_for_audio()
        return stream

    def wait_for_route(self, condition, description):
        def find_route():
            routes = [row["path"] for row in self.get_view("routes", "--relays")["routes"]]
            return routes and all(map(condition, routes)) and routes[0]
        return wait_until(find_route, description)

    def change_policy(self, *arguments, **options):
        return self.run_wovenline("policy", *arguments, "--state-dir", "state", **options)

    def test_a_price_and_a_transit_rule_each_move_a_call_without_loss(self):
        # The detour is 2 ms longer than the direct link, which alone moves no running call.
        self.start_cluster(scenario=TRIANGLE_SCENARIO.replace("delay_ms = 15", "delay_ms = 6"))
        stream = self.start_call()
        first_number = stream.wait_for_audio()
        self.change_policy("price", "10000", "a", "b")
        self.wait_for_route(lambda route: "c-0" in route, "the cheaper detour")
        self.change_policy("deny-transit", "c")
        self.wait_for_route(lambda route: "c-0" not in route, "the direct link")
        self.assert_no_loss_since(stream, first_number)

    def test_status_and_dashboard_name_only_the_relay_that_is_a_black_hole(self):
        self.start_cluster(scenario=TRIANGLE_SCENARIO)
        self.start_call()
        browser = self.open_dashboard()
        route = self.wait_for_route(bool, "a route")
        primary = "a-0" if "a-0" in (route[0], route[-1]) else "a-1"
        expected_problems = set()
        # c-0 is a transit relay of the backup path.
        for relay in ["c-0", primary]:
            self.inject_event(action="black_hole", target=relay)
            problem = f"Relay {relay} has acknowledged packets without forwarding them in the last minute."
            expected_problems.add(problem)
            browser.wait_for_text("#problems", problem)
            wait_until(lambda: set(self.get_view("status")["problems"]) == expected_problems, expected_problems)

    def test_a_policy_moves_a_call_off_a_link_and_a_relay_without_loss(self):
        self.start_cluster(scenario=TRIANGLE_SCENARIO)
        stream = self.start_call()
        first_number = stream.wait_for_audio()

        self.assertIn('region "x"', self.change_policy("drain", "link", "a", "x", expected_status=2).stderr)
        self.change_policy("price", "250", "b", "a")
        self.assertIn("250", self.change_policy("drain", "link", "a", "b").stdout)
        route = self.wait_for_route(lambda route: "c-0" in route, "a detour")
        relay = "a-0" if "a-0" in route else "a-1"
        self.change_policy("drain", "relay", relay)
        self.wait_for_route(lambda route: relay not in route, "another primary")
        self.change_policy("undrain", "link", "a", "b")
        self.change_policy("deny-transit", "c")
        self.wait_for_route(lambda route: "c-0" not in route, "the direct link")
        self.assert_no_loss_since(stream, first_number)
        wait_until(lambda: self.get_view("policy")["pending_relay_count"] == 0, "all relays to have the policy")
        self.assertEqual(len(self.get_view("policy")["rules"]), 3)

    def test_the_event_stream_shows_a_call_that_degrades_recovers_and_ends(self):
        self.start_cluster(scenario=TRIANGLE_SCENARIO)
        self.start_call()
        url, token = self.cluster["control_urls"][0], self.cluster["api_token"]
        pages = []

        def read_page():
            query = f"?cursor={pages[-1]['next_cursor']}" if pages else ""
            try:
                pages.append(json.loads(send_request(f"{url}/v1/events{query}", token)))
            except urllib.error.HTTPError as error:
                self.assertEqual(error.code, 503)
            return pages

        def list_events(event_type):
            return [event for page in read_page() for event in page["events"] if event["type"] == event_type]

        def get_statuses():
            return {event["participant"]: event["degraded"] for event in list_events("status")}

        wait_until(read_page, "a cursor")
        gateway = self.gateways[0]
        gateway.send_signal(signal.SIGSTOP)
        wait_until(lambda: get_statuses().get("pb"), "the receiver to be degraded")
        gateway.send_signal(signal.SIGCONT)
        wait_until(lambda: not get_statuses()["pb"], "the receiver to recover")
        send_request(f"{url}/v1/calls/test-call", token, method="DELETE")
        self.assertEqual(wait_until(lambda: list_events("call_ended"), "a record")[0]["record"]["call_id"], "test-call")
        self.assertFalse(any(page["has_gap"] for page in pages))

    def test_two_clusters_run_at_once_and_no_process_outlives_its_launcher(self):
        launchers = [self.start_cluster("first"), self.start_cluster("second")]
        self.assertEqual(stat.S_IMODE((self.directory / "first/cluster.json").stat().st_mode), 0o600)
        refusal = self.run_wovenline("up", "mesh.toml", "--state-dir", "first", expected_status=2)
        self.assertIn("another cluster is using", refusal.stderr)
        for launcher, signal_number, status in zip(launchers, [signal.SIGTERM, signal.SIGKILL], [0, -signal.SIGKILL]):
            pids = list_descendants(launcher.pid)
            self.assertEqual(len(pids), 1 + 3 + 3 + 3, "the emulator, the relays, the control nodes and their etcd")
            launcher.send_signal(signal_number)
            self.assertEqual(launcher.wait(), status)
            wait_until(lambda: not any(map(get_process_state, pids)), "all processes to end")
        self.assertFalse((self.directory / "first/cluster.json").exists())
        stale = self.run_wovenline("inject", "--state-dir", "second", "-", input="", expected_status=1)
        self.assertIn("no longer up", stale.stderr)

    def test_sighup_removes_the_cluster_file_unless_it_is_ignored(self):
        self.addCleanup(signal.signal, signal.SIGHUP, signal.getsignal(signal.SIGHUP))
        launchers = {}
        for name, handler in [("terminal", signal.SIG_DFL), ("state", signal.SIG_IGN)]:
            signal.signal(signal.SIGHUP, handler)
            launchers[name] = self.start_cluster(name)
            launchers[name].send_signal(signal.SIGHUP)
        self.assertEqual(launchers["terminal"].wait(), 0)
        self.assertFalse((self.directory / "terminal/cluster.json").exists())
        self.start_call()
        self.assertIsNone(launchers["state"].poll())

    def test_events_act_on_the_processes_that_they_name(self):
        self.start_cluster()
        stream = self.start_call()
        nodes = self.cluster["nodes"]
        for action in ["kill", "drain"]:
            old_pid = self.read_cluster()["nodes"]["a-0"]["pid"]
            self.inject_event(action=action, target="a-0", until_s=0.5)
            wait_until(lambda: self.read_cluster()["nodes"]["a-0"]["pid"] not in (old_pid, None), "a new process")
            self.assertIsNone(get_process_state(old_pid))
            stream.wait_for_audio()

        self.inject_event(action="step_clock", target="b", offset_ms=-80)
        self.assertEqual(float((self.directory / "state/nodes/b-0/clock_offset").read_text()), -80)

        leader = self.get_leader()
        self.inject_event(action="kill", target="control-leader", disk="old", until_s=1)
        self.assertEqual([get_process_state(pid) for pid in (nodes[leader["name"]]["pid"], leader["etcd_pid"])],
                         [None, None])
        # The clock step remains a problem.
        wait_until(lambda: all(problem.startswith("Relay b-0 has a wall clock")
                               for problem in self.get_view("status")["problems"]), "the old leader to rejoin")
        self.assertEqual(self.get_view("call", "test-call")["call_id"], "test-call")

        leader = self.get_leader()
        self.inject_event(action="pause", target=leader["name"])
        pids = [self.read_cluster()["nodes"][leader["name"]]["pid"], leader["etcd_pid"]]
        wait_until(lambda: [get_process_state(pid) for pid in pids] == ["T", "T"], "the node and its etcd to stop")
        self.assertIsNotNone(get_process_state(nodes["b-0"]["pid"]), "`up` plays no scenario events")

    def test_cpu_events_stop_a_relay_intermittently_and_show_in_its_load(self):
        self.start_cluster()
        for name, keys in [("a-0", {"action": "stall", "percent": 90, "stall_ms": 100}),
                           ("b-0", {"action": "limit_cpu", "load_percent": 200})]:
            self.inject_event(target=name, **keys)
            pid = self.cluster["nodes"][name]["pid"]
            wait_until(lambda: get_process_state(pid) == "T", "the relay to stop")
            wait_until(lambda: any(relay["name"] == name and (relay["cpu_load"] or 0) > 0.5
                                   for relay in self.get_view("status")["relays"]), "the relay to report its load")

    def test_a_partitioned_leader_loses_its_etcd_quorum(self):
        self.start_cluster()
        leader = self.get_leader()
        others = [name for name in ["control-0", "control-1", "control-2"] if name != leader["name"]]
        self.inject_event(action="partition", sides=[[leader["name"]], others])
        wait_until(lambda: self.get_leader()["name"] in others, "a leader on the majority's side")
        with self.assertRaises((urllib.error.HTTPError, TimeoutError)):
            send_request(f"{leader['url']}/v1/calls/call-0", self.cluster["api_token"])

    def test_a_leader_cut_from_the_relays_admits_and_ends_calls(self):
        self.start_cluster()
        leader = self.get_leader()
        self.inject_event(action="partition", sides=[[leader["name"]], ["a-0", "a-1", "b-0"]])
        wait_until(lambda: "reports of 3 relays only through" in str(self.get_view("status")["problems"]), "a warning")
        stream = self.start_call()
        send_request(f"{leader['url']}/v1/calls/test-call", self.cluster["api_token"], method="DELETE")
        wait_until(lambda: stream.sent_count > max(stream.received_numbers) + 100, "the deleted call's audio to stop")

    def test_bad_input_is_refused_with_its_cause(self):
        refusal = self.run_wovenline("inject", "--state-dir", ".", "-", expected_status=2)
        self.assertIn("no cluster is up", refusal.stderr)
        refusal = self.run_wovenline("up", "/dev/stdin", "--state-dir", "state", input=SCENARIO, expected_status=2)
        self.assertIn("regular file", refusal.stderr)
        (self.directory / "input.toml").write_text(SCENARIO)
        with (self.directory / "input.toml").open() as scenario_file:
            refusal = self.run_wovenline("up", "/dev/stdin", "--state-dir", "state", stdin=scenario_file,
                                         expected_status=2)
        self.assertIn("regular file", refusal.stderr)
        (self.directory / "mine/nodes").mkdir(parents=True)
        self.start_cluster()
        self.assertIn("is not a cluster's", self.run_wovenline("up", "mesh.toml", "--state-dir", "mine",
                                                               expected_status=2).stderr)
        (self.directory / "bad.toml").write_text('[[events]]\nat_s = 0\naction = "kill"\ntarget = "c-7"\n')
        self.assertIn("bad.toml:4", self.run_wovenline("inject", "--state-dir", "state", "bad.toml",
                                                       expected_status=2).stderr)
        for arguments, cause in [(["call", "unknown"], "call"), (["links", "nowhere"], "nowhere")]:
            self.assertIn(cause, self.run_wovenline(*arguments, "--state-dir", "state", expected_status=2).stderr)
        for url in [self.cluster["launcher_url"], self.cluster["control_urls"][0] + "/v1/mesh"]:
            with self.assertRaisesRegex(urllib.error.HTTPError, "401"):
                send_request(url, "another-token")
        self.assertIn("pass --config", self.run_wovenline("status", "--config", "o.toml", expected_status=2).stderr)
        (self.directory / "old.token").write_text("another-token")
        (self.directory / "o.toml").write_text(
            f"control_urls = {self.cluster['control_urls']}\napi_token_file = 'old.token'")
        self.assertIn("old.token", self.run_wovenline("status", "--config", "o.toml", expected_status=2).stderr)

    def test_views_and_dashboard_show_an_injected_fault(self):
        self.start_cluster()
        self.start_call()
        wait_until(lambda: "No problems." in self.run_wovenline("status", "--state-dir", "state",
                                                                expected_status=None).stdout, "a healthy mesh")
        self.inject_event(action="set_link", between=["a", "b"], one_way=True, loss_percent=20)
        wait_until(lambda: self.get_view("links")["links"][0]["loss_percent"] > 10, "the loss to be measured")
        self.assertRegex(self.run_wovenline("links", "--state-dir", "state").stdout, r"LOSS %.*\na +b +yes")
        self.assertIn(["b", "a"], [route["path"] for route in self.get_view("routes")["routes"]])
        self.assertTrue(all("b-0" in route["path"] for route in self.get_view("routes", "b", "--relays")["routes"]))
        wait_until(lambda: re.search(r"trunk from a-\d to b-0 loses", str(self.get_view("call", "test-call"))),
                   "the call's finding")
        self.assertRegex(self.run_wovenline("call", "test-call", "--state-dir", "state").stdout, r"pa +a-\d, .*b-0")

        browser = self.open_dashboard()
        browser.wait_for_text(".tile", "Relays ready\n3 of 3")
        browser.wait_for_text("#links :is(.bad, .lossy)", "a → b")

        self.inject_event(action="set_link", between=["a", "b"], capacity_mbit_s=0.5, loss_percent=0)
        wait_until(lambda: "video0 and above from p0 is shed" in str([self.get_view("call", f"lab-{index}")
                                                                      for index in range(2)]), "a shed layer")

        self.inject_event(action="kill", target="a-1")
        wait_until(lambda: "Relay a-1 is down." in self.get_view("status")["problems"], "the relay to be down")
        self.run_wovenline("status", "--state-dir", "state", expected_status=1)

    def test_uplink_shedding_is_named_during_a_call_and_in_its_record(self):
        cluster_process = self.start_cluster()
        self.inject_event(action="set_access", group="main", capacity_mbit_s=0.25, reverse_capacity_mbit_s=10)
        finding = "video0 and above from p0 is shed, because the uplink of p0 lacks capacity."
        wait_until(lambda: finding in self.run_wovenline("call", "lab-0", "--state-dir", "state",
                                                         expected_status=None).stdout, "the finding")
        browser = self.open_dashboard()

        def look_up_call(call_id):
            browser.submit_text("call-id", call_id)
            browser.wait_for_text("#call", call_id)
            return browser.list_texts("#call")[0]
        wait_until(lambda: finding in look_up_call("lab-0"), "the finding on the dashboard")
        self.assertRegex(browser.list_texts("#call")[0], r"a-\d → b-0")
        self.assertIn("is not a live call", look_up_call("<b>a/b?&</b>"))

        send_request(f"{self.cluster['control_urls'][0]}/v1/calls/lab-0", self.cluster["api_token"], method="DELETE")
        wait_until(lambda: "uplink_shedding" in look_up_call("lab-0"), "the record on the dashboard")
        [record] = self.get_view("call", "lab-0")["records"]
        self.assertLess(record["start_time"], record["end_time"])
        self.assertAlmostEqual(datetime.fromisoformat(record["end_time"]).timestamp(), time.time(), delta=100)
        for participant in record["participants"]:
            self.assertGreater(participant["quality"]["layers"]["audio"]["on_time_packets"], 0)
            self.assertGreater(sum(session["downlink_bytes"] for session in participant["sessions"]), 0)

        # An export with the copies of several nodes, and a line that a crash cut short.
        lines = "".join(path.read_text() for path in self.directory.glob("state/nodes/*/disk/call-records/*.jsonl"))
        (self.directory / "export.jsonl").write_text(f"{lines[:50]}\n{lines}{lines}")
        cluster_process.terminate()
        text = self.run_wovenline("call", "lab-0", "--records", "export.jsonl").stdout
        self.assertEqual(text.count("Call lab-0 ended at"), 1)
        self.assertRegex(text, r"p0 +uplink_shedding +video0")
        for call_id, path, cause in [("lab", ".", "no record of the call"), ("lab-0", "absent", "No such file")]:
            self.assertIn(cause, self.run_wovenline("call", call_id, "--records", path, expected_status=2).stderr)

    def test_a_cut_link_is_told_from_regions_that_were_never_linked(self):
        self.start_cluster(scenario=SCENARIO.replace("regions = [", 'regions = [{ name = "c", relays = 1 }, ')
                           .replace("links = [", 'links = [{ between = ["b", "c"], delay_ms = 20 }, '))
        wait_until(lambda: sum(link["usable"] for link in self.get_view("links")["links"]) == 4, "both links")
        self.inject_event(action="cut_link", between=["b", "c"])

        def list_link_states():
            return [("".join(sorted([link["from"], link["to"]])), link["usable"], link["was_usable"])
                    for link in self.get_view("links")["links"]]
        expected_states = [("bc", False, True)] * 2 + [("ab", True, True)] * 2 + [("ac", False, False)] * 2
        wait_until(lambda: list_link_states() == expected_states, "the cut link to come first")

        def count_saved_histories():
            return sum(all(link in json.loads(path.read_text())["region_links"] for link in (["b", "c"], ["c", "b"]))
                       for path in (self.directory / "state").glob("nodes/*/disk/trunk-history.json"))
        wait_until(lambda: count_saved_histories() == 3, "every control node to save the link")
        for name in self.cluster["nodes"]:
            self.inject_event(action="kill", target=name, until_s=1)
        wait_until(lambda: all(node["pid"] not in (self.cluster["nodes"][name]["pid"], None)
                               for name, node in self.read_cluster()["nodes"].items()), "new processes")
        wait_until(lambda: self.run_wovenline("links", "--state-dir", "state", expected_status=None).returncode == 0,
                   "a complete view")
        wait_until(lambda: list_link_states() == expected_states, "the cut link to come first after the restarts")
        wait_until(lambda: {(trunk["from"], trunk["to"]) for trunk in self.get_view("links", "--relays")["links"]
                            if not trunk["usable"]} == {("b-0", "c-0"), ("c-0", "b-0")}, "its trunks to be down")

    def test_every_metric_of_the_alert_rules_is_exported(self):
        self.start_cluster()
        metrics = "".join(send_request(node["metrics_url"]) for node in self.cluster["nodes"].values())
        rules = (SOURCE_DIRECTORY / "packaging/examples/alerts.yml").read_text()
        self.assertEqual(set(re.findall(r"wovenline_\w+", rules)) - set(re.findall(r"wovenline_\w+", metrics)), set())


if __name__ == "__main__":
    unittest.main()

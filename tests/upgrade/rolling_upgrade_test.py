"""Upgrades a mesh of release 0.3.0 one node at a time by the steps of CHANGELOG.md, while it serves calls."""

import asyncio
import contextlib
import http.client
import itertools
import json
import ssl
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from installed_mesh import CONTROLS, RELAYS
from process_test_case import BUILD_DIRECTORY, TIMEOUT_S, wait_until
from turn_client import exchange_datagrams
from upgrade_test_case import HELD_CALL_IDS, PREVIOUS_DIRECTORY, UpgradeTestCase

# Step 1 of the changelog.
CONTROL_RESTART_INTERVAL_S = 25
CALL_BODY = {"participants": [{"id": f"p{region}", "region": region, "video_kbit_s": []} for region in "ab"]}
PACKETS_PER_SECOND = 50


class RollingUpgradeTest(UpgradeTestCase):
    def setUp(self):
        super().setUp()
        self.is_stopping = threading.Event()
        self.deleted_call_ids = []
        self.event_pages = []

    def call_any_node(self, path, method="GET", body=None):
        """Repeats the request on the next node until one decides it. Returns the status and the reply."""
        nodes = itertools.cycle(CONTROLS)
        tls_context = ssl.create_default_context(cafile=self.directory / "mesh/ca.pem")

        def try_next_node():
            connection = http.client.HTTPSConnection(self.ips[next(nodes)], 7401, timeout=10, context=tls_context)
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {self.token}"})
                response = connection.getresponse()
                return response.status != 503 and (response.status, json.loads(response.read() or "{}"))
        return wait_until(try_next_node, f"a reply to {method} {path}")

    def admit_and_delete_calls(self):
        for index in itertools.count():
            if self.is_stopping.wait(0.1):
                return
            path = f"/v1/calls/short-{index}"
            status, reply = self.call_any_node(path, "PUT", CALL_BODY)
            self.assertLess(status, 300, reply)
            self.assertEqual(self.call_any_node(path)[0], 200)
            self.call_any_node(path, "DELETE")
            self.deleted_call_ids.append(f"short-{index}")

    def read_event_page(self):
        query = f"?cursor={quote(self.event_pages[-1]['next_cursor'], safe='')}" if self.event_pages else ""
        status, page = self.call_any_node(f"/v1/events{query}")
        self.assertEqual(status, 200, page)
        self.event_pages.append(page)

    def follow_events(self):
        while not self.is_stopping.wait(0.2):
            self.read_event_page()

    def list_calls_without_an_event(self):
        return set(self.deleted_call_ids) - {event["record"]["call_id"] for page in self.event_pages
                                             for event in page["events"] if event["type"] == "call_ended"}

    def get_policy(self):
        policy = self.call_any_node("/v1/policy")[1]
        del policy["pending_relay_count"]
        return policy

    def assert_turn_clients_connect(self, call):
        """As after an ICE restart, the clients allocate again with their credentials."""
        servers = [participant["ice_servers"][0] for participant in call["participants"]]
        exchange = exchange_datagrams(servers, [server["urls"][0] for server in servers], None)
        asyncio.run(asyncio.wait_for(exchange, TIMEOUT_S))

    def assert_audio_promises(self, stream, first_number):
        last_number = stream.wait_for_audio(0)
        stream.wait_for_audio()
        numbers = sorted(number for number in stream.received_numbers if first_number <= number <= last_number)
        self.assertEqual(len(numbers), len(set(numbers)))
        self.assertGreaterEqual(len(numbers), 0.98 * (last_number - first_number + 1))
        for earlier, later in itertools.pairwise([first_number, *numbers, last_number]):
            self.assertLess(later - earlier, PACKETS_PER_SECOND)

    def list_calls_without_a_record(self):
        return [call_id for call_id in self.deleted_call_ids
                if not any(self.list_records(call_id, node) for node in CONTROLS)]

    def test_calls_records_events_and_rules_survive(self):
        self.upgrade_loaded_mesh(leader_index=2)
        self.assertEqual(self.list_calls_without_a_record(), [])

    def test_leader_second_loses_nothing(self):
        self.upgrade_loaded_mesh(leader_index=1)
        self.assertEqual(self.list_calls_without_a_record(), [])

    def test_leader_first_is_expected_to_lose_only_records_of_unanswered_calls(self):
        self.upgrade_loaded_mesh(leader_index=0)
        lost_count = len(self.list_calls_without_a_record())
        # Those of the old leader's last 15 s and of its stop, at up to ten calls a second.
        self.assertLess(lost_count, 200)
        print("EXPECTED FAILURE:" if lost_count else "UNEXPECTED PASS:", "K1164: a leader of 0.3.0 discards records")

    def upgrade_loaded_mesh(self, leader_index):
        self.install_release(PREVIOUS_DIRECTORY / "build", "previous")
        previous_program = self.program
        self.start_mesh()
        self.run_wovenline("policy", "price", "400", "a", "b", "--config", "mesh/operator.toml")
        self.run_wovenline("policy", "deny-transit", "b", "--config", "mesh/operator.toml")
        previous_policy = self.get_policy()
        self.start_test_audio(self.admit_test_call("ended"), 5002).wait_for_audio()
        previous_records = self.end_call("ended")
        for call_id in HELD_CALL_IDS:
            self.admit_test_call(call_id)
        turn_participants = [{**participant, "transport": "turn"} for participant in CALL_BODY["participants"]]
        turn_call = self.call_any_node("/v1/calls/turn", "PUT", {"participants": turn_participants})[1]

        self.install_release(BUILD_DIRECTORY, "current")
        streams = {}
        for index, programs in enumerate(itertools.product([previous_program, self.program], repeat=2)):
            stream = self.start_audio(self.admit_test_call(f"live-{index}"), [self.get_private_ip(14)] * 2,
                                      5004 + 2 * index, programs)
            streams[f"live-{index}"] = (stream, stream.wait_for_audio())
        self.read_event_page()
        with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
            stack.callback(self.is_stopping.set)
            tasks = [executor.submit(self.admit_and_delete_calls), executor.submit(self.follow_events)]
            leader = self.call_any_node("/v1/status")[1]["leader"]
            followers = [name for name in CONTROLS if name != leader]
            for name in [*followers[:leader_index], leader, *followers[leader_index:], *RELAYS]:
                if name in CONTROLS:
                    time.sleep(CONTROL_RESTART_INTERVAL_S)
                self.restart_nodes([name])
                if name in RELAYS:
                    wait_until(lambda: self.is_relay_ready(name), f"relay {name} to be ready")
                self.wait_for_healthy_mesh()
                self.assert_turn_clients_connect(turn_call)
        for task in tasks:
            task.result()

        for call_id, (stream, first_number) in streams.items():
            with self.subTest(call_id=call_id):
                self.assert_audio_promises(stream, first_number)
                participants = self.end_call(call_id)[0]["participants"]
                self.assertTrue(all(participant["sessions"] for participant in participants))
        self.assertGreater(len(self.deleted_call_ids), 100)
        wait_until(lambda: self.read_event_page() or not self.list_calls_without_an_event(), "every record's event")
        self.assertFalse(any(page["has_gap"] for page in self.event_pages))
        for call_id in self.deleted_call_ids:
            self.assertEqual(self.call_any_node(f"/v1/calls/{call_id}")[0], 404)
        for call_id in HELD_CALL_IDS:
            self.assertEqual(self.call_any_node(f"/v1/calls/{call_id}")[1]["call_id"], call_id)
        self.assertEqual(self.list_records("ended"), previous_records)
        self.assertEqual(self.get_policy(), previous_policy)


if __name__ == "__main__":
    unittest.main()

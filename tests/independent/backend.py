"""An application backend on the HTTP API. It records each request and its outcome."""
import datetime
import http.client
import itertools
import json
import random
import ssl
import threading
import time

from record import SECOND_US, UNDECIDED, Request, read_time_us

REQUEST_TIMEOUT_S = 2
# A node waits for the others before it answers.
EVENT_TIMEOUT_S = 10
DECISION_TIMEOUT_S = 60


class Backend:
    def __init__(self, namespace, control_ips, mesh_directory):
        self.namespace, self.control_ips = namespace, control_ips
        self.tls_context = ssl.create_default_context(cafile=mesh_directory / "ca.pem")
        self.headers = {"Authorization": "Bearer " + (mesh_directory / "api.token").read_text().strip()}
        self.connections = {}
        self.requests = []
        self.call_numbers = itertools.count()

    def send_request(self, ip, method, path, body=None, timeout_s=REQUEST_TIMEOUT_S):
        """Returns the status and the JSON body. A connection error or a timeout gives UNDECIDED."""
        key = threading.get_ident(), ip
        connection = self.connections.pop(key, None) or http.client.HTTPSConnection(
            ip, 7401, timeout=timeout_s, context=self.tls_context)
        try:
            with self.namespace.enter_namespace():
                connection.request(method, path, body and json.dumps(body), self.headers)
            response = connection.getresponse()
            reply = json.loads(response.read() or "null")
        except (OSError, http.client.HTTPException):
            connection.close()
            return UNDECIDED, None
        self.connections[key] = connection
        return response.status, reply

    def request_decision(self, method, call_id, body=None):
        """Repeats a request on random nodes until one decides it, or for DECISION_TIMEOUT_S."""
        deadline = time.monotonic() + DECISION_TIMEOUT_S
        while True:
            status, reply = self.send_request(random.choice(self.control_ips), method, f"/v1/calls/{call_id}", body)
            self.requests.append(Request(read_time_us(), call_id, method, status))
            if status != UNDECIDED or time.monotonic() > deadline:
                return status, reply
            time.sleep(0.05)

    def admit_call(self, call_id, regions, video_kbit_s=(), transport="sdk"):
        """Returns the two tickets or lists of ICE servers, or none if the call is not admitted."""
        participants = [{"id": f"p{index}", "region": region, "video_kbit_s": video_kbit_s, "transport": transport}
                        for index, region in enumerate(regions)]
        status, reply = self.request_decision("PUT", call_id, {"participants": participants})
        key = "ticket" if transport == "sdk" else "ice_servers"
        return [participant[key] for participant in reply["participants"]] if status in (200, 201) else []

    def churn_calls(self, regions, retained_share, stop_event):
        """Admits, reads and deletes calls without media. retained_share of them are not deleted."""
        while not stop_event.wait(0.05):
            call_id = f"churn-{next(self.call_numbers)}"
            is_admitted = self.admit_call(call_id, regions)
            self.request_decision("GET", call_id)
            if is_admitted and random.random() >= retained_share:
                self.request_decision("DELETE", call_id)
                self.request_decision("GET", call_id)

    def follow_events(self, record, stop_event):
        """Reads each page of the event stream from a random node."""
        query = ""
        while not stop_event.wait(0.05):
            status, page = self.send_request(random.choice(self.control_ips) if query else self.control_ips[0], "GET",
                                             f"/v1/events{query}", timeout_s=EVENT_TIMEOUT_S)
            if status != 200:
                continue
            query = f"?cursor={page['next_cursor']}"
            record.event_gap_count += page["has_gap"]
            for event in page["events"]:
                if event["type"] == "call_ended":
                    record.ended_call_ids.add(event["record"]["call_id"])
                elif event["degraded"]:
                    age_s = time.time() - datetime.datetime.fromisoformat(event["time"]).timestamp()
                    record.degradation_times[event["call_id"], event["participant"]].append(
                        read_time_us() - int(age_s * SECOND_US))

    def fetch_status(self, ip):
        status, reply = self.send_request(ip, "GET", "/v1/status")
        return reply if status == 200 else {}

    def fetch_problems(self):
        """Returns what `wovenline status` would report, according to each control node."""
        replies = {ip: self.send_request(ip, "GET", "/v1/mesh?details=false") for ip in self.control_ips}
        return [problem for ip, (status, reply) in replies.items()
                for problem in (reply["problems"] if status == 200 else [f"{ip} answered {status}"])]

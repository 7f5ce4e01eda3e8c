#!/usr/bin/python3
"""Holds a call of each WebRTC client through rolling restarts of all relays. Checks a capture of the clients' packets
against promise 1, and the events and call records against that capture. Exits with 1 if a check fails."""

import argparse
import json
import signal
import subprocess
import sys
import threading
import time
import urllib.parse
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from typing import Any

from browser_call import BENCH_DIRECTORY, TIMEOUT_S, enter_private_network, example, start_process
from client_capture import Delivery, check_delivery, read_traffic
from client_pairs import ClientPair, start_client_pair

CLIENTS = ["chromium", "firefox", "aiortc", "webrtcbin"]
PARTICIPANT_IDS = ["a", "b"]
RELAYS = ["a-0", "a-1", "b-0", "b-1"]
SCENARIO = """duration_s = 60
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 30, loss_percent = {loss_percent} }}]
"""
# Just above the default of drain_timeout_ms.
RESTART_DELAY_S = 10.5
# The runbook's wait between an ICE restart and the stop of the next relay.
STANDBY_DELAY_S = 10
# As in examples/turn/call.html.
STALL_TIMEOUT_S = 1.5
MIN_RECONNECT_INTERVAL_S = 5
# Promise 3.
MAX_STANDBY_GAP_S = 1
# The stall timeout and two attempts.
MAX_RECONNECT_GAP_S = 12
# A longer gap must have an event.
MAX_UNREPORTED_GAP_S = 1.5
# A status follows the losses of 5 s, and the peer's report of them.
STATUS_DELAY_S = 7
# The date of a failure is that of the relay's last report.
STATUS_LEAD_S = 1
# The error that a record may have, for each outage of the capture, and in packets without one.
GAP_TOLERANCE_S = 0.5
COUNT_TOLERANCE = 5
MIN_OUTAGE_S = 0.4
AUDIO_PACKETS_PER_SECOND = 50
RECORD_TIMEOUT_S = 20


class Call:
    """The application of both participants. It reconnects when audio stalls."""

    def __init__(self, call_id: str, pair: ClientPair, cluster: Any, regions: str) -> None:
        self.call_id, self.pair, self.cluster = call_id, pair, cluster
        self.participants_by_username: dict[str, str] = {}
        self.connect_times: list[float] = []
        self.needs_standby, self.is_ended = threading.Event(), threading.Event()
        self.end_time = 0.0
        send_request(cluster, "PUT", f"/v1/calls/{call_id}", {"participants": [
            {"id": participant_id, "region": region, "transport": "turn", "audio_kbit_s": 128, "video_kbit_s": [1000],
             "audio_payload_types": [pair.audio_payload_type]}
            for participant_id, region in zip(PARTICIPANT_IDS, regions)]})
        self.thread = threading.Thread(target=self.hold_call, daemon=True)
        self.thread.start()

    def connect_peers(self) -> None:
        participants = send_request(self.cluster, "GET", f"/v1/calls/{self.call_id}")["participants"]
        for participant in participants:
            for server in participant["ice_servers"]:
                self.participants_by_username[server["username"]] = f"{self.call_id}/{participant['id']}"
        self.connect_times.append(time.time())
        self.pair.connect_peers([participant["ice_servers"] for participant in participants])

    def hold_call(self) -> None:
        self.connect_peers()
        counts, packet_times = [0, 0], [time.time()] * 2
        while not self.is_ended.wait(0.1):
            now = time.time()
            for index, count in enumerate(self.pair.packet_counts):
                if count != counts[index]:
                    counts[index], packet_times[index] = count, now
            if ((now - min(packet_times) > STALL_TIMEOUT_S or self.needs_standby.is_set()) and
                    now - self.connect_times[-1] > MIN_RECONNECT_INTERVAL_S):
                self.needs_standby.clear()
                self.connect_peers()
        self.end_time = time.time()
        self.pair.close_peers()


def send_request(cluster: Any, method: str, path: str, body: Any = None) -> Any:
    return example.send_api_request(cluster["control_urls"][0], cluster["api_token"], method, path, body, timeout_s=10)


def restart_relay(program: Path, state_directory: Path, relay: str, action: str) -> None:
    event = f'events = [{{ at_s = 0, until_s = {RESTART_DELAY_S}, action = "{action}", target = "{relay}" }}]'
    subprocess.run([program, "inject", "--state-dir", state_directory, "-"], input=event, text=True, check=True,
                   capture_output=True)
    deadline = time.monotonic() + TIMEOUT_S
    while (status := subprocess.run([program, "status", "--state-dir", state_directory], capture_output=True,
                                    text=True)).returncode != 0:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{TIMEOUT_S} s after the restart of {relay}: {status.stdout}")
        time.sleep(0.5)


def read_events(cluster: Any, cursor: str) -> list[Any]:
    page = send_request(cluster, "GET", f"/v1/events?cursor={urllib.parse.quote(cursor)}")
    if page["has_gap"]:
        raise RuntimeError(f"the event stream has a gap after cursor {cursor}")
    return [*page["events"], *(read_events(cluster, page["next_cursor"]) if page["has_more"] else [])]


def run_calls(arguments: argparse.Namespace, directory: Path) -> Any:
    """Returns all that check_results needs besides the capture."""
    program, state_directory = arguments.build_directory.resolve() / "wovenline", directory / "mesh"
    (directory / "scenario.toml").write_text(SCENARIO.format(loss_percent=arguments.loss_percent))
    # The capture must have each datagram by itself.
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    # libnice sends UDP through the interface of its address, also to the lab's loopback addresses.
    for option in ["route_localnet", "accept_local"]:
        Path("/proc/sys/net/ipv4/conf/all", option).write_text("1")
    with ExitStack() as stack:
        cluster = stack.enter_context(example.start_mesh(program, directory / "scenario.toml", state_directory))
        pairs = {client: start_client_pair(client, directory, stack) for client in arguments.clients}
        capture = stack.enter_context(start_process(
            sys.executable, BENCH_DIRECTORY / "client_capture.py", cluster["regions"]["a"]["caller_ip"],
            directory / "capture", stdout=subprocess.PIPE, stderr=None))
        assert capture.stdout and capture.stdout.readline()
        cursor = send_request(cluster, "GET", "/v1/events")["next_cursor"]
        calls = [Call(client, pair, cluster, arguments.regions) for client, pair in pairs.items()]
        start_time, relays = time.time(), arguments.rounds * RELAYS
        for number, relay in enumerate(relays, 1):
            time.sleep(max(0, start_time + arguments.duration_s * (number - 0.5) / len(relays) - time.time()))
            print(f"{time.time() - start_time:.1f} s: {arguments.action} {relay}", flush=True)
            restart_relay(program, state_directory, relay, arguments.action)
            for call in calls:
                if call.pair.has_standby:
                    call.needs_standby.set()
            time.sleep(STANDBY_DELAY_S)
        time.sleep(max(0, start_time + arguments.duration_s - time.time()))
        for call in calls:
            call.is_ended.set()
            call.thread.join()
        time.sleep(2)
        for call in calls:
            send_request(cluster, "DELETE", f"/v1/calls/{call.call_id}")
        time.sleep(RECORD_TIMEOUT_S)
        capture.send_signal(signal.SIGINT)
        if capture.wait() != 0:
            raise RuntimeError("the capture is incomplete")
        return {"start_time": start_time, "events": read_events(cluster, cursor),
                "usernames": {name: key for call in calls for name, key in call.participants_by_username.items()},
                "calls": [{"id": call.call_id, "audio_payload_type": call.pair.audio_payload_type,
                           "has_standby": call.pair.has_standby, "connect_times": call.connect_times,
                           "has_ice_restart": call.pair.has_ice_restart, "is_drained": arguments.action == "drain",
                           "end_time": call.end_time} for call in calls]}


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def list_degradations(events: list[Any], call_id: str, participant_id: str) -> list[tuple[float, float, str]]:
    """Returns the start, end and reason of each."""
    statuses = sorted({(parse_time(event["time"]), event["degraded"], event.get("reason"))
                       for event in events if event["type"] == "status" and event["call_id"] == call_id and
                       event["participant"] == participant_id}, key=lambda status: status[0])
    end_times = [status[0] for status in statuses[1:]] + [float("inf")]
    return [(start, end, reason) for (start, is_degraded, reason), end in zip(statuses, end_times) if is_degraded]


def check_statuses(degradations: list[tuple[float, float, str]], received: Delivery, sent: Delivery, call: Any,
                   start_time: float) -> list[str]:
    # A call is also degraded until both have connected, and once either has hung up.
    outages = [(call["connect_times"][0], max(received.audio_times[0], sent.audio_times[0]) + 1 - STATUS_DELAY_S)]
    for delivery in received, sent:
        outages += delivery.list_gaps(MIN_OUTAGE_S) + [(time_s, time_s) for time_s in delivery.lost_audio_times]
    problems = []
    for start, end, reason in degradations:
        if end == float("inf") or start < call["end_time"] and not all(
                any(first - STATUS_LEAD_S <= time_s <= last + STATUS_DELAY_S for first, last in outages)
                for time_s in [start, min(end, call["end_time"])]):
            problems.append(f"false {reason} from {start - start_time:.1f} to {end - start_time:.1f} s")
    for first, last in received.list_gaps(MAX_UNREPORTED_GAP_S):
        if not any(start < last and end > first for start, end, _ in degradations):
            problems.append(f"no event for the gap from {first - start_time:.1f} to {last - start_time:.1f} s")
        for (_, end, _), (start, _, _) in zip(degradations, degradations[1:]):
            if first < end < start < last + MAX_UNREPORTED_GAP_S:
                problems.append(f"falsely healthy from {end - start_time:.1f} to {start - start_time:.1f} s")
    return problems


def list_session_spans(participant: Any) -> list[tuple[float, float]]:
    """Merges the sessions that a move joins."""
    spans: list[tuple[float, float]] = []
    has_moved = False
    for session in participant["sessions"]:
        start = parse_time(session["start_time"])
        end = start + session["duration_s"]
        spans.append((spans.pop()[0] if has_moved else start, end))
        has_moved = session["end"] == "moved"
    return spans


def check_completeness(participant: Any, received: Delivery, call: Any) -> list[str]:
    """Only a relay's stop before the client has moved may leave quality incomplete. A drained relay reports all that it
    has delivered, so the sessions then lack only the outage."""
    is_complete, problems = participant["quality"]["is_complete"], []
    end_times = [parse_time(session["start_time"]) + session["duration_s"] for session in participant["sessions"]
                 if session["end"] == "lost"]
    if end_times and is_complete:
        problems.append("quality is complete despite a lost session")
    if not call["is_drained"]:
        return problems
    if not end_times and not is_complete:
        problems.append("quality is incomplete without a lost session")
    outages = received.list_gaps(STALL_TIMEOUT_S)
    if not all(any(start - STATUS_LEAD_S <= time_s <= end for start, end in outages) for time_s in end_times):
        problems.append("a session is lost without an outage")
    # The audio layer also carries STUN and RTCP.
    on_time_count = participant["quality"]["layers"]["audio"]["on_time_packets"]
    if not len(received.audio_times) - COUNT_TOLERANCE <= on_time_count <= received.payload_count + COUNT_TOLERANCE:
        problems.append(f"the record has {on_time_count} packets on time, and the capture {len(received.audio_times)} "
                        f"of audio in {received.payload_count}")
    spans = list_session_spans(participant)
    uncovered_count = sum(not any(start - STATUS_LEAD_S <= time_s <= end + STATUS_LEAD_S for start, end in spans)
                          for time_s in received.audio_times)
    if uncovered_count > 0:
        problems.append(f"{uncovered_count} audio packets arrived outside all sessions")
    return problems


def check_record(record: Any, index: int, received: Delivery, call: Any) -> list[str]:
    """A record need not count the time between a relay's stop and the reconnection, but must then be incomplete. Nor
    does it count the set-up of new peer connections."""
    participant = record["participants"][index]
    quality, spans = participant["quality"], list_session_spans(participant)
    if quality is None:
        return ["no quality"]
    problems = check_completeness(participant, received, call)
    if call["is_drained"] and not (record["is_complete"] and (quality["is_complete"] or not call["has_standby"])):
        problems.append("the record is incomplete")
    gaps = received.list_gaps(0.1)
    outage_count = len(received.list_gaps(MIN_OUTAGE_S))
    counted_gaps = [(start, end) for start, end in gaps if any(first < start and end < last for first, last in spans)]
    audio = quality["layers"]["audio"]
    missed_count = audio["expected_packets"] - audio["on_time_packets"]
    min_count = sum(any(start < time_s < end for start, end in counted_gaps) for time_s in received.lost_audio_times)
    max_count = max(len(received.lost_audio_times), AUDIO_PACKETS_PER_SECOND * sum(end - start for start, end in gaps))
    tolerance = AUDIO_PACKETS_PER_SECOND * GAP_TOLERANCE_S * outage_count + COUNT_TOLERANCE
    if not min_count - tolerance <= missed_count <= max_count + tolerance:
        problems.append(f"the record has {missed_count} missed packets, and the capture {min_count} to {max_count:.0f}")
    close_times = [] if call["has_ice_restart"] else call["connect_times"]
    min_gap_s = max((min([end, *(time_s for time_s in close_times if time_s > start)]) - start
                     for start, end in counted_gaps), default=0)
    max_gap_s = max((end - start for start, end in gaps), default=0)
    if not min_gap_s - GAP_TOLERANCE_S <= quality["longest_audio_gap_ms"] / 1000 <= max_gap_s + GAP_TOLERANCE_S:
        problems.append(f"the record's longest gap is {quality['longest_audio_gap_ms']} ms, and the capture's "
                        f"{1000 * min_gap_s:.0f} to {1000 * max_gap_s:.0f} ms")
    if quality["video_freeze_count"] > 0 and outage_count == 0 and not received.lost_audio_times:
        problems.append(f"the record has a video freeze of {quality['video_freeze_ms']} ms without an outage")
    return problems


def check_participant(results: Any, call: Any, index: int, received: Delivery, sent: Delivery) -> list[str]:
    records = [event["record"] for event in results["events"] if event.get("record", {}).get("call_id") == call["id"]]
    if not records or not received.audio_times or not sent.audio_times:
        return ["no audio in a direction" if records else "no record"]
    participant, start_time = records[-1]["participants"][index], results["start_time"]
    degradations = list_degradations(results["events"], call["id"], participant["id"])
    gaps = received.list_gaps(0.15)
    print(f"{call['id']}/{participant['id']}: {received.payload_count} payloads, at most "
          f"{1000 * received.max_age_s:.0f} ms old; {received.repeated_check_count} repeated checks; "
          f"{len(received.lost_audio_times)} audio packets lost; {len(call['connect_times']) - 1} reconnections")
    print("  gaps:", ", ".join(f"{end - start:.2f} s at {start - start_time:.1f}" for start, end in gaps))
    print("  degraded:", ", ".join(f"{reason} {start - start_time:.1f} to {end - start_time:.1f}"
                                   for start, end, reason in degradations))
    print("  sessions:", ", ".join(f"{session['relay']} {session['end']} after {session['duration_s']:.1f} s"
                                   for session in participant["sessions"]))
    if quality := participant["quality"]:
        audio = quality["layers"]["audio"]
        print(f"  quality: {audio['expected_packets'] - audio['on_time_packets']} missed packets, longest gap "
              f"{quality['longest_audio_gap_ms']:.0f} ms, {quality['video_freeze_count']} freezes, is_complete "
              f"{quality['is_complete']}; the record's is_complete {records[-1]['is_complete']}")
    problems = [f"{count} {kind} payloads" for kind, count in received.violations.items()]
    max_gap_s = MAX_STANDBY_GAP_S if call["has_standby"] else MAX_RECONNECT_GAP_S
    problems += [f"a gap of {end - start:.2f} s" for start, end in gaps + [(received.audio_times[-1], call["end_time"])]
                 if end - start > max_gap_s]
    problems += check_statuses(degradations, received, sent, call, start_time)
    return problems + check_record(records[-1], index, received, call)


def check_results(directory: Path) -> bool:
    results = json.loads((directory / "results.json").read_text())
    traffic = read_traffic(directory / "capture", results["usernames"])
    problem_count = 0
    for call in results["calls"]:
        sides = [traffic[f"{call['id']}/{participant_id}"] for participant_id in PARTICIPANT_IDS]
        deliveries = [check_delivery(sides[1 - index], sides[index], call["audio_payload_type"]) for index in range(2)]
        for index in range(2):
            for problem in check_participant(results, call, index, deliveries[index], deliveries[1 - index]):
                print(f"  PROBLEM of {call['id']}/{PARTICIPANT_IDS[index]}: {problem}")
                problem_count += 1
    print(f"{problem_count} problems")
    return problem_count == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="if it has the results of a run, those are checked again")
    parser.add_argument("--duration-s", type=float, default=900, help="each restart of a relay takes at least 21 s")
    parser.add_argument("--rounds", type=int, default=2, help="the number of rolling restarts")
    parser.add_argument("--clients", nargs="+", choices=CLIENTS, default=CLIENTS)
    parser.add_argument("--action", choices=["drain", "kill"], default="drain", help="how each relay stops")
    parser.add_argument("--regions", choices=["ab", "aa"], default="ab", help="those of the two participants")
    parser.add_argument("--loss-percent", type=float, default=0, help="between the two regions")
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    if not (directory / "results.json").exists():
        enter_private_network()
        directory.mkdir(parents=True)
        (directory / "results.json").write_text(json.dumps(run_calls(arguments, directory)))
    return 0 if check_results(directory) else 1


if __name__ == "__main__":
    raise SystemExit(main())

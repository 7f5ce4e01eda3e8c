"""Checks a recording against the promises. It shares no code with the product's own checker."""
import bisect
import math
import struct
from collections import Counter, defaultdict

from recording import RECEIVED, SENT, STATUS, WAKE_UP

DEADLINE_S = 0.4
MAX_RELAY_COUNT = 6
MAX_GAP_S = 1
WINDOW_S = 5
STATUS_LIMIT_S = 1
# A flow counts from this long after both of its callers run.
START_GRACE_S = 1
# No promise bounds the recovery after a span without any path. This limit only detects a call that stays down.
RECOVERY_LIMIT_S = 5
MAX_INVERSION_PERCENT = 1
CONNECTED, DEGRADED, UNREACHABLE = 1, 2, 3


def select_records(caller, kind):
    return [record for record in caller["records"] if record.kind == kind]


def subtract_spans(span, holes):
    spans = [span]
    for hole_start, hole_end in holes:
        spans = [part for start, end in spans for part in ((start, min(end, hole_start)), (max(start, hole_end), end))
                 if part[0] < part[1]]
    return spans


def list_alarm_spans(caller):
    """Returns (start, end, status, reason) for each span in which the status was degraded or unreachable."""
    changes = select_records(caller, STATUS)
    ends = [record.time_s for record in changes[1:]] + [math.inf]
    return [(record.time_s, end_s, record.layer, record.size) for record, end_s in zip(changes, ends)
            if record.layer in (DEGRADED, UNREACHABLE)]


def find_alarm_time(caller, from_s):
    return min((max(start, from_s) for start, end, *_ in list_alarm_spans(caller) if end > from_s), default=math.inf)


class Flow:
    """What one caller process sent while one process of the other participant ran."""

    def __init__(self, call, group, sender, receiver, arrivals):
        self.call, self.group, self.sender, self.receiver = call, group, sender, receiver
        self.name = f"{call['name']} {sender['instance_id']}->{receiver['instance_id']}"
        self.join_s = max(sender["start_s"], receiver["start_s"])
        self.start_s = self.join_s + START_GRACE_S
        self.end_s = min(sender["end_s"], receiver["end_s"], call.get("delete_start_s", math.inf))
        if "killed_s" in sender or "killed_s" in receiver or "delete_start_s" in call:
            self.end_s -= DEADLINE_S
        self.pauses = sender["pauses"] + receiver["pauses"]
        self.send_times, self.on_time_sums, self.audio_arrivals = [[] for _ in range(4)], [[0] for _ in range(4)], []
        for record in select_records(sender, SENT):
            arrival_s = arrivals.get((receiver["instance_id"], record.packet_id), math.inf)
            is_on_time = arrival_s - record.time_s <= DEADLINE_S
            if is_on_time and record.layer == 0:
                self.audio_arrivals.append(arrival_s)
            if self.start_s <= record.time_s < self.end_s:
                self.send_times[record.layer].append(record.time_s)
                self.on_time_sums[record.layer].append(self.on_time_sums[record.layer][-1] + is_on_time)
        self.audio_arrivals.sort()

    def count_packets(self, layer, from_s=-math.inf, until_s=math.inf):
        """Returns the on-time and the offered count of the packets sent in the span."""
        first, last = (bisect.bisect_left(self.send_times[layer], time_s) for time_s in (from_s, until_s))
        return self.on_time_sums[layer][last] - self.on_time_sums[layer][first], last - first

    def get_percent(self, layer, from_s, until_s):
        on_time_count, offered_count = self.count_packets(layer, from_s, until_s)
        return 100 * on_time_count / offered_count if offered_count else None

    def list_windows(self, step_s):
        starts = (self.start_s + index * step_s
                  for index in range(math.floor((self.end_s - self.start_s - WINDOW_S) / step_s) + 1))
        return [(start, percent) for start in starts
                if (percent := self.get_percent(0, start, start + WINDOW_S)) is not None]

    def find_next_arrival(self, from_s):
        index = bisect.bisect_left(self.audio_arrivals, from_s)
        return self.audio_arrivals[index] if index < len(self.audio_arrivals) else math.inf


class Checker:
    def __init__(self, scenario, recording):
        self.scenario, self.recording = scenario, recording
        self.failures, self.values = defaultdict(list), Counter()
        self.callers = [caller for call in recording["calls"] for caller in call["callers"]]
        self.wake_ups = sorted((record.time_s, record.value / 1000) for caller in self.callers if not caller["pauses"]
                               for record in select_records(caller, WAKE_UP) if record.time_s > caller["start_s"] + 1)

    def add_failure(self, promise, time_s, text):
        """Adds the callers' worst scheduling lateness around time_s, which tells a machine stall from a fault."""
        first, last = (bisect.bisect_left(self.wake_ups, (time_s + offset_s,)) for offset_s in (-1, 2))
        lateness_ms = max((lateness_ms for _, lateness_ms in self.wake_ups[first:last]), default=0)
        self.failures[promise].append(f"t={time_s:.2f} {text} [lateness {lateness_ms:.0f} ms]")

    def update_max(self, name, value):
        self.values[name] = max(self.values.get(name, value), value)

    def update_min(self, name, value):
        self.values[name] = min(self.values.get(name, value), value)

    def check_packets(self):
        """Promises 1 and 2, and deletion. Returns each (receiver, packet ID)'s first arrival time."""
        sent = {record.packet_id: (call, caller, record) for call in self.recording["calls"]
                for caller in call["callers"] for record in select_records(caller, SENT)}
        arrivals, first_receivers = {}, {}
        for call in self.recording["calls"]:
            for caller in call["callers"]:
                if caller.get("exit_status"):
                    self.add_failure("caller_exit", caller["end_s"], f"{call['name']}: {caller['exit_status']}")
                for record in select_records(caller, RECEIVED):
                    self.values["received_packets"] += 1
                    name = f"{call['name']} packet {record.packet_id:x}"
                    sender_call, sender, original = sent.get(record.packet_id, (None, None, None))
                    if not original or (original.payload_hash, original.size, original.layer) != (
                            record.payload_hash, record.size, record.layer):
                        self.add_failure("corrupted", record.time_s, name)
                        continue
                    if sender_call is not call or sender["side"] == caller["side"]:
                        self.add_failure("cross_call", record.time_s, name)
                        continue
                    if record.packet_id in first_receivers:
                        self.add_failure("duplicate", record.time_s, name)
                    first_receivers[record.packet_id] = caller
                    arrivals.setdefault((caller["instance_id"], record.packet_id), record.time_s)
                    self.check_delivery(call, name, original, record)
        return arrivals

    def check_delivery(self, call, name, original, record):
        latency_s = record.time_s - original.time_s
        self.update_max("max_latency_ms", latency_s * 1000)
        if latency_s > DEADLINE_S:
            self.add_failure("late", record.time_s,
                             f"{name}: {latency_s * 1000:.1f} ms, of which {original.value} us in the send call")
        route = struct.unpack("<6H", record.route)[:record.value]
        self.update_max("max_relay_count", record.value)
        if not 1 <= record.value <= MAX_RELAY_COUNT or len(set(route)) != len(route):
            self.add_failure("route", record.time_s, f"{name}: {record.value} relays, {route}")
        if "delete_end_s" in call:
            carried_s = original.time_s - call["delete_end_s"]
            self.update_max("max_carried_after_delete_s", carried_s)
            if carried_s > self.scenario.deletion_limit_s:
                self.add_failure("deletion", record.time_s, f"{name}: sent {carried_s:.2f} s after DELETE")

    def check_gaps(self, flow):
        """Promise 3."""
        holes = [(start, min(flow.find_next_arrival(end), end + RECOVERY_LIMIT_S)) for start, end in flow.group.outages]
        holes += [(start, end + MAX_GAP_S) for start, end in flow.pauses]
        for start_s, end_s in subtract_spans((flow.start_s, flow.end_s), holes):
            times = [start_s, *(time_s for time_s in flow.audio_arrivals if start_s < time_s < end_s), end_s]
            for previous_s, next_s in zip(times, times[1:]):
                self.update_max("max_gap_ms", (next_s - previous_s) * 1000)
                if next_s - previous_s > MAX_GAP_S:
                    self.add_failure("gap", previous_s, f"{flow.name}: no audio for {next_s - previous_s:.2f} s")
        for _, end_s in flow.group.outages:
            self.update_max("max_recovery_s", flow.find_next_arrival(end_s) - end_s)
        self.update_max("max_first_audio_s", flow.find_next_arrival(flow.join_s) - flow.join_s)

    def check_starvation(self, flow):
        """Promise 5: both callers learn of every window under 98%, and of a total outage within 1 s."""
        for start_s, percent in flow.list_windows(0.5):
            for role, caller in (("receiver", flow.receiver), ("sender", flow.sender)):
                if percent < 98 and find_alarm_time(caller, start_s) > start_s + WINDOW_S + STATUS_LIMIT_S:
                    self.add_failure(f"silent_starvation_{role}", start_s, f"{flow.name}: {percent:.1f}% in 5 s")
        for previous_s, next_s in zip(flow.audio_arrivals, flow.audio_arrivals[1:] + [flow.end_s]):
            if next_s - previous_s < 0.5 or not flow.start_s < previous_s < flow.end_s or flow.pauses:
                continue
            for role, caller in (("receiver", flow.receiver), ("sender", flow.sender)):
                delay_s = find_alarm_time(caller, previous_s) - previous_s
                self.update_max("max_status_delay_s", delay_s)
                if delay_s > STATUS_LIMIT_S:
                    self.add_failure("status_delay", previous_s, f"{flow.name}: the {role} learned of a gap of "
                                     f"{next_s - previous_s:.2f} s after {delay_s:.2f} s")

    def check_false_alarms(self, flow, reverse_flow):
        """An alarm needs a window under 99% within 5 s, in either direction."""
        if flow.pauses:
            return
        bad_starts = [start for direction in (flow, reverse_flow) for start, percent in direction.list_windows(0.1)
                      if percent < 99]
        if abs(flow.sender["start_s"] - flow.receiver["start_s"]) > START_GRACE_S:
            # One caller was absent until join_s, so the window that ends then was not healthy.
            bad_starts.append(flow.join_s - WINDOW_S)
        for start_s, end_s, status, reason in list_alarm_spans(flow.receiver):
            # Loss in the second before the flow counts is not in its windows, and neither is loss after its end.
            from_s, until_s = max(start_s, flow.start_s + STATUS_LIMIT_S), min(end_s, flow.end_s)
            for time_s in (from_s, until_s) if from_s < until_s else ():
                if flow.end_s - flow.start_s > WINDOW_S and not any(
                        start - 5 <= time_s <= start + WINDOW_S + 5 for start in bad_starts):
                    self.add_failure("false_alarm", time_s, f"{flow.name}: status {status}, reason {reason}, "
                                     f"from {start_s:.2f} to {end_s:.2f} s")
                    break

    def check_shedding(self, flows):
        """Promise 4."""
        for from_s, until_s in self.scenario.audio_spans:
            for flow in (flow for flow in flows if flow.start_s < until_s and flow.end_s > from_s):
                percent = flow.get_percent(0, from_s, until_s) or 0
                self.update_min(f"min_flow_audio_percent_{from_s}_{until_s}", percent)
                if percent < 98:
                    self.add_failure("audio_98", from_s, f"{flow.name}: {percent:.1f}% until {until_s} s")
        for from_s, until_s, layer, min_percent in self.scenario.video_spans:
            on_time_count, offered_count = map(sum, zip(*(f.count_packets(layer, from_s, until_s) for f in flows)))
            percent = self.values[f"video{layer - 1}_percent_{from_s}_{until_s}"] = 100 * on_time_count / offered_count
            if percent < min_percent:
                self.add_failure("video_delivery", from_s, f"video{layer - 1}: {percent:.1f}% until {until_s} s")
        inversions = []
        for flow in flows:
            for second in range(math.ceil(flow.start_s), math.floor(flow.end_s)) if flow.group.video_kbit_s else ():
                shares = [flow.get_percent(layer, second, second + 1) for layer in range(4)]
                shares = [share for share in shares if share is not None]
                inversions.append(any(share > min(shares[:index]) + 25 for index, share in enumerate(shares) if index))
        percent = self.values["inversion_percent"] = 100 * sum(inversions) / max(len(inversions), 1)
        if self.scenario.checks_layer_order and percent > MAX_INVERSION_PERCENT:
            self.add_failure("layer_order", 0, f"{percent:.2f}% of flow-seconds are inverted")

    def check_history(self):
        """Promise 5: every reply must be possible in some order of the requests that respects real time."""
        histories = defaultdict(list)
        for operation in self.recording["history"]:
            histories[operation["call_id"]].append(operation)
            self.values[f"{operation['method']}_{operation['status']}"] += 1
        for call_id, operations in histories.items():
            self.check_call_history(call_id, operations)
        times = sorted(operation["end_s"] for operation in self.recording["history"] if operation["status"] == 201)
        self.values["max_admission_pause_s"] = max((b - a for a, b in zip(times, times[1:])), default=math.inf)

    def check_call_history(self, call_id, operations):
        def get_effect_end(operation):
            """A request without a decision may take effect at any later time."""
            return operation["end_s"] if operation["status"] in (200, 201, 204, 429) else math.inf

        puts = [op for op in operations if op["method"] == "PUT" and op["status"] != 429]
        deletes = [op for op in operations if op["method"] == "DELETE"]
        present = [op for op in operations if op["status"] in (200, 201)]
        absent = [op for op in operations if op["status"] in (204, 404)]
        for operation in operations:
            name = f"{operation['method']} {call_id} returned {operation['status']}"
            if operation["status"] in (404, 201) and any(
                    earlier["end_s"] < operation["start_s"] and not any(
                        delete["start_s"] < operation["end_s"] and get_effect_end(delete) > earlier["start_s"]
                        for delete in deletes) for earlier in present):
                self.add_failure("lost_admission", operation["end_s"], name)
            if operation["status"] == 200 and not any(
                    put["start_s"] < operation["end_s"] and put is not operation and not any(
                        get_effect_end(put) < earlier["start_s"] and earlier["end_s"] < operation["start_s"]
                        for earlier in absent) for put in puts):
                self.add_failure("resurrected_call", operation["end_s"], name)
            if operation["status"] not in (0, 200, 201, 204, 404, 429, 503) or (
                    operation["tickets"] and operation["participant_ids"] != [f"{call_id}.0", f"{call_id}.1"]):
                self.add_failure("wrong_reply", operation["end_s"], name)
            if operation["status"] == 429 and not self.scenario.checks_layer_order:
                self.add_failure("refused_without_overload", operation["end_s"], f"{name} {operation['error']}")
        if not deletes and len({tuple(operation["tickets"]) for operation in present}) > 1:
            self.values["calls_with_changed_tickets"] += 1
        if self.recording["has_final_reads"] and operations[-1]["status"] not in (200, 404):
            self.add_failure("control_unavailable", operations[-1]["end_s"], f"final GET {call_id} had no decision")

    def check_recording(self):
        arrivals, flows = self.check_packets(), []
        groups = {group.name: group for group in self.scenario.groups}
        for call in self.recording["calls"]:
            for first in (caller for caller in call["callers"] if caller["side"] == 0):
                for second in (caller for caller in call["callers"] if caller["side"] == 1):
                    pair = [Flow(call, groups[call["group"]], *ends, arrivals)
                            for ends in ((first, second), (second, first))]
                    for flow, reverse_flow in (pair, pair[::-1]) if pair[0].start_s < pair[0].end_s else ():
                        flows.append(flow)
                        self.check_gaps(flow)
                        self.check_starvation(flow)
                        self.check_false_alarms(flow, reverse_flow)
        self.check_shedding(flows)
        self.check_history()
        for name in self.recording["stopped_nodes"]:
            if not any(event.get("target") == name and "until_s" not in event for event in self.scenario.events):
                self.add_failure("node_down", self.scenario.duration_s, name)
        if not flows:
            self.add_failure("no_flow", 0, "no call was carried")
        self.flows = flows
        windows = [percent for flow in flows if not flow.group.outages and not flow.pauses
                   for _, percent in flow.list_windows(WINDOW_S)]
        lateness_ms = sorted(lateness_ms for _, lateness_ms in self.wake_ups) or [0]
        self.values.update(flows=len(flows), windows=len(windows), bad_windows=sum(share < 98 for share in windows),
                           lateness_p99_ms=lateness_ms[len(lateness_ms) * 99 // 100], lateness_max_ms=lateness_ms[-1],
                           stolen_percent=self.recording["stolen_percent"], idle_percent=self.recording["idle_percent"])
        return self

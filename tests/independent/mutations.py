"""Shows that the checker can fail: each mutation of a real recording must add the failure that it is listed with."""
import copy
import dataclasses
import struct

from checker import CONNECTED, DEGRADED, Checker, select_records
from recording import RECEIVED, SENT, STATUS, Record


def get_receiver(recording, call_index=0):
    return recording["calls"][call_index]["callers"][0]


def replace_packet(recording, modify):
    records = get_receiver(recording)["records"]
    index = records.index(select_records(get_receiver(recording), RECEIVED)[-1])
    records[index:index + 1] = modify(records[index])


def remove_records(recording, predicate):
    for call in recording["calls"]:
        for caller in call["callers"]:
            caller["records"] = [record for record in caller["records"] if not predicate(record)]


def delay_statuses(recording):
    for caller in recording["calls"][0]["callers"]:
        caller["records"] = [record._replace(time_s=record.time_s + 2) if record.kind == STATUS else record
                             for record in caller["records"]]


def add_false_alarm(recording):
    """Replaces the first call's losses with deliveries, and adds an alarm."""
    callers = recording["calls"][0]["callers"]
    for receiver, sender in (callers, callers[::-1]):
        receiver["records"] = [record for record in receiver["records"] if record.kind not in (RECEIVED, STATUS)]
        receiver["records"] += [record._replace(kind=RECEIVED, value=1) for record in sender["records"]
                                if record.kind == SENT]
        receiver["records"] += [Record(5, 0, 0, 0, STATUS, DEGRADED, 1, b""),
                                Record(6, 0, 0, 0, STATUS, CONNECTED, 0, b"")]


def replace_final_read(recording, old_status, new_status):
    next(operation for operation in reversed(recording["history"])
         if operation["status"] == old_status).update(status=new_status, tickets=None)


MUTATIONS = [
    ("duplicate", lambda r: replace_packet(r, lambda packet: [packet, packet])),
    ("corrupted", lambda r: replace_packet(r, lambda packet: [packet._replace(payload_hash=packet.payload_hash ^ 1)])),
    ("cross_call", lambda r: replace_packet(r, lambda _: select_records(get_receiver(r, 1), RECEIVED)[:1])),
    ("late", lambda r: replace_packet(r, lambda packet: [packet._replace(time_s=packet.time_s + 0.4)])),
    ("route", lambda r: replace_packet(r, lambda packet: [packet._replace(value=7)])),
    ("route", lambda r: replace_packet(
        r, lambda packet: [packet._replace(value=3, route=struct.pack("<6H", 1, 2, 1, 0, 0, 0))])),
    ("gap", lambda r: remove_records(r, lambda record: record.kind == RECEIVED and 3 < record.time_s < 4.01)),
    ("layer_order", lambda r: remove_records(r, lambda record: record.kind == RECEIVED and record.layer == 0)),
    ("silent_starvation_receiver", lambda r: remove_records(r, lambda record: record.kind == STATUS)),
    ("silent_starvation_sender", lambda r: remove_records(r, lambda record: record.kind == STATUS)),
    ("status_delay", lambda r: (remove_records(r, lambda record: record.kind == STATUS and record.time_s < 9),
                                delay_statuses(r))),
    ("false_alarm", add_false_alarm),
    ("deletion", lambda r: r["calls"][0].update(delete_end_s=5)),
    ("lost_admission", lambda r: replace_final_read(r, 200, 404)),
    ("resurrected_call", lambda r: replace_final_read(r, 404, 200)),
]


def list_undetected_mutations(scenario, recording):
    """The recording is of scenarios.BROKEN_SCENARIO, which must itself fail audio_98 and gap."""
    baseline = Checker(scenario, recording).check_recording().failures
    undetected = [promise for promise in ("audio_98", "gap") if not baseline[promise]]
    for promise, mutate in MUTATIONS:
        mutated = copy.deepcopy(recording)
        mutate(mutated)
        checker = Checker(dataclasses.replace(scenario, checks_layer_order=promise == "layer_order"), mutated)
        if len(checker.check_recording().failures[promise]) <= len(baseline[promise]):
            undetected.append(promise)
    return undetected

"""Shows that every check passes a faultless record, and fails once the record has the fault that it looks for."""
import dataclasses
import unittest

import checks
from checks import Span
from record import LAYER_COUNT, ROUTE_FORMAT, SECOND_US, Caller, MessageEvent, Record, Request, Statistics, Status

PACKET_INTERVAL_US = 20_000
PACKET_COUNT = 600
SPAN = Span(1, 11)
# The first window of SPAN holds the sequence numbers 50 to 299.
SIX_PACKETS = range(100, 106)


def make_reception(sender_id=0, layer=0, sequence=100, digest=7, age_us=50_000, receiver_id=None, route=(1, 2)):
    return (sender_id, layer, sequence, digest, sequence * PACKET_INTERVAL_US + age_us,
            sender_id ^ 1 if receiver_id is None else receiver_id, ROUTE_FORMAT.pack(*route, *[0] * (7 - len(route))))


def make_record(lost_sequences=(), lost_layer=0, extra_reception=None, requests=(), statuses=None, **statistics):
    """Returns a record of two calls. The losses and the final statistics apply to caller 0."""
    record = Record(callers={caller_id: Caller(caller_id, "main") for caller_id in range(4)})
    packets = [(sender_id, layer, sequence) for sender_id in record.callers for layer in range(LAYER_COUNT)
               for sequence in range(PACKET_COUNT)]
    record.add_sends((*packet, 7, packet[2] * PACKET_INTERVAL_US) for packet in packets)
    lost_packets = {(0, lost_layer, sequence) for sequence in lost_sequences}
    record.add_receptions(make_reception(*packet) for packet in packets if packet not in lost_packets)
    record.add_receptions([] if extra_reception is None else [make_reception(**extra_reception)])
    for caller in record.callers.values():
        final_sample = Statistics(10 * SECOND_US, caller.received_audio_count, 0, 0, 0, 0)
        caller.statistics = [Statistics(0, 0, 0, 0, 0, 0), final_sample._replace(**({} if caller.id else statistics))]
        caller.statuses = [Status(time_s * SECOND_US, name, "") for time_s, name in (statuses or {}).get(caller.id, [])]
    record.requests = [Request(2 * SECOND_US, "media-0", method, status) for method, status in requests]
    return record


def make_message_record(received_ids=(1, 2, 3), results=((1, 0), (2, 0), (3, 0)), receiver_instance=1):
    """Caller 0 sends three messages, whose digests equal their IDs. results has pairs of an ID and an outcome."""
    record = Record(callers={caller_id: Caller(caller_id, "main") for caller_id in range(2)})
    record.callers[0].message_events = [*(MessageEvent("sent", 1, number, number) for number in (1, 2, 3)),
                                        *(MessageEvent("result", 1, *result) for result in results)]
    record.callers[1].message_events = [MessageEvent("received", receiver_instance, 0, digest)
                                        for digest in received_ids]
    return record


# The arguments of make_message_record for each kind of breach.
MESSAGE_FAULTS = [
    *(dict(received_ids=ids) for ids in ((1, 3, 2), (1, 2, 3, 3), (1, 2, 3, 4), (1, 2))),
    *(dict(results=results) for results in (((1, 0), (3, 0), (2, 0)), ((1, 0), (2, 0)), ((1, 0), (2, 0), (3, 2)))),
    dict(results=((1, 0), (2, 0), (3, 1)), receiver_instance=2),
    dict(received_ids=(1, 3), results=((1, 0), (2, 2), (3, 0)), receiver_instance=2)]
DEGRADED = [(3, "degraded"), (8, "connected")]
# Each case has a check, its further arguments, and make_record's arguments for a record that passes and one that fails.
RECORD_CASES = [
    (checks.check_deliveries, (), {}, dict(extra_reception={})),
    (checks.check_deliveries, (), {}, dict(lost_sequences=[100], extra_reception=dict(digest=8))),
    (checks.check_deliveries, (), {}, dict(extra_reception=dict(sender_id=9, receiver_id=1))),
    (checks.check_deliveries, (), {}, dict(lost_sequences=[100], extra_reception=dict(receiver_id=3))),
    (checks.check_deliveries, (), {}, dict(lost_sequences=[100], extra_reception=dict(receiver_id=0))),
    (checks.check_deliveries, (), *(dict(lost_sequences=[100], extra_reception=dict(age_us=age_us))
                                    for age_us in (400_000, 400_001))),
    (checks.check_routes, (), *(dict(extra_reception=dict(route=range(1, end))) for end in (7, 8))),
    (checks.check_routes, (), {}, dict(extra_reception=dict(route=(1, 3, 1, 2)))),
    (checks.check_gaps, (SPAN,), dict(lost_sequences=range(100, 149)), dict(lost_sequences=range(100, 150))),
    (checks.check_gaps, (SPAN,), {}, dict(lost_sequences=range(480, PACKET_COUNT))),
    (checks.check_audio, (SPAN,), dict(lost_sequences=range(100, 110)), dict(lost_sequences=range(100, 111))),
    (checks.check_layer_order, (SPAN,), *(dict(lost_sequences=range(200), lost_layer=layer) for layer in (3, 2))),
    (checks.check_video, (SPAN, 0, 90), *(dict(lost_sequences=range(300), lost_layer=layer) for layer in (2, 1))),
    (checks.check_whole_calls, (SPAN, 51), {}, dict(lost_sequences=range(100, 111))),
    (checks.check_failovers, (SPAN,), {}, dict(failover_count=1)),
    (checks.check_transport, (SPAN, False), {}, dict(uses_tls=1)),
    *((checks.check_starvation_is_reported, (), dict(lost_sequences=SIX_PACKETS, statuses={0: DEGRADED, 1: DEGRADED}),
       dict(lost_sequences=SIX_PACKETS, statuses=statuses))
      for statuses in ({0: DEGRADED}, {1: DEGRADED}, {0: DEGRADED, 1: [(7.1, "degraded")]})),
    (checks.check_false_alarms, (), dict(lost_sequences=SIX_PACKETS, statuses={1: DEGRADED}),
     dict(lost_sequences=SIX_PACKETS, statuses={2: DEGRADED})),
    (checks.check_statistics, (), {}, dict(delivered_audio_count=PACKET_COUNT + 1)),
    (checks.check_client_timing, (), dict(delayed_send_count=24), dict(delayed_send_count=25)),
    (checks.check_no_refusal, (), dict(requests=[("PUT", 503), ("PUT", 200)]), dict(requests=[("PUT", 429)])),
    (checks.check_admission_progress, (SPAN,), dict(requests=[("PUT", 201)]), dict(requests=[("PUT", 503)])),
    *((checks.check_ledger, (), dict(requests=[*history, (method, valid)]), dict(requests=[*history, (method, wrong)]))
      for history, method, valid, wrong in (
          ([("PUT", 201)], "GET", 200, 404), ([("PUT", 503), ("PUT", 200)], "GET", 200, 404),
          ([("PUT", 201)], "PUT", 200, 201), ([("PUT", 429)], "GET", 404, 200),
          ([("PUT", 201), ("DELETE", 204)], "GET", 404, 200), ([], "PUT", 503, 500))),
]


class ChecksTest(unittest.TestCase):
    def list_cases(self):
        """Yields a check, arguments that it must pass, and arguments that it must fail."""
        for check, arguments, passing, failing in RECORD_CASES:
            yield check, (make_record(**passing), *arguments), (make_record(**failing), *arguments)
        record, wrong_report, without_deliveries = make_record(), make_record(), make_record()
        wrong_report.reported_audio_counts[1] = 1
        yield checks.check_statistics, (record,), (wrong_report,)
        for caller in without_deliveries.callers.values():
            for stream in caller.streams:
                stream.delivery_times = [0] * PACKET_COUNT
        yield checks.check_no_delivery, (without_deliveries, SPAN), (record, SPAN)
        yield checks.check_node_health, (record,), (Record(unexpected_exits=["a-0"]),)
        yield checks.check_node_health, (record,), (Record(final_problems=["a-0 is down"]),)
        lossy = Record(final_problems=["The link from b to a loses 15%"], link_loss_percents={"ab": 15})
        for percents in {"ab": 0}, {"ac": 15}:
            yield checks.check_node_health, (lossy,), (dataclasses.replace(lossy, link_loss_percents=percents),)
        yield checks.check_loss_is_reported, *((record, lossy.final_problems, pairs) for pairs in (["ab"], ["ac"]))
        clock_problems = ["Relay a-0 has a wall clock that its neighbours or its trunks' delays contradict"]
        reported = Record(false_clock_relays=("a-0",), final_problems=clock_problems)
        for changes in ({"final_problems": []}, {"false_clock_relays": ()},
                        {"final_problems": clock_problems + ["a-0 is down"]}):
            yield checks.check_node_health, (reported,), (dataclasses.replace(reported, **changes),)
        statuses = {0: [(0, "connected"), *DEGRADED]}
        complete, *incomplete = (make_record(requests=[("DELETE", 204)], statuses=statuses) for _ in range(3))
        complete.ended_call_ids = incomplete[0].ended_call_ids = {"media-0"}
        complete.degradation_times = incomplete[1].degradation_times = {("media-0", "p0"): [3 * SECOND_US]}
        for failing in *incomplete, dataclasses.replace(complete, event_gap_count=1), Record():
            yield checks.check_events, (complete, SPAN), (failing, SPAN)
        after_restart = make_message_record((1,), ((1, 0), (2, 2), (3, 1)), receiver_instance=2)
        for fault in MESSAGE_FAULTS:
            for passing in make_message_record(), after_restart:
                yield checks.check_messages, (passing,), (make_message_record(**fault),)
        yield checks.check_queue_drops, (record, 90, 10), (record, 89, 11)
        yield checks.check_tcp_progress, (record, [5, 900]), (record, [0, 900])
        yield checks.check_admission_limit, (record, 400, 400), (record, 402, 400)

    def test_every_check_can_fail(self):
        covered_names = set()
        for index, (check, passing_arguments, failing_arguments) in enumerate(self.list_cases()):
            covered_names.add(check.__name__)
            with self.subTest(check=check.__name__, index=index):
                self.assertEqual(check(*passing_arguments).breaches, [])
                self.assertNotEqual(check(*failing_arguments).breaches, [])
        self.assertEqual(covered_names, {name for name in dir(checks) if name.startswith("check_")})


if __name__ == "__main__":
    unittest.main()

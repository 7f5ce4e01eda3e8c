"""Checks of a Record against the promises. Each returns a Result. README.md says which promise each one covers."""
import collections
import itertools

from record import AUDIO, DEADLINE_US, LAYER_COUNT, SECOND_US, UNDECIDED

MIN_AUDIO_PERCENT = 98
MESSAGE_DELIVERED, MESSAGE_NOT_DELIVERED, MESSAGE_UNKNOWN = range(3)

# breaches is a list of descriptions, and is empty if the check passes.
Result = collections.namedtuple("Result", "measurement breaches")
# The flows of the groups whose names start with one of group_prefixes, between two times of the scenario.
Span = collections.namedtuple("Span", "from_s until_s group_prefixes", defaults=[""])
WHOLE_RUN = Span(-3600, 3600)


class Flow(collections.namedtuple("Flow", "sender receiver start_us end_us")):
    def count_packets(self, layer):
        return self.sender.streams[layer].count_packets(self.start_us, self.end_us)


def select_flows(record, span):
    """A flow counts from 1 s after both callers have started until its last packet."""
    flows = []
    for sender in record.callers.values():
        receiver = record.get_peer(sender)
        send_times, peer_send_times = (caller.streams[AUDIO].send_times for caller in (sender, receiver))
        start_us = max(record.convert_to_us(span.from_s), max(send_times[0], peer_send_times[0]) + SECOND_US)
        end_us = min(record.convert_to_us(span.until_s), send_times[-1])
        if sender.group.startswith(span.group_prefixes) and start_us < end_us:
            flows.append(Flow(sender, receiver, start_us, end_us))
    if not flows:
        raise ValueError(f"{span} selects no flow")
    return flows


def compute_on_time_percent(flows, layer=AUDIO):
    """Returns 0 for a layer that was not offered."""
    delivered_count, offered_count = map(sum, zip(*(flow.count_packets(layer) for flow in flows)))
    return 100 * delivered_count / max(offered_count, 1)


def split_into_windows(flows, window_us=5 * SECOND_US):
    return [flow._replace(start_us=start_us, end_us=start_us + window_us)
            for flow in flows for start_us in range(flow.start_us, flow.end_us - window_us + 1, window_us)]


def list_current_samples(samples, start_us, end_us):
    """Returns the samples of an interval, preceded by the last one before it."""
    earlier_samples = [sample for sample in samples if sample.time_us <= start_us]
    return earlier_samples[-1:] + [sample for sample in samples if start_us < sample.time_us <= end_us]


def check_deliveries(record):
    counts = {kind: len(record.invalid_deliveries[kind]) for kind in ("duplicate", "corrupted", "cross_call", "late")}
    packet_count = sum(len(stream.delivery_times) - stream.delivery_times.count(0)
                       for caller in record.callers.values() for stream in caller.streams)
    return Result(f"{packet_count} valid, {counts}",
                  [f"{kind}: {text}" for kind, texts in record.invalid_deliveries.items() for text in texts])


def check_routes(record):
    return Result(f"{len(record.routes)} routes of up to {max(map(len, record.routes), default=0)} relays",
                  [str(route) for route in record.routes if not 1 <= len(route) <= 6 or len(set(route)) < len(route)])


def check_no_delivery(record, span):
    counts = {flow.sender: sum(flow.count_packets(layer)[0] for layer in range(LAYER_COUNT))
              for flow in select_flows(record, span)}
    return Result(f"{sum(counts.values())} packets",
                  [f"{count} from {sender}" for sender, count in counts.items() if count])


def check_gaps(record, span):
    gaps = []
    for flow in select_flows(record, span):
        times = sorted(time_us for time_us in flow.sender.streams[AUDIO].delivery_times
                       if flow.start_us < time_us < flow.end_us)
        gaps.append(max((later - earlier, earlier, str(flow.sender))
                        for earlier, later in itertools.pairwise([flow.start_us, *times, flow.end_us])))
    return Result(f"longest {max(gaps)[0] // 1000} ms",
                  [f"{gap_us // 1000} ms from {sender} at {record.format_time(start_us)}"
                   for gap_us, start_us, sender in sorted(gaps, reverse=True) if gap_us > SECOND_US])


def check_audio(record, span):
    flows = select_flows(record, span)
    shares = sorted((compute_on_time_percent([flow]), str(flow.sender)) for flow in flows)
    return Result(f"{compute_on_time_percent(flows):.3f}% on time, worst of {len(flows)} flows {shares[0][0]:.1f}%",
                  [f"{percent:.1f}% from {sender}" for percent, sender in shares if percent < MIN_AUDIO_PERCENT])


def check_layer_order(record, span):
    """No layer of a flow may be on time over 10 percentage points more often than a lower one."""
    flows = [flow for flow in select_flows(record, span) if flow.count_packets(AUDIO + 1)[1]]
    breaches = []
    for flow in flows:
        shares = [round(compute_on_time_percent([flow], layer)) for layer in range(LAYER_COUNT)]
        if any(higher > lower + 10 for lower, higher in itertools.combinations(shares, 2)):
            breaches.append(f"{shares}% from {flow.sender}")
    return Result(f"layers {[round(compute_on_time_percent(flows, layer)) for layer in range(LAYER_COUNT)]}%", breaches)


def check_video(record, span, video_layer, min_percent):
    percent = compute_on_time_percent(select_flows(record, span), AUDIO + 1 + video_layer)
    return Result(f"video{video_layer} {percent:.1f}% on time", [f"under {min_percent}%"] * (percent < min_percent))


def check_whole_calls(record, span, min_percent):
    flows = select_flows(record, span)
    damaged_calls = {flow.sender.id // 2 for flow in flows if compute_on_time_percent([flow]) < MIN_AUDIO_PERCENT}
    percent = 100 - 200 * len(damaged_calls) / len(flows)
    return Result(f"{percent:.1f}% of calls whole, audio {compute_on_time_percent(flows):.1f}% on time",
                  [f"under {min_percent}%"] * (percent < min_percent))


def check_failovers(record, span):
    """Load may move gradually under congestion, so up to 5% of the callers may change their relay."""
    flows = select_flows(record, span)
    moved_callers = [str(flow.sender) for flow in flows if len({
        sample.failover_count for sample in list_current_samples(flow.sender.statistics, flow.start_us, flow.end_us)
    }) > 1]
    return Result(f"{len(moved_callers)} of {len(flows)} callers failed over",
                  moved_callers if len(moved_callers) > 0.05 * len(flows) else [])


def check_transport(record, span, expects_tls):
    """Applies to the first participant of each call, whose UDP a scenario can block."""
    flows = [flow for flow in select_flows(record, span) if flow.sender.id % 2 == 0]
    return Result(f"{len(flows)} callers expected on {'TLS' if expects_tls else 'UDP'}", [
        str(flow.sender) for flow in flows
        if any(sample.uses_tls != expects_tls
               for sample in list_current_samples(flow.sender.statistics, flow.start_us, flow.end_us))])


def check_queue_drops(_, sent_count, dropped_count):
    """Senders that obey one rate per bottleneck lose at most 10% of their packets in its queue."""
    percent = 100 * dropped_count / (sent_count + dropped_count)
    return Result(f"{percent:.1f}% of {sent_count + dropped_count} packets", ["over 10%"] * (percent > 10))


def check_tcp_progress(_, rates_kbit_s):
    return Result(f"{len(rates_kbit_s)} transfers at {min(rates_kbit_s):.0f} to {max(rates_kbit_s):.0f} kbit/s",
                  ["a transfer delivered nothing"] * (min(rates_kbit_s) == 0))


def check_starvation_is_reported(record):
    """Both callers must be degraded or unreachable between a bad window's start and 1 s after its end."""
    windows = split_into_windows(flow for flow in select_flows(record, WHOLE_RUN) if not flow.sender.uses_turn)
    bad_windows = [window for window in windows if compute_on_time_percent([window]) < MIN_AUDIO_PERCENT]
    breaches = [
        f"{role} {caller} at {record.format_time(window.start_us)}, {compute_on_time_percent([window]):.1f}% on time"
        for window in bad_windows for role, caller in (("receiver", window.receiver), ("sender", window.sender))
        if not any(status.name in ("degraded", "unreachable")
                   for status in list_current_samples(caller.statuses, window.start_us, window.end_us + SECOND_US))]
    return Result(f"{len(bad_windows)} bad windows of {len(windows)}", breaches)


def check_false_alarms(record):
    """A caller may become degraded only if its call missed audio between 7 s earlier and 1 s later."""
    alarms = [(flow, status) for flow in select_flows(record, WHOLE_RUN) for status in flow.sender.statuses
              if status.name == "degraded" and flow.start_us < status.time_us < flow.end_us]
    breaches = []
    for flow, status in alarms:
        interval = status.time_us - 7 * SECOND_US, status.time_us + SECOND_US
        both_flows = [Flow(flow.sender, flow.receiver, *interval), Flow(flow.receiver, flow.sender, *interval)]
        if compute_on_time_percent(both_flows) == 100:
            breaches.append(f"{flow.sender} {status.reason} at {record.format_time(status.time_us)}")
    return Result(f"{len(alarms)} changes to degraded", breaches)


def check_statistics(record):
    """The counts of the SDK and of the quality records must equal the deliveries."""
    breaches = []
    for caller in record.list_sdk_callers():
        counts = {"SDK": caller.statistics[-1].delivered_audio_count,
                  "quality record": record.reported_audio_counts.get(caller.id, caller.received_audio_count)}
        breaches += [f"{source} of {caller}: {count}, received {caller.received_audio_count}"
                     for source, count in counts.items() if count != caller.received_audio_count]
    return Result(f"{len(record.callers)} callers, {len(record.reported_audio_counts)} quality records", breaches)


def list_message_breaches(sender, receiver):
    sends, results, receptions = ([event for event in caller.message_events if event.kind == kind]
                                  for caller, kind in ((sender, "sent"), (sender, "result"), (receiver, "received")))
    # The key of a message is its sender's instance and its ID.
    keys = {event.value: (event.instance_number, event.message_id) for event in sends}
    received_keys, last_ids = set(), {}
    for event in receptions:
        if (key := keys.get(event.value)) is None or key in received_keys:
            yield f"{key} is a duplicate" if key else "a message is corrupted"
            continue
        received_keys.add(key)
        instances = key[0], event.instance_number
        if last_ids.get(instances, key[1] - 1) != key[1] - 1:
            yield f"{key} follows the ID {last_ids[instances]}"
        last_ids[instances] = key[1]
    has_restart = any(event.instance_number > 1 for event in sender.message_events + receiver.message_events)
    result_counts = collections.Counter()
    for event in results:
        key = event.instance_number, event.message_id
        result_counts[event.instance_number] += 1
        if event.message_id != result_counts[event.instance_number]:
            yield f"the result of {key} is out of order"
        if event.value == (MESSAGE_NOT_DELIVERED if key in received_keys else MESSAGE_DELIVERED):
            yield f"the outcome {event.value} of {key} is false"
        elif event.value != MESSAGE_DELIVERED and not has_restart:
            yield f"{key} has the outcome {event.value} without a restart"
    if sends and result_counts[sends[-1].instance_number] < sends[-1].message_id:
        yield f"{keys[sends[-1].value]} has no result"


def check_messages(record):
    """Messages arrive once, in order and without a gap between two instances, and each has a true result."""
    callers = record.callers.values()
    counts = collections.Counter(event.value for caller in callers for event in caller.message_events
                                 if event.kind == "result")
    breaches = [f"from {caller}: {text}"
                for caller in callers for text in list_message_breaches(caller, record.get_peer(caller))]
    breaches += ["no message was delivered"] * (counts[MESSAGE_DELIVERED] == 0)
    return Result(f"{counts[MESSAGE_DELIVERED]} delivered, {counts[MESSAGE_NOT_DELIVERED]} not delivered,"
                  f" {counts[MESSAGE_UNKNOWN]} unknown", breaches)


def check_ledger(record):
    """The requests of one call are sequential. An undecided one may take effect at any later time."""
    # By method and status: the values of "the call exists" that permit the reply, and the value afterwards.
    transitions = {("PUT", 201): ({False}, True), ("PUT", 200): ({True}, True), ("PUT", 429): ({False}, False),
                   ("GET", 200): ({True}, True), ("GET", 404): ({False}, False),
                   ("DELETE", 204): ({False, True}, False)}
    exists, undecided_states, breaches = collections.defaultdict(bool), collections.defaultdict(set), []
    for time_us, call_id, method, status in record.requests:
        if status == UNDECIDED:
            if method != "GET":
                undecided_states[call_id].add(method == "PUT")
            continue
        possible_states = {exists[call_id]} | undecided_states[call_id]
        required_states, exists[call_id] = transitions.get((method, status), (set(), exists[call_id]))
        if not required_states & possible_states:
            breaches.append(f"{method} {call_id} gave {status} at {record.format_time(time_us)}")
    undecided_count = sum(request.status == UNDECIDED for request in record.requests)
    return Result(f"{len(exists)} calls, {len(record.requests)} requests, {undecided_count} undecided", breaches)


def check_events(record, span):
    """The stream has no gap, each deletion of span, and each degradation of span that lasts for 2 s."""
    times = range(record.convert_to_us(span.from_s), record.convert_to_us(span.until_s))
    deletions = [request for request in record.requests if request.status == 204 and request.time_us in times]
    breaches = [f"{request.call_id}, deleted at {record.format_time(request.time_us)}"
                for request in deletions if request.call_id not in record.ended_call_ids]
    degradations = [(caller, first.time_us) for caller in record.callers.values()
                    for previous, first, last in zip(caller.statuses, caller.statuses[1:], caller.statuses[2:])
                    if (previous.name, first.name) == ("connected", "degraded") and first.time_us in times
                    and min(first.time_us - previous.time_us, last.time_us - first.time_us) >= 2 * SECOND_US]
    breaches += [f"{caller}, degraded at {record.format_time(start_us)}" for caller, start_us in degradations
                 if not any(abs(time_us - start_us) < 2 * SECOND_US
                            for time_us in record.degradation_times[f"media-{caller.id // 2}", f"p{caller.id % 2}"])]
    breaches += ["span has no deletion or no degradation to check"] * (not deletions or not degradations)
    return Result(f"{len(deletions)} deletions, {len(degradations)} degradations",
                  ["a page has a gap"] * record.event_gap_count + breaches)


def check_no_refusal(record):
    """Every call with media is within the rated load."""
    statuses = {request.call_id: request.status for request in record.requests
                if request.method == "PUT" and request.call_id.startswith("media-")}
    return Result(f"{len(statuses)} calls",
                  [f"{call_id} got {status}" for call_id, status in statuses.items() if status not in (200, 201)])


def check_admission_limit(_, caller_count, capacity_callers):
    return Result(f"{caller_count} callers admitted, capacity {capacity_callers}",
                  ["over capacity"] * (caller_count > capacity_callers))


def check_admission_progress(record, span):
    start_us, end_us = record.convert_to_us(span.from_s), record.convert_to_us(span.until_s)
    # A reply that was in flight at the start of the span proves nothing.
    times = [request.time_us for request in record.requests
             if request.status == 201 and start_us + DEADLINE_US < request.time_us < end_us]
    if not times:
        return Result("0 admissions", ["no call was admitted"])
    return Result(f"{len(times)} admissions, the first after {(min(times) - start_us) // 1000} ms", [])


def omit_permitted_link_problems(record, problems):
    """Omits the loss of each link that still loses 10% or more."""
    link_prefixes = [f"The link from {source} to {target} loses " for pair, percent in record.link_loss_percents.items()
                     if percent >= 10 for source, target in (pair, pair[::-1])]
    return [problem for problem in problems if not problem.startswith(tuple(link_prefixes))]


def check_node_health(record):
    """No process may exit by itself. At the end, the mesh must report each false wall clock. Its only other
    problem may be the loss of a link that still loses 10% or more."""
    prefixes = {name: f"Relay {name} has a wall clock that its neighbours"
                for name in record.false_clock_relays + record.outvoted_clock_relays}
    breaches = [problem for problem in omit_permitted_link_problems(record, record.final_problems)
                if not problem.startswith(tuple(prefixes.values()))]
    breaches += [f"the false wall clock of {name} is not reported" for name in record.false_clock_relays
                 if not any(problem.startswith(prefixes[name]) for problem in record.final_problems)]
    return Result("", record.unexpected_exits + breaches)


def check_loss_is_reported(record, problems, pairs):
    """problems are those of `status` while the links between these pairs of regions lose 15% of their audio."""
    return Result("", [f"the loss between {first} and {second} is not reported" for first, second in pairs
                       if not any(problem.startswith((f"The link from {first} to {second} loses ",
                                                      f"The link from {second} to {first} loses "))
                                  for problem in problems)])


def check_client_timing(record):
    """A failure means that the machine was too slow for the run to be valid."""
    callers = record.list_sdk_callers()
    delayed_count = sum(caller.statistics[-1].delayed_send_count for caller in callers)
    percent = 100 * delayed_count / sum(len(caller.streams[AUDIO].send_times) for caller in callers)
    return Result(f"{percent:.2f}% of audio offered over 10 ms late", ["over 1%: invalid run"] * (percent > 1))


UNCONDITIONAL_CHECKS = [check_client_timing, check_deliveries, check_routes, check_starvation_is_reported,
                        check_false_alarms, check_statistics, check_ledger, check_no_refusal, check_node_health]

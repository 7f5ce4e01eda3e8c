"""The record of one run: what the callers and the backend sent and received. Times are on CLOCK_MONOTONIC."""
import array
import bisect
import collections
import dataclasses
import json
import struct
import time

AUDIO = 0
LAYER_COUNT = 4
SECOND_US = 1_000_000
DEADLINE_US = 400_000
UNDECIDED = 503
SEND_FORMAT = struct.Struct("=HHIQq")
RECEPTION_FORMAT = struct.Struct("=HHIQqH14s")
ROUTE_FORMAT = struct.Struct("=7H")

Request = collections.namedtuple("Request", "time_us call_id method status")
Status = collections.namedtuple("Status", "time_us name reason")
Statistics = collections.namedtuple(
    "Statistics", "time_us delivered_audio_count failover_count uses_tls delayed_send_count clock_uncertainty_us")
# kind is "sent" or "received", with the digest as value, or "result", with the wovenline_message_outcome.
MessageEvent = collections.namedtuple("MessageEvent", "kind instance_number message_id value")


def read_time_us():
    return time.monotonic_ns() // 1000


class Stream:
    """The packets that one caller offered on one layer, by sequence number. A delivery time of 0 is no delivery."""

    def __init__(self):
        self.send_times, self.digests, self.delivery_times = array.array("q"), array.array("Q"), array.array("q")

    def count_packets(self, start_us, end_us):
        """Returns how many packets of the interval were on time, and how many were offered."""
        first, last = (bisect.bisect_left(self.send_times, time_us) for time_us in (start_us, end_us))
        times = self.delivery_times[first:last]
        return len(times) - times.count(0), len(times)


class Caller:
    """The callers 2N and 2N + 1 are the participants of the call N."""

    def __init__(self, caller_id, group, uses_turn=False):
        self.id, self.group, self.uses_turn = caller_id, group, uses_turn
        self.streams = [Stream() for _ in range(LAYER_COUNT)]
        self.statuses, self.statistics, self.message_events = [], [], []
        self.received_audio_count = 0

    def __str__(self):
        return f"{self.group}/{self.id}"


@dataclasses.dataclass
class Record:
    start_us: int = 0
    callers: dict = dataclasses.field(default_factory=dict)
    requests: list = dataclasses.field(default_factory=list)
    # Descriptions of deliveries, by "duplicate", "corrupted", "cross_call" and "late".
    invalid_deliveries: dict = dataclasses.field(default_factory=lambda: collections.defaultdict(list))
    routes: set = dataclasses.field(default_factory=set)
    # The on-time audio packets of each caller, according to the control API.
    reported_audio_counts: dict = dataclasses.field(default_factory=dict)
    # From the event stream. The times are by call ID and participant.
    ended_call_ids: set = dataclasses.field(default_factory=set)
    degradation_times: dict = dataclasses.field(default_factory=lambda: collections.defaultdict(list))
    event_gap_count: int = 0
    unexpected_exits: list = dataclasses.field(default_factory=list)
    final_problems: list = dataclasses.field(default_factory=list)
    # The names of the relays whose wall clocks are still false at the end, and of those that they tie or outvote.
    false_clock_relays: tuple = ()
    # By pair of regions, such as "ab": the loss that the link was last given.
    link_loss_percents: dict = dataclasses.field(default_factory=dict)
    outvoted_clock_relays: tuple = ()

    def list_sdk_callers(self):
        """Only these have statuses, statistics and routes."""
        return [caller for caller in self.callers.values() if not caller.uses_turn]

    def get_peer(self, caller):
        return self.callers[caller.id ^ 1]

    def convert_to_us(self, scenario_time_s):
        return self.start_us + int(scenario_time_s * SECOND_US)

    def format_time(self, time_us):
        return f"{(time_us - self.start_us) / SECOND_US:.2f} s"

    def add_sends(self, rows):
        for sender_id, layer, _, digest, time_us in rows:
            stream = self.callers[sender_id].streams[layer]
            stream.send_times.append(time_us)
            stream.digests.append(digest)
            stream.delivery_times.append(0)

    def add_receptions(self, rows):
        """Matches each delivery with its send, which must have been added."""
        routes = set()
        for sender_id, layer, sequence, digest, time_us, receiver_id, route in rows:
            if not self.callers[receiver_id].uses_turn:
                routes.add(route)
            self.callers[receiver_id].received_audio_count += layer == AUDIO
            stream = self.callers[sender_id].streams[layer] if sender_id in self.callers else Stream()
            if sequence >= len(stream.digests) or stream.digests[sequence] != digest:
                kind = "corrupted"
            elif sender_id != receiver_id ^ 1:
                kind = "cross_call"
            elif stream.delivery_times[sequence]:
                kind = "duplicate"
            elif time_us - stream.send_times[sequence] > DEADLINE_US:
                kind = "late"
            else:
                stream.delivery_times[sequence] = time_us
                continue
            age = "" if kind == "corrupted" else f" after {time_us - stream.send_times[sequence]} us"
            self.invalid_deliveries[kind].append(f"{sender_id} to {receiver_id} at {self.format_time(time_us)}{age}")
        self.routes.update(tuple(filter(None, ROUTE_FORMAT.unpack(route))) for route in routes)

    def load_client_files(self, directory):
        for path in directory.glob("*.sends"):
            self.add_sends(SEND_FORMAT.iter_unpack(path.read_bytes()))
        for path in directory.glob("*.receptions"):
            self.add_receptions(RECEPTION_FORMAT.iter_unpack(path.read_bytes()))
        for path in directory.glob("*.events"):
            for kind, caller_id, *values in map(json.loads, path.read_text().splitlines()):
                if kind == "status":
                    self.callers[caller_id].statuses.append(Status(*values))
                elif kind == "message":
                    self.callers[caller_id].message_events.append(MessageEvent(*values))
                else:
                    self.callers[caller_id].statistics.append(Statistics(*values))

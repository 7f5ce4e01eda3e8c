// What a relay shows to operators.
#pragma once

#include <array>
#include <map>
#include <string_view>
#include <vector>

#include "relay/sent_bytes.h"
#include "wire/load_report.h"

namespace wovenline {

enum class RelayCounter : uint8_t {
  kReceivedDatagrams,
  kMalformedDatagrams,
  kUnsupportedVersionHellos,
  kUnauthenticDatagrams,
  kDuplicateDatagrams,
  kUnknownConnectionDatagrams,
  kMalformedMessages,
  kRejectedHandshakes,
  kIngressPackets,
  kTransitPackets,
  kEgressPackets,
  kPolicedPackets,
  kShedPackets,
  kExpiredPackets,
  kDetouredPackets,
  kUnroutablePackets,
  kUndeliverablePackets,
  kMailboxOverflows,
  kHandshakes,
  kSearchedLinks,
};

inline constexpr auto kRelayCounterNames = std::to_array<std::string_view>({
    "received_datagrams",
    "malformed_datagrams",
    "unsupported_version_hellos",
    "unauthentic_datagrams",
    "duplicate_datagrams",
    "unknown_connection_datagrams",
    "malformed_messages",
    "rejected_handshakes",
    "ingress_packets",
    "transit_packets",
    "egress_packets",
    "policed_packets",
    "shed_packets",
    "expired_packets",
    "detoured_packets",
    "unroutable_packets",
    "undeliverable_packets",
    "mailbox_overflows",
    "handshakes",
    "searched_links",
});

using RelayCounters = std::array<uint64_t, kRelayCounterNames.size()>;

struct RelayStatus {
  bool ready = false;
  bool draining = false;
  uint32_t primary_caller_count = 0;
  uint32_t standby_caller_count = 0;
  uint32_t degraded_caller_count = 0;
  // The width of the mesh time interval; kMaxProvenWidth without a proof.
  Duration clock_uncertainty{};
  RelayCounters counters{};
  // The lowest limit that a worker has set for lack of CPU.
  Priority cpu_limit = kNoPriorityLimit;
  // Since start: packets that this relay's callers expected, and those that they received on time.
  std::array<uint64_t, kLayerCount> expected_packets{};
  std::array<uint64_t, kLayerCount> on_time_packets{};
  // Since start: to callers, and by region to other relays.
  SentBytes access_bytes{};
  std::map<std::string, SentBytes> trunk_bytes;
  std::vector<LinkMeasurement> links;
  std::vector<RouteUsage> routes;
  // Sorted. The router requests a trunk to each, but none is open.
  std::vector<RelayId> dialled_neighbours;
};

// One caller's attachment to this relay.
struct CallerDetails {
  ParticipantIndex participant = 0;
  bool primary = false;
  bool degraded = false;
  StatusReason reason = StatusReason::kNone;
  // The route of the caller's newest packet; empty if it had none.
  Route route;
  Duration route_delay{};
  LayerRates rates_kbit_s{};
  // How many layers, counted from audio, the uplink and the route carry from this caller, and the downlink to it.
  uint8_t uplink_layer_count = 0;
  uint8_t route_layer_count = 0;
  uint8_t downlink_layer_count = 0;
  uint64_t policed_packets = 0;
  uint64_t downlink_bytes = 0;
  Duration access_round_trip_time{};
  double downlink_loss_fraction = 0;
  ReceptionCounts quality;
  Duration silence_duration{};
};

}  // namespace wovenline

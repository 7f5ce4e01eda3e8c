// What a relay shows to operators.
#pragma once

#include <array>
#include <map>
#include <string_view>
#include <vector>

#include "common/cpu_work.h"
#include "relay/sent_bytes.h"
#include "wire/clock_condition.h"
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
  kAnsweredRegionProbes,
  kRefusedRegionProbes,
  kIngressPackets,
  kTransitPackets,
  kEgressPackets,
  kPolicedPackets,
  kShedPackets,
  kExpiredPackets,
  kDetouredPackets,
  kOfferedDuplicates,
  kRequestedDuplicates,
  kUnroutablePackets,
  kUndeliverablePackets,
  kMailboxOverflows,
  kLaneMoves,
  kHandshakes,
  kSearchedLinks,
  kTurnAllocations,
  kTurnRefusedRequests,
  kTurnRateLimitedRequests,
  kTurnUnpermittedPackets,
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
    "answered_region_probes",
    "refused_region_probes",
    "ingress_packets",
    "transit_packets",
    "egress_packets",
    "policed_packets",
    "shed_packets",
    "expired_packets",
    "detoured_packets",
    "offered_duplicates",
    "requested_duplicates",
    "unroutable_packets",
    "undeliverable_packets",
    "mailbox_overflows",
    "lane_moves",
    "handshakes",
    "searched_links",
    "turn_allocations",
    "turn_refused_requests",
    "turn_rate_limited_requests",
    "turn_unpermitted_packets",
});

using RelayCounters = std::array<uint64_t, kRelayCounterNames.size()>;

// The cost of the work that counters show.
inline CpuTime sum_forwarding_work(const RelayCounters& counters) {
  const auto get_count = [&](RelayCounter counter) { return counters[static_cast<size_t>(counter)]; };
  return get_cpu_cost(CpuWork::kForwardedPacket) *
         (get_count(RelayCounter::kIngressPackets) + get_count(RelayCounter::kTransitPackets) +
          get_count(RelayCounter::kEgressPackets));
}

inline CpuTime sum_recovery_work(const RelayCounters& counters) {
  const auto get_count = [&](RelayCounter counter) { return counters[static_cast<size_t>(counter)]; };
  return get_cpu_cost(CpuWork::kDetour) * get_count(RelayCounter::kDetouredPackets) +
         get_cpu_cost(CpuWork::kSearchedLink) * get_count(RelayCounter::kSearchedLinks) +
         get_cpu_cost(CpuWork::kHandshake) * get_count(RelayCounter::kHandshakes);
}

// Of one worker. supply_cores is 0 if the driver takes no samples.
struct CpuEstimate {
  // With every flow carried, at full batching.
  double demand_cores = 0;
  double supply_cores = 0;
  // See LoadSample.
  double allowed_cores = 1;
  // The CPU time on this host per unit of cpu_work.h.
  double cost_factor = 1;
  // See SupplyHistory.
  double recurring_supply_cores = 1;

  double get_utilization() const { return supply_cores > 0 ? demand_cores / supply_cores : 0; }
};

struct RelayStatus {
  bool ready = false;
  bool draining = false;
  uint32_t primary_caller_count = 0;
  uint32_t standby_caller_count = 0;
  uint32_t degraded_caller_count = 0;
  // See HostClockSnapshot for both.
  Duration clock_uncertainty{};
  ClockCondition clock_condition = ClockCondition::kHealthy;
  RelayCounters counters{};
  // The lowest limit that a worker has set for lack of CPU.
  Priority cpu_limit = kNoPriorityLimit;
  // By worker.
  std::vector<CpuEstimate> cpu_estimates;
  // Since start: packets that this relay's callers expected, and those that they received on time.
  std::array<uint64_t, kLayerCount> expected_packets{};
  std::array<uint64_t, kLayerCount> on_time_packets{};
  // Since start: to callers, and by region to other relays.
  SentBytes access_bytes{};
  std::map<std::string, SentBytes> trunk_bytes;
  std::vector<LinkMeasurement> links;
  std::vector<RouteUsage> routes;
  // See LoadReport.
  std::vector<Route> suspect_groups;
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
  // See CallerHeartbeat.
  bool reaches_peer = false;
  // See PathSelector::find_route_alive_time.
  std::optional<Instant> route_alive_time;
  // Packets were recently policed, and not just after a change of the rates.
  bool exceeds_ticket = false;
};

}  // namespace wovenline

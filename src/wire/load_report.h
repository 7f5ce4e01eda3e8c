// What a relay and the control nodes exchange once per kLoadReportInterval.
#pragma once

#include <optional>
#include <vector>

#include "common/random.h"
#include "wire/call_quality.h"
#include "wire/priority.h"
#include "wire/ticket.h"

namespace wovenline {

inline constexpr Duration kLoadReportInterval = 500ms;
// At this load a relay gets no new calls, whatever its configured capacity, and routes avoid it for transit.
inline constexpr double kSaturatedCpuLoad = 0.85;

// Four heartbeats.
inline constexpr Duration kSilentCallerTime = 2s;

// Each report lists the calls of one slice: those with call_id % kCallSliceCount == slice_index.
inline constexpr uint64_t kCallSliceCount = 16;

// A trunk without audio has only a few datagrams a second, so its loss is known only as a mean over this time.
inline constexpr Duration kIdleLossWindow = 10s;

// The outgoing direction of a trunk, summed over its lanes. Rates are in IP bytes.
struct LinkMeasurement {
  RelayId neighbour = kNoRelay;
  // False while the trunk is not established or its acknowledgements have stopped.
  bool usable = false;
  // One way, without queueing.
  Duration delay{};
  Duration round_trip_time{};
  // Before repair, from 0 to 1. The estimate for routing and admission, which can lag by minutes on an idle trunk.
  double loss_fraction = 0;
  DataRate send_rate;
  DataRate audio_rate;
  // This trunk's share of its bottleneck; nullopt while no bottleneck is known.
  std::optional<DataRate> capacity;
  Priority priority_limit = kNoPriorityLimit;
  // Replaces loss_fraction for operators. A trunk without audio contributes its mean over kIdleLossWindow.
  std::optional<double> displayed_loss_fraction;

  double get_displayed_loss_fraction() const { return displayed_loss_fraction.value_or(loss_fraction); }
  bool uses_idle_loss_window() const { return displayed_loss_fraction && audio_rate == DataRate(); }
};

struct FormerNeighbour {
  RelayId relay = kNoRelay;
  // The last LinkMeasurement::delay.
  Duration delay{};
};

struct ActiveCall {
  CallId call_id = 0;
  uint16_t revision = 0;
  // hash_rates of the caller's grant, which tells two uses of one revision apart. 0 for revision 0, or if unknown.
  uint32_t rates_hash = 0;

  auto operator<=>(const ActiveCall&) const = default;
};

// Never 0.
inline uint32_t hash_rates(ParticipantIndex participant, const LayerRates& rates_kbit_s) {
  uint64_t hash = participant;
  for (const uint32_t rate : rates_kbit_s) hash = combine_hashes(hash, rate);
  return static_cast<uint32_t>(hash) | 1;
}

inline ActiveCall make_active_call(const Grant& grant) {
  return {grant.call_id, grant.revision, grant.revision > 0 ? hash_rates(grant.participant, grant.rates_kbit_s) : 0};
}

// A route on which the reporting relay is the ingress.
struct RouteUsage {
  Route route;
  uint32_t flow_count = 0;
};

// How many calls operators can inspect at once. Every relay looks each up once per report.
inline constexpr size_t kMaxInspectedCallCount = 16;

// The answer to an entry of ControlUpdate::inspected_calls. Control nodes pass it on to the operator.
struct CallDescription {
  CallId call_id = 0;
  // The array "callers" of the relay's admin page for the call.
  std::string callers_json;
};

// What a relay or a control node has loaded, so that an operator can compare the nodes of a mesh.
struct NodeInventory {
  std::string version;
  // The active key first.
  std::vector<KeyId> key_ids;
  // In seconds since 1970: when the node's TLS with control nodes stops working. 0 if it has no certificate.
  uint64_t certificate_expiry_s = 0;
  // A hash of the secrets of key_ids; 0 if the node does not report one.
  uint32_t key_fingerprint = 0;
};

struct LoadReport {
  RelayContact contact;
  // Random per process start.
  uint64_t incarnation = 0;
  // True once the relay has mesh time and accepts callers.
  bool ready = false;
  bool draining = false;
  // The configured limit of callers whose primary this relay is.
  uint32_t capacity_callers = 0;
  uint32_t primary_caller_count = 0;
  // The busiest worker's share of one core, from 0 to 1.
  double cpu_load = 0;
  std::vector<LinkMeasurement> links;
  std::vector<RouteUsage> routes;
  // Since start: packets that this relay's callers expected, and those that they received on time.
  std::array<uint64_t, kLayerCount> expected_packets{};
  std::array<uint64_t, kLayerCount> on_time_packets{};
  uint32_t degraded_caller_count = 0;
  uint8_t slice_index = 0;
  // Every call of the slice with a caller who uses this relay, and any such call that is new since the last
  // report.
  std::vector<ActiveCall> active_calls;
  // ControlUpdate::membership_version as last applied.
  uint64_t membership_version = 0;
  // The regions to which this relay has had a trunk since its start.
  std::vector<std::string> linked_regions;
  // The callers whose primary this relay has ceased to be since the last report.
  std::vector<CallQuality> ended_calls;
  std::vector<CallDescription> call_descriptions;
  NodeInventory inventory;
  // active_calls covers this many slices, the last of which is slice_index.
  uint8_t slice_count = 1;
  // The time against which this relay checks tickets.
  std::optional<MeshTime> ticket_time;
  // The primary callers whose tickets assign them to another relay.
  uint32_t moved_caller_count = 0;
  // Those that `links` no longer lists as usable.
  std::vector<FormerNeighbour> former_neighbours;
  // On the relay's monotonic clock.
  std::optional<Instant> send_time;
  // The primary callers that have been silent for kSilentCallerTime. They are cut off, or have moved unheard.
  uint32_t silent_caller_count = 0;
  // The relays to which this one needs a trunk and has none.
  std::vector<RelayId> dialled_neighbours;
};

struct RateUpdate {
  CallId call_id = 0;
  uint16_t revision = 0;
  std::array<LayerRates, 2> rates_kbit_s{};
};

// The reply to a LoadReport.
struct ControlUpdate {
  std::vector<CallId> revoked_calls;
  std::vector<RateUpdate> rate_updates;
  uint64_t membership_version = 0;
  // Every known relay, or empty if the report's membership_version is current.
  std::vector<RelayContact> members;
  std::vector<CallId> inspected_calls;
};

}  // namespace wovenline

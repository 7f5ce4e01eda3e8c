// What a relay and the control nodes exchange once per kLoadReportInterval.
#pragma once

#include <optional>
#include <vector>

#include "common/random.h"
#include "wire/call_quality.h"
#include "wire/clock_condition.h"
#include "wire/priority.h"
#include "wire/ticket.h"
#include "wire/traffic_policy.h"

namespace wovenline {

inline constexpr Duration kLoadReportInterval = 500ms;
// At this load a relay gets no new calls, whatever its configured capacity, and routes avoid it for transit.
inline constexpr double kSaturatedCpuLoad = 0.85;
// A lower load is mostly wake-ups, and says little about a relay's speed.
inline constexpr double kMinBusyCpuLoad = 0.5;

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
  // The trunk has no audio, and has just opened or is nearly cut, so displayed_loss_fraction rests on too few
  // datagrams.
  bool is_loss_unknown = false;

  double get_displayed_loss_fraction() const { return displayed_loss_fraction.value_or(loss_fraction); }
  bool uses_idle_loss_window() const { return displayed_loss_fraction && audio_rate == DataRate(); }
  auto tie_fields() {
    return std::tuple(field<1>(neighbour), field<2>(usable), field<3>(delay), field<4>(round_trip_time),
                      field<5, AsFraction>(loss_fraction), field<6>(send_rate), field<7>(audio_rate),
                      field<8>(capacity), field<9>(priority_limit), field<10, AsFraction>(displayed_loss_fraction),
                      field<11>(is_loss_unknown));
  }
};

struct FormerNeighbour {
  RelayId relay = kNoRelay;
  // The last LinkMeasurement::delay.
  Duration delay{};

  auto tie_fields() { return std::tuple(field<1>(relay), field<2>(delay)); }
};

// How often a relay lists a TURN client that it serves.
inline constexpr Duration kTurnCallerListInterval = 4s;

struct ActiveCall {
  CallId call_id = 0;
  uint16_t revision = 0;
  // hash_rates of the caller's grant, which tells two uses of one revision apart. 0 for revision 0, or if unknown.
  uint32_t rates_hash = 0;
  // Unless this is 0, the relay serves a TURN client with that instance, and the rest describes the client.
  uint32_t turn_instance_id = 0;
  ParticipantIndex participant = 0;
  // As in CallerStatusChange.
  StatusReason reason = StatusReason::kNone;
  // participant has just opened the call, and counts as healthy until a status change says otherwise.
  bool is_opening = false;
  // An upper bound, at LoadReport::send_time.
  uint32_t opening_age_ms = 0;

  bool is_well_formed() const { return participant < 2; }
  auto operator<=>(const ActiveCall&) const = default;
  auto tie_fields() {
    return std::tuple(field<1>(call_id), field<2>(revision), field<3>(rates_hash), field<4>(turn_instance_id),
                      field<5>(participant), field<6>(reason), field<7>(is_opening), field<8>(opening_age_ms));
  }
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

  auto tie_fields() { return std::tuple(field<1>(route), field<2>(flow_count)); }
};

// How many calls operators can inspect at once. Every relay looks each up once per report.
inline constexpr size_t kMaxInspectedCallCount = 256;

// Ten times the description of both callers.
inline constexpr size_t kMaxCallDescriptionSize = 8 << 10;

// The answer to an entry of ControlUpdate::inspected_calls. Control nodes pass it on to the operator.
struct CallDescription {
  CallId call_id = 0;
  // The array "callers" of the relay's admin page for the call.
  std::string callers_json;

  bool is_well_formed() const { return callers_json.size() <= kMaxCallDescriptionSize; }
  auto tie_fields() { return std::tuple(field<1>(call_id), field<2>(callers_json)); }
};

// A LimitCounter with a recent overflow.
struct ReachedLimit {
  std::string name;
  std::string effect;
  // Since the start of the process.
  uint64_t overflow_count = 0;

  auto tie_fields() { return std::tuple(field<1>(name), field<2>(effect), field<3>(overflow_count)); }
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
  std::vector<ReachedLimit> reached_limits;
  // Like certificate_expiry_s, for TURN over TLS.
  uint64_t turn_certificate_expiry_s = 0;

  auto tie_fields() {
    return std::tuple(field<1>(version), field<2>(key_ids), field<3>(certificate_expiry_s), field<4>(key_fingerprint),
                      field<5>(reached_limits), field<6>(turn_certificate_expiry_s));
  }
};

// A participant has become degraded or has recovered, or has a new primary, which does not know its earlier status.
struct CallerStatusChange {
  CallId call_id = 0;
  ParticipantIndex participant = 0;
  // kNone unless it is degraded.
  StatusReason reason = StatusReason::kNone;
  // At the time of the report.
  uint32_t age_ms = 0;
  // As in CallQuality.
  uint64_t record_id = 0;

  bool is_well_formed() const { return participant < 2; }
  auto tie_fields() {
    return std::tuple(field<1>(call_id), field<2>(participant), field<3>(reason), field<4>(age_ms),
                      field<5>(record_id));
  }
};

// A relay's process numbers its session records and status changes from 0. Those of one report are consecutive.
// All durations end at LoadReport::send_time.
struct RecordRange {
  uint64_t first_number = 0;
  Duration uptime{};
  // Of the record before first_number, or uptime if there is none.
  Duration preceding_age{};
  // Every older record is in this report or precedes it.
  Duration complete_age{};
  // The leader has replied to each report for this long, so the relay has had its revocations.
  Duration leader_contact_duration{};
  // LoadReport::lost_status_change_count of the last report that the receiving node has acknowledged.
  uint64_t acknowledged_loss_count = 0;
  // The process is exiting, and has no session that it has not reported.
  bool is_last = false;

  auto tie_fields() {
    return std::tuple(field<1>(first_number), field<2>(uptime), field<3>(preceding_age), field<4>(complete_age),
                      field<5>(leader_contact_duration), field<6>(acknowledged_loss_count), field<7>(is_last));
  }
};

struct LoadReport {
  RelayContact contact;
  // Random per process start.
  uint64_t incarnation = 0;
  // True once the relay accepts callers.
  bool ready = false;
  bool draining = false;
  // The configured limit of callers whose primary this relay is.
  uint32_t capacity_callers = 0;
  uint32_t primary_caller_count = 0;
  // The busiest worker's share of one core, from 0 to 1.
  double cpu_load = 0;
  // The sum of estimate_caller_cost over the reservations that the CPU can carry, if it limits them.
  std::optional<uint64_t> cpu_capacity;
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
  // Tells the holders of one relay ID apart. 0 if the ID is from the relay's configuration, not from the ledger.
  uint32_t generation = 0;
  ClockCondition clock_condition = ClockCondition::kHealthy;
  // That of the TrafficPolicy which the relay applies.
  uint64_t policy_version = 0;
  std::vector<CallerStatusChange> status_changes;
  // Since start: those that were dropped before any node had them.
  uint64_t lost_status_change_count = 0;
  // Each has a relay that recently acknowledged this one's path probes, and dropped them or their answers.
  std::vector<Route> suspect_groups;
  // Of ended_calls and status_changes. A relay of 0.3.0 sends none.
  std::optional<RecordRange> record_range;
  // Those of slices that are too old to be sent. They do not show that their calls are still active.
  std::vector<ActiveCall> earlier_openings;

  bool is_well_formed() const {
    return contact.is_well_formed() && slice_index < kCallSliceCount && slice_count <= kCallSliceCount;
  }
  auto tie_fields() {
    return std::tuple(field<1>(contact), field<2>(incarnation), field<3>(ready), field<4>(draining),
                      field<5>(capacity_callers), field<6>(primary_caller_count), field<7, AsFraction>(cpu_load),
                      field<8>(links), field<9>(routes), field<10>(expected_packets), field<11>(on_time_packets),
                      field<12>(degraded_caller_count), field<13>(slice_index), field<14>(active_calls),
                      field<15>(membership_version), field<16>(linked_regions), field<17>(ended_calls),
                      field<18>(call_descriptions), field<19>(inventory), field<20>(slice_count),
                      field<21>(ticket_time), field<22>(moved_caller_count), field<23>(former_neighbours),
                      field<24>(send_time), field<25>(silent_caller_count), field<26>(dialled_neighbours),
                      field<32>(cpu_capacity), field<40>(generation), field<41>(clock_condition),
                      field<50>(policy_version), field<51>(status_changes), field<52>(lost_status_change_count),
                      field<53>(suspect_groups), field<60>(record_range), field<61>(earlier_openings));
  }
};

struct RateUpdate {
  CallId call_id = 0;
  uint16_t revision = 0;
  std::array<LayerRates, 2> rates_kbit_s{};

  auto tie_fields() {
    return std::tuple(field<1>(call_id), field<2>(revision), field<3>(rates_kbit_s[0]), field<4>(rates_kbit_s[1]));
  }
};

enum class ReportRejection : uint8_t {
  kNone,
  // The ledger has another generation of the relay's ID.
  kIdInUse,
  kDirectoryFull,
};

// The reply to a LoadReport.
struct ControlUpdate {
  std::vector<CallId> revoked_calls;
  std::vector<RateUpdate> rate_updates;
  uint64_t membership_version = 0;
  // Every known relay, or empty if the report's membership_version is current.
  std::vector<RelayContact> members;
  std::vector<CallId> inspected_calls;
  // If set, the leader has ignored the report.
  ReportRejection rejection = ReportRejection::kNone;
  // Only after a report with another policy_version.
  std::optional<TrafficPolicy> policy;
  // The last LoadReport::suspect_groups of the relay's previous process, which it probes again.
  std::vector<Route> suspect_groups;

  bool is_well_formed() const { return inspected_calls.size() <= kMaxInspectedCallCount; }
  auto tie_fields() {
    return std::tuple(field<1>(revoked_calls), field<2>(rate_updates), field<3>(membership_version), field<4>(members),
                      field<5>(inspected_calls), field<6>(rejection), field<7>(policy), field<8>(suspect_groups));
  }
};

}  // namespace wovenline

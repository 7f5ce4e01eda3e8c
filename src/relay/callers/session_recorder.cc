#include "relay/callers/session_recorder.h"

namespace wovenline {
namespace {

// A cause that returns within this time continues its entry, so that a layer that flaps does not fill the list.
constexpr uint32_t kMaxInterruptionMs = 2000;
// Two heartbeats. After a longer silence, the caller moved while it could not reach this relay.
constexpr Duration kMaxMoveDelay = 1s;

}  // namespace

SessionRecorder::SessionRecorder(Instant now, const CallerDetails& details)
    : start_time_(now),
      initial_downlink_bytes_(details.downlink_bytes),
      initial_policed_packets_(details.policed_packets),
      summary_{.failover_index = details.quality.failover_count} {}

void SessionRecorder::record_state(Instant now, const CallerDetails& details) {
  const auto time_ms = static_cast<uint32_t>(std::max<int64_t>((now - start_time_) / 1ms, summary_.duration_ms));
  // A route that the ingress has merely tried is not in use at two heartbeats that both show delivery.
  const Route route = details.reaches_peer ? details.route : Route{};
  if (std::exchange(previous_route_, route) != route) {
    route_start_time_ = now;
  } else if (!route.empty() && !summary_.routes.contains(route) &&
             // The peer may hear only detours, which no probe takes.
             details.route_alive_time.value_or(now) >= route_start_time_) {
    summary_.routes.push_back(route);
  }
  if (details.degraded) record_degradation({.reason = details.reason, .start_ms = time_ms, .end_ms = time_ms});
  const auto record_shedding = [&](SheddingSite site, size_t layer_count) {
    // The ticket does not tell which layers the other participant sends.
    if (layer_count < kLayerCount &&
        (site == SheddingSite::kDownlink ? details.quality.expected_packets[layer_count] > 0
                                         : details.rates_kbit_s[layer_count] > 0)) {
      record_degradation(
          {.site = site, .lowest_layer = kAllLayers[layer_count], .start_ms = time_ms, .end_ms = time_ms});
    }
  };
  record_shedding(SheddingSite::kUplink, details.uplink_layer_count);
  record_shedding(SheddingSite::kRoute, details.route_layer_count);
  record_shedding(SheddingSite::kDownlink, details.downlink_layer_count);
  summary_.duration_ms = time_ms;
}

void SessionRecorder::record_degradation(const Degradation& degradation) {
  std::vector<Degradation>& entries = summary_.degradations;
  for (Degradation& entry : entries) {
    if (entry.reason == degradation.reason && entry.site == degradation.site &&
        entry.lowest_layer == degradation.lowest_layer && summary_.duration_ms - entry.end_ms <= kMaxInterruptionMs) {
      entry.end_ms = degradation.end_ms;
      return;
    }
  }
  if (entries.size() == kMaxDegradationCount) {
    entries.erase(std::min_element(entries.begin(), entries.end(), [](const auto& first, const auto& second) {
      return first.end_ms - first.start_ms < second.end_ms - second.start_ms;
    }));
    ++summary_.omitted_degradation_count;
  }
  entries.push_back(degradation);
}

SessionSummary SessionRecorder::take_summary(Instant now, const CallerDetails& details, SessionEnd end) {
  const bool is_late_move = end == SessionEnd::kMoved && now - start_time_ - summary_.duration_ms * 1ms > kMaxMoveDelay;
  if (end != SessionEnd::kLost && end != SessionEnd::kReplaced && !is_late_move) record_state(now, details);
  summary_.end = end;
  summary_.age_ms = std::max<int64_t>((now - start_time_) / 1ms - summary_.duration_ms, 0);
  summary_.downlink_bytes = details.downlink_bytes - initial_downlink_bytes_;
  summary_.policed_packets = details.policed_packets - initial_policed_packets_;
  return std::move(summary_);
}

}  // namespace wovenline

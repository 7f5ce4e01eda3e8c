#include "runtime/control/call_record_json.h"

#include <fmt/chrono.h>

#include "common/enum_name.h"
#include "runtime/control/call_json.h"

namespace wovenline {
namespace {

using nlohmann::json;

constexpr std::array kSheddingCauseNames{"none", "uplink_shedding", "route_shedding", "downlink_shedding"};
// A record shows kReplaced as lost.
constexpr std::array kSessionEndNames{"closed", "moved", "lost", "lost"};

Instant get_start_time(const ReportedSession& session) {
  return session.end_time - session.quality.session.duration_ms * 1ms;
}

struct RecordFormatter {
  const RelayDirectory& relays;
  Instant now;
  MeshTime wall_time;

  // RFC 3339.
  std::string format_time(Instant time) const {
    const int64_t unix_time_ms = (wall_time + (time - now)).time_since_epoch() / 1ms;
    return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(unix_time_ms / 1000), unix_time_ms % 1000);
  }

  std::string get_relay_name(RelayId id) const {
    const auto found = relays.find(id);
    return found == relays.end() ? fmt::format("#{}", id) : found->second.name;
  }

  json describe_degradation(const Degradation& degradation, Instant session_start_time) const {
    return {{"cause", degradation.site == SheddingSite::kNone ? find_enum_name(kStatusReasonNames, degradation.reason)
                                                              : find_enum_name(kSheddingCauseNames, degradation.site)},
            {"lowest_layer", get_layer_name(std::min(degradation.lowest_layer, kAllLayers.back()))},
            {"start_time", format_time(session_start_time + degradation.start_ms * 1ms)},
            {"duration_s", (degradation.end_ms - degradation.start_ms) / 1000.0}};
  }

  json describe_session(const ReportedSession& reported) const {
    const SessionSummary& session = reported.quality.session;
    json routes = json::array();
    for (const Route& route : session.routes) {
      json& names = routes.emplace_back(json::array());
      for (const RelayId relay : route) names.push_back(get_relay_name(relay));
    }
    json degradations = json::array();
    for (const Degradation& degradation : session.degradations)
      degradations.push_back(describe_degradation(degradation, get_start_time(reported)));
    return {{"relay", get_relay_name(reported.relay)},
            {"start_time", format_time(get_start_time(reported))},
            {"duration_s", session.duration_ms / 1000.0},
            {"end", find_enum_name(kSessionEndNames, session.end)},
            {"routes", std::move(routes)},
            {"downlink_bytes", session.downlink_bytes},
            {"policed_packets", session.policed_packets},
            {"degradations", std::move(degradations)},
            {"omitted_degradations", session.omitted_degradation_count}};
  }

  void add_sessions(const CallHistory& history, ParticipantIndex index, json& participant) const {
    // Times are only good to a report interval, so the sessions of one instance are ordered by their counts.
    std::map<uint32_t, Instant> instance_start_times;
    std::vector<const ReportedSession*> ordered;
    for (const ReportedSession& session : history.sessions) {
      if (session.quality.participant != index) continue;
      ordered.push_back(&session);
      instance_start_times.try_emplace(session.quality.instance_id, get_start_time(session));
    }
    std::ranges::stable_sort(ordered, {}, [&](const ReportedSession* session) {
      const CallQuality& quality = session->quality;
      return std::tuple(instance_start_times.at(quality.instance_id), quality.uptime_ms,
                        count_on_time_packets(quality.counts), get_start_time(*session));
    });
    json& sessions = participant["sessions"] = json::array();
    for (const ReportedSession* session : ordered) sessions.push_back(describe_session(*session));
    const std::optional<ReceptionCounts> total = history.get_total(index);
    participant["quality"] = total ? describe_reception(*total) : json();
  }
};

}  // namespace

std::string format_call_record(const CallHistory& history, const RelayDirectory& relays, Instant now,
                               MeshTime wall_time) {
  const RecordFormatter formatter{relays, now, wall_time};
  json call = describe_call(*history.record);
  for (const ParticipantIndex index : {0, 1}) formatter.add_sessions(history, index, call["participants"][index]);
  Instant start_time = kNever;
  for (const ReportedSession& session : history.sessions) start_time = std::min(start_time, get_start_time(session));
  call["internal_id"] = fmt::format("{:016x}", history.record->call_id);
  call["start_time"] = start_time == kNever ? json() : json(formatter.format_time(start_time));
  call["end_time"] = formatter.format_time(history.deletion_time);
  if (history.is_deletion_time_estimated) call["is_end_time_estimated"] = true;
  call["omitted_sessions"] = history.omitted_session_count;
  call["is_complete"] = history.is_complete;
  return call.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string format_status_event(const ReportedStatusChange& reported, Instant now, MeshTime wall_time) {
  const CallerStatusChange& change = reported.change;
  const json event{{"type", "status"},
                   {"event_id", fmt::format("{:016x}", change.record_id)},
                   {"call_id", reported.record->call_name},
                   {"internal_id", fmt::format("{:016x}", change.call_id)},
                   {"participant", reported.record->participants[change.participant].id},
                   {"degraded", change.reason != StatusReason::kNone},
                   {"reason", find_enum_name(kStatusReasonNames, change.reason)},
                   {"time", RecordFormatter{{}, now, wall_time}.format_time(reported.time)}};
  return event.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace wovenline

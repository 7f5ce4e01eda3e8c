#include "control/record_completeness.h"

#include <set>

namespace wovenline {
namespace {

// From the end of a session to the report that has its record.
constexpr Duration kRecordWaitTime = 1s;
// Both participants with their standbys. A call with more listing relays stays incomplete.
constexpr size_t kMaxListingCount = 16;

size_t count_unreported_sessions(const CallHistory& history, ParticipantIndex participant) {
  size_t reported_count = history.dropped_session_counts[participant];
  std::set<std::pair<uint32_t, uint32_t>> failovers;
  for (const ReportedSession& session : history.sessions) {
    const CallQuality& quality = session.quality;
    const std::optional<uint32_t> index = quality.session.failover_index;
    if (quality.participant == participant && (!index || failovers.emplace(quality.instance_id, *index).second))
      ++reported_count;
  }
  const size_t expected_count = history.qualities[participant].count_sessions();
  return expected_count - std::min(expected_count, reported_count);
}

const RelayRecordStream* find_current_stream(const RecordCoverage& coverage, RelayId relay) {
  const RelayCoverage* entry = coverage.find_relay(relay);
  return entry != nullptr ? entry->find_current_stream() : nullptr;
}

// The parts of whole that no element of spans covers.
std::vector<TimeInterval> subtract_spans(TimeInterval whole, std::vector<TimeInterval> spans) {
  std::ranges::sort(spans, {}, &TimeInterval::start_time);
  spans.push_back({whole.end_time, kNever});
  std::vector<TimeInterval> parts;
  for (const TimeInterval& span : spans) {
    const Instant end_time = std::min(span.start_time, whole.end_time);
    if (whole.start_time < end_time) parts.push_back({whole.start_time, end_time});
    whole.start_time = std::max(whole.start_time, span.end_time);
  }
  return parts;
}

// The times since the admission at which the participant had no known session. One can outlast the deletion.
std::vector<TimeInterval> list_sessionless_spans(const CallHistory& history, ParticipantIndex participant,
                                                 const RecordCoverage& coverage) {
  std::vector<TimeInterval> spans;
  for (const ReportedSession& session : history.sessions) {
    if (session.quality.participant != participant) continue;
    const SessionSummary& summary = session.quality.session;
    // The revocation has ended it, so the participant could not open the call again.
    const RelayRecordStream* stream = find_current_stream(coverage, session.relay);
    const bool is_revoked =
        summary.end == SessionEnd::kClosed && stream != nullptr &&
        std::max(stream->leader_contact_time, stream->start_time) <= history.deletion_span.start_time &&
        session.end_time >= history.deletion_time && session.end_time <= history.deletion_time + kRevocationWaitTime;
    spans.push_back({session.end_time - summary.duration_ms * 1ms, is_revoked ? kNever : session.end_time});
  }
  return subtract_spans({history.min_admission_time, kNever}, spans);
}

// Those of the participant's ticket, those that it has used, and those that have listed the call since its deletion.
std::set<RelayId> list_known_relays(const CallHistory& history, const Placement& placement,
                                    ParticipantIndex participant) {
  std::set<RelayId> relays(placement[participant].begin(), placement[participant].end());
  for (const ReportedSession& session : history.sessions) {
    if (session.quality.participant == participant) relays.insert(session.relay);
  }
  for (const auto& [relay, time] : history.listings) relays.insert(relay);
  return relays;
}

// A caller that has lost its relays searches for others, and a new ticket names others while its primary is
// unavailable.
bool may_use_other_relays(const CallHistory& history, ParticipantIndex participant, const RecordCoverage& coverage) {
  const auto is_unfinished = [](const ParticipantQuality::Instance& instance) {
    return instance.end == SessionEnd::kLost && !instance.counts.is_final;
  };
  const RelayRecordStream* primary = find_current_stream(coverage, history.record->placement[participant].front());
  return primary == nullptr || primary->is_closed || primary->unavailable_time > history.min_admission_time ||
         std::ranges::any_of(history.qualities[participant].get_instances(), is_unfinished);
}

// A ticket also names relays that were down at the admission, as a last resort. A participant that has had sessions
// with a working primary has not needed those that have been down since before the result.
Instant get_unneeded_down_time(const CallHistory& history, ParticipantIndex participant,
                               const RecordCoverage& coverage) {
  const bool has_joined = !history.qualities[participant].get_instances().empty();
  return has_joined && !may_use_other_relays(history, participant, coverage) ? history.min_admission_time
                                                                             : kDistantPast;
}

// The other relays are those of the participant's region or, if none of them accepts callers, all.
std::set<RelayId> list_possible_relays(const CallHistory& history, ParticipantIndex participant,
                                       const RecordCoverage& coverage) {
  std::set<RelayId> relays = list_known_relays(history, history.record->placement, participant);
  const Instant down_time = get_unneeded_down_time(history, participant, coverage);
  std::erase_if(relays, [&](RelayId relay) {
    const RelayRecordStream* stream = find_current_stream(coverage, relay);
    return stream != nullptr && !stream->is_closed && get_down_time(*stream) < down_time;
  });
  if (!may_use_other_relays(history, participant, coverage)) return relays;
  for (const bool includes_all_regions : {false, true}) {
    bool has_available_relay = false;
    for (const auto& [relay, entry] : coverage.get_relays()) {
      if (!includes_all_regions && entry.region != history.record->participants[participant].region) continue;
      const RelayRecordStream* stream = entry.find_current_stream();
      if (stream == nullptr || stream->complete_time <= history.min_admission_time) continue;
      relays.insert(relay);
      has_available_relay |= !stream->is_closed && stream->unavailable_time <= history.min_admission_time;
    }
    if (has_available_relay) break;
  }
  return relays;
}

// Whether the relay has no session of the deleted call any more, and this node has the records of those that it had.
bool has_reported_end(const CallHistory& history, RelayId relay, const RecordCoverage& coverage,
                      const RelayRegistry& registry) {
  const RelayRecordStream* stream = find_current_stream(coverage, relay);
  if (stream == nullptr) return false;
  if (stream->is_closed) return stream->unreported_time == kNever;
  const RelayState* state = registry.find_relay(relay);
  const Instant deletion_time = history.deletion_span.end_time;
  if (state == nullptr || stream->complete_time < deletion_time + kRevocationWaitTime) return false;
  const auto listing = std::ranges::find(history.listings, relay, &std::pair<RelayId, Instant>::first);
  const Instant listing_time = listing != history.listings.end() ? listing->second : kDistantPast;
  // A relay that was cut off gets the revocation only in the reply to its overdue report.
  const bool has_revocation = stream->leader_contact_time <= history.deletion_span.start_time &&
                              stream->complete_time >= state->overdue_report_time + kRevocationWaitTime;
  if (has_revocation && listing_time < deletion_time + kRecordWaitTime) return true;
  // A process lists each call that attaches, and this one has started since the deletion.
  const ReportSeries& series = state->series.back();
  if (stream->start_time > deletion_time && listing_time == kDistantPast &&
      series.complete_time < stream->start_time + kSilenceTimeout)
    return true;
  // The leader has had that listing too, and has answered it with a revocation.
  if (state->report.record_range && std::max(stream->leader_contact_time, stream->backlog_time) < listing_time &&
      stream->complete_time >= listing_time + kRevocationWaitTime)
    return true;
  Instant slice_time = series.slice_report_times[history.record->call_id % kCallSliceCount];
  // The record of a session that has just left the list may follow, so the slice's previous report counts.
  if (stream->complete_time < slice_time + kRecordWaitTime)
    slice_time -= int64_t{kCallSliceCount} * kLoadReportInterval;
  return slice_time >
         std::max({listing_time, deletion_time, series.complete_time, stream->backlog_time}) + kRecordWaitTime;
}

bool overlaps_any_span(const CoverageGap& gap, const std::vector<TimeInterval>& spans) {
  return std::ranges::any_of(spans, [&](const TimeInterval& span) { return span.overlaps(gap.span); });
}

bool excludes_further_session(const CallHistory& history, ParticipantIndex participant, const RecordCoverage& coverage,
                              const RelayRegistry& registry) {
  const auto has_open_session = [](const ParticipantQuality::Instance& instance) {
    return instance.is_running() && !instance.counts.is_final;
  };
  if (std::ranges::any_of(history.qualities[participant].get_instances(), has_open_session)) return false;
  const std::set<RelayId> relays = list_possible_relays(history, participant, coverage);
  const std::vector<TimeInterval> spans = list_sessionless_spans(history, participant, coverage);
  const Instant down_time = get_unneeded_down_time(history, participant, coverage);
  const auto may_have_session = [&](const CoverageGap& gap) {
    return gap.down_time >= down_time && overlaps_any_span(gap, spans);
  };
  const auto may_hide_session = [&](RelayId relay) {
    const RelayRecordStream* stream = find_current_stream(coverage, relay);
    if (stream == nullptr || std::ranges::any_of(coverage.find_relay(relay)->gaps, may_have_session)) return true;
    return get_open_session_time(*stream) < spans.back().end_time &&
           !has_reported_end(history, relay, coverage, registry);
  };
  return spans.empty() || std::ranges::none_of(relays, may_hide_session);
}

}  // namespace

void CallHistory::record_listing(RelayId relay, Instant time) {
  const auto listing = std::ranges::find(listings, relay, &std::pair<RelayId, Instant>::first);
  if (listing != listings.end()) {
    listing->second = time;
  } else if (listings.size() < kMaxListingCount) {
    listings.emplace_back(relay, time);
  }
}

std::optional<ReceptionCounts> CallHistory::get_total(ParticipantIndex participant) const {
  std::optional<ReceptionCounts> total = qualities[participant].get_total();
  if (total && may_lack_instance[participant]) total->is_final = false;
  return total;
}

size_t count_unreported_sessions(const CallHistory& history) {
  return count_unreported_sessions(history, 0) + count_unreported_sessions(history, 1);
}

bool has_all_reports(const CallHistory& history, const RecordCoverage& coverage, const RelayRegistry& registry) {
  return std::ranges::all_of(std::array<ParticipantIndex, 2>{0, 1}, [&](ParticipantIndex participant) {
    return std::ranges::all_of(list_possible_relays(history, participant, coverage),
                               [&](RelayId relay) { return has_reported_end(history, relay, coverage, registry); });
  });
}

void find_missing_instances(CallHistory& history, const Placement& placement, const RecordCoverage& coverage) {
  for (const ParticipantIndex participant : {0, 1}) {
    std::vector<TimeInterval> lifetimes;
    Instant end_time = kDistantPast;
    for (const ReportedSession& session : history.sessions) {
      const CallQuality& quality = session.quality;
      if (quality.participant != participant) continue;
      lifetimes.push_back(
          {session.end_time - std::max(quality.uptime_ms, quality.session.duration_ms) * 1ms, session.end_time});
      end_time = std::max(end_time, session.end_time);
    }
    // Counts that came without a session have no time.
    if (lifetimes.empty()) end_time = kNever;
    const std::vector<TimeInterval> spans =
        subtract_spans({history.min_admission_time, end_time}, std::move(lifetimes));
    history.may_lack_instance[participant] =
        std::ranges::any_of(list_known_relays(history, placement, participant), [&](RelayId relay) {
          const RelayCoverage* entry = coverage.find_relay(relay);
          return entry != nullptr && std::ranges::any_of(entry->gaps, [&](const CoverageGap& gap) {
                   return !gap.is_crash && overlaps_any_span(gap, spans);
                 });
        });
  }
}

void finalize_history(CallHistory& history, const RecordCoverage& coverage, const RelayRegistry& registry) {
  find_missing_instances(history, history.record->placement, coverage);
  history.omitted_session_count =
      history.dropped_session_counts[0] + history.dropped_session_counts[1] + count_unreported_sessions(history);
  const auto has_ended_listing = [&](const auto& listing) {
    return has_reported_end(history, listing.first, coverage, registry);
  };
  history.is_complete = history.omitted_session_count == 0 && history.listings.size() < kMaxListingCount &&
                        std::ranges::all_of(history.listings, has_ended_listing) &&
                        excludes_further_session(history, 0, coverage, registry) &&
                        excludes_further_session(history, 1, coverage, registry);
}

}  // namespace wovenline

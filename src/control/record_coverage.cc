#include "control/record_coverage.h"

#include <utility>

namespace wovenline {
namespace {

// From the last heartbeat of a session to its record: the relay's timeout of 10 s, and a report.
constexpr Duration kMaxRecordDelay = 11s;
// Neighbours report a trunk to a relay that has stopped for less than this.
constexpr Duration kMaxReachabilityDelay = 3s;
// Above the 10 minutes for which a relay repeats its records.
constexpr Duration kFormerStreamLifetime = 15min;
// Longer than a call lasts.
constexpr Duration kRelayLifetime = 24h;
// Of one relay. Past these, the oldest stream is dropped, the oldest gaps are merged, and missing records count as
// lost.
constexpr size_t kMaxStreamCount = 8;
constexpr size_t kMaxGapCount = 8;
constexpr size_t kMaxExpectationCount = 256;

void add_gap(RelayCoverage& coverage, const CoverageGap& gap) {
  const auto merge_gaps = [](CoverageGap& total, const CoverageGap& part) {
    total = {{std::min(total.span.start_time, part.span.start_time), std::max(total.span.end_time, part.span.end_time)},
             total.is_crash && part.is_crash,
             std::max(total.down_time, part.down_time)};
  };
  std::vector<CoverageGap>& gaps = coverage.gaps;
  // A gap of another kind is kept apart, because their union would have the more severe kind throughout.
  if (!gaps.empty() && gaps.back().span.overlaps(gap.span) && gaps.back().is_crash == gap.is_crash &&
      gaps.back().incarnation == gap.incarnation) {
    const uint64_t first_number = gaps.back().first_number;
    merge_gaps(gaps.back(), gap);
    gaps.back().incarnation = gap.incarnation;
    gaps.back().first_number = first_number;
    gaps.back().end_number = gap.end_number;
    return;
  }
  if (gaps.size() == kMaxGapCount) {
    merge_gaps(gaps[1], gaps[0]);
    gaps.erase(gaps.begin());
  }
  gaps.push_back(gap);
}

// A report that a peer forwards starts at that peer's position, so the relay may still send the records before it.
// The records from preceding.end_number to end_number have arrived.
void shrink_gaps(RelayCoverage& coverage, uint64_t incarnation, const RelayRecordStream::Expectation& preceding,
                 uint64_t end_number) {
  for (auto gap = coverage.gaps.begin(); gap != coverage.gaps.end();) {
    const bool is_affected = gap->incarnation == incarnation;
    if (is_affected && preceding.end_number <= gap->first_number) {
      gap->first_number = std::max(gap->first_number, end_number);
    } else if (is_affected && preceding.end_number < gap->end_number && end_number >= gap->end_number) {
      gap->end_number = preceding.end_number;
      gap->span.end_time = std::min(gap->span.end_time, preceding.record_time);
    }
    gap = is_affected && gap->first_number >= gap->end_number ? coverage.gaps.erase(gap) : gap + 1;
  }
}

Instant subtract_duration(Instant time, Duration duration) { return std::max(time - duration, kDistantPast); }

void raise_position(RecordPosition& position, uint64_t end_number, Instant time) {
  if (end_number <= position.end_number) return;
  position.end_number = end_number;
  position.change_time = std::max(position.change_time, time);
}

// Advances next_number over the ranges that have become contiguous.
void merge_ranges(RelayRecordStream& stream) {
  std::ranges::stable_sort(stream.later_ranges, {}, &RelayRecordStream::ReceivedRange::first_number);
  std::erase_if(stream.later_ranges, [&](const RelayRecordStream::ReceivedRange& range) {
    if (range.first_number > stream.next_number) return false;
    stream.next_number = std::max(stream.next_number, range.end_number);
    stream.complete_time = std::max(stream.complete_time, range.complete_time);
    stream.is_closed |= range.is_last;
    return true;
  });
  std::erase_if(stream.expectations, [&](const auto& entry) { return entry.end_number <= stream.next_number; });
}

}  // namespace

Instant get_down_time(const RelayRecordStream& stream) {
  return stream.unreported_time == kNever && stream.expectations.empty() ? stream.complete_time + kSilenceTimeout
                                                                         : kNever;
}

Instant get_open_session_time(const RelayRecordStream& stream) {
  if (stream.is_closed) return stream.unreported_time;
  const bool may_have_timeout = stream.has_silent_callers || !stream.expectations.empty();
  return subtract_duration(stream.complete_time,
                           may_have_timeout ? kMaxRecordDelay : kSilentCallerTime + kLoadReportInterval);
}

const RelayRecordStream* RelayCoverage::find_current_stream() const {
  const auto stream = std::ranges::find_if(
      streams, [&](const RelayRecordStream& entry) { return entry.position.incarnation == incarnation; });
  return stream != streams.end() ? &*stream : nullptr;
}

const RelayCoverage* RecordCoverage::find_relay(RelayId relay) const {
  const auto found = relays_.find(relay);
  return found != relays_.end() ? &found->second : nullptr;
}

RelayRecordStream& RecordCoverage::find_or_add_stream(RelayId relay, uint64_t incarnation) {
  RelayCoverage& coverage = relays_[relay];
  coverage.relay = relay;
  std::vector<RelayRecordStream>& streams = coverage.streams;
  for (RelayRecordStream& stream : streams) {
    if (stream.position.incarnation == incarnation) return stream;
  }
  if (streams.size() >= kMaxStreamCount) {
    const auto oldest = streams.begin() + (&streams.front() == coverage.find_current_stream() ? 1 : 0);
    while (!oldest->expectations.empty()) skip_records(*oldest, oldest->expectations.front());
    streams.erase(oldest);
  }
  return streams.emplace_back(RelayRecordStream{.position = {relay, incarnation}});
}

void RecordCoverage::change_process(Instant now, Instant process_start_time, RelayCoverage& coverage,
                                    RelayRecordStream& stream) {
  // A former process reports late, or two processes have the relay's ID.
  if (stream.report_time != kDistantPast)
    return add_gap(coverage, {{subtract_duration(stream.complete_time, kMaxRecordDelay), now}, true});
  const RelayRecordStream* previous = coverage.find_current_stream();
  if (previous == nullptr) {
    // An earlier process can have had callers only while the directory listed the relay.
    const auto absence = absence_times_.extract(coverage.relay);
    const Instant absence_time =
        absence ? absence.mapped() : (directory_->contains(coverage.relay) ? kDistantPast : directory_time_);
    add_gap(coverage, {{kDistantPast, std::min(process_start_time, start_time_)}});
    if (std::max(absence_time, start_time_) < process_start_time)
      add_gap(coverage, {{std::max(absence_time, start_time_), process_start_time}, true});
  } else if (!previous->is_closed) {
    add_gap(coverage, {{get_open_session_time(*previous), process_start_time},
                       previous->report_time != kDistantPast,
                       get_down_time(*previous)});
    // It ran without reporting, so it has lost more than the status changes of its last report interval.
    // The same is likely if its successor has started behind a partition.
    const bool has_started_cut_off = previous->report_time != kDistantPast &&
                                     now - process_start_time > 2 * kLoadReportInterval &&
                                     process_start_time - previous->report_time > kMaxReachabilityDelay;
    if (previous->unreported_time < process_start_time || has_started_cut_off) ++loss_count_;
  }
  coverage.incarnation = stream.position.incarnation;
  stream.start_time = stream.unavailable_time = process_start_time;
  stream.complete_time = std::max(stream.complete_time, process_start_time);
}

uint64_t RecordCoverage::add_report(Instant now, const LoadReport& report, const RelayRegistry& registry) {
  const RelayId relay = report.contact.id;
  RelayRecordStream& stream = find_or_add_stream(relay, report.incarnation);
  RelayCoverage& coverage = relays_.at(relay);
  const std::optional<RecordRange>& range = report.record_range;
  const Instant send_time = now - registry.find_relay(relay)->report_delay;
  if (coverage.incarnation != report.incarnation)
    change_process(now, range ? send_time - range->uptime : now, coverage, stream);
  const uint64_t first_new_number = stream.next_number;
  if (report.slice_count > 2 || now - stream.report_time > kOverdueTimeout)
    stream.backlog_time = now + kLoadReportInterval;
  RecordPosition& position = stream.position;
  if (range && stream.report_time == kDistantPast)
    position.loss_count = std::max(position.loss_count, range->acknowledged_loss_count);
  if (report.lost_status_change_count > position.loss_count) {
    position.loss_count = report.lost_status_change_count;
    position.change_time = now;
    ++loss_count_;
  }
  if (range) {
    add_range(now, send_time, report, stream);
  } else {
    // Only the slices show whether a report was skipped.
    if (!registry.has_complete_reports(relay, stream.complete_time))
      add_gap(coverage, {{get_open_session_time(stream), now}});
    stream.complete_time = unnumbered_report_time_ = now;
  }
  coverage.region = report.contact.region;
  const bool was_silent = stream.report_time != kDistantPast && now - stream.report_time > kMaxReachabilityDelay;
  if (was_silent) record_partition(stream.report_time);
  if (report.draining || !report.ready || was_silent) stream.unavailable_time = now;
  stream.has_silent_callers = report.silent_caller_count > 0;
  stream.report_time = now;
  stream.unreported_time = kNever;
  return first_new_number;
}

// Those that fell silent together with it were probably running behind the same partition.
void RecordCoverage::record_partition(Instant silence_time) {
  for (auto& [relay, coverage] : relays_) {
    const RelayRecordStream* current = coverage.find_current_stream();
    for (RelayRecordStream& stream : coverage.streams) {
      if (stream.is_closed || stream.report_time == kDistantPast || stream.unreported_time != kNever ||
          std::chrono::abs(stream.report_time - silence_time) > kOverdueTimeout)
        continue;
      stream.unreported_time = stream.report_time + kMaxReachabilityDelay;
      // Its successor has reported first.
      if (current != nullptr && stream.unreported_time < current->start_time) ++loss_count_;
    }
  }
}

void RecordCoverage::add_range(Instant now, Instant send_time, const LoadReport& report, RelayRecordStream& stream) {
  const RecordRange& range = report.record_range.value();
  const uint64_t end_number = range.first_number + report.ended_calls.size() + report.status_changes.size();
  const RelayRecordStream::Expectation preceding{now, range.first_number, send_time - range.preceding_age};
  shrink_gaps(relays_.at(report.contact.id), report.incarnation, preceding, end_number);
  raise_position(stream.position, range.first_number, preceding.record_time);
  raise_position(stream.position, end_number, now);
  stream.leader_contact_time = send_time - range.leader_contact_duration;
  stream.later_ranges.push_back({range.first_number, end_number, send_time - range.complete_age, range.is_last});
  if (range.first_number <= stream.next_number) return merge_ranges(stream);
  // An earlier process of this node may have acknowledged those records, and then the relay does not repeat them.
  if (preceding.record_time <= start_time_) return skip_records(stream, preceding);
  stream.expectations.push_back(preceding);
  if (stream.expectations.size() > kMaxExpectationCount) skip_records(stream, preceding);
}

void RecordCoverage::skip_records(RelayRecordStream& stream, RelayRecordStream::Expectation expectation) {
  add_gap(relays_.at(stream.position.relay),
          {.span = {subtract_duration(stream.complete_time, kMaxRecordDelay), expectation.record_time},
           .incarnation = stream.position.incarnation,
           .first_number = stream.next_number,
           .end_number = expectation.end_number});
  if (expectation.record_time > start_time_) ++loss_count_;
  stream.next_number = std::max(stream.next_number, expectation.end_number);
  merge_ranges(stream);
}

void RecordCoverage::add_peer_positions(Instant time, const std::vector<RecordPosition>& positions) {
  for (const RecordPosition& peer : positions) {
    if (relays_.size() >= 2 * kMaxRelayCount && !relays_.contains(peer.relay)) continue;
    // This node may have dropped that stream.
    if (peer.change_time < time - kFormerStreamLifetime) continue;
    RelayRecordStream& stream = find_or_add_stream(peer.relay, peer.incarnation);
    // The first report after this node's start tells which losses are old.
    const bool knows_old_losses = stream.report_time != kDistantPast || time - start_time_ > kSilenceTimeout;
    if (peer.loss_count > stream.position.loss_count && peer.change_time > start_time_ && knows_old_losses) {
      stream.position.loss_count = peer.loss_count;
      stream.position.change_time = std::max(stream.position.change_time, peer.change_time);
      ++loss_count_;
    }
    raise_position(stream.position, peer.end_number, peer.change_time);
    const uint64_t expected_end = stream.expectations.empty() ? 0 : stream.expectations.back().end_number;
    if (peer.end_number <= std::max(stream.next_number, expected_end)) continue;
    stream.expectations.push_back({time, peer.end_number, peer.change_time});
    if (peer.change_time > start_time_) peer_complete_time_ = std::min(peer_complete_time_, time);
    if (stream.expectations.size() > kMaxExpectationCount) skip_records(stream, stream.expectations.front());
  }
}

void RecordCoverage::add_dropped_session(RelayId relay, Instant end_time) {
  if (const auto found = relays_.find(relay); found != relays_.end())
    add_gap(found->second, {{end_time - kMaxRecordDelay, end_time + kLoadReportInterval}});
}

void RecordCoverage::observe_directory(Instant time, const std::shared_ptr<const RelayDirectory>& directory) {
  if (directory != directory_) {
    std::erase_if(absence_times_, [&](const auto& entry) { return !directory->contains(entry.first); });
    for (const auto& [relay, contact] : *directory) {
      if (!directory_->contains(relay)) absence_times_.emplace(relay, directory_time_);
    }
  }
  directory_ = directory;
  directory_time_ = time;
}

void RecordCoverage::poll_stream(Instant now, RelayRecordStream& stream) {
  while (!stream.expectations.empty() && now - stream.expectations.front().time > kMissingRecordTimeout)
    skip_records(stream, stream.expectations.front());
  for (const RelayRecordStream::Expectation& expectation : stream.expectations) {
    if (expectation.record_time > start_time_) peer_complete_time_ = std::min(peer_complete_time_, expectation.time);
  }
}

void RecordCoverage::poll_streams(Instant now, const RelayRegistry& registry) {
  peer_complete_time_ = kNever;
  for (auto& [relay, coverage] : relays_) {
    for (RelayRecordStream& stream : coverage.streams) {
      poll_stream(now, stream);
      if (stream.position.incarnation != coverage.incarnation || stream.report_time == kDistantPast) continue;
      const Instant reachable_time = registry.get_reachable_time(relay);
      if (reachable_time > stream.report_time + kMaxReachabilityDelay)
        stream.unreported_time = std::min(stream.unreported_time, reachable_time);
      // The relay has left the directory without reporting again. One that is reachable may be returning.
      if (registry.find_relay(relay) == nullptr && now - reachable_time > kMaxReachabilityDelay &&
          std::exchange(stream.unreported_time, kNever) != kNever && !stream.is_closed) {
        stream.report_time = now;
        ++loss_count_;
      }
    }
    std::erase_if(coverage.streams, [&, incarnation = coverage.incarnation](const RelayRecordStream& stream) {
      const Duration lifetime = stream.position.incarnation == incarnation ? kRelayLifetime : kFormerStreamLifetime;
      return stream.expectations.empty() &&
             std::max(stream.complete_time, stream.position.change_time) < now - lifetime;
    });
  }
  std::erase_if(relays_, [](const auto& entry) { return entry.second.streams.empty(); });
}

std::vector<RecordPosition> RecordCoverage::list_positions() const {
  std::vector<RecordPosition> positions;
  for (const auto& [relay, coverage] : relays_) {
    for (const RelayRecordStream& stream : coverage.streams) {
      if (stream.position.change_time != kDistantPast) positions.push_back(stream.position);
    }
  }
  return positions;
}

bool RecordCoverage::restore_relays(std::vector<RelayCoverage> relays) {
  if (!relays_.empty()) return false;
  for (RelayCoverage& coverage : relays) relays_[coverage.relay] = std::move(coverage);
  return true;
}

}  // namespace wovenline

#include "relay/report_log.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// A record has at most 400 bytes, so those of one report take less than half of kMaxLoadReportSize.
constexpr uint64_t kRecordsPerSlice = 128;
// The rest of the log is reserved for session records.
constexpr size_t kMaxRecordCountForStatusChanges = kMaxPendingRecordCount / 4;

// After a longer time without a reply, the leader may have changed, which loses the revocations that it had queued.
constexpr Duration kMaxLeaderReplyInterval = 2 * kLoadReportInterval;

const LimitCounter kStatusChangeLimit("pending_status_changes", "the event stream has a gap");

}  // namespace

void ReportLog::add_report(Instant now, LoadReport report, bool is_exiting) {
  if (start_time_ == kNever) start_time_ = dropped_record_time_ = report_time_ = now;
  is_exiting_ = is_exiting;
  retain_openings(now);
  slices_[slice_end_++ % kCallSliceCount] = {std::exchange(report_time_, now), std::exchange(report.active_calls, {})};
  for (CallQuality& record : std::exchange(report.ended_calls, {})) {
    record.record_id = report.incarnation + first_record_ + records_.size();
    if (!nodes_.empty()) records_.emplace_back(now, std::move(record));
  }
  for (CallerStatusChange& change : std::exchange(report.status_changes, {})) {
    change.record_id = report.incarnation + first_record_ + records_.size();
    // Records that wait only for a node that is down do not count.
    const size_t pending_count = first_record_ + records_.size() - find_unacknowledged_record();
    if (!kStatusChangeLimit.check_capacity(pending_count, kMaxRecordCountForStatusChanges)) {
      ++lost_status_change_count_;
    } else if (!nodes_.empty()) {
      records_.emplace_back(now, change);
    }
  }
  while (records_.size() > kMaxPendingRecordCount || (!records_.empty() && now - records_[0].first > kRecordLifetime))
    drop_first_record();
  newest_report_ = std::move(report);
}

void ReportLog::retain_openings(Instant now) {
  const Slice& slice = slices_[slice_end_ % kCallSliceCount];
  for (Node& node : nodes_) {
    if (node.next_slice + kCallSliceCount > slice_end_) continue;
    std::deque<Opening>& openings = node.earlier_openings;
    for (const ActiveCall& call : slice.active_calls) {
      if (call.is_opening) openings.push_back({slice.start_time, call});
    }
    while (openings.size() > kMaxRecordCountForStatusChanges ||
           (!openings.empty() && now - openings.front().min_time > kRecordLifetime)) {
      openings.pop_front();
      node.sent_opening_count -= std::min<size_t>(node.sent_opening_count, 1);
    }
  }
}

LoadReport ReportLog::build_report(Instant now, size_t node_index) {
  Node& node = nodes_[node_index];
  LoadReport report = newest_report_;
  report.send_time = now;
  report.lost_status_change_count = node.sent_loss_count = lost_status_change_count_;
  const uint64_t pending_count = std::min(slice_end_ - node.next_slice, kCallSliceCount);
  // The oldest go first, so that repeated outages cannot hide the same slices each time.
  report.slice_count = std::min(pending_count, node.slice_limit);
  const uint64_t deferred_count = pending_count - report.slice_count;
  report.slice_index = (report.slice_index + kCallSliceCount - deferred_count) % kCallSliceCount;
  node.sent_slice_end = slice_end_ - deferred_count;
  for (uint64_t number = slice_end_ - pending_count; number < node.sent_slice_end; ++number) {
    const Slice& slice = slices_[number % kCallSliceCount];
    for (ActiveCall call : slice.active_calls) {
      if (call.is_opening) call.opening_age_ms = (now - slice.start_time) / 1ms;
      report.active_calls.push_back(call);
    }
  }
  node.sent_opening_count = std::min<size_t>(node.earlier_openings.size(), node.slice_limit * kRecordsPerSlice);
  for (size_t index = 0; index < node.sent_opening_count; ++index) {
    const Opening& opening = node.earlier_openings[index];
    report.earlier_openings.emplace_back(opening.call).opening_age_ms = (now - opening.min_time) / 1ms;
  }
  node.sent_record_start = find_next_record(node);
  node.sent_record_end =
      std::min(first_record_ + records_.size(), node.sent_record_start + node.slice_limit * kRecordsPerSlice);
  for (uint64_t number = node.sent_record_start; number < node.sent_record_end; ++number) {
    const auto& [time, record] = records_[number - first_record_];
    if (const auto* quality = std::get_if<CallQuality>(&record)) {
      report.ended_calls.emplace_back(*quality).session.age_ms += (now - time) / 1ms;
    } else {
      report.status_changes.emplace_back(std::get<CallerStatusChange>(record)).age_ms += (now - time) / 1ms;
    }
  }
  report.record_range = describe_range(now, node);
  return report;
}

RecordRange ReportLog::describe_range(Instant now, const Node& node) const {
  const size_t start_index = node.sent_record_start - first_record_;
  const size_t end_index = node.sent_record_end - first_record_;
  RecordRange range{.first_number = node.sent_record_start,
                    .uptime = now - start_time_,
                    .preceding_age = now - (start_index > 0 ? records_[start_index - 1].first : dropped_record_time_),
                    .complete_age = now - (end_index < records_.size() ? records_[end_index].first - kLoadReportInterval
                                                                       : report_time_),
                    .acknowledged_loss_count = node.acknowledged_loss_count,
                    .is_last = is_exiting_ && newest_report_.primary_caller_count == 0 && end_index == records_.size()};
  for (const Node& other : nodes_) {
    if (other.reaches_leader && now - other.last_leader_time <= kMaxLeaderReplyInterval)
      range.leader_contact_duration = std::max(range.leader_contact_duration, now - other.first_leader_time);
  }
  return range;
}

void ReportLog::record_result(Instant now, size_t node_index, ReportResult result) {
  Node& node = nodes_[node_index];
  if (!node.reaches_leader || now - node.last_leader_time > kMaxLeaderReplyInterval) node.first_leader_time = now;
  node.last_leader_time = now;
  node.reaches_leader = result == ReportResult::kAcceptedByLeader;
  if (result == ReportResult::kFailed) {
    node.slice_limit = (node.slice_limit + 1) / 2;
    return;
  }
  node.slice_limit = std::min(2 * node.slice_limit, kCallSliceCount);
  node.next_slice = node.sent_slice_end;
  for (; node.sent_opening_count > 0; --node.sent_opening_count) node.earlier_openings.pop_front();
  node.acknowledged_loss_count = node.sent_loss_count;
  node.next_record = std::max(node.next_record, node.sent_record_end);
  if (node.reaches_leader && node.sent_record_start <= std::max(leader_next_record_, first_record_))
    leader_next_record_ = std::max(leader_next_record_, node.sent_record_end);
  const uint64_t first_needed =
      std::min(leader_next_record_, std::ranges::min(nodes_, {}, &Node::next_record).next_record);
  while (first_record_ < first_needed) drop_first_record();
}

bool ReportLog::has_backlog(size_t node_index) const {
  const Node& node = nodes_[node_index];
  return node.next_slice < slice_end_ || !node.earlier_openings.empty() ||
         find_next_record(node) < first_record_ + records_.size();
}

uint64_t ReportLog::find_next_record(const Node& node) const {
  return std::max(first_record_,
                  node.reaches_leader ? std::min(node.next_record, leader_next_record_) : node.next_record);
}

uint64_t ReportLog::find_unacknowledged_record() const {
  uint64_t number = first_record_;
  for (const Node& node : nodes_) number = std::max(number, node.next_record);
  return number;
}

void ReportLog::drop_first_record() {
  dropped_record_time_ = records_.front().first;
  if (find_unacknowledged_record() == first_record_) {
    const bool is_session = std::holds_alternative<CallQuality>(records_.front().second);
    ++(is_session ? lost_record_count_ : lost_status_change_count_);
    (is_session ? kPendingRecordLimit : kStatusChangeLimit).record_overflow();
  }
  records_.pop_front();
  ++first_record_;
}

}  // namespace wovenline

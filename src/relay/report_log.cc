#include "relay/report_log.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// A record has at most 400 bytes, so those of one report take less than half of kMaxLoadReportSize.
constexpr uint64_t kRecordsPerSlice = 128;
// The rest of the log is reserved for session records.
constexpr size_t kMaxRecordCountForStatusChanges = kMaxPendingRecordCount / 4;

const LimitCounter kStatusChangeLimit("pending_status_changes", "the event stream has a gap");

}  // namespace

void ReportLog::add_report(Instant now, LoadReport report) {
  slices_[slice_end_++ % kCallSliceCount] = std::exchange(report.active_calls, {});
  for (CallQuality& record : std::exchange(report.ended_calls, {})) {
    record.record_id = report.incarnation + first_record_ + records_.size();
    if (!nodes_.empty()) records_.emplace_back(now, std::move(record));
  }
  for (CallerStatusChange& change : std::exchange(report.status_changes, {})) {
    change.record_id = report.incarnation + first_record_ + records_.size();
    if (!kStatusChangeLimit.check_capacity(records_.size(), kMaxRecordCountForStatusChanges)) {
      ++lost_status_change_count_;
    } else if (!nodes_.empty()) {
      records_.emplace_back(now, change);
    }
  }
  while (records_.size() > kMaxPendingRecordCount || (!records_.empty() && now - records_[0].first > kRecordLifetime))
    drop_first_record();
  newest_report_ = std::move(report);
}

LoadReport ReportLog::build_report(Instant now, size_t node_index) {
  Node& node = nodes_[node_index];
  LoadReport report = newest_report_;
  report.send_time = now;
  report.lost_status_change_count = lost_status_change_count_;
  const uint64_t pending_count = std::min(slice_end_ - node.next_slice, kCallSliceCount);
  // The oldest go first, so that repeated outages cannot hide the same slices each time.
  report.slice_count = std::min(pending_count, node.slice_limit);
  const uint64_t deferred_count = pending_count - report.slice_count;
  report.slice_index = (report.slice_index + kCallSliceCount - deferred_count) % kCallSliceCount;
  node.sent_slice_end = slice_end_ - deferred_count;
  for (uint64_t number = slice_end_ - pending_count; number < node.sent_slice_end; ++number)
    std::ranges::copy(slices_[number % kCallSliceCount], std::back_inserter(report.active_calls));
  node.sent_record_start = find_next_record(node);
  node.sent_record_end =
      std::min(first_record_ + records_.size(), node.sent_record_start + node.slice_limit * kRecordsPerSlice);
  for (uint64_t number = node.sent_record_start; number < node.sent_record_end; ++number) {
    const auto& [time, record] = records_[number - first_record_];
    if (const auto* quality = std::get_if<CallQuality>(&record)) {
      report.ended_calls.emplace_back(*quality).session.age_ms += (now - time) / 1ms;
    } else {
      report.status_changes.emplace_back(std::get<CallerStatusChange>(record)).age_ms = (now - time) / 1ms;
    }
  }
  return report;
}

void ReportLog::record_result(size_t node_index, ReportResult result) {
  Node& node = nodes_[node_index];
  node.reaches_leader = result == ReportResult::kAcceptedByLeader;
  if (result == ReportResult::kFailed) {
    node.slice_limit = (node.slice_limit + 1) / 2;
    return;
  }
  node.slice_limit = std::min(2 * node.slice_limit, kCallSliceCount);
  node.next_slice = node.sent_slice_end;
  node.next_record = std::max(node.next_record, node.sent_record_end);
  if (node.reaches_leader && node.sent_record_start <= std::max(leader_next_record_, first_record_))
    leader_next_record_ = std::max(leader_next_record_, node.sent_record_end);
  const uint64_t first_needed =
      std::min(leader_next_record_, std::ranges::min(nodes_, {}, &Node::next_record).next_record);
  while (first_record_ < first_needed) drop_first_record();
}

bool ReportLog::has_backlog(size_t node_index) const {
  const Node& node = nodes_[node_index];
  return node.next_slice < slice_end_ || find_next_record(node) < first_record_ + records_.size();
}

uint64_t ReportLog::find_next_record(const Node& node) const {
  return std::max(first_record_,
                  node.reaches_leader ? std::min(node.next_record, leader_next_record_) : node.next_record);
}

void ReportLog::drop_first_record() {
  if (std::ranges::max(nodes_, {}, &Node::next_record).next_record <= first_record_) {
    const bool is_session = std::holds_alternative<CallQuality>(records_.front().second);
    ++(is_session ? lost_record_count_ : lost_status_change_count_);
    (is_session ? kPendingRecordLimit : kStatusChangeLimit).record_overflow();
  }
  records_.pop_front();
  ++first_record_;
}

}  // namespace wovenline

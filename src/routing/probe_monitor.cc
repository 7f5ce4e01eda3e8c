#include "routing/probe_monitor.h"

#include <algorithm>

namespace wovenline {
namespace {

// More than are in flight on the longest path.
constexpr size_t kMaxUnansweredCount = 16;
// Spans several lost probes, and keeps an old limit from shedding on a path that is taken into use again.
constexpr Duration kLimitLifetime = 600ms;

}  // namespace

void ProbeMonitor::record_sent_probe(Instant now) {
  last_send_time_ = now;
  if (unanswered_.size() < kMaxUnansweredCount) unanswered_.push_back(now);
}

void ProbeMonitor::record_answer(Instant now, Instant send_time, Priority priority_limit) {
  const Duration round_trip = now - send_time;
  smoothed_round_trip_ += (round_trip - smoothed_round_trip_) / (answer_time_ == kDistantPast ? 1 : 4);
  if (send_time < answered_send_time_) return;
  answered_send_time_ = send_time;
  answer_time_ = now;
  priority_limit_ = priority_limit;
  unanswered_.erase(unanswered_.begin(), std::upper_bound(unanswered_.begin(), unanswered_.end(), send_time));
}

void ProbeMonitor::record_rejection(Instant send_time) {
  rejected_send_time_ = std::max(rejected_send_time_, send_time);
}

Duration ProbeMonitor::get_overdue_time(Instant now, Duration expected_round_trip) const {
  if (unanswered_.empty()) return -expected_round_trip - 1us;
  return now - unanswered_.front() - std::max(expected_round_trip, smoothed_round_trip_);
}

Duration ProbeMonitor::get_latest_round_trip(Instant now) const {
  return std::max(answer_time_ - answered_send_time_, unanswered_.empty() ? 0us : now - unanswered_.front());
}

Priority ProbeMonitor::get_priority_limit(Instant now) const {
  return now - answer_time_ < kLimitLifetime ? priority_limit_ : kNoPriorityLimit;
}

}  // namespace wovenline

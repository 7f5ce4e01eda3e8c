#pragma once

#include <optional>

#include "link/congestion/offered_load.h"

namespace wovenline {

// Turns a rate budget into a priority limit, with hysteresis. The cost of a limit is the rate on the wire, with headers
// and repair, of the media below it. Audio is shed only if it does not fit with little repair, which yields to it.
class LoadShedder {
 public:
  LoadShedder(LinkKind kind, Instant now);

  void record_offered_message(Priority priority, size_t size);
  // size excludes padding.
  void record_sent_bytes(size_t size) { sent_bytes_ += size; }
  // is_congested marks a period whose retransmissions say nothing about the usual overhead.
  // backlog_rate is the pacing rate if the link's own queue stands, which shows that the cost is underestimated.
  void update_rates(Instant now, double random_loss_fraction, bool is_congested, DataRate backlog_rate);
  // Priorities below min_limit are carried whatever the budget.
  void update_limit(Instant now, std::optional<DataRate> budget, Priority min_limit);
  // For a limit that is chosen elsewhere.
  void set_limit(Instant now, Priority limit);

  Priority get_limit() const { return limit_; }
  // The priority that would be shed next.
  Priority get_marginal_priority() const { return marginal_priority_; }
  DataRate get_cost(Priority limit) const;
  // Without repair.
  DataRate get_offered_rate(Priority limit) const { return offered_load_.get_rate_below(limit); }
  // Measured in the last update interval. Unlike get_offered_rate, it includes no remembered traffic.
  DataRate get_admitted_rate() const { return admitted_rate_; }
  // The smallest budget under which the present limit stays.
  DataRate get_required_budget() const;

 private:
  Priority find_affordable_limit(DataRate budget, double video_utilization, double audio_utilization) const;

  OfferedLoad offered_load_;
  Priority limit_ = kNoPriorityLimit;
  Priority marginal_priority_ = 0;
  // The lowest limit of the current period and of the previous one. Traffic above them may not have returned yet.
  std::array<Priority, 2> recent_limits_{kNoPriorityLimit, kNoPriorityLimit};
  Instant period_start_time_;
  Instant update_time_;
  Instant shed_time_ = kDistantPast;
  double admitted_bytes_ = 0;
  double sent_bytes_ = 0;
  // cost = offered rate * cost_factor_ + overhead_
  double cost_factor_ = 1;
  DataRate overhead_;
  DataRate admitted_rate_;
};

}  // namespace wovenline

#pragma once

#include "link/link_policy.h"
#include "link/rate/trunk/delivery_sampler.h"
#include "link/rate/trunk/priority_rates.h"

namespace wovenline {

// Measures one lane, and decides when its RegionPairController needs a report.
class TrunkReporter {
 public:
  explicit TrunkReporter(Instant now) : load_time_(now) {}

  void record_offered_bytes(Priority priority, size_t size, bool is_admitted);
  void record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback);
  // allocation is the one in force.
  std::optional<TrunkReport> take_due_report(const LinkSummary& summary, const TrunkAllocation& allocation,
                                             bool is_overdue);

  // Continues the load and the evidence of the lane's previous session. The samples belong to that session's link.
  void inherit_load(const TrunkReporter& previous) {
    *this = previous;
    sampler_ = {};
    sent_bytes_ = 0;
    round_trip_rise_ = {};
  }

  // True for some time after a lane's flows have left a bottleneck, too. Other lanes without media report nothing.
  static bool measures_bottleneck(const LinkSummary& summary, const TrunkAllocation& allocation);
  DataRate get_peak_media_cost() const { return peak_media_cost_; }
  // See TrunkReport::demand.
  DataRate get_demand(size_t backlog_bytes) const;
  DataRate get_reported_demand() const { return reported_demand_; }
  // The admitted original audio. It follows a rise within one report interval.
  DataRate get_audio_rate() const { return audio_rate_; }
  DataRate get_offered_rate_below(Priority limit) const { return offered_.get_rate_below(limit); }
  // When the lane itself last had loss or a queue that may be congestion.
  Instant get_evidence_time() const { return evidence_time_; }
  Duration get_round_trip_rise() const { return round_trip_rise_; }
  const DeliverySampler& get_sampler() const { return sampler_; }

 private:
  void update_load(const LinkSummary& summary, const TrunkAllocation& allocation);

  DeliverySampler sampler_;
  PriorityRateMeter offered_;
  // Since load_time_.
  double admitted_bytes_ = 0;
  double admitted_audio_bytes_ = 0;
  // LinkCounters::sent_bytes without padding, at load_time_.
  uint64_t sent_bytes_ = 0;
  DataRate audio_rate_;
  DataRate media_cost_;
  DataRate peak_media_cost_;
  DataRate overhead_;
  DataRate reported_demand_;
  // The lowest recent limit. Traffic above it may not have returned yet.
  Priority withheld_limit_ = kNoPriorityLimit;
  Instant withheld_time_ = kDistantPast;
  bool has_unreported_load_ = false;
  Duration round_trip_rise_{};
  bool was_overdue_ = false;
  Instant load_time_;
  Instant next_interval_time_ = kDistantPast;
  Instant report_time_ = kDistantPast;
  Instant evidence_time_ = kDistantPast;
};

}  // namespace wovenline

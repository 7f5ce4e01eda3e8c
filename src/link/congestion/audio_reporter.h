#pragma once

#include <optional>
#include <utility>

#include "link/congestion/audio_report.h"
#include "link/congestion/delivery_span.h"

namespace wovenline {

// A trunk's side of its region pair's AudioLimiter. It is silent until less than the trunk's audio arrives, or another
// trunk reports that and this one shows congestion too.
class AudioReporter {
 public:
  // The trunk's state at the time of a report.
  struct Conditions {
    Duration queue_delay{};
    Duration round_trip_time{};
    std::optional<DataRate> capacity;
    bool is_congested = false;
  };

  void record_offered_message(Priority priority, size_t size) {
    if (priority >= kAllAudioLimit) return;
    if (ranks_.empty()) start_measuring();
    ranks_[priority].byte_count += size;
  }
  void add_sample(const DeliverySpan& span) { span_ += span; }
  bool is_update_due(Instant now) const;
  void update_report(Instant now, const Conditions& conditions);
  std::optional<AudioReport> take_report() { return std::exchange(report_, std::nullopt); }
  void set_allowance(Instant now, const AudioAllowance& allowance);

  // Whether the allowance applies to this trunk.
  bool is_limited() const { return is_reporting_ && allowance_.is_limited(); }
  Priority get_limit() const { return is_limited() ? allowance_.limit : kNoPriorityLimit; }
  // This trunk's shares of the allowance's rates.
  DataRate get_capacity() const { return DataRate::from_kbit_s(allowance_.capacity_kbit_s) * share_; }
  DataRate get_send_rate() const { return DataRate::from_kbit_s(allowance_.send_kbit_s) * share_; }
  // A trunk that has just taken over flows has too small a share. drain_rate would empty its backlog in time.
  DataRate get_min_pacing_rate(DataRate drain_rate) const;
  bool is_probing() const { return is_limited() && allowance_.is_probing; }

 private:
  struct Rank {
    float byte_count = 0;
    float bytes_per_second = 0;
  };

  void start_measuring();
  void update_participation(Instant now, const Conditions& conditions, DataRate audio_rate);
  // Returns the audio below the limit in the time since the last call.
  DataRate update_offered_rates(Instant now, Duration elapsed);
  std::vector<RankRate> list_offered_rates() const;
  DataRate sum_rates(Priority first, Priority limit) const;
  void update_share();

  bool is_reporting_ = false;
  // Audio has begun since the last update.
  bool is_starting_ = false;
  AudioAllowance allowance_;
  double share_ = 0;
  DataRate carried_rate_;
  DataRate usual_rate_;
  DeliverySpan span_;
  // Decaying sums over the last reports.
  DeliverySpan recent_span_;
  // Empty while the trunk has no audio.
  std::vector<Rank> ranks_;
  std::optional<AudioReport> report_;
  Instant update_time_ = kDistantPast;
  Instant allowance_time_ = kDistantPast;
  Instant audio_time_ = kDistantPast;
  Instant deficit_time_ = kDistantPast;
  Instant congestion_time_ = kDistantPast;
};

}  // namespace wovenline

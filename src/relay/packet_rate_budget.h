// Learns a host's limit on packets per second, and sheds video to stay below it. See docs/cpu.md.
#pragma once

#include <array>
#include <optional>

#include "common/units.h"
#include "wire/priority.h"

namespace wovenline {

inline constexpr Duration kHostLossInterval = 200ms;
// A link counts as lossy from this share on.
inline constexpr double kMinHostLossFraction = 0.08;

// Of the sending direction, with outages.
struct LinkLossCounts {
  uint32_t active_count = 0;
  uint32_t lossy_count = 0;
  uint64_t datagram_count = 0;
  uint64_t lost_datagram_count = 0;

  void add_counts(LinkLossCounts other) {
    active_count += other.active_count;
    lossy_count += other.lossy_count;
    datagram_count += other.datagram_count;
    lost_datagram_count += other.lost_datagram_count;
  }
};

// Of one kHostLossInterval.
struct HostSample {
  // Datagrams per second that have passed the host, in both directions.
  double datagram_rate = 0;
  LinkLossCounts callers;
  LinkLossCounts trunks;

  void add_sample(const HostSample& other) {
    datagram_rate += other.datagram_rate;
    callers.add_counts(other.callers);
    trunks.add_counts(other.trunks);
  }
};

// Each link's own rate control takes such a limit for random loss, and answers it with more packets.
class PacketRateBudget {
 public:
  void record_sample(Instant now, const HostSample& sample);
  // Never below kAllAudioLimit.
  Priority get_limit() const { return limit_; }

 private:
  // Hosts enforce their limit in windows of up to 1 s.
  static constexpr size_t kWindowSampleCount = 1s / kHostLossInterval;

  // The counts of the newest samples, and their mean rate.
  HostSample merge_samples(size_t sample_count) const;
  // Returns the samples that show a limit, if any do.
  std::optional<HostSample> detect_overload(Instant now) const;
  bool is_lossy_at_low_rate(const HostSample& window) const;
  bool is_refuted_by(const HostSample& window) const;
  void stop_video(Instant now, const HostSample& overload);
  void adjust_limit(Instant now, double datagram_rate);

  // Newest first.
  std::array<HostSample, kWindowSampleCount> samples_{};
  // Since when each window has had more loss than repair is designed for, or kNever.
  Instant lossy_start_time_ = kNever;
  // The rate of the last window without loss, and its value when the video was first stopped.
  double lossless_rate_ = 0;
  double former_rate_ = 0;

  Priority limit_ = kNoPriorityLimit;
  // limit_ stays at or below this while the evidence holds. One more flow can take any share of a small limit.
  Priority max_limit_ = kNoPriorityLimit;
  Instant adjustment_time_ = kDistantPast;
  // The rate at which the host dropped packets, and when it last did.
  std::optional<double> max_rate_;
  Instant loss_time_ = kDistantPast;
  // The loss for which video was last shed.
  double loss_fraction_ = 0;
  // The first loss may have ended by itself, so video returns until a second one confirms max_rate_.
  bool is_confirmed_ = false;
  // When a loss that does not depend on the rate was last seen, and the loss that ends this refutation.
  Instant refutation_time_ = kDistantPast;
  double max_refuted_loss_ = 0;
};

}  // namespace wovenline

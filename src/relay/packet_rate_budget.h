// Learns a host's limit on packets per second, and sheds video to stay below it. See docs/cpu.md.
#pragma once

#include <optional>

#include "common/units.h"
#include "wire/priority.h"

namespace wovenline {

// Hosts enforce their limit in windows of up to this length.
inline constexpr Duration kHostLossInterval = 1s;
// Repair drives the loss at a packet limit far above this share.
inline constexpr double kMinHostLossFraction = 0.08;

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
  // Datagrams per second. A relay sends about as many as it receives, so this stands for both directions.
  double receive_rate = 0;
  LinkLossCounts callers;
  LinkLossCounts trunks;
};

// Each link's own rate control takes such a limit for random loss, and answers it with more packets.
class PacketRateBudget {
 public:
  void record_sample(Instant now, const HostSample& sample);
  // Never below kAllAudioLimit.
  Priority get_limit() const { return limit_; }

 private:
  bool is_refuted_by(const HostSample& sample, bool is_lossy) const;
  void adjust_limit(Instant now, double receive_rate);

  Priority limit_ = kNoPriorityLimit;
  // The receive rate at which the host dropped packets, and when it last did.
  std::optional<double> max_rate_;
  Instant loss_time_ = kDistantPast;
  // The loss for which video was last shed, or which continued without video.
  double loss_fraction_ = 0;
  // The first loss may have ended by itself, so video returns until a second one confirms max_rate_.
  bool is_confirmed_ = false;
  bool was_lossy_ = false;
  // When a loss that does not depend on the rate was last seen.
  Instant refutation_time_ = kDistantPast;
};

}  // namespace wovenline

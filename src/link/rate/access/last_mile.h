#pragma once

#include <optional>

#include "common/token_bucket.h"
#include "link/rate/access/access_rate_controller.h"

namespace wovenline {

// From this spare rate on, extra acknowledgements, probes and repeats cannot congest a last mile.
inline constexpr DataRate kMinSpareRepairRate = DataRate::from_kbit_s(300);

enum class LastMileState : uint8_t {
  kClear,
  // A queue delays the sending direction.
  kCongested,
  // An acknowledgement is overdue, and no link on this last mile receives datagrams.
  kStalled,
};

// The sending direction of one of a caller's networks, which all links on that network share: one estimate of its
// capacity, and one budget for recovery. The link that carries the media measures it.
class LastMile {
 public:
  LastMileState get_state(Instant now) const;
  // nullopt while the last mile has shown no limit that matters to the call.
  std::optional<DataRate> get_capacity() const { return controller_.get_capacity(); }
  // What it is known to carry beside original audio.
  DataRate get_spare_rate() const { return std::max(controller_.get_proven_rate() - essential_rate_, DataRate()); }
  // Whether it is known to have little room beside original audio.
  bool is_narrow() const;
  // Whether it is known not to hold the audio twice.
  bool is_minimal() const;
  // Whether its own queue has recently shown that it holds the audio and little more, or may be about to.
  bool has_narrow_queue(Instant now) const;
  // The standing queue of the sending direction.
  Duration get_queue_delay() const { return queue_delay_; }

  // Takes size bytes from the budget for duplicates, replays and probes, if it holds them.
  bool try_spend_recovery(Instant now, size_t size);
  // For bytes that the link with the media did not send.
  void charge_external_bytes(size_t size) { external_bytes_ += size; }
  // Call before the media moves to a path that may not share the measured bottleneck.
  void reset_capacity() { controller_ = {}; }

 private:
  friend class AccessPolicy;

  AccessRateController controller_;
  // As in AccessDemand.
  DataRate essential_rate_;
  Duration queue_delay_{};
  Instant last_receive_time_ = kDistantPast;
  Instant narrow_queue_time_ = kDistantPast;
  Instant unmeasured_queue_time_ = kDistantPast;
  size_t external_bytes_ = 0;
  bool is_feedback_overdue_ = false;
  TokenBucket recovery_bucket_;
};

}  // namespace wovenline

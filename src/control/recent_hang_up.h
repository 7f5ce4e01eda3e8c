// A caller that is suspended during its peer's hang-up reports the call again, when the relays have forgotten that.
// If the call has been released meanwhile, it must not stay restored.
#pragma once

#include "wire/load_report.h"

namespace wovenline {

class RecentHangUp {
 public:
  RecentHangUp() = default;
  explicit RecentHangUp(ParticipantIndex participant)
      : participant_(participant), remaining_listing_count_(kListingCount) {}

  bool is_recent() const { return remaining_listing_count_ > 0; }

  void count_listing(bool restores_call) {
    if (remaining_listing_count_ == 0) return;
    remaining_listing_count_ = restores_call ? kListingCount : remaining_listing_count_ - 1;
    precedes_restoration_ |= restores_call;
  }

  void record_status_change(Instant now, const CallerStatusChange& change) {
    if (!precedes_restoration_) return;
    // A relay reports no change from one of these reasons to another.
    const bool hears_nothing = change.reason == StatusReason::kPeerSilent || change.reason == StatusReason::kNoRelay;
    if (change.participant == participant_) remaining_listing_count_ = 0;
    silence_time_ = hears_nothing ? now : kNever;
  }

  // Whether the call has been restored, and only its other participant has come back.
  bool was_missed(Instant now) const {
    return remaining_listing_count_ > 0 && silence_time_ <= now - kMinSilenceDuration;
  }

  // silence_time_ is on one node's clock.
  auto tie_fields() {
    return std::tuple(field<1>(participant_), field<2>(remaining_listing_count_), field<3>(precedes_restoration_));
  }

 private:
  // The peer's session is listed once or twice more. A call that is listed this often has been opened again.
  static constexpr uint8_t kListingCount = 6;
  // Callers that return from behind a partition hear each other within this time.
  static constexpr Duration kMinSilenceDuration = 5s;

  ParticipantIndex participant_ = 0;
  // 0 if there is no such hang-up.
  uint8_t remaining_listing_count_ = 0;
  bool precedes_restoration_ = false;
  Instant silence_time_ = kNever;
};

}  // namespace wovenline

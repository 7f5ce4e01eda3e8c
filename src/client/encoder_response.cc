#include "client/encoder_response.h"

#include <algorithm>

namespace wovenline {
namespace {

constexpr Duration kSavingMemory = 20s;
// The application has not run during a longer interval between updates, so the missing frames are no saving.
constexpr Duration kMaxUpdateInterval = 100ms;
// The saving of an encoder with a constant rate varies by about half of this between its key frames.
constexpr Duration kMinRequestedSaving = 400ms;
// An encoder becomes adaptive above the first share of the requested saving, and stays so above the second.
constexpr double kMinAdaptiveShare = 0.7;
constexpr double kMinRetainedShare = 0.4;

}  // namespace

void EncoderResponse::record_target(Instant now, DataRate admitted_rate, DataRate target_rate) {
  if (admitted_rate_ > DataRate()) {
    const double elapsed_s = to_seconds(std::min(now - update_time_, kMaxUpdateInterval));
    const double decay = 1 - elapsed_s / to_seconds(kSavingMemory);
    const double offered_s = static_cast<double>(offered_bytes_) / admitted_rate_.to_bytes_per_second();
    requested_saving_s_ = requested_saving_s_ * decay + elapsed_s * (1 - target_rate_ / admitted_rate_);
    saving_s_ = saving_s_ * decay + elapsed_s - offered_s;
    if (requested_saving_s_ > to_seconds(kMinRequestedSaving))
      is_adaptive_ = saving_s_ > requested_saving_s_ * (is_adaptive_ ? kMinRetainedShare : kMinAdaptiveShare);
  }
  update_time_ = now;
  admitted_rate_ = admitted_rate;
  target_rate_ = target_rate;
  offered_bytes_ = 0;
}

}  // namespace wovenline

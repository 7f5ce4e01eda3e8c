#pragma once

#include "common/units.h"

namespace wovenline {

// Decides whether the application's video encoder follows its target. It compares the bytes that the target has asked
// the encoder to save, relative to the admitted rate, with those that the encoder has saved.
class EncoderResponse {
 public:
  // Call for the frames of active layers only.
  void record_offered_bytes(size_t size) { offered_bytes_ += size; }
  // admitted_rate is the sum over the active layers. Both rates apply from now until the next call.
  void record_target(Instant now, DataRate admitted_rate, DataRate target_rate);
  // False until a reduced target has been followed, since a wrong guess costs any other encoder a layer.
  bool is_adaptive() const { return is_adaptive_; }

 private:
  Instant update_time_ = kDistantPast;
  DataRate admitted_rate_;
  DataRate target_rate_;
  size_t offered_bytes_ = 0;
  // Decaying sums, in seconds of the admitted rate.
  double requested_saving_s_ = 0;
  double saving_s_ = 0;
  bool is_adaptive_ = false;
};

}  // namespace wovenline

#pragma once

#include <array>
#include <optional>

#include "link/validation/path_validator.h"

namespace wovenline {

// Finds another source port for a lane that loses more than repair is designed for, as on one faulty member of an ECMP
// group. The lane keeps its path until a trial port has answered a series of probes without any loss, so loss that all
// ports share moves nothing.
class SourcePortSelector {
 public:
  // Port index 0 is the relay's listening port.
  static constexpr uint8_t kPortCount = 4;

  // port_index is that of the lane.
  explicit SourcePortSelector(uint8_t port_index);

  // Returns the index of the port from which the lane should send a probe now. loss_fraction excludes overflow.
  std::optional<uint8_t> poll_probe(Instant now, double loss_fraction, Duration round_trip_time);
  // Returns true if the lane should move to port_index.
  bool record_reply(Instant now, uint8_t port_index);

 private:
  uint8_t port_index_;
  uint8_t trial_port_index_;
  // Of the running trial.
  uint8_t probe_count_ = 0;
  uint8_t reply_count_ = 0;
  std::array<PathValidator, kPortCount> validators_;
};

}  // namespace wovenline

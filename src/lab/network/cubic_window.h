#pragma once

#include <optional>

#include "common/units.h"

namespace wovenline {

// The congestion window of one TCP CUBIC sender (RFC 9438), in packets.
class CubicWindow {
 public:
  double get_packet_count() const { return window_; }
  void handle_acknowledgement(Duration now, Duration send_time);
  void handle_loss(Duration now, Duration send_time);

 private:
  // A period of congestion avoidance.
  struct Epoch {
    Duration start_time{};
    // K: when the cubic function returns to max_window_.
    double plateau_seconds = 0;
    // W_est: the window that Reno would have.
    double reno_window = 0;
  };

  double window_ = 10;
  // W_max: the window before the last reduction; 0 in slow start.
  double max_window_ = 0;
  // Packets sent before this time belong to the last congestion event.
  Duration recovery_start_time_ = Duration::min();
  std::optional<Epoch> epoch_;
};

}  // namespace wovenline

// Bulk TCP transfers through one direction of a cap, packet by packet.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "lab/network/cubic_window.h"

namespace wovenline {

inline constexpr size_t kCompetingPacketSize = 1500;

// The senders are clocked by acknowledgements. A sender detects a loss when the packet's acknowledgement is due, as
// with SACK; there is no retransmission timeout.
class CompetingFlows {
 public:
  struct Feedback {
    Duration time{};
    bool is_lost = false;
  };
  // Offers one packet to the link at send_time, and returns what its sender will learn.
  using SendPacket = absl::FunctionRef<Feedback(Duration send_time)>;

  CompetingFlows(size_t flow_count, Duration start_time) : flows_(flow_count), time_(start_time) {}

  size_t get_flow_count() const { return flows_.size(); }
  Duration get_time() const { return time_; }
  // Sends, in order, every packet that is due from get_time() to end_time.
  void send_until(Duration end_time, SendPacket send_packet);

 private:
  struct Flow {
    CubicWindow window;
    uint32_t in_flight_count = 0;
  };
  struct SentPacket {
    Duration send_time{};
    Feedback feedback;
    size_t flow_index = 0;
  };

  void fill_window(size_t flow_index, SendPacket send_packet);

  std::vector<Flow> flows_;
  // The link is first in, first out, so feedback arrives in this order.
  std::deque<SentPacket> in_flight_;
  Duration time_;
};

}  // namespace wovenline

#include "lab/network/competing_flows.h"

#include <algorithm>

namespace wovenline {

void CompetingFlows::send_until(Duration end_time, SendPacket send_packet) {
  if (in_flight_.empty()) {
    for (size_t flow_index = 0; flow_index < flows_.size(); ++flow_index) fill_window(flow_index, send_packet);
  }
  while (!in_flight_.empty() && in_flight_.front().feedback.time <= end_time) {
    const SentPacket packet = in_flight_.front();
    in_flight_.pop_front();
    time_ = std::max(time_, packet.feedback.time);
    Flow& flow = flows_[packet.flow_index];
    --flow.in_flight_count;
    if (packet.feedback.is_lost) {
      flow.window.handle_loss(time_, packet.send_time);
    } else {
      flow.window.handle_acknowledgement(time_, packet.send_time);
    }
    fill_window(packet.flow_index, send_packet);
  }
  time_ = std::max(time_, end_time);
}

void CompetingFlows::fill_window(size_t flow_index, SendPacket send_packet) {
  for (Flow& flow = flows_[flow_index]; flow.in_flight_count + 1 <= flow.window.get_packet_count();
       ++flow.in_flight_count) {
    in_flight_.push_back({time_, send_packet(time_), flow_index});
  }
}

}  // namespace wovenline

#include "lab/emulator/caller_tcp_path.h"

namespace wovenline {

CallerTcpPath::CallerTcpPath(NetworkShard& network, const Terminal& client, const Terminal& server, uint64_t seed)
    : network_(network), random_(seed), flow_hash_(hash_five_tuple(seed, 0)), sides_{Side{client}, Side{server}} {
  get_sender(StreamDirection::kToServer).open_connection();
}

bool CallerTcpPath::has_delivered_reset() const {
  return std::ranges::any_of(sides_, &Side::has_reset) && std::ranges::all_of(segments_, [this](const auto& entry) {
           return sides_[entry.second.receiver_index].has_reset;
         });
}

Duration CallerTcpPath::exchange_segments(Duration now, Duration scenario_time) {
  while (!segments_.empty() && segments_.begin()->first <= now) {
    const SegmentInFlight segment = std::move(segments_.extract(segments_.begin()).mapped());
    sides_[segment.receiver_index].tcp.receive_segment(now, segment.header, segment.payload);
    send_segments(segment.receiver_index, now, scenario_time);
  }
  const Duration timer_time = std::min(send_segments(0, now, scenario_time), send_segments(1, now, scenario_time));
  return segments_.empty() ? timer_time : std::min(timer_time, segments_.begin()->first);
}

Duration CallerTcpPath::send_segments(size_t sender_index, Duration now, Duration scenario_time) {
  Side& sender = sides_[sender_index];
  if (sender.has_reset) return Duration::max();
  return sender.tcp.send_segments(now, [&](const TcpHeader& header, Bytes payload) {
    Transit transit(scenario_time, kTcpIpHeaderSize + payload.size());
    transit.flow_hash = flow_hash_;
    transit.is_tcp = true;
    transit =
        network_.transmit_datagram(transit, sender.terminal, sides_[1 - sender_index].terminal, sender.order, random_);
    if (transit.copy_count == 0 || transit.corrupted) return;
    segments_.emplace(now + (transit.arrival_time - scenario_time),
                      SegmentInFlight{1 - sender_index, header, {payload.begin(), payload.end()}});
  });
}

}  // namespace wovenline

// What a caller says of its reception, to its peer and to its relays.
#pragma once

#include "client/status_monitor.h"

namespace wovenline {

// A report this long after the last audio packet tells the peer that the silence is intended.
inline constexpr Duration kMuteTime = 70ms;

// The fields about sending and paths keep their defaults.
inline PeerReport start_peer_report(const CallContext& context, const PeerTracker& peer, const FlowReceiver& receiver,
                                    const StatusMonitor& status) {
  const int64_t uptime_units = (context.now - context.start_time) / kUptimeUnit + 1;
  return {.reception = status.get_reception(),
          .peer_silent = peer.is_peer_silent(),
          .closed = context.has_ended,
          .path_too_slow = status.is_receive_path_too_slow(),
          .clock_uncertain = status.is_receive_clock_uncertain(),
          .knows_other_instance = receiver.get_monitor().has_heard_several_instances(),
          .uptime = static_cast<uint8_t>(std::min<int64_t>(uptime_units, UINT8_MAX))};
}

inline void update_heartbeat_reception(CallContext& context, const PeerTracker& peer, const FlowReceiver& receiver,
                                       const StatusMonitor& status) {
  CallerHeartbeat& heartbeat = context.heartbeat;
  heartbeat.reason = status.get_reason();
  heartbeat.awaits_peer = !peer.has_received_from_peer();
  heartbeat.reaches_peer = peer.is_report_fresh() && !peer.get_report().peer_silent && !peer.get_report().closed;
  heartbeat.has_other_instance = peer.get_report().knows_other_instance;
  heartbeat.peer_rates_kbit_s = peer.get_report().rates_kbit_s;
  heartbeat.peer_follows_target = peer.get_report().follows_target;
  heartbeat.quality = receiver.get_counts();
  heartbeat.quality.failover_count = context.get_failover_count();
}

}  // namespace wovenline

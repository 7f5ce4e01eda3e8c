#include "client/access_outage_monitor.h"

namespace wovenline {
namespace {

// Above the delay of acknowledgements and the usual jitter.
constexpr Duration kMaxAckLateness = 120ms;
// By then the standbys have had time to answer a probe. TCP has a backlog after a much shorter outage.
constexpr Duration kMinUdpOutageDuration = 300ms;
// The backlog has ended after this long without an overdue acknowledgement.
constexpr Duration kRecoveryDuration = 500ms;
constexpr Duration kMaxBacklogDuration = 10s;
// A full link delivers from some relay, so a longer silence is a new fault.
constexpr Duration kMaxBacklogSilence = 450ms;
// Random loss seldom stalls a stream for longer.
constexpr Duration kMaxStallDuration = 450ms;
constexpr Duration kMinStandingQueueDelay = 60ms;

// Retransmissions of TCP raise the mean round trip, but not its minimum.
bool has_standing_queue(const RelayConnection& connection) {
  return connection.get_link()->get_statistics().min_round_trip_time >
         connection.get_policy().get_base_round_trip_time() + kMinStandingQueueDelay;
}

}  // namespace

void AccessOutageMonitor::run_maintenance(Instant now, const OwnedConnections& connections) {
  const RelayConnection* primary = connections.empty() ? nullptr : connections.front().get();
  if (primary == nullptr || !primary->has_open_link() || (primary->is_remote() && !primary->uses_tls())) {
    *this = {};
    return;
  }
  // The call needs a search then, whatever its own link does.
  if (const RelayNotice& notice = primary->get_state();
      !notice.service.has_route || notice.routes_to_standby || notice.service.route_suspect) {
    *this = {};
    return;
  }
  const Link& link = *primary->get_link();
  const bool is_overdue = now - std::min(link.get_oldest_unacknowledged_time(), now) >
                          primary->get_policy().get_base_round_trip_time() + kMaxAckLateness;
  (is_overdue ? overdue_time_ : timely_time_) = now;
  Instant receive_time = kDistantPast;
  for (const auto& connection : connections) {
    if (connection->get_link() != nullptr)
      receive_time = std::max(receive_time, connection->get_link()->get_last_receive_time());
  }
  const Duration silence = now - receive_time;
  if (now - overdue_time_ > kRecoveryDuration || silence > kMaxBacklogSilence) backlog_end_time_ = kDistantPast;
  if (is_overdue && silence >= (primary->uses_tls() ? kMaxAckLateness : kMinUdpOutageDuration)) {
    silence_start_time_ = receive_time;
    silent_relay_ = primary->get_contact().id;
  } else if (link.get_last_receive_time() > silence_start_time_) {
    if (primary->get_contact().id == silent_relay_) backlog_end_time_ = now + kMaxBacklogDuration;
    silence_start_time_ = kNever;
  }
  is_backlog_confirmed_ =
      now < backlog_end_time_ &&
      (is_backlog_confirmed_ || primary->get_policy().is_narrow() || now - timely_time_ > kMaxStallDuration ||
       std::ranges::any_of(connections, [](const auto& connection) {
         return !connection->is_remote() && connection->get_quality().has_queue() &&
                (!connection->uses_tls() || has_standing_queue(*connection));
       }));
}

}  // namespace wovenline

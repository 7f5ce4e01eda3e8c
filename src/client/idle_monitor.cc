#include "client/idle_monitor.h"

namespace wovenline {
namespace {

// Longer than a pause in speech, and than the repair and the reporting of the last packets.
constexpr Duration kIdleDelay = 2s;
// Two lost reports of an idle call make it unreachable, so it is not idle on a lossy path.
constexpr Duration kFaultHoldTime = 20s;

}  // namespace

void IdleMonitor::update_state() {
  if (context_.now - activity_time_ < kIdleDelay) return;
  if (!is_healthy() || detect_new_loss()) fault_time_ = context_.now;
  context_.is_idle = context_.now - fault_time_ >= kFaultHoldTime;
}

bool IdleMonitor::is_healthy() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || status_.get_status() != CallStatus::kConnected) return false;
  const AccessPath& path = primary->get_path();
  return !context_.is_interrupted && !peer_.is_peer_silent() && path.doubt_time == kNever && path.has_route &&
         !path.cost.is_closing;
}

bool IdleMonitor::detect_new_loss() {
  uint64_t loss_count = 0;
  for (const auto [expected_count, delivered_count] : attachments_.get_primary()->get_link()->get_datagram_counts())
    loss_count += expected_count - delivered_count;
  return std::exchange(loss_count_, loss_count).value_or(loss_count) != loss_count;
}

void IdleMonitor::expedite_acks() const {
  for (const AccessPath* path : attachments_.list_paths()) {
    if (Link* link = attachments_.find_connection(path->id)->get_link()) link->expedite_ack(context_.now);
  }
}

}  // namespace wovenline

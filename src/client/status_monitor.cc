#include "client/status_monitor.h"

#include <utility>

namespace wovenline {
namespace {

// Over three report intervals, and under the second within which the application is told.
constexpr Duration kUnreachableTimeout = 800ms;
// A call that has not connected after this long has missed over 2% of the five seconds after its first.
constexpr Duration kConnectTimeout = 1120ms;

bool is_mesh_fault(StatusReason reason) {
  return reason == StatusReason::kNoRoute || reason == StatusReason::kCongestion ||
         reason == StatusReason::kPathTooSlow;
}

}  // namespace

bool StatusMonitor::update_status(Instant now, const CallObservation& observation) {
  monitor_.set_call_ended(now, observation.has_ended);
  if (is_mesh_fault(get_reason())) monitor_.record_blocked_time(now - update_time_);
  update_time_ = now;
  update_reception(now, observation);
  monitor_.update_counts(now);
  const StatusWithReason status = compute_status(observation);
  return std::exchange(status_, status) != status;
}

void StatusMonitor::update_reception(Instant now, const CallObservation& observation) {
  if (observation.silence_duration >= (observation.has_received_from_peer ? kUnreachableTimeout : kConnectTimeout) ||
      observation.newest_packet_age >= kMaxNewestPacketAge) {
    reception_ = Reception::kUnreachable;
  } else {
    reception_ = monitor_.is_audio_degraded(now) ? Reception::kDegraded : Reception::kGood;
  }
  if (monitor_.is_path_too_slow(now)) slow_path_time_ = now;
  // The reason lasts as long as the losses that it caused degrade the call.
  is_receive_path_too_slow_ = now - slow_path_time_ <= (reception_ == Reception::kDegraded ? kLossLifetime : 0s) &&
                              reception_ != Reception::kGood;
}

StatusMonitor::StatusWithReason StatusMonitor::compute_status(const CallObservation& observation) const {
  if (observation.has_ended) return {CallStatus::kUnreachable, StatusReason::kCallEnded};
  if (observation.is_ticket_rejected) return {CallStatus::kUnreachable, StatusReason::kTicketExpired};
  const Reception worst = std::max(reception_, observation.peer_reception);
  if (worst == Reception::kGood) {
    return {observation.has_received_from_peer ? CallStatus::kConnected : CallStatus::kConnecting, StatusReason::kNone};
  }
  const CallStatus status = worst == Reception::kDegraded ? CallStatus::kDegraded : CallStatus::kUnreachable;
  if (!observation.has_healthy_relay) return {status, StatusReason::kNoRelay};
  if (observation.service.route_layer_count == 0) return {status, StatusReason::kCongestion};
  if (is_receive_path_too_slow_ || observation.send_delay > kDeliveryDeadline ||
      (observation.is_send_path_too_slow && observation.silence_duration < kUnreachableTimeout)) {
    return {status, StatusReason::kPathTooSlow};
  }
  if (!observation.service.has_route) return {status, StatusReason::kNoRoute};
  if (reception_ != worst) return {status, StatusReason::kSendLoss};
  return {status, worst == Reception::kDegraded ? StatusReason::kReceiveLoss : StatusReason::kPeerSilent};
}

}  // namespace wovenline

#include "client/status_monitor.h"

#include <utility>

namespace wovenline {
namespace {

// Over three report intervals, and under the second within which the application is told.
constexpr Duration kUnreachableTimeout = 800ms;
// A call that has not connected after this long has missed over 2% of the five seconds after its first.
constexpr Duration kConnectTimeout = 1120ms;
// The audio of an outage is judged, and the result reported to its sender, within this time after kUnreachable.
constexpr Duration kLossDecisionDelay = 300ms;

bool is_mesh_fault(StatusReason reason) {
  return reason == StatusReason::kNoRoute || reason == StatusReason::kCongestion ||
         reason == StatusReason::kPathTooSlow || reason == StatusReason::kClockUncertain;
}

}  // namespace

bool StatusMonitor::update_status(Instant now, const AccessView& access, std::optional<StatusReason> end_reason,
                                  Instant end_time) {
  if (is_mesh_fault(get_reason())) monitor_.record_blocked_time(update_time_, now);
  monitor_.set_call_ended(std::min(now, end_time), end_reason.has_value());
  update_time_ = now;
  update_reception(now);
  monitor_.judge_windows(now);
  // A hang-up that waits for a successor is no fault, until the silence makes it one.
  if (end_reason == StatusReason::kPeerSilent && reception_ != Reception::kUnreachable &&
      (get_status() == CallStatus::kConnected || get_status() == CallStatus::kDegraded))
    return false;
  const StatusWithReason status =
      end_reason ? StatusWithReason{CallStatus::kUnreachable, *end_reason} : compute_status(access);
  if (get_status() == CallStatus::kConnected && status.first == CallStatus::kUnreachable) outage_start_time_ = now;
  if (end_reason || status.first == CallStatus::kDegraded) outage_start_time_ = kDistantPast;
  const bool is_undecided = awaits_peer_verdict(now, access, status) || now - outage_start_time_ < kLossDecisionDelay;
  if (status.first == CallStatus::kConnected && is_undecided) return false;
  return std::exchange(status_, status) != status;
}

bool StatusMonitor::awaits_peer_verdict(Instant now, const AccessView& access, const StatusWithReason& status) {
  const bool is_unreachable = status.first == CallStatus::kUnreachable;
  // Audio that a ringing caller sends through a working relay is no loss.
  // The first contact may show that the peer was in the call too, and has heard nothing.
  const bool has_late_contact = get_status() == CallStatus::kUnreachable && monitor_.has_contact_ended_outage(now);
  const bool is_outage = (has_late_contact && peer_.get_report().reception != Reception::kGood) ||
                         (is_unreachable && (peer_.has_received_from_peer() || access.notice == nullptr));
  if (is_outage && now - access.audio_offer_time < kUnreachableTimeout) exposed_audio_time_ = now;
  if (status.first == CallStatus::kDegraded || peer_.get_report().closed) exposed_audio_time_ = kDistantPast;
  has_lacked_relay_ = get_status() == CallStatus::kUnreachable && (has_lacked_relay_ || access.notice == nullptr);
  // PeerTracker::get_peer_reception excuses the first reports after a contact.
  if (is_unreachable || peer_.get_report().reception != Reception::kGood) bad_reception_time_ = now;
  // The peer's audio of that time is not judged yet.
  if (has_lacked_relay_ && now - bad_reception_time_ < kLossDecisionDelay) return true;
  if (has_late_contact && is_outage_unjudged_) return true;
  return get_status() == CallStatus::kUnreachable && now - exposed_audio_time_ < kLossLifetime &&
         now - bad_reception_time_ < kDeliveryDeadline + kLossDecisionDelay;
}

void StatusMonitor::update_reception(Instant now) {
  if (peer_.get_silence_duration() >= (peer_.has_received_from_peer() ? kUnreachableTimeout : kConnectTimeout) ||
      peer_.get_newest_packet_age() >= kMaxNewestPacketAge) {
    reception_ = Reception::kUnreachable;
  } else {
    reception_ = monitor_.is_audio_degraded(now) ? Reception::kDegraded : Reception::kGood;
  }
  is_outage_unjudged_ = reception_ == Reception::kGood && get_status() == CallStatus::kUnreachable &&
                        monitor_.has_contact_ended_outage(now) && monitor_.has_undecided_losses(now);
  if (monitor_.is_path_too_slow(now)) slow_path_time_ = now;
  // The reason lasts as long as the losses that it caused degrade the call.
  is_receive_path_too_slow_ = now - slow_path_time_ <= (reception_ == Reception::kDegraded ? kLossLifetime : 0s) &&
                              reception_ != Reception::kGood;
  is_receive_clock_uncertain_ = reception_ != Reception::kGood &&
                                proof_.was_clock_uncertain_since(
                                    now - (reception_ == Reception::kDegraded ? kLossLifetime : kUnreachableTimeout));
}

bool StatusMonitor::is_send_path_too_slow(const AccessView& access) const {
  return access.uplink_cost + access.notice->route_delay > kDeliveryDeadline ||
         (peer_.get_report().path_too_slow && peer_.get_silence_duration() < kUnreachableTimeout);
}

StatusMonitor::StatusWithReason StatusMonitor::compute_status(const AccessView& access) const {
  if (access.is_ticket_rejected) return {CallStatus::kUnreachable, StatusReason::kTicketExpired};
  const Reception worst = std::max(reception_, peer_.get_peer_reception());
  if (worst == Reception::kGood) {
    return {peer_.has_received_from_peer() ? CallStatus::kConnected : CallStatus::kConnecting, StatusReason::kNone};
  }
  const CallStatus status = worst == Reception::kDegraded ? CallStatus::kDegraded : CallStatus::kUnreachable;
  if (access.notice == nullptr) return {status, StatusReason::kNoRelay};
  const ServiceState& service = access.notice->service;
  if (service.route_layer_count == 0) return {status, StatusReason::kCongestion};
  if (is_receive_clock_uncertain_ ||
      (peer_.get_report().clock_uncertain && peer_.get_silence_duration() < kUnreachableTimeout))
    return {status, StatusReason::kClockUncertain};
  if (is_receive_path_too_slow_ || is_send_path_too_slow(access)) return {status, StatusReason::kPathTooSlow};
  // A route to a standby of the peer is of no use if the peer is cut off from that standby.
  const bool is_peer_cut_off = access.notice->is_peer_region_unreachable && status == CallStatus::kUnreachable;
  if (!service.has_route || is_peer_cut_off) return {status, StatusReason::kNoRoute};
  if (reception_ != worst) return {status, StatusReason::kSendLoss};
  return {status, worst == Reception::kDegraded ? StatusReason::kReceiveLoss : StatusReason::kPeerSilent};
}

}  // namespace wovenline

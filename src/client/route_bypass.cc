#include "client/route_bypass.h"

namespace wovenline {
namespace {

// Two report intervals.
constexpr Duration kRecoveryTime = 500ms;
// The mesh moves a flow off a lossy path within about this time after the peer has reported the loss.
constexpr Duration kRerouteTime = 300ms;
// If both callers moved, they would swap relays. So participant 1 waits for the news of its peer's move.
constexpr Duration kSecondParticipantDelay = 400ms;
// The caller's link may share the bottleneck, and is then left again. So the interval between attempts doubles from
// the first of these to the second, and starts anew after a longer pause.
constexpr Duration kMinAttemptInterval = 500ms;
constexpr Duration kMaxAttemptInterval = 16s;
// A shared bottleneck shows on a remote standby's link only until the trunks have backed off.
constexpr Duration kSharedCongestionMemory = 30s;

}  // namespace

RelayConnection* RouteBypass::find_replacement(const RelayConnection& primary) {
  const Instant now = context_.now;
  for (const RelayConnection* standby : attachments_.list_standbys()) {
    if (standby->is_remote() && standby->get_quality().is_congested()) shared_congestion_time_ = now;
  }
  if (!is_route_failing(primary)) return nullptr;
  if (now - std::exchange(last_failure_time_, now) >= kRecoveryTime) failure_start_time_ = now;
  if (!is_bypass_allowed(primary) || now < next_attempt_time_ ||
      primary.get_contact().id == peer_.get_primary_relay()) {
    last_ineligible_time_ = now;
    return nullptr;
  }
  RelayConnection* standby = attachments_.find_standby(peer_.get_primary_relay());
  if (standby == nullptr) {
    if (attachments_.find_connection(peer_.get_primary_relay()) == nullptr)
      attachments_.search_relays(peer_.get_relays());
    return nullptr;
  }
  const bool is_one_way = is_sent_audio_failing(primary) && !peer_.is_peer_silent() && !peer_.is_audio_lossy();
  const bool may_peer_move = context_.ticket.participant == 1 && !is_one_way &&
                             now - std::max(failure_start_time_, last_ineligible_time_) < kSecondParticipantDelay;
  if (may_peer_move || attachments_.is_own_link_congested() || standby->get_quality().is_congested() ||
      standby->is_impaired() || standby->get_state().service.draining || !standby->verify_forwarding()) {
    return nullptr;
  }
  const bool is_repeated = now - next_attempt_time_ < kMaxAttemptInterval;
  attempt_interval_ = is_repeated ? std::min(2 * attempt_interval_, kMaxAttemptInterval) : kMinAttemptInterval;
  next_attempt_time_ = now + attempt_interval_;
  return standby;
}

bool RouteBypass::is_sent_audio_failing(const RelayConnection& primary) const {
  return primary.get_state().service.route_layer_count == 0 || peer_.is_sent_audio_lossy() ||
         (peer_.is_report_fresh() && peer_.get_report().peer_silent);
}

bool RouteBypass::is_route_failing(const RelayConnection& primary) const {
  const RelayNotice& notice = primary.get_state();
  if (peer_.get_report().closed) return false;
  if (is_sent_audio_failing(primary)) return true;
  // The peer's relay may shed the audio on its way to a region that this caller need not be in.
  if (primary.is_remote() && notice.service.trunk_congested && (peer_.is_peer_silent() || peer_.is_audio_lossy()))
    return true;
  // A narrow trunk that holds the audio has no room for its repair.
  return notice.allows_bypass && (notice.service.route_suspect || peer_.get_peer_reception() == Reception::kDegraded);
}

// The link to the peer's relay usually shares the trunk's bottleneck, and is not shed with it. So a caller needs its
// relay's permission, unless it has left its home region, and so uses such a link already.
bool RouteBypass::is_bypass_allowed(const RelayConnection& primary) const {
  const RelayNotice& notice = primary.get_state();
  if (notice.allows_bypass &&
      (!attachments_.is_home(primary) || context_.now - shared_congestion_time_ >= kSharedCongestionMemory))
    return true;
  const bool is_lasting = context_.now - failure_start_time_ >= kRerouteTime;
  if (!attachments_.is_home(primary)) return notice.service.route_overloaded || is_lasting;
  const RelayConnection* standby = attachments_.find_standby(peer_.get_primary_relay());
  if (standby == nullptr || !is_lasting) return false;
  // A cheaper link, or one that the peer hears while no trunk sheds, takes nothing from other calls.
  if (primary.is_remote() && standby->get_quality().get_cost() < primary.get_quality().get_cost()) return true;
  return !notice.service.trunk_congested && peer_.is_call_settled() &&
         peer_.list_confirmed_relays().contains(standby->get_contact().id);
}

}  // namespace wovenline

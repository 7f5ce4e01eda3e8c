#include "client/primary_selector.h"

namespace wovenline {
namespace {

// The mesh's own detours use standbys for less than this long.
constexpr Duration kEvidenceTime = 350ms;
// A report that the peer sends this long after a move describes the new primary.
constexpr Duration kMoveSettlingTime = 600ms;
// Path costs are compared only after the link to a new primary has been measured under load.
constexpr Duration kMinPrimaryTime = 1s;
// A relay in another region replaces another such relay only if that saves this much of the deadline.
constexpr Duration kMinPathCostGain = 50ms;
// A congested link is left for one that saves this much, which exceeds the noise of the estimates.
constexpr Duration kMinLinkCostGain = 100ms;
// A relay that the caller has left may have a good link and no route, so its link alone does not bring the caller back.
constexpr Duration kDemotionHoldTime = 5s;

// The part of the deadline that packets through a relay use up to the peer's relay, with the bound on this clock.
Duration get_path_cost(const RelayConnection& connection) {
  return connection.get_quality().get_cost() + connection.get_state().route_delay;
}

}  // namespace

void PrimarySelector::run_maintenance(bool is_degraded, bool is_suspended) {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return;
  if (needs_other_relays(*primary, is_degraded && !is_suspended)) attachments_.search_relays(peer_.get_relays());
  RelayConnection* carrying = is_suspended ? nullptr : find_carrying_standby(*primary);
  bypassed_since_ = carrying != nullptr ? std::min(bypassed_since_, context_.now) : kNever;
  RelayConnection* better = context_.now - bypassed_since_ >= kEvidenceTime ? carrying : find_routing_standby(*primary);
  if (better == nullptr) better = find_standby_with_better_link(*primary);
  if (better == nullptr) better = bypass_.find_replacement(*primary);
  if (better == nullptr) better = find_closer_standby(*primary);
  if (better != nullptr) return attachments_.replace_primary(*better);
  if (attachments_.is_searching()) return;
  for (RelayConnection* candidate : attachments_.list_return_candidates()) {
    if (is_confirmed(*candidate)) return attachments_.promote_standby(*candidate);
  }
}

// A search that the link to a remote primary calls for. PathRecovery starts those that the peer's silence calls for.
bool PrimarySelector::needs_other_relays(const RelayConnection& primary, bool is_degraded) const {
  if (peer_.get_report().closed || (primary.is_answering() && attachments_.is_own_link_congested())) return false;
  // A caller that has left its home region has met one fault already, and its standbys often share the next one.
  if (!attachments_.is_home(primary) && primary.get_link()->is_suspect()) return true;
  const bool is_recently_silent =
      peer_.has_heard_peer() && peer_.is_either_caller_silent() && peer_.get_silence_duration() < kLongSilenceTime;
  return (is_degraded && is_primary_too_distant(primary)) ||
         (primary.is_impaired() && (is_recently_silent || peer_.is_either_flow_lossy()));
}

bool PrimarySelector::is_confirmed(const RelayConnection& connection) const {
  return peer_.list_confirmed_relays().contains(connection.get_contact().id);
}

bool PrimarySelector::is_primary_too_distant(const RelayConnection& primary) const {
  return primary.is_remote() &&
         get_path_cost(primary) + peer_.get_report().access_round_trip_time + kMinPathCostGain > kDeliveryDeadline;
}

// A standby that reaches the peer when the primary has no route.
RelayConnection* PrimarySelector::find_routing_standby(const RelayConnection& primary) const {
  if (primary.get_state().service.has_route) return nullptr;
  for (RelayConnection* standby : attachments_.list_standbys()) {
    if (standby->can_serve() && standby->is_delivering()) return standby;
  }
  return nullptr;
}

// The caller's own measurement needs no report of the peer. The relays of one region are reached over the same path.
RelayConnection* PrimarySelector::find_standby_with_better_link(const RelayConnection& primary) const {
  if (!primary.is_remote() || !(primary.is_impaired() || primary.get_quality().is_congested())) return nullptr;
  // An idle standby shows a loss on the caller's own access link late, so loss counts only while it harms the call.
  const bool counts_loss = peer_.has_heard_peer() &&
                           (peer_.is_either_caller_silent() || peer_.is_either_flow_lossy()) &&
                           !attachments_.is_own_link_congested();
  // Even a black hole is no worse than such a primary, so the move does not wait for an echo.
  const bool is_useless = primary.get_quality().get_round_trip_time() > kDeliveryDeadline;
  const auto get_cost = [&](const RelayConnection& connection) {
    return counts_loss ? connection.get_quality().get_cost() : connection.get_quality().get_round_trip_time();
  };
  // A primary that is merely distant may be the only relay with a route.
  if (!primary.is_impaired() &&
      get_cost(primary) - primary.get_quality().get_lowest_round_trip_time() < kMinLinkCostGain)
    return nullptr;
  for (RelayConnection* standby : attachments_.list_standbys()) {
    if (context_.now - standby->demotion_time < kDemotionHoldTime) continue;
    if (standby->can_serve() && standby->get_contact().region != primary.get_contact().region &&
        get_cost(*standby) + kMinLinkCostGain < get_cost(primary) && (is_useless || standby->verify_forwarding())) {
      return standby;
    }
  }
  return nullptr;
}

// During a search, a standby that is much closer than a primary that is too distant. Only a standby that has carried a
// packet knows its route.
RelayConnection* PrimarySelector::find_closer_standby(const RelayConnection& primary) const {
  if (!attachments_.is_searching() || !is_primary_too_distant(primary) ||
      context_.now - attachments_.get_primary_change_time() < kMinPrimaryTime) {
    return nullptr;
  }
  for (RelayConnection* standby : attachments_.list_standbys()) {
    if (standby->can_serve() && standby->get_state().route_length > 0 && is_confirmed(*standby) &&
        get_path_cost(*standby) + kMinPathCostGain < get_path_cost(primary)) {
      return standby;
    }
  }
  return nullptr;
}

// A standby through which the peer hears this caller, or through which the peer's packets arrive, when that is not so
// of the primary.
RelayConnection* PrimarySelector::find_carrying_standby(const RelayConnection& primary) const {
  if (peer_.get_report_time() - attachments_.get_primary_change_time() < kMoveSettlingTime) return nullptr;
  const bool is_primary_unheard = peer_.is_report_fresh() && !is_confirmed(primary);
  if (!is_primary_unheard && primary.is_delivering()) return nullptr;
  RelayConnection* delivering = nullptr;
  for (RelayConnection* standby : attachments_.list_standbys()) {
    if (is_primary_unheard && is_confirmed(*standby)) return standby;
    const bool delivers_alone =
        standby->is_delivering() && standby->last_delivery_time - primary.last_delivery_time > kEvidenceWindow;
    if (delivers_alone && delivering == nullptr) delivering = standby;
  }
  return delivering;
}

}  // namespace wovenline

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
// The time that repair takes, per unit of loss: 15% costs 150 ms.
constexpr Duration kRepairTimePerLoss = 1s;

// The part of the deadline that packets through a relay use up to the peer's relay, with the bound on this clock.
Duration get_path_cost(const RelayConnection& connection) {
  const LinkStatistics link = connection.get_link()->get_statistics();
  return link.round_trip_time + connection.get_state().route_delay +
         from_seconds(link.recent_loss_fraction * to_seconds(kRepairTimePerLoss));
}

bool can_serve(const RelayConnection& connection) {
  return connection.get_state().service.has_route && !connection.get_state().service.draining;
}

}  // namespace

void PrimarySelector::run_maintenance(bool is_degraded, bool is_suspended) {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return;
  if (!is_suspended && is_degraded && !peer_.get_report().closed && is_primary_too_distant(*primary))
    attachments_.search_relays(peer_.get_relays());
  RelayConnection* carrying = is_suspended ? nullptr : find_carrying_standby(*primary);
  bypassed_since_ = carrying != nullptr ? std::min(bypassed_since_, context_.now) : kNever;
  RelayConnection* better = context_.now - bypassed_since_ >= kEvidenceTime ? carrying : find_routing_standby(*primary);
  if (better == nullptr) better = find_closer_standby(*primary);
  if (better != nullptr) return attachments_.replace_primary(*better);
  if (attachments_.is_searching()) return;
  for (RelayConnection* candidate : attachments_.list_return_candidates()) {
    if (is_confirmed(*candidate)) return attachments_.promote_standby(*candidate);
  }
}

bool PrimarySelector::is_confirmed(const RelayConnection& connection) const {
  return peer_.list_confirmed_relays().contains(connection.get_contact().id);
}

bool PrimarySelector::is_primary_too_distant(const RelayConnection& primary) const {
  return !attachments_.is_home(primary) &&
         get_path_cost(primary) + peer_.get_report().access_round_trip_time + kMinPathCostGain > kDeliveryDeadline;
}

// A standby that reaches the peer when the primary has no route.
RelayConnection* PrimarySelector::find_routing_standby(const RelayConnection& primary) const {
  if (primary.get_state().service.has_route) return nullptr;
  for (RelayConnection* standby : attachments_.list_standbys()) {
    if (can_serve(*standby) && standby->is_delivering()) return standby;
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
    if (can_serve(*standby) && standby->get_state().route_length > 0 && is_confirmed(*standby) &&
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

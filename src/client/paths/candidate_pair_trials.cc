// Moves a call that works to a better pair, after that pair has carried duplicates.
#include "client/paths/candidate_pair_table.h"

namespace wovenline {
namespace {

// Twice the loss of a bad mobile link leaves no room for video, even while repair saves the audio.
constexpr double kImpairedLossFraction = 0.25;
// A link is impaired, and a trial carries duplicates, for at least this long. It outlasts a burst of loss.
constexpr Duration kObservationTime = 1s;
// A carrier that has worked for longer was not passed by the burst of a throttle.
constexpr Duration kMaxSurvivalTime = 16s;
// The video of a moved call regains its rate in half of this time. A trunk that cannot hold it shows that in the other.
constexpr Duration kFallbackTime = 4s;
// Covers a relay list and a dial, or one trial. Twice this is half of a relay's default drain timeout.
constexpr Duration kNearRelayWaitTime = 2500ms;
// A dial, a receipt and a trial over a long link.
constexpr Duration kPeerMoveTime = 4s;
// Each attempt to leave a region by choice multiplies the wait for the next by 16, up to this power of two.
constexpr int kMaxRegionExitShift = 6;
// A trial measures one direction, and the move changes the other too.
constexpr Duration kMaxOptionalMoveDelay = kMaxSafeDelay - 30ms;
// A bypass takes about a second from here, in which a growing queue uses up the rest of the deadline.
constexpr Duration kMaxUnqueuedDelay = 300ms;
// The delays of two pairs over one physical path differ by less.
constexpr Duration kDelayTolerance = 20ms;
// If one member in four of an ECMP group is lossy, this many further ports all take it once in 1,000 searches.
constexpr int kMaxLossyPortCount = 5;

// Whether the limit that other has met may not apply to path, although they share a network.
bool may_avoid_limit(const AccessPath& path, const AccessPath& other) {
  return path.carrier != other.carrier || (other.is_remote && path.region != other.region);
}

// The link to a remote relay begins with the last mile, so a link within the region can be no worse.
bool is_prefix(const AccessPath& path, const AccessPath& other) {
  return other.is_remote && !path.is_remote && path.carrier == other.carrier;
}

bool has_room(const AccessPath& path, bool is_route_narrow) {
  return path.is_remote ? !path.shares_bottleneck(is_route_narrow) : !path.is_congested();
}

bool loses_less(const AccessPath& path, const AccessPath& other) {
  return 4 * path.get_loss_fraction() < other.get_loss_fraction();
}

bool is_faster(const AccessPath& path, const AccessPath& other) {
  // The round trip of other may date from a stall that has ended.
  if (!other.is_remote && other.acknowledged_time < path.validator.get_state_time()) return false;
  // A queue on the caller's own link would have delayed the later datagram too.
  return path.get_round_trip_time() + kMinLinkDelayGain < other.get_round_trip_time() &&
         (other.queue_start_time == kNever ||
          (path.acknowledged_time > other.queue_start_time && !path.is_congested()));
}

}  // namespace

void CandidatePairTable::run_trials() {
  const AccessPath& path = *selected_.path;
  const bool is_impaired =
      path.get_loss_fraction() >
          (conditions_.is_degraded || path.is_remote ? kHighLossFraction : kImpairedLossFraction) ||
      path.get_link_delay() > kMaxLinkDelay;
  impairment_start_time_ = is_impaired ? std::min(impairment_start_time_, now_) : kNever;
  if (path.is_drain_optional && path.region != drained_region_) {
    drained_region_ = path.region;
    region_exit_count_ = 0;
  }
  if (!path.cost.is_closing && (!path.cost.is_outside_home || path.region == drained_region_)) region_exit_count_ = 0;
  // The waits for a near relay start again when a relay that the policy drains begins to stop.
  if (path.must_be_left() && !was_stopping_) closing_start_time_ = kNever;
  was_stopping_ = path.must_be_left();
  closing_start_time_ = path.cost.is_closing ? std::min(closing_start_time_, now_) : kNever;
  needs_alternatives_ =
      is_link_impaired() && (conditions_.is_degraded || path.get_loss_fraction() > kImpairedLossFraction);
  update_port_demand();
  if (trial_ && trial_->pair == plan_.selected) trial_.reset();
  if (now_ > fallback_end_time_ || fallback_pair_ == plan_.selected) fallback_pair_ = {};
  if (const std::optional<Candidate> fallback = find_candidate(fallback_pair_);
      fallback && (fallback->path->carrier.network_id != path.carrier.network_id ||
                   (fallback->is_valid() && conditions_.has_room_for_duplicates))) {
    plan_.duplicate = fallback_pair_;
    plan_.second_egress = fallback_pair_.egress;
  }
  const bool is_optimal = get_trial_cost(selected_) == std::pair(PathCost{}, size_t{0}) && !is_impaired &&
                          !conditions_.is_route_narrow && !conditions_.is_degraded && !has_route_slowed();
  if (!trial_ && !is_optimal && path.has_link()) start_trial();
  if (trial_) continue_trial();
}

bool CandidatePairTable::is_other_port(const AccessPath& path) const {
  return &path != selected_.path && path.relay == selected_.path->relay && path.carrier == selected_.path->carrier;
}

void CandidatePairTable::reject_port(const AccessPath& path) {
  if (path.id > lossy_ports_.last_path_id) lossy_ports_ = {path.id, lossy_ports_.count + 1, now_};
}

// Two lossy ports may share one member of an ECMP group, so only several of them show that the loss is the network's.
void CandidatePairTable::update_port_demand() {
  const AccessPath& current = *selected_.path;
  if (now_ - lossy_ports_.rejection_time > kPairTimeouts.max_backoff) lossy_ports_.count = 0;
  const bool is_carrier_clear =
      !conditions_.is_carrier_congested && now_ >= find_or_add_carrier(current.carrier).validator.get_retry_time();
  // The link to another relay takes another member too, and the trials would add to the loss of a limit that it shares.
  const bool has_other_relay = std::ranges::any_of(paths_, [&](const AccessPath* path) {
    return path->relay != current.relay && path->carrier == current.carrier && path->has_link();
  });
  // The callers of a region share the bottleneck before a remote relay.
  const bool has_only_ports = !has_other_relay && !current.is_remote && lossy_ports_.count < kMaxLossyPortCount;
  const bool has_untested_ports = is_carrier_clear || has_only_ports;
  needs_port_ = needs_alternatives_ && conditions_.has_room_for_duplicates && current.queue_delay < kMaxJitter / 2 &&
                current.get_loss_fraction() > kHighLossFraction && has_untested_ports;
  if (!needs_port_) return;
  for (const AccessPath* path : paths_) {
    if (is_other_port(*path) && path->is_valid() && !is_path_in_use(path->id) && !loses_less(*path, current))
      reject_port(*path);
  }
}

// A call that works has time to prefer the trunks to the peer's link between the regions.
std::pair<PathCost, size_t> CandidatePairTable::get_trial_cost(const Candidate& candidate) const {
  auto cost = get_cost(candidate);
  // A relay that keeps running is a successor like any other. The call then leaves it by a full trial.
  if (selected_.path->must_be_left()) cost.first.is_closing = candidate.path->must_be_left();
  if (has_remote_egress(candidate))
    cost.first.is_outside_home = cost.first.is_unassigned = cost.first.is_unlisted = true;
  return cost;
}

bool CandidatePairTable::is_link_impaired() const {
  return now_ - impairment_start_time_ >=
         (conditions_.is_degraded || selected_.path->is_remote ? 0s : kObservationTime);
}

// A growing queue makes all audio late at once, and a recovery would start only then.
bool CandidatePairTable::has_route_slowed() const {
  // The mesh has moved the flow off a full link, which a bypass would cross again.
  if (conditions_.is_mesh_congested && !conditions_.is_route_direct) return false;
  const RouteRow& route = *selected_.route;
  const Duration delay = std::ranges::min(route.recent_delays);
  return (delay - route.min_delay > kMinLinkDelayGain ? delay > kMaxUnqueuedDelay
                                                      : delay > kMaxSafeDelay && conditions_.is_degraded) &&
         selected_.path->queue_delay < kMaxJitter / 2 && !conditions_.expects_stalls && conditions_.is_peer_link_clear;
}

// While trunks shed, the link to another remote relay may cross the same bottleneck.
bool CandidatePairTable::can_escape_full_link() const {
  return selected_.path->is_behind_full_link() && !conditions_.is_mesh_congested;
}

// A round trip is measured without load.
bool CandidatePairTable::is_urgent(const Candidate& candidate) const {
  const AccessPath& path = *candidate.path;
  const AccessPath& current = *selected_.path;
  if (current.must_be_left() || should_return_to_drained_relay(candidate)) return true;
  if (!is_link_impaired()) return false;
  if (is_prefix(path, current) && candidate.is_valid() && !conditions_.is_mesh_congested) return true;
  // A full link to a remote relay passes some audio, which ends the interruption but not the loss.
  const bool loses_audio = conditions_.is_interrupted || (can_escape_full_link() && conditions_.is_degraded);
  return loses_audio && !conditions_.is_carrier_congested && !conditions_.expects_stalls && is_faster(path, current);
}

// A failed trial points to the carrier only after its further ports have failed too, and not at all if the limit may be
// that of one link between regions.
bool CandidatePairTable::ignores_carrier_backoff(const Candidate& candidate) const {
  const AccessPath& current = *selected_.path;
  if (candidate.path->carrier != current.carrier) return false;
  const bool has_evidence =
      can_escape_full_link() || (conditions_.is_degraded && !selected_.is_valid() && candidate.is_valid());
  return (needs_port_ && conditions_.is_degraded) || (has_evidence && may_avoid_limit(*candidate.path, current));
}

bool CandidatePairTable::is_path_in_use(PathId id) const {
  return id == plan_.selected.path_id || id == plan_.original.path_id || id == replacement_.pair.path_id ||
         id == fallback_pair_.path_id || (trial_ && id == trial_->pair.path_id);
}

// Nothing sheds the link to another region, so its overload lasts until callers leave it.
bool CandidatePairTable::should_return_to_drained_relay(const Candidate& candidate) const {
  const AccessPath& current = *selected_.path;
  return candidate.path->is_drain_optional && is_prefix(*candidate.path, current) &&
         (current.is_congested() || conditions_.is_degraded) && !candidate.path->is_congested() &&
         candidate.route->egress == plan_.selected.egress &&
         (candidate.is_valid() || now_ >= candidate.route->validator.get_retry_time());
}

bool CandidatePairTable::may_succeed_closing_path(const Candidate& candidate) const {
  // The peer detaches from a relay soon after it has withdrawn it.
  if (!egresses_.contains(candidate.route->egress)) return false;
  if (selected_.path->is_drain_optional && candidate.path->region != selected_.path->region) {
    // The link to another region would load a full trunk outside its controller.
    if (evades_shedding(candidate) && !evades_shedding(selected_)) return false;
    // All callers of the region hear of the drain at once, and the link may hold only some of them.
    const Duration wait_time = (conditions_.moves_after_peer ? kPeerMoveTime : 0s) +
                               return_delay_ * (1 << std::min(4 * region_exit_count_, kMaxRegionExitShift));
    if (now_ - std::max(closing_start_time_, region_exit_time_) < wait_time) return false;
  }
  // A slow link to another region leaves no time for repair, and a near relay may answer or be about to.
  const auto is_near_successor = [this](const AccessPath* path) {
    return !path->is_remote && path->relay != selected_.path->relay &&
           (!path->has_link() || (path->is_valid() && path->has_route && !path->must_be_left()));
  };
  if (candidate.path->is_remote && !selected_.path->is_remote && candidate.path->get_link_delay() > kMaxLinkDelay &&
      now_ - closing_start_time_ < 2 * kNearRelayWaitTime && std::ranges::any_of(paths_, is_near_successor))
    return false;
  if (!evades_shedding(candidate) || evades_shedding(selected_)) return true;
  const bool has_near_relay = std::ranges::any_of(paths_, [](const AccessPath* path) {
    return path->is_valid() && path->has_route && !path->is_remote && !path->must_be_left();
  });
  return now_ - closing_start_time_ >= kNearRelayWaitTime * (has_near_relay ? 2 : 1);
}

std::optional<CandidatePairTable::Motive> CandidatePairTable::find_motive(const Candidate& candidate) {
  const auto& [path, route] = candidate;
  const AccessPath& current = *selected_.path;
  if (should_return_to_drained_relay(candidate)) return Motive::kLink;
  // A call that stays at a drained relay still follows its peer's preference of an egress.
  const bool keeps_drained_path = path == &current && current.is_drain_optional;
  if ((current.must_be_left() ? path->must_be_left() : path->cost.is_closing && !keeps_drained_path) ||
      (route->egress != plan_.selected.egress && route->egress != egresses_.front() && !is_likely_valid(candidate)) ||
      (route != selected_.route && now_ < route->validator.get_retry_time()))
    return std::nullopt;
  if (current.cost.is_closing && !keeps_drained_path)
    return may_succeed_closing_path(candidate) ? std::optional(Motive::kCost) : std::nullopt;
  if (path->is_overloaded || path->doubt_time != kNever) return std::nullopt;
  // The callers of a local call change their relay together, so that the call crosses no trunk meanwhile.
  const bool returns_with_peer = conditions_.is_local && current.relay == plan_.selected.egress;
  if (returns_with_peer && path->relay != current.relay && route->egress != path->relay &&
      egresses_.contains(path->relay))
    return std::nullopt;
  const bool is_carrier_due = now_ >= find_or_add_carrier(path->carrier).validator.get_retry_time();
  if (needs_port_ && is_other_port(*path) && route == selected_.route && !current.is_overloaded) {
    return path->id > lossy_ports_.last_path_id && is_improvement(candidate, Motive::kLink)
               ? std::optional(Motive::kLink)
               : std::nullopt;
  }
  if (is_link_impaired() &&
      (is_carrier_due || ignores_carrier_backoff(candidate) || is_urgent(candidate) ||
       (is_prefix(*path, current) && !conditions_.is_mesh_congested)) &&
      (may_avoid_limit(*path, current) || !conditions_.is_carrier_congested) && !current.is_overloaded &&
      is_improvement(candidate, Motive::kLink))
    return Motive::kLink;
  if ((conditions_.is_route_narrow || (has_route_slowed() && is_likely_valid(candidate))) &&
      current.relay != plan_.selected.egress && route->egress == path->relay && has_room(*path, true))
    return Motive::kRoute;
  if (get_trial_cost(candidate) >= get_trial_cost(selected_) || !is_improvement(candidate, Motive::kCost))
    return std::nullopt;
  // A call that a near relay carries alone would cross the link to a remote region twice.
  if (path->is_remote && !current.is_remote && current.relay == plan_.selected.egress &&
      path->carrier == current.carrier)
    return std::nullopt;
  // Duplicates on an unmetered network cost nothing, so those trials have no backoff.
  if (path->carrier != current.carrier && !is_carrier_due && path->cost.is_metered == current.cost.is_metered)
    return std::nullopt;
  const Instant stable_time = std::max({path->validator.get_state_time(), path->overload_time, selection_time_});
  if (returns_with_peer && route->ingress != route->egress &&
      (current.cost.is_unassigned || now_ - selection_time_ < kPairTimeouts.max_backoff / 2))
    return std::nullopt;
  const bool follows_peer = returns_with_peer && path->relay == egresses_.front();
  if (path->relay != current.relay &&
      ((now_ - stable_time < return_delay_ && !follows_peer) || (path->is_remote && conditions_.is_mesh_congested)))
    return std::nullopt;
  return Motive::kCost;
}

void CandidatePairTable::start_trial() {
  std::vector<Candidate> candidates = list_candidates();
  std::erase_if(candidates, [this](const Candidate& candidate) { return !find_motive(candidate); });
  if (candidates.empty()) return;
  const Candidate best = std::ranges::min(candidates, {}, [this](const Candidate& candidate) {
    const Motive motive = *find_motive(candidate);
    // An ingress whose route sheds makes no duplicates, and the peer's primary is ready to receive.
    const bool needs_other_egress = motive == Motive::kRoute && candidate.route->egress != plan_.selected.egress;
    return std::tuple(motive, needs_other_egress, !selected_.is_valid() && !is_likely_valid(candidate),
                      get_trial_cost(candidate));
  });
  trial_ = {best.get_pair(), *find_motive(best), now_};
  if (selected_.path->is_drain_optional && best.path->region != selected_.path->region) {
    ++region_exit_count_;
    region_exit_time_ = now_;
  }
  if (best.path->carrier != selected_.path->carrier) find_or_add_carrier(best.path->carrier).trial_start_time = now_;
}

void CandidatePairTable::continue_trial() {
  const std::optional<Candidate> candidate = find_candidate(trial_->pair);
  if (!candidate) return trial_.reset();
  const AccessPath& path = *candidate->path;
  const AccessPath& current = *selected_.path;
  const Motive motive = trial_->motive;
  // The peer has changed its preference.
  if (motive == Motive::kCost && get_trial_cost(*candidate) >= get_trial_cost(selected_)) return trial_.reset();
  // Without receipts, a link that closes or is impaired is left on the evidence of the links alone. A new
  // selection has had no time for its first receipt.
  const bool trusts_links = (motive == Motive::kLink && path.has_route) ||
                            ((current.must_be_left() || (current.cost.is_closing && path.region == current.region)) &&
                             now_ - selection_time_ >= kObservationTime);
  // A trunk that has room for original audio alone passes no probe, and a relay of the same region shares that trunk.
  const bool trusts_sibling =
      current.cost.is_closing && conditions_.is_mesh_congested && path.region == current.region && path.has_route &&
      trial_->pair.egress == plan_.selected.egress && now_ - trial_->start_time >= kObservationTime;
  const bool needs_receipt = candidate->route != selected_.route && !trusts_sibling &&
                             (selected_.is_valid() || replacement_.pair.path_id != 0 || !trusts_links);
  // A trial that began on the evidence of the links has no receipt yet when the selected route becomes valid.
  const bool awaits_receipt = needs_receipt && candidate->route->validator.get_state() == PathState::kProbing &&
                              trial_->duplicate_start_time != kNever &&
                              now_ - trial_->duplicate_start_time < kObservationTime;
  const bool is_delivering = needs_receipt && !awaits_receipt ? candidate->is_valid() : path.is_valid();
  bool has_failed = !is_delivering && (trial_->duplicate_start_time != kNever ||
                                       now_ - trial_->start_time > kLinkTimeouts.failure_timeout);
  if (motive == Motive::kRoute && conditions_.is_route_narrow) plan_.duplicate = trial_->pair;
  // The receipt waits in the queue of the selected link too.
  if (motive == Motive::kLink && can_escape_full_link() && is_urgent(*candidate)) {
    plan_.duplicate = trial_->pair;
    plan_.is_duplicate_exempt = may_avoid_limit(path, current);
  }
  if (is_delivering) {
    trial_->duplicate_start_time = std::min(trial_->duplicate_start_time, now_);
    plan_.is_duplicate_exempt = may_avoid_limit(path, current) && motive == Motive::kLink;
    plan_.second_egress = trial_->pair.egress;
    if (conditions_.has_room_for_duplicates || path.carrier != current.carrier || motive == Motive::kLink)
      plan_.duplicate = trial_->pair;
    Duration duration = is_urgent(*candidate) ? 0s : kObservationTime;
    if (path.carrier != current.carrier && path.carrier.network_id == current.carrier.network_id &&
        motive == Motive::kCost)
      duration += 2 * find_or_add_carrier(path.carrier).survival_time;
    const bool is_complete =
        !awaits_receipt && now_ - std::max(trial_->duplicate_start_time, path.validator.get_state_time()) >= duration;
    const bool is_better = is_improvement(*candidate, motive);
    has_failed =
        !is_better && (is_complete || motive != Motive::kRoute || (has_route_slowed() && !conditions_.is_route_narrow));
    // Few samples show no loss.
    has_failed |= is_complete && motive == Motive::kLink && !is_faster(path, current) && !is_urgent(*candidate) &&
                  path.validator.get_estimate().sample_count < kMinLossSampleCount;
    // A relay that the peer does not list sheds for it, and would lose audio until the peer hears of the selection.
    has_failed |= is_complete && motive == Motive::kRoute && selected_.is_valid() && !conditions_.is_degraded &&
                  trial_->pair.egress != plan_.selected.egress && !egresses_.contains(trial_->pair.egress);
    if (is_complete && !has_failed) {
      const Candidate former = selected_;
      if (motive != Motive::kCost) record_failure(former, *candidate);
      select_candidate(*candidate);
      // Only a trunk or a remote link may prove too narrow for the video.
      const bool is_proven =
          path.relay == candidate->route->egress && !path.is_remote && path.carrier == current.carrier;
      if (motive == Motive::kCost && !current.must_be_left() && !is_proven)
        set_fallback(former, current.cost.is_metered ? kDeliveryDeadline : kFallbackTime);
    }
  }
  if (!has_failed) return;
  // An overdue report leaves every route without a receipt, and is no evidence against this one.
  if (!is_delivering && path.is_valid() && trial_->duplicate_start_time != kNever && conditions_.is_peer_silent)
    return trial_.reset();
  record_failure(*candidate, selected_);
  if (is_other_port(path)) reject_port(path);
  // A second bad link on one carrier points to that carrier, so the next trial takes another.
  if (motive == Motive::kLink) find_or_add_carrier(path.carrier).validator.record_failure(now_);
  trial_.reset();
}

bool CandidatePairTable::is_improvement(const Candidate& candidate, Motive motive) const {
  const AccessPath& path = *candidate.path;
  const AccessPath& current = *selected_.path;
  const Duration current_delay = selected_.route->validator.get_estimate().delay;
  const Duration delay = candidate.is_valid() ? candidate.route->validator.get_estimate().delay : 0ms;
  if (selected_.is_valid() && delay > std::max(kMaxSafeDelay, current_delay + kDelayTolerance)) return false;
  switch (motive) {
    case Motive::kLink:
      if (is_prefix(path, current) && (!conditions_.is_mesh_congested || path.is_drain_optional))
        return path.get_link_delay() < current.get_link_delay();
      return path.get_link_delay() + kMinLinkDelayGain < current.get_link_delay() &&
             (is_faster(path, current) || loses_less(path, current));
    case Motive::kRoute:
      return has_room(path, conditions_.is_route_narrow) &&
             (conditions_.is_route_narrow ||
              delay + (has_route_slowed() ? kMaxJitter : kDelayTolerance) < current_delay);
    case Motive::kCost:
      if (current.is_drain_optional &&
          delay + path.get_repair_time() >
              std::max(kMaxOptionalMoveDelay, current_delay + current.get_repair_time() + kDelayTolerance))
        return false;
      return current.must_be_left() ||
             (path.get_loss_fraction() < current.get_loss_fraction() + kHighLossFraction &&
              (!path.is_remote || path.queue_delay < current.queue_delay + kDelayTolerance) &&
              path.get_round_trip_time() <= std::max(kMaxLinkDelay, current.get_round_trip_time() + kDelayTolerance));
  }
  return false;
}

void CandidatePairTable::record_failure(const Candidate& failed, const Candidate& other) {
  if (failed.route != other.route) failed.route->validator.record_failure(now_);
  if (failed.path->carrier == other.path->carrier) return;
  CarrierRow& row = find_or_add_carrier(failed.path->carrier);
  row.validator.record_failure(now_);
  row.survival_time = now_ - row.trial_start_time < kMaxSurvivalTime ? now_ - row.trial_start_time : 0s;
}

}  // namespace wovenline

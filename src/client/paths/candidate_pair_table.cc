#include "client/paths/candidate_pair_table.h"

#include "client/paths/link_failure.h"
#include "common/assertion.h"

namespace wovenline {
namespace {

// More than a pair gets while several take turns.
constexpr double kMinAudioCount = 5;
// A relay polices reports to 35 a second.
constexpr Duration kMinProbeInterval = 70ms;
// A full trunk has told its callers by then that it sheds their audio.
constexpr Duration kMaxCongestedOutage = 1500ms;

}  // namespace

void CandidatePairTable::update_plan(Instant now, const PathList& paths, const AttachmentList& egresses,
                                     const ReceiptList& reverse_receipts, const CallConditions& conditions) {
  now_ = now;
  paths_ = paths;
  conditions_ = conditions;
  plan_ = {plan_.selected, plan_.selected};
  if (paths.empty()) return;
  routes_.advance_time(now);
  routes_.record_reverse_receipts(reverse_receipts);
  follow_egresses(egresses);
  if (const std::optional<Candidate> selected = find_candidate(plan_.selected)) {
    selected_ = *selected;
  } else {
    const AccessPath* best =
        std::ranges::min(paths, {}, [](const AccessPath* path) { return std::pair(!path->is_valid(), path->cost); });
    select_candidate({best, &routes_.find_or_add_row(best->relay, plan_.selected.egress)});
  }
  // The ingress reports the loss of its route a round trip before the peer's receipts do.
  if (!selected_.path->has_route && selected_.route->ingress != selected_.route->egress)
    selected_.route->validator.record_doubt(now);
  outage_start_time_ = selected_.route->validator.is_valid() ? kNever : std::min(outage_start_time_, now);
  // Each step overrides the plan of the one before it.
  run_trials();
  protect_suspect_route();
  recover_route();
  recover_link();
  WOVENLINE_ASSERT(plan_.duplicate != plan_.original, "a duplicate takes another pair than its original");
}

// The peer withdraws a relay whose link has failed, and the mesh delivers through the next one already.
void CandidatePairTable::follow_egresses(const AttachmentList& egresses) {
  if (egresses.empty()) return;
  const AttachmentList previous = std::exchange(egresses_, egresses);
  const RelayId egress = plan_.selected.egress;
  // The peer lists a selected egress within a round trip, unless it is about to detach from it.
  const bool is_declined =
      is_selected_valid() ? now_ - selection_time_ > kPairTimeouts.evidence_lifetime : previous != egresses;
  const bool is_withdrawn = !egresses.contains(egress) && (previous.contains(egress) || is_declined);
  // The peer may have left its primary for the fault that this direction has too.
  const bool is_abandoned = !is_selected_valid() && previous.front() == egress && egresses.front() != egress;
  if (!is_withdrawn && !is_abandoned && !previous.empty()) return;
  plan_.selected.egress = plan_.original.egress = std::ranges::min(egresses, {}, [this](RelayId relay) {
    const auto has_path = [&](bool is_valid) {
      return std::ranges::any_of(paths_, [&](const AccessPath* path) {
        return path->relay == relay && !path->is_remote && path->has_link() && path->is_valid() == is_valid;
      });
    };
    return has_path(false) && !has_path(true);
  });
  selection_time_ = now_;
  if (conditions_.is_audio_missing) plan_.replay_start_time = kDistantPast;
}

void CandidatePairTable::select_candidate(const Candidate& candidate) {
  selected_ = candidate;
  plan_ = {
      .selected = candidate.get_pair(), .original = candidate.get_pair(), .replay_start_time = plan_.replay_start_time};
  selection_time_ = now_;
  if (candidate.is_valid()) outage_start_time_ = kNever;
  promotion_time_ = replay_time_ = impairment_start_time_ = closing_start_time_ = kNever;
  replacement_ = {};
  fallback_pair_ = {};
  lossy_ports_ = {};
  trial_.reset();
}

void CandidatePairTable::set_fallback(const Candidate& candidate, Duration duration) {
  fallback_pair_ = candidate.get_pair();
  fallback_end_time_ = now_ + duration;
}

void CandidatePairTable::recover_link() {
  const AccessPath& failing = *selected_.path;
  const Instant promotion_time = std::exchange(promotion_time_, kNever);
  const Instant previous_replay_time = std::exchange(replay_time_, kNever);
  if (failing.doubt_time == kNever && !failing.is_silent) return;
  const LinkFailure failure(now_, failing, paths_, conditions_);
  const PathList alternatives = failure.list_alternatives(selected_.route->validator.get_estimate().delay);
  if (alternatives.empty()) return;
  const auto make_candidate = [&](const AccessPath& path) {
    // Callers that share a relay learn of its failure before they hear of each other's move.
    const RelayId egress = plan_.selected.egress == failing.relay ? path.relay : plan_.selected.egress;
    return Candidate{&path, &routes_.find_or_add_row(path.relay, egress)};
  };
  const Candidate best = make_candidate(failure.choose_first_path(alternatives));
  if (failure.is_replaced_by(*best.path)) {
    plan_.original = best.get_pair();
    // The selected egress may have failed too, so the duplicates that recover_route sends to another continue.
    const bool tests_other_egress = plan_.duplicate && !is_selected_valid() && conditions_.has_spare_rate &&
                                    plan_.duplicate->path_id != failing.id &&
                                    plan_.duplicate->egress != plan_.original.egress;
    if (!tests_other_egress) plan_.duplicate.reset();
  } else {
    plan_.original = plan_.selected;
    plan_.duplicate = best.get_pair();
  }
  if (const AccessPath* second = failure.choose_second_path(alternatives, *best.path))
    plan_.duplicate = make_candidate(*second).get_pair();
  // A path that has answered delivers its replay, and a narrow link has no room for another.
  replay_time_ = std::min(previous_replay_time,
                          now_ + failure.get_replay_delay(*best.path, selected_.route->validator.get_estimate().delay));
  const bool is_replay_due = now_ >= replay_time_;
  const bool was_replay_due = std::exchange(is_replay_due_, is_replay_due) && previous_replay_time != kNever;
  if (is_replay_due && (!was_replay_due || promotion_time == kNever || conditions_.has_spare_rate))
    plan_.replay_start_time = failing.is_black_hole ? kDistantPast : failing.acknowledged_time;
  // The outages of a radio come in groups.
  if (!failure.shares_network(*best.path)) set_fallback(best, kPairTimeouts.evidence_lifetime);

  const std::optional<Duration> delay = failure.get_promotion_delay(*best.path);
  if (!delay) return;
  promotion_time_ = std::min(promotion_time, now_ + *delay);
  if (now_ < promotion_time_) return;
  if (!is_replay_due) plan_.replay_start_time = failing.acknowledged_time;
  record_failure(selected_, best);
  select_candidate(best);
}

// A relay to which both callers are attached needs no route.
bool CandidatePairTable::is_likely_valid(const Candidate& candidate) const {
  const RouteRow& route = *candidate.route;
  return candidate.is_valid() || route.is_reverse_valid ||
         (route.ingress == route.egress && egresses_.contains(route.egress) &&
          candidate.path->get_round_trip_time() < kDeliveryDeadline && candidate.path->doubt_time == kNever);
}

bool CandidatePairTable::has_lost_route_behind_full_trunk() const {
  const auto& [path, route] = selected_;
  return conditions_.is_mesh_congested && !path->is_remote && !route->has_receipt &&
         (conditions_.is_route_suspect || !path->has_route);
}

// A trial of another link to the same relay tests whether the fault is the route's at all. Any other trial keeps the
// duplicates only while no pair has better evidence.
bool CandidatePairTable::outranks_trial(const Candidate& candidate) {
  const std::optional<Candidate> tested = trial_ ? find_candidate(trial_->pair) : std::nullopt;
  if (!tested || tested->route == selected_.route || tested->is_valid() || selected_.route->has_receipt) return false;
  return candidate.is_valid() || (is_likely_valid(candidate) && !is_likely_valid(*tested));
}

// An ingress whose probes stay unanswered withdraws its route, and the receipts show that only a round trip later.
void CandidatePairTable::protect_suspect_route() {
  if (!conditions_.is_route_suspect || conditions_.scope != RecoveryScope::kFull || !is_selected_valid() ||
      plan_.duplicate || conditions_.is_mesh_congested)
    return;
  std::vector<Candidate> candidates = list_candidates();
  std::erase_if(candidates, [this](const Candidate& candidate) {
    return !candidate.is_valid() || candidate.path->relay == selected_.path->relay || !may_probe(*candidate.path);
  });
  if (candidates.empty()) return;
  const auto get_rank = [this](const Candidate& candidate) { return get_cost(candidate); };
  plan_.duplicate = std::ranges::min(candidates, {}, get_rank).get_pair();
  plan_.second_egress = plan_.duplicate->egress;
}

// A route that sheds audio still delivers reports in time, so its overload does not explain the absence of any receipt.
bool CandidatePairTable::is_route_silent() const {
  const auto& [path, route] = selected_;
  return conditions_.is_interrupted && conditions_.is_mesh_congested && !route->validator.is_valid() &&
         !route->has_receipt && path->is_valid() && !path->is_congested() && !path->is_overloaded &&
         conditions_.is_peer_link_clear;
}

// The route loses audio behind a full trunk, and its relay's probes are answered. A pair that evades the shedding would
// deliver, but only at the cost of other calls, which then follow it and keep the link overloaded.
bool CandidatePairTable::awaits_congested_route() const {
  const auto& [path, route] = selected_;
  const bool is_too_slow = conditions_.is_audio_late || route->validator.get_estimate().delay > kMaxSafeDelay;
  const bool is_lost = !route->has_receipt && !conditions_.is_audio_shed &&
                       now_ - std::max(outage_start_time_, selection_time_) > kMaxCongestedOutage;
  return path->has_route && !conditions_.is_route_suspect && !conditions_.is_starved_of_cpu && !is_too_slow &&
         !is_lost && !evades_shedding(selected_);
}

void CandidatePairTable::recover_route() {
  const TimedPair replacement = std::exchange(replacement_, {});
  if (selected_.route->validator.is_valid() && !conditions_.is_starved_of_cpu) return;
  std::vector<Candidate> candidates = list_candidates();
  if (awaits_congested_route())
    std::erase_if(candidates, [this](const Candidate& candidate) { return evades_shedding(candidate); });
  // Such a link may cross the trunk's bottleneck, where nothing sheds it, or its cut, which it would flood afterwards.
  std::erase_if(candidates, [this](const Candidate& candidate) {
    const AccessPath& path = *candidate.path;
    // Evidence for another route from an ingress without routes is outdated.
    if (&path == selected_.path) return !path.has_route && candidate.route->ingress != candidate.route->egress;
    // An invitation is recent, and the route of a shed call has no outage, because its reports pass.
    const bool may_be_cut = selected_.path->has_route && !(conditions_.is_starved_of_cpu && path.invites_caller) &&
                            path.acknowledged_time + 2 * kMaxJitter < outage_start_time_;
    return path.is_remote &&
           (may_be_cut || (conditions_.is_mesh_congested && path.shares_bottleneck(conditions_.is_route_narrow)));
  });
  if (conditions_.is_starved_of_cpu) {
    for (const Candidate& candidate : candidates) {
      if (candidate.path->invites_caller && candidate.route->egress == plan_.selected.egress)
        return select_candidate(candidate);
    }
    return;
  }
  const Duration selected_delay = selected_.route->validator.get_estimate().delay;
  const bool is_near_deadline = selected_delay > kMaxSafeDelay;
  // A route that has returned from a cut loses much until its backlog has drained, which a bypass would prevent.
  if (conditions_.scope == RecoveryScope::kNone && conditions_.is_mesh_congested && selected_.route->has_receipt &&
      !conditions_.is_route_narrow && !is_near_deadline)
    return;
  if (candidates.empty()) return;
  const auto has_audio = [](const Candidate& candidate) {
    return candidate.is_valid() && candidate.route->validator.get_estimate().sample_count >= kMinAudioCount;
  };
  const Candidate best = std::ranges::min(candidates, {}, [&](const Candidate& candidate) {
    const auto& [path, route] = candidate;
    const bool is_promising = is_likely_valid(candidate);
    // Pairs without evidence take turns.
    return std::tuple(!candidate.is_valid(),
                      candidate.is_valid() && route->validator.get_estimate().delay > kMaxSafeDelay,
                      candidate.is_valid() && evades_shedding(candidate), !has_audio(candidate),
                      route == selected_.route, !is_promising, !candidate.is_valid() && !route->is_reverse_valid,
                      path->is_overloaded || path->is_behind_full_link(), !is_promising && !path->has_route,
                      is_promising ? std::max(route->validator.get_retry_time(), now_) : route->audio_time,
                      route->validator.get_estimate().delay > kMaxSafeDelay, get_cost(candidate));
  });
  const bool is_trial_exclusive =
      plan_.is_duplicate_exempt || (trial_ && trial_->motive == Motive::kRoute && conditions_.is_route_narrow);
  if (is_trial_exclusive && !outranks_trial(best)) return;
  const bool is_full_scope = conditions_.scope == RecoveryScope::kFull;
  // A link between regions may cross the trunk's bottleneck, and still pass probes. The peer lists no relay behind one.
  const bool avoids_bottleneck =
      best.path->is_remote ? (!selected_.path->is_remote || best.path->region != selected_.path->region) &&
                                 (has_audio(best) || (is_route_silent() && bypasses_congestion(best) &&
                                                      best.path->acknowledged_time > outage_start_time_)) &&
                                 best.path->get_link_delay() <= kMaxLinkDelay
                           : best.route->ingress != best.route->egress || egresses_.contains(best.route->egress);
  const bool restores_slack =
      is_near_deadline && best.route->validator.get_estimate().delay + kMaxJitter < selected_delay;
  // A pair that carries the audio keeps it when the scope ends. A route that sheds would still pass reports.
  const bool is_replacement =
      best.is_valid() &&
      (conditions_.scope != RecoveryScope::kNone || !conditions_.is_degraded || replacement.pair == best.get_pair() ||
       (!selected_.route->has_receipt && avoids_bottleneck) || restores_slack);
  const bool is_only_route = !selected_.path->has_route && is_likely_valid(best);
  if (!is_full_scope && !is_replacement && !is_only_route) return;
  // A new selection has no receipt yet, and the callers of a dead relay would replay their audio to its sibling twice.
  const bool is_selection_untested = now_ - selection_time_ < kSlowPromotionDelay && !conditions_.is_route_suspect;
  if (is_selection_untested && (!is_replacement || (conditions_.is_narrow)) && !is_only_route) return;
  plan_.is_duplicate_exempt = false;
  // A full trunk refuses duplicates, so the pair that delivers gets the original.
  const bool takes_original = is_replacement && has_lost_route_behind_full_trunk() && !best.path->is_remote;
  // It also sheds the audio of a standby first, so a relay that has a route becomes the primary at once.
  if (takes_original && !evades_shedding(best) && best.path->relay != selected_.path->relay) {
    record_failure(selected_, best);
    return select_candidate(best);
  }
  if (is_only_route || takes_original) {
    plan_.original = best.get_pair();
    plan_.duplicate.reset();
  } else {
    plan_.duplicate = best.get_pair();
  }
  if (is_full_scope && (is_only_route || (conditions_.is_audio_missing && is_likely_valid(best))))
    plan_.replay_start_time = kDistantPast;
  if (!is_replacement) return;
  plan_.second_egress = best.route->egress;
  replacement_ = replacement.pair == best.get_pair() ? replacement : TimedPair{best.get_pair(), now_};
  const bool is_proven = has_audio(best) || now_ - replacement_.start_time >= kPairTimeouts.evidence_lifetime;
  // The first receipt of a new selection takes a round trip.
  const Instant receipt_time = selection_time_ + 2 * best.route->validator.get_estimate().delay;
  // After an outage that all pairs have shared, the selected route needs longer than an unused one to become valid,
  // because its receipt shows the losses.
  const Instant recovery_time = selected_.route->has_receipt || conditions_.expects_stalls
                                    ? replacement_.start_time + kDeliveryDeadline
                                    : kDistantPast;
  const bool has_failed = now_ - std::max({outage_start_time_, receipt_time, recovery_time}) >= kSlowPromotionDelay ||
                          !selected_.path->has_route || restores_slack;
  // The peer's relay sheds for a link that the peer has withdrawn, even the report that would announce the selection.
  const bool is_withdrawn =
      selected_.route->has_receipt && has_remote_egress(best) && !egresses_.contains(best.route->egress);
  if (!is_proven || !has_failed || is_withdrawn) return;
  record_failure(selected_, best);
  select_candidate(best);
}

// A congested mesh narrows the scope of recovery, but cannot explain why only the selected relay has lost its route.
const AccessPath* CandidatePairTable::find_sibling_to_probe() const {
  const AccessPath& selected = *selected_.path;
  const bool has_failed = conditions_.is_route_suspect || !selected.has_route || plan_.original != plan_.selected;
  if (!conditions_.is_mesh_congested || !has_failed || !selected.is_valid()) return nullptr;
  const auto* sibling = std::ranges::find_if(paths_, [&](const AccessPath* path) {
    return path->relay != selected.relay && !path->is_remote && path->carrier == selected.carrier && path->is_valid() &&
           !path->is_overloaded;
  });
  return sibling != paths_.end() ? *sibling : nullptr;
}

bool CandidatePairTable::may_probe(const AccessPath& path) const {
  // Routes belong to the relay, so the unmetered network tests them as well.
  const bool wakes_radio = path.cost.is_metered && !selected_.path->cost.is_metered && selected_.path->is_valid() &&
                           selected_.path->has_route && !conditions_.is_route_suspect;
  return !wakes_radio && !path.is_overloaded && !path.is_behind_full_link();
}

// An idle link shows a bottleneck's queue, but not its policer, so without a queue it must be carrying audio already.
bool CandidatePairTable::bypasses_congestion(const Candidate& candidate) const {
  const AccessPath& path = *candidate.path;
  const bool is_faster_in_reverse =
      candidate.route->is_reverse_valid &&
      (!selected_.route->is_reverse_valid ||
       candidate.route->reverse_delay + kMinLinkDelayGain < selected_.route->reverse_delay);
  // A call whose audio a working route sheds would take the capacity of an older one.
  if (conditions_.is_audio_shed && !conditions_.is_route_suspect) return false;
  return carries_peer_audio(candidate) ||
         (!path.is_congested() && (conditions_.is_audio_late || is_faster_in_reverse ||
                                   (path.is_remote && now_ - path.audio_time < kMaxJitter)));
}

// The loss of a link that was idle takes seconds to decay, so audio that arrives now is the better evidence.
bool CandidatePairTable::carries_peer_audio(const Candidate& candidate) const {
  const auto& [path, route] = candidate;
  return path->is_remote && route->is_reverse_valid && !selected_.route->is_reverse_valid &&
         now_ - path->audio_time < kMaxJitter && path->queue_delay < kMaxJitter;
}

// The slow rotation of a reduced scope takes seconds to reach a given pair.
std::optional<CandidatePair> CandidatePairTable::find_likely_pair_to_probe() {
  if (is_selected_valid() || replacement_.pair.path_id != 0) return std::nullopt;
  std::vector<Candidate> candidates = list_candidates();
  std::erase_if(candidates, [this](const Candidate& candidate) {
    return (conditions_.is_mesh_congested && !bypasses_congestion(candidate)) || !is_likely_valid(candidate) ||
           (!may_probe(*candidate.path) && !carries_peer_audio(candidate)) || candidate.route == selected_.route;
  });
  if (candidates.empty()) return std::nullopt;
  const auto get_rank = [this](const Candidate& candidate) {
    return std::tuple(candidate.route->validator.get_probe_time(), get_cost(candidate));
  };
  return std::ranges::min(candidates, {}, get_rank).get_pair();
}

PairList CandidatePairTable::poll_probes(Instant now) {
  PairList probes;
  const auto poll_probe = [&](const CandidatePair& pair) {
    const std::optional<Candidate> candidate = find_candidate(pair);
    if (candidate && candidate->route->validator.poll_probe(now, kMinProbeInterval) && pair != plan_.original &&
        pair != plan_.duplicate)
      probes.push_back(pair);
  };
  poll_probe(plan_.original);
  if (plan_.duplicate) poll_probe(*plan_.duplicate);
  if (trial_) poll_probe(trial_->pair);
  poll_probe(replacement_.pair);
  if (plan_.original == replacement_.pair && selected_.path->has_route) poll_probe(plan_.selected);
  if (const AccessPath* sibling = find_sibling_to_probe()) poll_probe({sibling->id, plan_.selected.egress});
  if (conditions_.scope == RecoveryScope::kReduced ||
      (conditions_.scope == RecoveryScope::kNone && is_route_silent())) {
    if (const std::optional<CandidatePair> pair = find_likely_pair_to_probe()) poll_probe(*pair);
  }
  const bool is_carried = !conditions_.is_interrupted && (is_selected_valid() || replacement_.pair.path_id != 0);
  if (conditions_.scope == RecoveryScope::kNone || is_carried) return probes;

  const size_t directed_probe_count = probes.size();
  const Duration interval =
      std::clamp((now - outage_start_time_) / 2, kSlowPromotionDelay, kPairTimeouts.evidence_lifetime);
  if (conditions_.scope == RecoveryScope::kReduced && now - reduced_probe_time_ < interval) return probes;
  reduced_probe_time_ = now;
  std::vector<Candidate> candidates = list_candidates();
  std::ranges::stable_sort(candidates, {}, [&](const Candidate& candidate) {
    const auto& [path, route] = candidate;
    const int shared_count = (path->id == plan_.selected.path_id) + (route->egress == plan_.selected.egress);
    return std::tuple(!route->is_reverse_valid || conditions_.scope != RecoveryScope::kFull,
                      route->validator.get_probe_time(), !egresses_.contains(route->egress), evades_shedding(candidate),
                      route->egress != path->relay, shared_count, get_cost(candidate));
  });
  for (const Candidate& candidate : candidates) {
    if (conditions_.scope == RecoveryScope::kReduced && probes.size() > directed_probe_count) break;
    const bool has_probe = std::ranges::count(probes, candidate.path->id, &CandidatePair::path_id) > 0;
    if (!has_probe && may_probe(*candidate.path)) poll_probe(candidate.get_pair());
  }
  return probes;
}

std::optional<CandidatePairTable::Candidate> CandidatePairTable::find_candidate(const CandidatePair& pair) {
  const auto* path = std::ranges::find(paths_, pair.path_id, &AccessPath::id);
  if (path == paths_.end()) return std::nullopt;
  return Candidate{*path, &routes_.find_or_add_row((*path)->relay, pair.egress)};
}

std::vector<CandidatePairTable::Candidate> CandidatePairTable::list_candidates() {
  std::vector<Candidate> candidates;
  for (const AccessPath* path : paths_) {
    if (!path->is_valid()) continue;
    // The peer's own search may have found this relay, and then no route is needed.
    routes_.find_or_add_row(path->relay, path->relay);
    for (const RelayId egress : egresses_) routes_.find_or_add_row(path->relay, egress);
    for (RouteRow& route : routes_.get_rows()) {
      const bool may_reach_peer = egresses_.contains(route.egress) || route.egress == path->relay ||
                                  route.is_reverse_valid || route.validator.is_valid();
      if (route.ingress == path->relay && may_reach_peer && CandidatePair{path->id, route.egress} != plan_.selected)
        candidates.push_back({path, &route});
    }
  }
  return candidates;
}

CandidatePairTable::CarrierRow& CandidatePairTable::find_or_add_carrier(const Carrier& carrier) {
  const auto known = std::ranges::find(carriers_, carrier, &CarrierRow::carrier);
  CarrierRow& row = known != carriers_.end() ? *known : carriers_.emplace_back(CarrierRow{carrier});
  row.validator.advance_time(now_);
  return row;
}

bool CandidatePairTable::has_remote_egress(const Candidate& candidate) const {
  const auto is_near = [this](RelayId relay) {
    return std::ranges::any_of(paths_,
                               [&](const AccessPath* path) { return path->relay == relay && !path->is_remote; });
  };
  return !conditions_.is_local && !egresses_.empty() && is_near(candidate.route->egress) && !is_near(egresses_.front());
}

bool CandidatePairTable::evades_shedding(const Candidate& candidate) const {
  return conditions_.is_mesh_congested && !conditions_.is_route_narrow &&
         (candidate.path->is_remote || has_remote_egress(candidate));
}

std::pair<PathCost, size_t> CandidatePairTable::get_cost(const Candidate& candidate) const {
  return {candidate.path->cost, std::ranges::find(egresses_, candidate.route->egress) - egresses_.begin()};
}

}  // namespace wovenline

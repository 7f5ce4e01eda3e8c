#include "client/paths/recovery_monitor.h"

namespace wovenline {
namespace {

// An interruption, and congestion of the caller's own link, have ended after this long without a sign.
constexpr Duration kHoldTime = 1s;
// A congested route loses the probes that report its limit, and then appears free. A search lasts as long.
constexpr Duration kLongHoldTime = 2s;
// A radio that has stalled will do so again, and a link that has shed audio hides its overload for seconds at a time.
constexpr Duration kStallMemory = 30s;
constexpr Duration kShedMemory = 10s;
// The mesh moves a flow off a failed or lossy route within this time.
constexpr Duration kRerouteTime = 300ms;
// Relays drop late audio but no report, so no queue explains the absence of two reports.
constexpr Duration kMaxCongestedSilence = 560ms;
// After this long the peer has probably left, or the recovery sustains a congestion that no relay reports.
constexpr Duration kMaxFullScopeTime = 1500ms;
constexpr Duration kMinSearchInterval = 4s;
constexpr Duration kMaxSearchInterval = 32s;

}  // namespace

void RecoveryMonitor::run_maintenance() {
  const Instant now = context_.now;
  bool lacks_route = false;
  if (const RelayConnection* primary = attachments_.get_primary()) {
    const ServiceState& service = primary->get_state().service;
    // A route that has stopped answering keeps its last limit.
    const bool is_current = !std::exchange(was_route_overloaded_, service.route_overloaded) || !service.route_suspect ||
                            peer_.get_silence_duration() < kAudioSilenceTime;
    if (primary->is_healthy() && service.route_overloaded && is_current) shed_time_ = now;
    if (primary->is_healthy() && service.trunk_congested) trunk_congestion_time_ = now;
    if (get_conditions().is_route_narrow) narrow_route_time_ = now;
    lacks_route = !service.has_route;
    track_access(*primary);
    // A last mile that was narrow before explains the full link, and has no room for the hellos of a search.
    if (!primary->get_last_mile().is_narrow()) track_full_link(primary->get_path());
  }
  const PeerReport& report = peer_.get_report();
  const bool is_unheard = peer_.is_report_fresh() && report.peer_silent && peer_.is_call_settled();
  unheard_start_time_ = is_unheard ? std::min(unheard_start_time_, now - kAudioSilenceTime) : kNever;
  is_interrupted_ =
      !report.closed && !(peer_.is_report_fresh() && report.call_shed) &&
      (lacks_route || peer_.is_either_caller_silent() || (peer_.is_call_settled() && peer_.is_either_flow_lossy()));
  if (is_interrupted_) interruption_time_ = now;
  start_time_ = now - interruption_time_ < kHoldTime ? std::min(start_time_, now) : kNever;
  // A relay that has returned may end a lasting interruption.
  for (const AccessPath* path : attachments_.list_paths()) {
    if (path->is_retry && path->is_valid()) start_time_ = std::max(start_time_, path->validator.get_state_time());
  }
  scope_ = start_time_ != kNever ? choose_scope() : RecoveryScope::kNone;
  if (scope_ == RecoveryScope::kNone) {
    // The links of a search would load a full link that has just returned.
    if (is_interrupted_ || (trunk_congestion_time_ == now && !get_conditions().is_route_suspect))
      search_time_ = kDistantPast;
    return;
  }
  // While an interruption lasts, searches repeat at growing intervals.
  const Duration duration = now - start_time_;
  const Duration interval = duration < kMaxSearchInterval ? kMinSearchInterval : kMaxSearchInterval;
  const bool is_due =
      scope_ == RecoveryScope::kFull || duration < kMaxFullScopeTime || duration % interval < kRerouteTime;
  if (is_interrupted_ && is_due && duration >= choose_search_delay()) search_time_ = now;
}

// The stall explains the interruption so far.
void RecoveryMonitor::record_stall() {
  stall_time_ = context_.now;
  start_time_ = kNever;
  search_time_ = kDistantPast;
  scope_ = RecoveryScope::kNone;
}

void RecoveryMonitor::track_access(const RelayConnection& primary) {
  const Instant now = context_.now;
  const AccessPath& path = primary.get_path();
  // Another network has another radio.
  if (std::exchange(network_id_, path.carrier.network_id) != path.carrier.network_id) stall_time_ = kDistantPast;
  // A queue is the caller's own until another path of its network lacks it. A short one shows only as loss.
  const auto lacks_queue = [&](const RelayConnection* standby) {
    const AccessPath& other = standby->get_path();
    return other.carrier.network_id == path.carrier.network_id && other.queue_delay < kMaxJitter / 2 &&
           other.acknowledged_time > path.queue_start_time &&
           (other.validator.get_state_time() + kHoldTime < path.queue_start_time ||
            other.get_round_trip_time() + kMaxJitter < path.get_round_trip_time());
  };
  if (path.queue_delay > kMaxJitter)
    (path.is_remote ? remote_queue_time_ : access_congestion_time_) =
        std::ranges::any_of(attachments_.list_standbys(), lacks_queue) ? kDistantPast : now;
  const double max_loss_fraction = kHighLossFraction * (primary.get_last_mile().is_narrow() ? 1 : 2);
  const auto shares_loss = [&](const AccessPath* other) {
    return other != &path && other->carrier == path.carrier && other->get_loss_fraction() > kHighLossFraction &&
           (!other->is_remote || other->region != path.region);
  };
  const bool is_lossy = path.get_loss_fraction() > max_loss_fraction;
  if (is_lossy && std::ranges::any_of(attachments_.list_paths(), shares_loss)) shared_loss_time_ = now;
  // Any other relay would police the same audio.
  if ((is_lossy && !path.is_remote) || shared_loss_time_ == now || primary.get_state().has_policed_audio ||
      now - context_.excess_audio_time < kHoldTime)
    access_congestion_time_ = now;
}

// Repair hides the loss of a full link for a moment, in which the caller can attach to a relay of another region.
void RecoveryMonitor::track_full_link(const AccessPath& primary) {
  const Instant now = context_.now;
  if (!primary.is_valid() || !primary.is_behind_full_link()) return;
  if (now - std::exchange(full_link_time_, now) > kShedMemory) full_link_start_time_ = now;
  const bool has_other_region = std::ranges::any_of(attachments_.list_standbys(), [&](const RelayConnection* standby) {
    return standby->get_path().region != primary.region && !standby->get_path().cost.is_closing;
  });
  if (!has_other_region && now - full_link_start_time_ < kRerouteTime) region_search_time_ = now;
}

AccessState RecoveryMonitor::get_access_state() const {
  if (context_.now - access_congestion_time_ < kHoldTime) return AccessState::kCongested;
  const bool is_uncertain = context_.now - stall_time_ < kStallMemory || context_.now - remote_queue_time_ < kHoldTime;
  return is_uncertain ? AccessState::kUncertain : AccessState::kClear;
}

bool RecoveryMonitor::may_be_stalled() const {
  return context_.now - stall_time_ < kStallMemory || get_access_state() == AccessState::kUncertain ||
         peer_.get_report().access_state == AccessState::kUncertain;
}

Duration RecoveryMonitor::get_silence_duration() const {
  return peer_.has_received_from_peer() ? std::max(context_.now - unheard_start_time_, peer_.get_silence_duration())
                                        : 0s;
}

RecoveryScope RecoveryMonitor::choose_scope() const {
  const Instant now = context_.now;
  const Duration silence = get_silence_duration();
  // After a cut, the recovery of all calls would overload a full link as soon as it returns.
  const Duration full_scope_time = kMaxFullScopeTime / (now - trunk_congestion_time_ < kLongHoldTime ? 2 : 1);
  const bool is_new = now - start_time_ < full_scope_time;
  const AccessState peer_access = peer_.get_report().access_state;
  const RelayConnection* primary = attachments_.get_primary();
  const bool is_narrow = primary != nullptr && primary->get_last_mile().is_narrow();
  if (primary == nullptr || (!primary->get_path().is_valid() && !is_narrow &&
                             (get_access_state() == AccessState::kClear || (primary->get_path().is_black_hole))))
    return is_new || primary != nullptr ? RecoveryScope::kFull : RecoveryScope::kReduced;

  const ServiceState& service = primary->get_state().service;
  if (service.relay_overloaded && primary->is_healthy()) return RecoveryScope::kNone;
  // An overload delays and sheds packets, but lets reports pass. A call that was failing already is its victim.
  const bool has_route_failed = service.route_suspect || !service.has_route;
  const bool is_broken =
      has_route_failed
          ? std::min(silence, now - shed_time_) >= (service.route_overloaded ? kMaxCongestedSilence : kDeliveryDeadline)
          : is_new && !may_be_stalled() && silence >= kMaxCongestedSilence && now - shed_time_ > silence;
  // The first packets of a recovery end the silence, but not the failure.
  if ((is_broken && std::min(silence, now - shed_time_) < full_scope_time) ||
      (is_new && (scope_ == RecoveryScope::kFull ? has_route_failed && shed_time_ < now : !service.has_route)))
    return now - shared_loss_time_ < kHoldTime ? RecoveryScope::kReduced : RecoveryScope::kFull;

  const bool is_access_congested =
      get_access_state() == AccessState::kCongested || peer_access == AccessState::kCongested;
  const bool is_silent = peer_.is_either_caller_silent();
  const bool is_explained = (now - shed_time_ < kLongHoldTime && !(is_silent && primary->get_state().allows_bypass)) ||
                            (is_access_congested && silence < kMaxCongestedSilence);
  const bool is_congested = is_access_congested || may_be_stalled() || now - trunk_congestion_time_ < kLongHoldTime;
  const bool may_reroute = scope_ == RecoveryScope::kNone && now - start_time_ < kRerouteTime;
  if (is_explained || (may_reroute && (is_congested || !is_silent)) ||
      (is_congested && !is_silent && !primary->get_path().is_behind_full_link()))
    return RecoveryScope::kNone;
  // A burst of new calls overloads a link before any relay reports it.
  const bool is_settled = peer_.is_call_settled() || now - search_time_ < kLongHoldTime;
  return is_new && is_settled && !is_congested && !is_narrow ? RecoveryScope::kFull : RecoveryScope::kReduced;
}

Duration RecoveryMonitor::choose_search_delay() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || !primary->get_path().is_valid())
    return scope_ == RecoveryScope::kFull ? 0s : kMaxCongestedSilence;
  const RelayNotice& notice = primary->get_state();
  const bool has_route_fault = !notice.service.has_route || notice.routes_to_standby ||
                               (notice.service.route_suspect && context_.now - trunk_congestion_time_ > kLongHoldTime);
  // A peer that has not joined yet is silent too, so only a fault of the route counts then.
  if (has_route_fault) return kRerouteTime / 3;
  if (!peer_.has_received_from_peer()) return Duration::max();
  if (scope_ == RecoveryScope::kFull && primary->get_path().is_behind_full_link()) return 0s;
  if (scope_ == RecoveryScope::kFull) return peer_.is_either_caller_silent() ? kReportInterval : 2 * kRerouteTime;
  if (context_.now - shed_time_ < kShedMemory) return Duration::max();
  // Only a link to another region shows whether the queue on the way to a remote primary is the caller's own.
  if (primary->get_path().is_behind_full_link()) return 0s;
  if (!peer_.is_either_caller_silent()) return Duration::max();
  return peer_.get_report().access_state == AccessState::kUncertain ? kMinSearchInterval : 2 * kRerouteTime;
}

CallConditions RecoveryMonitor::get_conditions() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return {};
  const RelayNotice& notice = primary->get_state();
  const std::optional<DataRate> peer_spare_rate = decode_rate_limit(peer_.get_report().downlink_video_limit);
  const DataRate audio_rate = DataRate::from_kbit_s(context_.ticket.rates_kbit_s[0]);
  return {.scope = scope_,
          .is_interrupted = is_interrupted_,
          .is_peer_silent = peer_.is_peer_silent(),
          .is_audio_missing = peer_.get_reported_loss() != nullptr || peer_.is_peer_silent(),
          .is_audio_late = peer_.is_report_fresh() && peer_.get_report().path_too_slow,
          .is_degraded = is_interrupted_ || context_.is_call_degraded(),
          .is_local = !context_.ticket.peer_relays.empty() &&
                      context_.ticket.peer_relays.front() == context_.get_assigned_relay(),
          .moves_after_peer = context_.ticket.participant != 0,
          .is_narrow = primary->get_last_mile().is_narrow(),
          .has_spare_rate = primary->get_last_mile().get_spare_rate() >= kMinSpareRepairRate,
          .is_carrier_congested =
              (primary->get_path().queue_delay > kMaxJitter / 2 && get_access_state() != AccessState::kClear) ||
              context_.now - shared_loss_time_ < kHoldTime,
          .is_peer_link_clear = peer_.get_report().access_state == AccessState::kClear,
          .has_room_for_duplicates = (primary->get_path().is_remote || !primary->get_last_mile().is_minimal()) &&
                                     peer_spare_rate.value_or(audio_rate) >= audio_rate,
          .expects_stalls = context_.now - stall_time_ < kStallMemory,
          .is_mesh_congested = context_.now - trunk_congestion_time_ < kLongHoldTime,
          .is_audio_shed = notice.service.route_layer_count == 0,
          .is_route_narrow = notice.allows_bypass || (peer_.is_report_fresh() && peer_.get_report().is_route_narrow),
          .is_route_direct = notice.is_route_direct,
          .is_route_suspect = notice.service.route_suspect || notice.routes_to_standby,
          // A relay that is far behind loses calls before it has shed them.
          .is_starved_of_cpu = notice.service.is_call_shed() || (notice.service.relay_overloaded && is_interrupted_ &&
                                                                 context_.now - start_time_ >= kReportInterval)};
}

DialDemand RecoveryMonitor::get_dial_demand() const {
  DialDemand demand{.peer_relays = peer_.get_relays(),
                    .is_searching = context_.now - std::max(search_time_, region_search_time_) < kLongHoldTime,
                    .is_recovering = scope_ != RecoveryScope::kNone && peer_.has_received_from_peer(),
                    .expects_stalls = context_.now - stall_time_ < kStallMemory,
                    .is_route_narrow = context_.now - narrow_route_time_ < kShedMemory};
  const RelayConnection* primary = attachments_.get_primary();
  demand.searches_all_networks = demand.is_searching && primary != nullptr &&
                                 (!primary->get_path().has_route || get_conditions().is_route_suspect);
  if (!demand.is_searching) demand.peer_relays.truncate(get_conditions().is_route_narrow ? 1 : 0);
  return demand;
}

}  // namespace wovenline

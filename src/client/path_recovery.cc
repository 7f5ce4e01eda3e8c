#include "client/path_recovery.h"

namespace wovenline {
namespace {

// The durations of an interruption below count from its detection, which is 200 ms after the last audio.
// On a congested path a shorter interruption is a full queue.
constexpr Duration kCongestedProbeDelay = 250ms;
// The mesh moves a flow off a lossy path within this time.
constexpr Duration kLossProbeDelay = 500ms;
// A failover to a standby ends an interruption before this, so the crash of one relay starts no search.
constexpr Duration kSearchDelay = 100ms;
// If the primary reports no fault: the reports through the standbys have had a round trip by then.
constexpr Duration kUnexplainedSearchDelay = 250ms;
// After kCongestedProbeDelay or kLossProbeDelay.
constexpr Duration kSlowSearchDelay = 600ms;
// The first handshake has time for a long round trip and a lost hello.
constexpr Duration kFirstSearchDelay = 550ms;
// One round trip between the callers, which shows whether audio gets through a standby.
constexpr Duration kAttemptTime = 350ms;
// Reports as probes follow each other at about the round trip between the callers.
constexpr Duration kProbeInterval = 100ms;
// Audio copies on a guess, and fast reports, end after this, so that they cannot sustain a congestion that no relay
// reports.
constexpr Duration kMaxGuessTime = 1500ms;
// Reports continue through the standbys for this long after the last failure.
constexpr Duration kSettlingTime = 1s;
// In kWaiting, one report in this many is copied, and a search starts at this interval.
constexpr uint16_t kWaitingReportDivisor = 3;
constexpr Duration kWaitingSearchInterval = 4s;
// A congested route loses the probes that report its limit, and then appears free.
constexpr Duration kCongestionHoldTime = 2s;
// A collapsing link hides its overload for seconds at a time, and one search per call would keep it collapsed.
constexpr Duration kOverloadSearchHoldTime = 10s;
// The primary gets an echo probe after three audio intervals without a packet, or else after a report interval.
constexpr Duration kAudioEchoDelay = 60ms;
constexpr Duration kReportEchoDelay = 300ms;
// For how long after the peer's last packet the shorter delay applies.
constexpr Duration kAudioEchoTime = 500ms;

// Makes relay the first of targets. If it is not among them, it replaces the last.
void move_to_front(AttachmentList& targets, RelayId relay) {
  if (!targets.contains(relay)) {
    targets.truncate(AttachmentList::kCapacity - 1);
    targets.push_back(relay);
  }
  auto* position = std::find(targets.begin(), targets.end(), relay);
  std::rotate(targets.begin(), position, position + 1);
}

}  // namespace

void PathRecovery::run_maintenance() {
  const Instant now = context_.now;
  const RelayConnection* primary = attachments_.get_primary();
  if (primary != nullptr && primary->get_state().service.route_overloaded) overload_time_ = now;
  const AudioLoss* reported_loss = peer_.get_reported_loss();
  if (is_locally_congested() || (reported_loss != nullptr && reported_loss->congested)) congestion_time_ = now;
  if (is_interrupted_) interruption_duration_ += now - update_time_;
  update_time_ = now;
  is_interrupted_ = !peer_.get_report().closed &&
                    (peer_.is_either_caller_silent() || (peer_.is_call_settled() && peer_.is_either_flow_lossy()));
  if (is_interrupted_ || (is_copying() && is_primary_bypassed())) last_failure_time_ = now;
  if (now - last_failure_time_ >= kSettlingTime) interruption_duration_ = {};

  const bool was_copying = is_copying();
  state_ = choose_state();
  has_started_ = is_copying() && !was_copying && peer_.has_heard_peer();
  if (has_started_) attachments_.restore_standbys();
  if (is_copying() && is_search_due()) attachments_.search_relays(peer_.get_relays());
  if (state_ == RecoveryState::kNormal || peer_.get_silence_duration() >= kLongSilenceTime)
    attachments_.leave_surplus_standby();
  check_forwarding();
  audio_relays_ = choose_audio_relays();
}

RecoveryState PathRecovery::choose_state() const {
  const RelayConnection* primary = attachments_.get_primary();
  const bool is_primary_healthy = primary != nullptr && primary->is_healthy();
  // Copies, or a move to a relay in another region, would bypass the shedding and starve the admitted calls.
  if (is_primary_healthy && context_.now - overload_time_ < kCongestionHoldTime) return RecoveryState::kSuspended;
  // The links to all other relays pass the same queue.
  if (is_primary_healthy && !primary->is_remote() && primary->get_quality().is_overloaded())
    return RecoveryState::kSuspended;
  if (context_.now - last_failure_time_ >= kSettlingTime) return RecoveryState::kNormal;
  if (attachments_.has_healthy_relay() && is_path_congested() && interruption_duration_ < kCongestedProbeDelay)
    return RecoveryState::kSuspended;
  if (!is_copying() && !peer_.is_either_caller_silent() && interruption_duration_ < kLossProbeDelay)
    return RecoveryState::kSuspended;
  if (!is_interrupted_) return RecoveryState::kSettling;
  if (is_failure_lasting()) return RecoveryState::kWaiting;
  return is_search_due() ? RecoveryState::kSearching : RecoveryState::kProbing;
}

// A new silence after lasting loss is a new failure.
bool PathRecovery::is_failure_lasting() const {
  return (peer_.is_either_caller_silent() ? peer_.get_silence_duration() : interruption_duration_) >= kLongSilenceTime;
}

// A peer that has not joined yet or is being shed is silent too, and a search would add to an overload
// (journal/relay-search.md).
bool PathRecovery::is_search_due() const {
  if (!is_interrupted_) return false;
  if (peer_.has_heard_peer() && !attachments_.has_healthy_relay()) return true;
  if (interruption_duration_ < kSearchDelay) return false;
  const Duration silence = peer_.get_silence_duration();
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return peer_.has_heard_peer() || silence > kFirstSearchDelay;
  if (!primary->is_healthy()) return true;
  if (context_.now - overload_time_ < kOverloadSearchHoldTime) return false;
  const ServiceState& service = primary->get_state().service;
  if (!service.has_route) return true;
  if (!peer_.has_heard_peer()) {
    // The primary has had this caller's first reports, and has routed none of them.
    const Instant start_time = std::max(primary->get_health_change_time(), attachments_.get_primary_change_time());
    const bool has_second_fault = service.route_suspect && !attachments_.is_home(*primary);
    return has_second_fault ||
           (primary->get_state().route_length == 0 && context_.now - start_time > kFirstSearchDelay);
  }
  if (is_failure_lasting()) return interruption_duration_ % kWaitingSearchInterval < kAttemptTime;
  // An overload between regions does not make a caller change its primary, so this is a second fault.
  const bool has_moved =
      attachments_.get_failover_count() > 0 && context_.now - attachments_.get_primary_change_time() < kSettlingTime;
  if (service.route_suspect && has_moved) return true;
  // Congestion explains loss, but not a long silence.
  if (!has_spare_capacity()) return peer_.is_either_caller_silent() && interruption_duration_ >= kSlowSearchDelay;
  if (!peer_.is_either_caller_silent()) return interruption_duration_ >= kSlowSearchDelay;
  // The route of a new primary in another region may lead back through the fault.
  const bool has_left_region = has_moved && !attachments_.is_home(*primary);
  return service.route_suspect || has_left_region || interruption_duration_ >= kUnexplainedSearchDelay;
}

// Whether either caller receives the other only through a standby, so that audio depends on the copies.
bool PathRecovery::is_primary_bypassed() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || !peer_.is_report_fresh()) return false;
  const auto lacks_relay = [](const AttachmentList& heard, RelayId relay) {
    return !heard.empty() && !heard.contains(relay);
  };
  return lacks_relay(peer_.list_confirmed_relays(), primary->get_contact().id) ||
         lacks_relay(peer_.list_heard_ingress_relays(), peer_.get_primary_relay());
}

uint8_t PathRecovery::count_access_layers() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return kLayerCount;
  return std::min({primary->get_state().service.downlink_layer_count, peer_.get_report().downlink_layer_count,
                   count_carried_layers(primary->get_link()->get_priority_limit())});
}

bool PathRecovery::is_locally_congested() const {
  return count_access_layers() <= 2 || attachments_.is_trunk_congested();
}

bool PathRecovery::is_path_congested() const { return context_.now - congestion_time_ <= kCongestionHoldTime; }

// A burst of new calls overloads a link before any relay reports it.
bool PathRecovery::has_spare_capacity() const { return peer_.is_call_settled() && !is_path_congested(); }

bool PathRecovery::may_guess() const { return has_spare_capacity() && interruption_duration_ < kMaxGuessTime; }

// The relays of a remote region are reached over one path, which probes of all of them could fill.
ConnectionList PathRecovery::list_probed_standbys() const {
  const RelayConnection* primary = attachments_.get_primary();
  const bool is_primary_congested =
      primary != nullptr && primary->is_healthy() && primary->get_quality().is_congested();
  ConnectionList probed;
  for (RelayConnection* standby : attachments_.list_linked_standbys()) {
    const auto shares_path = [&](const RelayConnection* other) {
      return standby->is_remote() && other->get_contact().region == standby->get_contact().region;
    };
    if (!(is_primary_congested && shares_path(primary)) && std::none_of(probed.begin(), probed.end(), shares_path))
      probed.push_back(standby);
  }
  return probed;
}

void PathRecovery::check_forwarding() {
  if (RelayConnection* primary = attachments_.get_primary()) {
    const bool expects_audio = peer_.was_peer_sending_audio() && peer_.get_silence_duration() < kAudioEchoTime;
    primary->check_forwarding(expects_audio || peer_.get_reported_loss() != nullptr ? kAudioEchoDelay
                                                                                    : kReportEchoDelay);
  }
  if (!is_copying() || !(has_spare_capacity() || attachments_.is_searching())) return;
  for (RelayConnection* standby : list_probed_standbys())
    standby->check_forwarding(state_ == RecoveryState::kWaiting ? kWaitingSearchInterval : kEvidenceWindow);
}

// Audio takes one standby that the peer hears. Without that evidence it takes standbys on a guess.
RelayIdList PathRecovery::choose_audio_relays() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || !is_copying() || count_access_layers() <= 1) return {};
  // A congested path has room for the audio only once.
  if (is_path_congested() && peer_.list_confirmed_relays().contains(primary->get_contact().id)) return {};
  // While the primaries deliver some audio, copies could overflow a detour that the mesh has just taken.
  const bool is_silent = is_interrupted_ && peer_.is_either_caller_silent() && state_ != RecoveryState::kWaiting;
  if (!is_silent && !is_primary_bypassed()) return {};
  const ConnectionList standbys = list_probed_standbys();
  RelayIdList all_relays;
  RelayIdList routing_relays;
  const RelayConnection* delivering = nullptr;
  for (const RelayConnection* standby : standbys) {
    all_relays.push_back(standby->get_contact().id);
    if (standby->get_state().service.has_route) routing_relays.push_back(all_relays.back());
    if (standby->is_delivering() && delivering == nullptr) delivering = standby;
  }
  RelayIdList confirmed_relays;
  for (const RelayId relay : peer_.list_confirmed_relays()) {
    if (all_relays.contains(relay)) confirmed_relays.push_back(relay);
  }
  if (audio_relays_.size() == 1 && confirmed_relays.contains(audio_relays_.front())) return audio_relays_;
  if (!confirmed_relays.empty()) return {confirmed_relays.front()};
  if (!may_guess()) return {};
  if (standbys.empty()) return can_copy_through_primary() ? RelayIdList{primary->get_contact().id} : RelayIdList{};
  if (attachments_.is_searching()) return routing_relays;
  if (delivering != nullptr) return {delivering->get_contact().id};
  return {all_relays[interruption_duration_ / kAttemptTime % all_relays.size()]};
}

// Without a standby, a copy can still avoid the peer's primary.
bool PathRecovery::can_copy_through_primary() const {
  const RelayConnection& primary = *attachments_.get_primary();
  return primary.is_healthy() && !primary.get_quality().is_congested() && peer_.get_relays().size() >= 2;
}

std::optional<Duration> PathRecovery::get_probe_interval() const {
  if (state_ != RecoveryState::kProbing && state_ != RecoveryState::kSearching) return std::nullopt;
  if (has_started_ && peer_.is_call_settled()) return 0ms;
  return may_guess() ? std::optional(kProbeInterval) : std::nullopt;
}

AttachmentList PathRecovery::list_targets() const {
  AttachmentList targets = peer_.get_relays();
  if (!is_copying()) return targets;
  const AttachmentList heard = peer_.list_heard_ingress_relays();
  if (!heard.empty()) move_to_front(targets, heard.front());
  return targets;
}

// A standby sends a copy to the first two targets. So that the copy avoids both callers' primaries, it names a standby
// of the peer first, unless the peer's packets have shown a pair of relays that works.
CopyRoute PathRecovery::make_copy_route(const RelayConnection& connection, size_t attempt) const {
  CopyRoute route{&connection, list_targets()};
  AttachmentList& targets = route.targets;
  const RelayConnection* first_target = targets.empty() ? nullptr : attachments_.find_connection(targets.front());
  const bool has_peer_moved =
      first_target != nullptr && (first_target->get_echo_monitor().is_black_hole() || first_target->is_impaired());
  // The peer's own search may have found this relay, although its last report does not list it.
  const bool may_meet_peer =
      targets.contains(connection.get_contact().id) || (!connection.is_delivering() && attempt % 2 == 0);
  if (has_peer_moved || (attachments_.is_searching() && may_meet_peer)) {
    // A relay that both callers are attached to needs no route, and callers that leave one black hole often meet. If
    // the peer is not there, the relay tries the next target.
    move_to_front(targets, connection.get_contact().id);
  } else if (connection.is_delivering() && &connection != attachments_.get_primary()) {
    move_to_front(targets, connection.last_ingress);
  } else if (targets.size() >= 2) {
    std::rotate(targets.begin(), targets.begin() + 1 + attempt % (targets.size() - 1), targets.end());
  }
  return route;
}

CopyRouteList PathRecovery::list_report_copies(uint16_t sequence) const {
  CopyRouteList routes;
  const RelayConnection* primary = attachments_.get_primary();
  if (state_ == RecoveryState::kSuspended || primary->get_state().service.route_layer_count == 0) return routes;
  const bool is_probe = attachments_.is_searching() ||
                        (state_ == RecoveryState::kWaiting ? sequence % kWaitingReportDivisor == 0 : is_copying());
  if (!is_probe) {
    for (const RelayConnection* candidate : attachments_.list_return_candidates())
      routes.push_back({candidate, list_targets()});
    return routes;
  }
  // Reports also go through relays without a route, and so find out when they have one.
  const ConnectionList standbys = list_probed_standbys();
  const bool uses_all = has_spare_capacity() || attachments_.is_searching();
  for (size_t index = 0; index < standbys.size(); ++index) {
    if (uses_all || index == interruption_duration_ / kAttemptTime % standbys.size())
      routes.push_back(make_copy_route(*standbys[index], sequence + index));
  }
  if (routes.empty() && can_copy_through_primary()) routes.push_back(make_copy_route(*primary, sequence));
  return routes;
}

CopyRouteList PathRecovery::list_audio_copies() const {
  CopyRouteList routes;
  // With two standbys on each side, four attempts try every pair.
  const size_t attempt = interruption_duration_ / kAttemptTime;
  for (const RelayId relay : audio_relays_) {
    const RelayConnection* connection = attachments_.find_connection(relay);
    if (connection != nullptr && connection->get_link() != nullptr)
      routes.push_back(make_copy_route(*connection, attempt + attempt / 2));
  }
  return routes;
}

}  // namespace wovenline

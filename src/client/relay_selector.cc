#include "client/relay_selector.h"

#include <bit>

#include "common/assertion.h"

namespace wovenline {
namespace {

// Less than suspicion takes after a crash, and more than a full datagram takes at 0.2 Mbit/s.
constexpr Duration kRecentReceiveTime = 62ms;
// On a narrow link a replay is slow, so it starts after this much silence, about 40 ms before suspicion.
constexpr Duration kEarlyCopyTime = 78ms;
// After a false alarm, which shows a link with outages, only suspicion counts for this long.
constexpr Duration kFalseAlarmHoldTime = 4s;
constexpr Duration kStandbyProbeInterval = 40ms;
// An outage of the caller's own link silences every relay. So the primary is replaced only if it stays silent for this
// long after a standby has answered.
constexpr Duration kPromotionDelay = 45ms;
// A primary that is still heard is behind a full queue, and one in its first handshake may have lost a few hellos.
constexpr Duration kSlowPromotionDelay = 300ms;
// Over TLS, a handshake takes three times as many round trips.
constexpr int kTlsPromotionFactor = 3;
// A standby disproves a black hole with an echo of at most this age.
constexpr Duration kMaxEchoAge = 200ms;
// The mesh's own probes have found a black hole after this long.
constexpr Duration kAvoidanceTime = 1500ms;
// The primary gets an echo probe after three audio intervals without a packet, or else after a report interval.
constexpr Duration kAudioEchoDelay = 60ms;
constexpr Duration kReportEchoDelay = 300ms;
// For how long after the peer's last packet the shorter delay applies.
constexpr Duration kAudioEchoTime = 500ms;

// The mesh's own detours use standbys for less than this long.
constexpr Duration kMinNotCarryingTime = 350ms;
// Reports and measurements from this long after a move describe the new primary.
constexpr Duration kMoveSettlingTime = 600ms;
// The round trips of two links over one path differ by less than this.
constexpr Duration kRoundTripTolerance = 20ms;
// What two access links must leave of the deadline for jitter and the clock bounds.
constexpr Duration kDeadlineMargin = 50ms;
// The same for a caller that has to move.
constexpr Duration kMinDeadlineMargin = 20ms;
// A relay that the caller has left may have a good link and no route, so its link alone does not bring the caller back.
constexpr Duration kDemotionHoldTime = 5s;

// A route's loss has ended after two report intervals without any.
constexpr Duration kRouteLossHoldTime = 500ms;
// If both callers moved to the other's relay, they would swap. So participant 1 waits for the news of its peer's move.
constexpr Duration kSecondParticipantDelay = 400ms;
// The link to the peer's relay may share the route's bottleneck, so the interval between such moves doubles.
constexpr Duration kMinBypassInterval = 500ms;
constexpr Duration kMaxBypassInterval = 16s;

// A relay must have been healthy for a time in this range before a caller returns to it.
constexpr Duration kMinReturnDelay = 2s;
constexpr Duration kMaxReturnDelay = 10s;
// A caller that left a relay which answered but did not carry its call does not return for this long.
constexpr Duration kReturnHoldTime = 60s;
// The video of a moved call has regained its rate after half of this. A trunk that cannot hold it sheds it, and drains
// its queue, in the other half.
constexpr Duration kTrialTime = 4s;

// A search starts after an interruption of this length. With a fault that the primary reports, a failover to a standby
// has ended by then. Without one, copies have had a round trip. Loss and congestion may end by themselves.
constexpr Duration kFaultSearchDelay = 100ms;
constexpr Duration kSilenceSearchDelay = 250ms;
constexpr Duration kSlowSearchDelay = 600ms;
// The first handshake has time for a long round trip and a lost hello.
constexpr Duration kFirstSearchDelay = 550ms;
// A collapsing link hides its overload for seconds at a time, and one search per call would keep it collapsed.
constexpr Duration kOverloadSearchHoldTime = 10s;
// While an interruption lasts, searches dial for kSearchDialTime, at an interval that grows with its duration.
constexpr Duration kSearchDialTime = 350ms;
constexpr Duration kMinSearchInterval = 3s;
constexpr Duration kMaxSearchInterval = 30s;

}  // namespace

RelaySelector::RelaySelector(CallContext& context, AttachmentSet& attachments, const PeerTracker& peer,
                             const InterruptionMonitor& interruption)
    : context_(context),
      attachments_(attachments),
      peer_(peer),
      interruption_(interruption),
      return_delay_(context.random.draw_duration(kMinReturnDelay, kMaxReturnDelay)) {}

void RelaySelector::run_maintenance() {
  const Instant now = context_.now;
  if (now >= avoidance_end_time_) context_.heartbeat.avoided_relay.reset();
  attachments_.track_transport(interruption_.is_interrupted());
  if (RelayConnection* primary = attachments_.get_primary()) {
    if (!primary->get_state().service.relay_overloaded)
      primary->check_forwarding(expects_audio() ? kAudioEchoDelay : kReportEchoDelay);
    track_path_delay(*primary);
    const bool is_not_carrying = !interruption_.is_overloaded() &&
                                 std::ranges::any_of(attachments_.list_standbys(), [this](const auto* standby) {
                                   return carries_call_alone(*standby);
                                 });
    not_carrying_start_time_ = is_not_carrying ? std::min(not_carrying_start_time_, now) : kNever;
    no_route_start_time_ = primary->get_state().service.has_route ? kNever : std::min(no_route_start_time_, now);
    track_route_loss(*primary);
    const bool is_shed = is_call_starved_of_cpu() && context_.heartbeat.audio_shed;
    if (!std::exchange(is_shed_, is_shed) && is_shed) {
      // The answer may be an invitation.
      for (RelayConnection* standby : attachments_.list_standbys()) {
        if (!standby->get_state().service.relay_overloaded) standby->send_heartbeat();
      }
    }
    select_primary();
  }
  if (!interruption_.is_lasting() || now >= next_search_time_ + kSearchDialTime)
    next_search_time_ = now + std::clamp(interruption_.get_duration() / 4, kMinSearchInterval, kMaxSearchInterval);
  const bool is_recovering =
      attachments_.is_searching() || (interruption_.needs_recovery() && peer_.has_received_from_peer());
  if (attachments_.needs_home_standby()) attachments_.shorten_retry_delays(kNoRelay);
  if (is_recovering && interruption_.is_interrupted())
    attachments_.shorten_retry_delays(peer_.is_report_fresh() ? peer_.get_primary_relay() : kNoRelay);
  // The search may have begun before the relay knew of the queue, which the probes of its links would keep full.
  if (interruption_.is_overloaded() && bypass_time_ == kNever) attachments_.end_search();
  if (is_search_due()) attachments_.search_relays(peer_.get_relays());
  if (!interruption_.needs_recovery() || interruption_.is_lasting()) attachments_.leave_surplus_standby();
}

Instant RelaySelector::poll() {
  if (attachments_.empty()) return kNever;
  const Instant previous_probe_time = probe_time_;
  track_outage();
  if (context_.now >= promotion_time_ || attachments_.get_first().get_echo_monitor().is_echo_missing()) {
    // Only the best standby is checked, because probes to another region share links with the calls.
    if (const ConnectionList standbys = attachments_.list_standbys(); !standbys.empty() && promotion_time_ == kNever)
      standbys.front()->check_forwarding(kMaxEchoAge);
    select_primary();
    if (context_.now >= promotion_time_) promotion_time_ = kNever;
  }
  return probe_time_ != previous_probe_time ? context_.now : std::min(promotion_time_, next_probe_time_);
}

// A relay that is far behind loses calls before it has shed them.
bool RelaySelector::is_call_starved_of_cpu() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || !primary->get_state().service.relay_overloaded) return false;
  return primary->get_state().service.is_call_shed() ||
         (interruption_.is_interrupted() && interruption_.get_duration() >= kSilenceSearchDelay);
}

RelayScore RelaySelector::score_primary(const RelayConnection& primary) const {
  RelayScore score = primary.get_known_faults() & ~kFaultOverloaded;
  if (primary.get_link() == nullptr) return score;
  if (context_.now - not_carrying_start_time_ >= kMinNotCarryingTime) score |= kFaultNotCarrying;
  if (is_call_starved_of_cpu()) score |= kFaultOverloaded;
  if (!primary.is_remote() && (interruption_.is_interrupted() || primary.get_quality().exceeds_max_cost()) &&
      attachments_.is_queue_beyond_last_mile())
    score |= kFaultSlowLink;
  if (interruption_.has_own_access_congestion()) score &= ~kFaultSlowLink;
  if (context_.now - long_path_start_time_ >= kMoveSettlingTime) score |= kFaultLongPath;
  if (context_.now >= bypass_time_) score |= kFaultLossyRoute;
  return score;
}

RelayScore RelaySelector::score_standby(const RelayConnection& standby, RelayScore primary_score) const {
  RelayScore score = standby.get_known_faults();
  const LinkQuality& quality = standby.get_quality();
  if (quality.exceeds_max_cost() &&
      quality.get_round_trip_time() > attachments_.get_first().get_quality().get_round_trip_time() + kMinLinkCostGain)
    score |= kFaultSlowLink;
  if (is_last_resort(standby)) score &= ~kFaultSlowLink;
  for (RelayScore faults = primary_score & ~score; faults != 0; faults &= faults - 1) {
    const auto fault = static_cast<RelayFault>(1U << std::countr_zero(faults));
    if (!disproves_fault(standby, fault)) score |= fault;
  }
  return score;
}

bool RelaySelector::disproves_fault(const RelayConnection& standby, RelayFault fault) const {
  const RelayConnection& primary = attachments_.get_first();
  const Instant now = context_.now;
  const bool is_peer_relay = standby.get_contact().id == peer_.get_primary_relay();
  // The relays of one region are reached over the same path.
  const bool is_other_region = standby.get_contact().region != primary.get_contact().region;
  const bool was_demoted =
      now - standby.demotion_time < kDemotionHoldTime && standby.get_contact().id != fallback_relay_;
  const bool is_confirmed = peer_.list_confirmed_relays().contains(standby.get_contact().id);
  // A relay that is no more distant than the primary costs the call nothing.
  const bool fits_deadline =
      get_access_delay(standby) <=
      std::max<Duration>(kDeliveryDeadline - kDeadlineMargin, get_access_delay(primary) + kRoundTripTolerance);
  // The peer's confirmation covers only the uplink, but has made the standby choose a route.
  const auto has_timely_path = [&](Duration margin) {
    return is_confirmed && get_path_delay(standby) <=
                               std::max(kDeliveryDeadline - margin, get_path_delay(primary) + kRoundTripTolerance);
  };
  switch (fault) {
    case kFaultSilent:
      return now >= promotion_time_ && has_answered_since_outage(standby);
    case kFaultBlackHole:
      return now - standby.get_echo_monitor().get_forwarding_time() < kMaxEchoAge;
    case kFaultNoRoute:
      // A peer that sends through this primary may be moving to it.
      if (context_.ticket.participant == 1 && standby.is_remote() &&
          peer_.is_delivering_ingress(primary.get_contact().id) && now - no_route_start_time_ < kSecondParticipantDelay)
        return false;
      // Other standbys may deliver only the copies of the peer's search.
      if (peer_.is_primary_delivering_through(peer_.get_primary_relay()))
        return peer_.is_primary_delivering_through(standby.get_contact().id);
      return standby.is_delivering();
    case kFaultNotCarrying:
      return fits_deadline && carries_call_alone(standby) &&
             !(standby.is_remote() && standby.get_quality().is_congested()) &&
             (context_.ticket.participant == 0 || !is_peer_relay ||
              now - not_carrying_start_time_ >= kMinNotCarryingTime + kSecondParticipantDelay);
    case kFaultSlowLink:
      // Loss that the link repairs is no reason to return to a route that the caller has bypassed.
      if (was_demoted ||
          (standby.is_home() && now - next_bypass_time_ < kReturnHoldTime && !interruption_.is_interrupted() &&
           !primary.get_quality().has_queue() && primary.get_quality().is_lossy()))
        return false;
      if (!primary.is_remote()) return standby.is_faster_than(primary);
      return is_other_region && get_link_cost(standby) + kMinLinkCostGain < get_link_cost(primary);
    case kFaultLossyRoute:
      // Just after a cut, the standby must show that it does not share the trunk's bottleneck.
      if (interruption_.has_path_just_returned() &&
          (standby.get_quality().is_congested() || (!is_confirmed && !standby.is_delivering())))
        return false;
      // The peer's relay needs no route, and has time to be dialled before another one is taken.
      return fits_deadline && (!standby.get_quality().is_congested() || is_last_resort(standby)) &&
             (is_peer_relay || (is_other_region && (standby.is_delivering() || is_last_resort(standby)) &&
                                now - bypass_time_ > kRerouteTime));
    case kFaultOutsideHomeRegion:
    case kFaultUnassigned:
      return is_return_due(standby) && has_timely_path(kDeadlineMargin);
    case kFaultLongPath:
      // During a search, a standby also routes to itself, in case the peer is there.
      return (is_peer_relay || (is_confirmed && standby.get_state().route_length > 1)) &&
             get_path_delay(standby) + kMinDeadlineMargin <
                 std::min<Duration>(get_path_delay(primary), kDeliveryDeadline) &&
             !standby.get_quality().is_congested() && !was_demoted &&
             (context_.ticket.participant == 0 || !standby.is_remote() ||
              now - long_path_start_time_ >= kMoveSettlingTime + kSecondParticipantDelay + kDeliveryDeadline);
    case kFaultOverloaded:
      return standby.get_state().invites_caller;
    case kFaultDraining:
      // The primary carries the call meanwhile.
      if (is_other_region && peer_.is_report_fresh() && !interruption_.is_overloaded())
        return has_timely_path(kMinDeadlineMargin);
      break;
  }
  return fits_deadline;
}

// A standby is better than a route that passes no audio, even if it is untried or its link has loss to repair.
bool RelaySelector::is_last_resort(const RelayConnection& standby) const {
  const RelayConnection& primary = attachments_.get_first();
  return context_.now >= bypass_time_ && primary.get_state().allows_bypass && !primary.is_remote() &&
         peer_.is_either_caller_silent() && !standby.get_quality().has_queue() &&
         context_.now - standby.demotion_time >= kDemotionHoldTime;
}

Duration RelaySelector::get_access_delay(const RelayConnection& connection) const {
  const LinkQuality& quality = connection.get_quality();
  // Over a lossy link, a heartbeat may have waited for a retransmission.
  const bool ignores_heartbeat = &connection == &attachments_.get_first() || is_last_resort(connection);
  return std::max(quality.get_round_trip_time(), ignores_heartbeat ? 0us : quality.get_heartbeat_round_trip_time()) -
         context_.heartbeat.clock_savings + peer_.get_report().access_round_trip_time;
}

Duration RelaySelector::get_path_delay(const RelayConnection& connection) const {
  const bool is_peer_relay = connection.get_contact().id == peer_.get_primary_relay();
  return get_access_delay(connection) + (is_peer_relay ? 0ms : connection.get_state().route_delay);
}

void RelaySelector::track_path_delay(const RelayConnection& primary) {
  // The primary's next notice describes the route to the peer's new relay.
  if (peer_primary_ != peer_.get_primary_relay()) {
    former_peer_primary_ = std::exchange(peer_primary_, peer_.get_primary_relay());
    peer_move_time_ = context_.now;
    long_path_start_time_ = kNever;
  }
  const bool is_too_long = primary.is_remote() && context_.is_call_degraded() &&
                           !interruption_.has_access_congestion() && !interruption_.is_overloaded() &&
                           get_path_delay(primary) > kDeliveryDeadline - kMinDeadlineMargin;
  long_path_start_time_ = is_too_long ? std::min(long_path_start_time_, context_.now) : kNever;
}

void RelaySelector::select_primary() {
  const RelayConnection& primary = attachments_.get_first();
  const RelayScore primary_score = score_primary(primary);
  if (primary_score == 0) return;
  // An idle standby learns that it has no route only from the packets that it cannot forward.
  const auto get_evidence = [this](const RelayConnection& standby) {
    return std::pair(standby.is_delivering() || peer_.list_confirmed_relays().contains(standby.get_contact().id),
                     !standby.get_state().service.route_suspect);
  };
  RelayConnection* best = nullptr;
  RelayScore best_score = primary_score;
  for (RelayConnection* standby : attachments_.list_standbys()) {
    const RelayScore score = score_standby(*standby, primary_score);
    if (score < best_score ||
        (score == best_score && best != nullptr && get_evidence(*standby) > get_evidence(*best))) {
      best = standby;
      best_score = score;
    }
  }
  if (best == nullptr) return;
  const RelayScore avoided_faults = primary_score & ~best_score;
  const bool needs_echo = (avoided_faults & (kFaultSilent | kFaultNotCarrying)) == 0;
  if (!needs_echo || best->verify_forwarding()) move_call(*best, avoided_faults);
}

void RelaySelector::move_call(RelayConnection& standby, RelayScore avoided_faults) {
  const Instant now = context_.now;
  const RelayScore fault = std::bit_floor(avoided_faults);
  WOVENLINE_ASSERT((fault & (kFaultSlowLink | kFaultLossyRoute)) == 0 || !interruption_.has_own_access_congestion(),
                   "a queue on the caller's own link starts no failover");
  if (fault == kFaultBlackHole) {
    black_hole_ = attachments_.get_first().get_contact().id;
    black_hole_time_ = now;
    avoid_relay(black_hole_);
  } else if ((fault & (kFaultSilent | kFaultDraining | kPlacementFaults)) == 0 && attachments_.get_first().is_home()) {
    // A cut of the relay's trunks has ended once the peer confirms that relay again, unless the fault recurs.
    const bool may_be_cut = (fault & (kFaultNoRoute | kFaultNotCarrying)) != 0 && !attachments_.is_trunk_congested();
    return_time_ = now + (may_be_cut && now - return_time_ > kReturnHoldTime ? 0s : kReturnHoldTime);
  }
  if (fault == kFaultLossyRoute) {
    const bool is_repeated = now - next_bypass_time_ < kMaxBypassInterval;
    bypass_interval_ = is_repeated ? std::min(2 * bypass_interval_, kMaxBypassInterval) : kMinBypassInterval;
    next_bypass_time_ = now + bypass_interval_;
  }
  not_carrying_start_time_ = long_path_start_time_ = bypass_time_ = kNever;
  // The peer still reports the audio that the overloaded relay lost, which is no fault of the new route.
  if (fault == kFaultOverloaded) next_bypass_time_ = std::max(next_bypass_time_, now + kDemotionHoldTime);
  const bool is_voluntary = (fault & (kPlacementFaults | kFaultLossyRoute)) != 0 && !interruption_.is_interrupted();
  fallback_relay_ = is_voluntary ? attachments_.get_first().get_contact().id : kNoRelay;
  attachments_.promote_standby(standby);
  track_outage();
}

void RelaySelector::track_outage() {
  const RelayConnection& primary = attachments_.get_first();
  const Instant now = context_.now;
  const Link* link = primary.get_link();
  const Instant receive_time = link != nullptr ? link->get_last_receive_time() : kDistantPast;
  // A narrow link has room for copies to one standby only, so it finds out early which of them answer.
  const bool expects_datagrams = link != nullptr && primary.get_policy().is_narrow() &&
                                 !primary.get_policy().is_minimal() && expects_audio() && now >= early_detection_time_;
  const bool is_silent_early = expects_datagrams && now - receive_time >= kRecentReceiveTime;
  if (primary.is_answering() && !is_silent_early) {
    if (is_primary_down_) early_detection_time_ = now + kFalseAlarmHoldTime;
    outage_start_time_ = promotion_time_ = kNever;
    next_probe_time_ = expects_datagrams ? receive_time + kRecentReceiveTime : kNever;
    is_primary_down_ = false;
    return;
  }
  if (outage_start_time_ == kNever) outage_start_time_ = next_probe_time_ = now;
  const ConnectionList standbys = attachments_.list_standbys();
  const bool is_suspect = link != nullptr && link->is_suspect();
  // A relay that was heard when the outage began is more likely behind a queue than down.
  const bool is_silent =
      is_suspect && receive_time + kRecentReceiveTime <= std::max(outage_start_time_, now - kSlowPromotionDelay);
  if (now >= next_probe_time_) {
    for (RelayConnection* standby : standbys) {
      if (is_suspect || is_silent_early) standby->get_link()->request_probe(now);
    }
    probe_time_ = now;
    next_probe_time_ =
        now + kStandbyProbeInterval * (is_silent || is_silent_early ? 1 : 2) + (now - outage_start_time_) / 2;
  }
  const bool has_answer =
      std::ranges::any_of(standbys, [this](const auto* standby) { return has_answered_since_outage(*standby); });
  is_primary_down_ =
      is_silent || (is_silent_early && now - receive_time >= kEarlyCopyTime) || (is_suspect && has_answer);
  // Copies carry the audio meanwhile. On a lossy link, more probes must go unanswered.
  if (!has_answer || primary.is_answering()) return;
  const Duration slow_delay = kSlowPromotionDelay * (standbys.front()->uses_tls() ? kTlsPromotionFactor : 1);
  const Duration delay = std::min(kPromotionDelay + primary.get_quality().get_repair_time(), slow_delay);
  // The primary's hellos have failed over UDP, and its SYN for as long as all of the standby's handshakes took.
  const bool is_unreachable = link == nullptr && standbys.front()->uses_tls() && !primary.has_tcp_connection();
  promotion_time_ =
      primary.is_refused() ? now : std::min(promotion_time_, now + (is_silent || is_unreachable ? delay : slow_delay));
}

bool RelaySelector::has_answered_since_outage(const RelayConnection& standby) const {
  return standby.get_link()->get_last_acknowledged_send_time() >= outage_start_time_;
}

// An idle standby shows a loss on the caller's own link late, so loss counts only while it interrupts the call, or
// comes with a queue that is known to be elsewhere.
Duration RelaySelector::get_link_cost(const RelayConnection& connection) const {
  const LinkQuality& quality = connection.get_quality();
  const bool counts_loss = interruption_.is_interrupted() || (attachments_.get_first().get_quality().has_queue() &&
                                                              attachments_.is_queue_beyond_last_mile());
  return counts_loss ? quality.get_cost() : quality.get_round_trip_time();
}

bool RelaySelector::expects_audio() const {
  return peer_.was_peer_sending_audio() && peer_.get_silence_duration() < kAudioEchoTime &&
         !interruption_.has_access_congestion();
}

// Whether either direction passes through standby and not through the primary.
bool RelaySelector::carries_call_alone(const RelayConnection& standby) const {
  const RelayConnection& primary = attachments_.get_first();
  // On evidence from before the peer's move to this primary, the two callers would swap relays.
  const Instant meeting_time = primary.get_contact().id == peer_.get_primary_relay() ? peer_move_time_ : kDistantPast;
  const Duration settled_time =
      peer_.get_report_time() - std::max(attachments_.get_primary_change_time(), meeting_time);
  // For a primary that has not delivered since the move, kMinNotCarryingTime is part of the settling time.
  if (settled_time < kMoveSettlingTime) {
    return settled_time >= kMoveSettlingTime - kMinNotCarryingTime && attachments_.get_promotion_count() > 0 &&
           standby.is_delivering() && primary.last_delivery_time < attachments_.get_primary_change_time();
  }
  const AttachmentList confirmed_relays = peer_.list_confirmed_relays();
  return (confirmed_relays.contains(standby.get_contact().id) &&
          !confirmed_relays.contains(primary.get_contact().id)) ||
         (standby.is_delivering() && standby.last_delivery_time - primary.last_delivery_time > kEvidenceWindow);
}

// The link to the peer's relay usually crosses the route's bottleneck, where nothing sheds it. So a caller takes it
// only if its relay allows that, if it uses such a link already, or if the link works while no trunk sheds.
void RelaySelector::track_route_loss(const RelayConnection& primary) {
  const Instant now = context_.now;
  const RelayNotice& notice = primary.get_state();
  const bool loses_sent_audio = notice.service.route_layer_count == 0 || peer_.is_sent_audio_lossy() ||
                                (peer_.is_report_fresh() && peer_.get_report().peer_silent);
  const bool loses_received_audio = peer_.is_peer_silent() || peer_.is_audio_lossy();
  // A trunk so narrow that it may be bypassed loses audio at each probe of its rate.
  const bool has_loss = loses_sent_audio ||
                        (primary.is_remote() && notice.service.trunk_congested && loses_received_audio) ||
                        notice.allows_bypass;
  if (has_loss && now - std::exchange(last_route_loss_time_, now) >= kRouteLossHoldTime) route_loss_start_time_ = now;

  const RelayId peer_relay = peer_.get_primary_relay();
  const bool is_lasting = now - route_loss_start_time_ >= kRerouteTime;
  const bool has_direct_link =
      !notice.service.trunk_congested && peer_.is_call_settled() && peer_.list_confirmed_relays().contains(peer_relay);
  // The backlog of a cut overflows the returning link, whose trunks then seem narrow for a while. A silent call cannot
  // wait for that.
  const bool is_trunk_narrow =
      notice.allows_bypass && (!interruption_.has_path_just_returned() || peer_.is_either_caller_silent());
  const bool is_allowed = is_trunk_narrow || (is_lasting && (primary.is_remote() || has_direct_link));
  if (!has_loss || !is_allowed || now < next_bypass_time_ || peer_relay == primary.get_contact().id ||
      peer_.get_report().closed || notice.service.relay_overloaded || interruption_.has_access_congestion()) {
    bypass_time_ = kNever;
    return;
  }
  const bool may_peer_move = context_.ticket.participant == 1 && (loses_received_audio || !loses_sent_audio);
  bypass_time_ = std::min(bypass_time_, now + (may_peer_move ? kSecondParticipantDelay : 0ms));
}

bool RelaySelector::is_return_due(const RelayConnection& standby) const {
  // The link to a remote relay may cross the congested trunk's bottleneck, where nothing sheds it.
  if (standby.is_remote() && interruption_.is_congested()) return false;
  if (attachments_.is_udp_suspended() && !standby.uses_tls()) return false;
  return context_.now >= return_time_ && !attachments_.is_searching() &&
         context_.now -
                 std::max({standby.get_health_change_time(), standby.get_overload_time(), standby.demotion_time}) >=
             return_delay_;
}

bool RelaySelector::awaits_confirmation(const RelayConnection& standby) const {
  const RelayConnection& primary = attachments_.get_first();
  if (primary.get_state().service.draining)
    return standby.get_known_faults() < kFaultDraining && standby.get_contact().region != primary.get_contact().region;
  return standby.get_known_faults() < (primary.get_known_faults() & kPlacementFaults) &&
         (is_return_due(standby) || long_path_start_time_ != kNever);
}

bool RelaySelector::is_search_due() const {
  if (peer_.get_report().closed || attachments_.has_outage_backlog()) return false;
  if (bypass_time_ != kNever && !attachments_.is_attached_to(peer_.get_primary_relay())) return true;
  const RelayConnection* primary = attachments_.get_primary();
  if (interruption_.is_overloaded()) return false;
  if (primary != nullptr) {
    const bool has_own_queue = interruption_.has_own_access_congestion();
    // A caller that has left its home region has met one fault already, and its standbys often share the next one.
    if (!has_own_queue && !primary->is_home() && !primary->is_answering()) return true;
    // Only a link to another region shows whether the queue on the way to a remote primary is the caller's own.
    const auto shares_region = [&](const RelayConnection* standby) {
      return standby->get_contact().region == primary->get_contact().region;
    };
    if (primary->is_impaired() && peer_.has_received_from_peer() && interruption_.is_interrupted() &&
        !interruption_.is_lasting() &&
        (!has_own_queue || std::ranges::all_of(attachments_.list_standbys(), shares_region)))
      return true;
  }
  if (!interruption_.needs_recovery() || !interruption_.is_interrupted()) return false;
  if (interruption_.is_lasting() && context_.now < next_search_time_) return false;
  return interruption_.get_duration() >= choose_search_delay();
}

Duration RelaySelector::choose_search_delay() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (!attachments_.has_healthy_relay() && peer_.has_received_from_peer()) return 0ms;
  if (interruption_.is_path_broken()) return 0ms;
  // A distant standby shows too late whether its path meets the deadline.
  const auto is_distant = [](const RelayConnection* standby) {
    return standby->get_quality().get_round_trip_time() > kAudioSilenceTime;
  };
  if (primary != nullptr && !primary->is_answering() && peer_.has_received_from_peer() &&
      std::ranges::all_of(attachments_.list_standbys(), is_distant))
    return 0ms;
  if (primary == nullptr || !primary->is_healthy() || !primary->get_state().service.has_route) return kFaultSearchDelay;
  if (context_.now - interruption_.get_shed_time() < kOverloadSearchHoldTime) return Duration::max();
  const ServiceState& service = primary->get_state().service;
  const Duration primary_age =
      context_.now - std::max(primary->get_health_change_time(), attachments_.get_primary_change_time());
  // A peer that has not joined yet is silent too, so only a fault of the route counts.
  if (!peer_.has_received_from_peer()) {
    const RelayNotice& notice = primary->get_state();
    const bool has_fault =
        (service.route_suspect && !primary->is_home()) || ((notice.route_length == 0 || notice.routes_to_standby ||
                                                            (service.route_suspect && !interruption_.is_congested())) &&
                                                           primary_age > kFirstSearchDelay);
    return has_fault ? kFaultSearchDelay : Duration::max();
  }
  // An overload between regions moves no caller, so an interruption after a move is a second fault.
  const bool has_moved = attachments_.get_promotion_count() > 0 && primary_age < kLongSilenceTime / 2;
  if (has_moved && service.route_suspect) return kFaultSearchDelay;
  if (!peer_.is_call_settled() || interruption_.is_congested())
    return peer_.is_either_caller_silent() ? kSlowSearchDelay : Duration::max();
  if (!peer_.is_either_caller_silent()) return kSlowSearchDelay;
  return service.route_suspect ? kFaultSearchDelay : kSilenceSearchDelay;
}

void RelaySelector::avoid_relay(RelayId relay) {
  avoidance_end_time_ = context_.now + kAvoidanceTime;
  if (std::exchange(context_.heartbeat.avoided_relay, relay) != relay && attachments_.get_primary() != nullptr)
    attachments_.get_primary()->send_heartbeat();
}

RelayId RelaySelector::get_fallback_relay() const {
  return context_.now - attachments_.get_primary_change_time() < kTrialTime ? fallback_relay_ : kNoRelay;
}

RelayId RelaySelector::get_peer_fallback_relay() const {
  return peer_.get_report().move_on_trial && context_.now - peer_move_time_ < kTrialTime ? former_peer_primary_
                                                                                         : kNoRelay;
}

RelayId RelaySelector::get_black_hole() const {
  return context_.now - black_hole_time_ < kAvoidanceTime ? black_hole_ : kNoRelay;
}

}  // namespace wovenline

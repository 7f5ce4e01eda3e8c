#include "client/peer_tracker.h"

namespace wovenline {
namespace {

// Silence is suspicious sooner while the peer sends audio than while it sends only its four reports a second.
constexpr Duration kAudioSilenceTime = 200ms;
constexpr Duration kReportSilenceTime = 450ms;
// Five more audio packets can be lost before a window of 5 s falls under 98%.
constexpr Duration kStarvationDelay = 110ms;
// A peer that mutes sends a report later than this after its last audio.
constexpr Duration kMuteReportDelay = 45ms;
// One round trip between the callers, which shows whether an attempt works.
constexpr Duration kAttemptTime = 350ms;
// Copies continue after the peer is heard again, until a working standby has been promoted.
constexpr Duration kCopyHoldTime = 1s;
// After this much silence the peer has probably left, and only one report in kSlowSearchDivisor is copied.
constexpr Duration kFastSearchTime = 2s;
constexpr uint16_t kSlowSearchDivisor = 3;
// After kFastSearchTime a search starts this often, because a path may have appeared that needs another relay.
constexpr Duration kSlowSearchInterval = 4s;
// A failover to a standby ends a silence before this, so the crash of one relay starts no search.
constexpr Duration kSearchDelay = 300ms;
// Copies through the first pair of standbys have had a round trip by then.
constexpr Duration kBlackHoleSearchDelay = 450ms;
// A collapsing link hides its overload for seconds at a time, and one search per call would keep it collapsed.
constexpr Duration kOverloadSearchHoldTime = 10s;
// The first handshake has time for a long round trip and a lost hello.
constexpr Duration kFirstSearchDelay = 550ms;
constexpr Duration kMaxLocationRequestInterval = 4s;
// A relay counts as carrying the call if it did so within this time, which exceeds the report interval.
constexpr Duration kEvidenceWindow = 400ms;
// The mesh's own detours use standbys for less than this long.
constexpr Duration kEvidenceTime = 350ms;
// After a move, or the first contact, the peer's reports describe the earlier state for up to a round trip.
constexpr Duration kSettlingTime = 1200ms;
// An overloaded route loses the probes that report its limit, and then appears free.
constexpr Duration kOverloadHoldTime = 2s;
// On a congested path a short interruption is a full queue, and copies would prolong it.
constexpr Duration kCongestedSearchDelay = 400ms;
// A one-way cut soon stops the peer's reports too, because their trunk gets no acknowledgements. So its first report of
// silence decides, unless another one revokes it within this time.
constexpr Duration kUnheardTime = 500ms;

}  // namespace

PeerTracker::PeerTracker(CallContext& context, AttachmentSet& attachments)
    : context_(context),
      attachments_(attachments),
      location_{.relays = context.ticket.peer_relays},
      last_arrival_time_(context.now) {
  ingress_arrivals_.fill({kDistantPast, kNoRelay});
}

bool PeerTracker::record_arrival(const PacketHeader& header, const PacketArrival& arrival) {
  const Instant now = context_.now;
  if (!has_heard_peer() || get_silence_duration() > kFastSearchTime) first_arrival_time_ = now;
  last_arrival_time_ = now;
  const bool is_late = now - arrival.local_send_time > kDeliveryDeadline;
  starvation_time_ = std::max(starvation_time_ == kNever ? kDistantPast : starvation_time_,
                              arrival.local_send_time + (is_late ? 0ms : kStarvationDelay));
  if (is_video(header.stream)) return false;
  if (header.stream == Stream::kAudio) last_audio_time_ = now;
  if (!header.route.empty() && !is_late) {
    auto* entry = std::find_if(ingress_arrivals_.begin(), ingress_arrivals_.end(),
                               [&](const auto& known) { return known.second == header.route.front(); });
    if (entry == ingress_arrivals_.end()) entry = std::min_element(ingress_arrivals_.begin(), ingress_arrivals_.end());
    *entry = {now, header.route.front()};
  }
  if (!arrival.report || (header.epoch == report_epoch_ && arrival.send_time < report_send_time_)) return false;
  report_ = *arrival.report;
  unheard_since_ = report_.peer_silent ? std::min(unheard_since_, now) : kNever;
  attachments_.set_peer_access_round_trip_time(report_.access_round_trip_time);
  report_epoch_ = header.epoch;
  report_send_time_ = arrival.send_time;
  report_arrival_time_ = now;
  if (!report_.relays.empty()) location_ = {arrival.send_time, report_.relays};
  return true;
}

void PeerTracker::record_location(const CallerLocation& location) {
  if (location.time > location_.time && !location.relays.empty()) location_ = location;
}

AttachmentList PeerTracker::get_relays() const {
  AttachmentList relays = location_.relays;
  if (context_.now >= report_copy_end_time_) return relays;
  const AttachmentList heard = list_heard_ingress_relays();
  if (heard.empty()) return relays;
  auto* preferred = std::find_first_of(relays.begin(), relays.end(), heard.begin(), heard.end());
  if (preferred == relays.end() || is_unheard_by_peer()) {
    // A peer that searches has more relays than its report lists, and its newest ingress is the most likely to work.
    const RelayId newest = std::max_element(ingress_arrivals_.begin(), ingress_arrivals_.end())->second;
    if (!relays.contains(newest)) {
      relays.truncate(AttachmentList::kCapacity - 1);
      relays.push_back(newest);
    }
    preferred = std::find(relays.begin(), relays.end(), newest);
  }
  std::rotate(relays.begin(), preferred, preferred + 1);
  return relays;
}

bool PeerTracker::is_peer_silent() const {
  const bool was_sending_audio = last_arrival_time_ - last_audio_time_ < kMuteReportDelay;
  return get_silence_duration() > (was_sending_audio ? kAudioSilenceTime : kReportSilenceTime);
}

bool PeerTracker::is_report_fresh() const { return context_.now - report_arrival_time_ <= kReportSilenceTime; }

Reception PeerTracker::get_peer_reception() const {
  const bool is_settled = report_arrival_time_ - first_arrival_time_ >= kSettlingTime;
  if (!is_settled) return Reception::kGood;
  if (context_.now - unheard_since_ >= kUnheardTime) return Reception::kUnreachable;
  return std::min(report_.reception, Reception::kUnreachable);
}

AttachmentList PeerTracker::list_heard_ingress_relays() const {
  AttachmentList relays;
  for (const auto& [time, relay] : ingress_arrivals_) {
    if (context_.now - time <= kEvidenceWindow) relays.push_back(relay);
  }
  return relays;
}

std::optional<size_t> PeerTracker::get_alternate_attempt(Stream stream, uint16_t sequence) const {
  const bool is_fast = context_.now < audio_copy_end_time_;
  const bool is_slow = context_.now < report_copy_end_time_ && sequence % kSlowSearchDivisor == 0;
  if (stream == Stream::kReport ? is_fast || is_slow || attachments_.is_searching()
                                : stream == Stream::kAudio && is_fast)
    return attempt_;
  return std::nullopt;
}

void PeerTracker::run_maintenance(bool is_degraded) {
  attachments_.set_confirmed_relays(is_report_fresh() ? report_.heard_ingress_relays : AttachmentList{});
  const RelayConnection* primary = attachments_.get_primary();
  if (primary != nullptr && primary->get_state().service.route_overloaded) overload_time_ = context_.now;
  if (primary != nullptr && primary->is_healthy() && context_.now - overload_time_ < kOverloadHoldTime) {
    // Copies, or a move to a relay in another region, would bypass the shedding and starve the admitted calls.
    audio_copy_end_time_ = report_copy_end_time_ = kDistantPast;
    better_primary_ = kNoRelay;
    return request_location();
  }
  search_alternates();
  if (needs_other_relays(is_degraded)) attachments_.search_relays(location_.relays);
  request_location();
  const RelayId better_primary = find_better_primary();
  if (better_primary != better_primary_) {
    better_primary_ = better_primary;
    better_primary_time_ = context_.now;
  } else if (better_primary != kNoRelay && context_.now - better_primary_time_ >= kEvidenceTime) {
    attachments_.replace_primary(better_primary);
  }
}

// A peer that has not joined yet or is being shed is silent too, and a search would add to an overload. So while the
// primary claims to work, only the sudden silence of a settled call on an uncongested route starts one
// (journal/relay-search.md).
bool PeerTracker::needs_other_relays(bool is_degraded) const {
  if (is_degraded && !report_.closed && attachments_.is_primary_too_distant()) return true;
  const Duration silence = get_silence_duration();
  const bool is_silent = is_peer_silent() && silence >= kSearchDelay;
  const bool is_unheard = is_unheard_by_peer() && context_.now - interruption_start_time_ >= kSearchDelay;
  if ((!is_silent && !is_unheard) || report_.closed) return false;
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return silence > kFirstSearchDelay;
  const ServiceState& service = primary->get_state().service;
  if (!primary->is_healthy()) return true;
  if (context_.now - overload_time_ < kOverloadSearchHoldTime) return false;
  if (!service.has_route) return true;
  if (!has_heard_peer()) {
    // The primary has had this caller's first reports, and has routed none of them.
    const Instant start_time = std::max(primary->get_health_change_time(), attachments_.get_primary_change_time());
    return primary->get_state().route_length == 0 && context_.now - start_time > kFirstSearchDelay;
  }
  const bool is_settled = last_arrival_time_ - first_arrival_time_ >= kSettlingTime;
  if (!is_settled || service.route_layer_count < kLayerCount) return false;
  if (!is_silent) return !is_path_congested();
  if (silence >= kFastSearchTime) return silence % kSlowSearchInterval < kSearchDelay;
  return service.route_suspect || silence > kBlackHoleSearchDelay;
}

bool PeerTracker::is_unheard_by_peer() const { return report_.peer_silent && is_report_fresh(); }

// Whether either caller receives the other only through a standby, so that audio depends on the copies.
bool PeerTracker::is_primary_bypassed() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || !is_report_fresh() || report_.relays.empty()) return false;
  const auto lacks_relay = [](const AttachmentList& heard, RelayId relay) {
    return !heard.empty() && !heard.contains(relay);
  };
  return lacks_relay(report_.heard_ingress_relays, primary->get_contact().id) ||
         lacks_relay(list_heard_ingress_relays(), report_.relays.front());
}

uint8_t PeerTracker::count_access_layers() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return kLayerCount;
  return std::min({primary->get_state().service.downlink_layer_count, report_.downlink_layer_count,
                   count_carried_layers(primary->get_link()->get_priority_limit())});
}

bool PeerTracker::is_path_congested() const {
  const RelayConnection* primary = attachments_.get_primary();
  return count_access_layers() <= 2 || (primary != nullptr && primary->get_state().service.trunk_congested);
}

void PeerTracker::search_alternates() {
  const Instant now = context_.now;
  const bool is_unheard = is_unheard_by_peer();
  interruption_start_time_ = is_peer_silent() || is_unheard ? std::min(interruption_start_time_, now) : kNever;
  if (now - interruption_start_time_ >= kCongestedSearchDelay) long_interruption_time_ = now;
  if (now - long_interruption_time_ > kCopyHoldTime && is_path_congested()) {
    audio_copy_end_time_ = report_copy_end_time_ = kDistantPast;
    attempt_start_time_ = kNever;
    return;
  }
  if (!is_peer_silent() && !is_unheard) {
    attempt_start_time_ = kNever;
    if ((now < report_copy_end_time_ || attachments_.is_searching()) && is_primary_bypassed()) {
      report_copy_end_time_ = std::max(report_copy_end_time_, now + kEvidenceWindow);
      if (count_access_layers() > 1) audio_copy_end_time_ = report_copy_end_time_;
    }
    if (now >= report_copy_end_time_) attempt_ = 0;
    return;
  }
  report_copy_end_time_ = now + kCopyHoldTime;
  // An access link that holds only audio does not hold it twice, so reports search alone.
  if ((is_unheard || get_silence_duration() < kFastSearchTime) && count_access_layers() > 1)
    audio_copy_end_time_ = report_copy_end_time_;
  if (attempt_start_time_ == kNever && has_heard_peer()) attachments_.retry_failed_relays();
  attempt_start_time_ = std::min(attempt_start_time_, now);
  if (now - attempt_start_time_ >= kAttemptTime) {
    ++attempt_;
    attempt_start_time_ = now;
  }
}

void PeerTracker::request_location() {
  if (!is_peer_silent() && has_heard_peer()) {
    next_location_request_time_ = kDistantPast;
    return;
  }
  const AttachmentList relays = attachments_.list_relays();
  const std::optional<TimeBounds> time = context_.clock.get_bounds(context_.now);
  RelayConnection* primary = attachments_.get_primary();
  if (!is_peer_silent() || !time || primary == nullptr || !primary->is_healthy()) return;
  if (context_.now < next_location_request_time_ && relays == published_relays_) return;
  const CallerLocation location{time->earliest, relays};
  primary->send_message(location);
  // The primary may be the relay that has failed.
  if (const auto standbys = attachments_.list_standbys(); !standbys.empty()) {
    standbys[attempt_ % standbys.size()]->send_message(location);
  }
  if (relays != published_relays_) location_change_time_ = context_.now;
  published_relays_ = relays;
  // The interval doubles, from the start of the silence or this caller's last move.
  const Duration interval = std::min(get_silence_duration(), context_.now - location_change_time_ + kAudioSilenceTime);
  next_location_request_time_ = context_.now + std::min(interval, kMaxLocationRequestInterval);
}

// A standby through which the peer's packets arrive, or through which the peer hears this caller, when that is not so
// of the primary.
RelayId PeerTracker::find_better_primary() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || context_.now - attachments_.get_primary_change_time() < kSettlingTime) return kNoRelay;
  const AttachmentList& heard = report_.heard_ingress_relays;
  const bool is_primary_unheard = is_report_fresh() && !heard.contains(primary->get_contact().id);
  if (!is_primary_unheard && context_.now - primary->last_delivery_time <= kEvidenceWindow) return kNoRelay;
  RelayId delivering_relay = kNoRelay;
  for (const RelayConnection* standby : attachments_.list_standbys()) {
    const RelayId relay = standby->get_contact().id;
    if (is_primary_unheard && heard.contains(relay)) return relay;
    const bool delivers_alone = context_.now - standby->last_delivery_time <= kEvidenceWindow &&
                                standby->last_delivery_time - primary->last_delivery_time > kEvidenceWindow;
    if (delivers_alone && delivering_relay == kNoRelay) delivering_relay = relay;
  }
  return delivering_relay;
}

}  // namespace wovenline

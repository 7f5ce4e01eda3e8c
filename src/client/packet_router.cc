#include "client/packet_router.h"

namespace wovenline {
namespace {

// One round trip between the callers, which shows whether a pair of relays carries the call.
constexpr Duration kAttemptTime = 350ms;
constexpr Duration kProbeInterval = 100ms;
// Copies that the peer has not confirmed end after this, so that they cannot sustain a congestion that no relay
// reports.
constexpr Duration kMaxSpeculationTime = 1500ms;
// The same if a trunk sheds. After a cut of its link, they would overload that link as soon as it returns.
constexpr Duration kMaxCongestedSpeculationTime = 600ms;
// While an interruption lasts, one report in this many is copied.
constexpr uint16_t kLastingReportDivisor = 3;
constexpr Duration kLastingEchoInterval = 4s;
// Of round trip time, beyond that of the best standby. It costs two of the replayed packets.
constexpr Duration kMaxFailoverDetour = 35ms;
// Two losses among a standby's few datagrams.
constexpr double kMaxFailoverLossFraction = 0.08;
// About the transmission time of a small datagram on two narrow links.
constexpr Duration kNarrowReplayMargin = 25ms;
// The headers of a datagram and of a packet.
constexpr size_t kCopyOverheadSize = 65;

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

bool PacketRouter::send_packet(Packet packet, const MessageOptions& options) {
  PacketHeader& header = packet.header;
  header.alternates = list_targets();
  const RelayConnection& primary = *attachments_.get_primary();
  const bool is_audio = header.stream == Stream::kAudio;
  if (is_video(header.stream)) return primary.send_packet(packet, options);
  if (is_audio) history_.add_packet(context_.now, packet, options);
  bool is_copied = false;
  ConnectionList standbys = is_audio ? list_audio_standbys() : list_report_standbys(header.sequence);
  if (RelayConnection* trial_standby = find_trial_standby();
      trial_standby != nullptr && !standbys.contains(trial_standby))
    standbys.push_back(trial_standby);
  for (const RelayConnection* standby : standbys) is_copied = send_copy(*standby, packet, options) || is_copied;
  // A primary that is down gets what the budget leaves, like any other speculative route.
  if (is_copied && selector_.is_primary_down() &&
      (attachments_.is_narrow() || !attachments_.charge_recovery(packet.body.size())))
    return true;
  // If the callers shared this relay, the old path has no other ingress, and the copy takes the new one.
  if (is_audio && selector_.get_peer_fallback_relay() == primary.get_contact().id)
    move_to_front(header.alternates, primary.get_contact().id);
  return primary.send_packet(packet, options) || is_copied;
}

bool PacketRouter::send_copy(const RelayConnection& connection, Packet packet, const MessageOptions& options) {
  if (!attachments_.charge_recovery(packet.body.size() + kCopyOverheadSize)) return false;
  PacketHeader& header = packet.header;
  const bool is_audio = header.stream == Stream::kAudio;
  if (is_audio) history_.record_copy(header.sequence, connection.get_contact().id);
  // The copy of a packet that the primary carries too gets no further copies.
  header.is_duplicate = !selector_.is_primary_down();
  // With two standbys on each side, four attempts try every pair.
  const size_t attempt = interruption_.get_duration() / kAttemptTime;
  header.alternates = list_copy_targets(connection, is_audio ? attempt + attempt / 2 : header.sequence);
  return connection.send_packet(packet, options);
}

bool PacketRouter::replay_audio() {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return false;
  const bool is_down = selector_.is_primary_down();
  if (is_down && primary->get_contact().id == peer_.get_primary_relay()) {
    failure_time_ = context_.now;
    failed_relay_ = primary->get_contact().id;
  }
  const ConnectionList standbys = is_down ? list_audio_standbys() : ConnectionList{};
  const RelayId failover_relay = standbys.empty() ? kNoRelay : standbys.front()->get_contact().id;
  const bool has_failed = std::exchange(failover_relay_, failover_relay) != failover_relay && is_down;
  if (has_failed) {
    acknowledged_time_ = primary->get_link()->get_last_acknowledged_send_time();
    for (const RelayConnection* standby : standbys) replay_missing_audio(*standby, acknowledged_time_);
  }
  const std::pair primaries{primary->get_contact().id, peer_.get_primary_relay()};
  const auto previous = std::exchange(primaries_, primaries);
  if (previous != primaries) {
    // The mesh itself resends what a crashed relay of the peer has not acknowledged.
    const AudioLoss* loss = peer_.get_reported_loss();
    const bool was_dropped = selector_.get_black_hole() != kNoRelay ||
                             (loss != nullptr && (loss->black_hole != kNoRelay || !interruption_.is_congested()));
    // If both callers' moves have crossed, the audio since this one's went only to the relay that the peer has left.
    const Instant move_time = attachments_.get_primary_change_time();
    const bool have_moves_crossed = interruption_.needs_recovery() && context_.now - move_time < kAttemptTime;
    replay_missing_audio(
        *primary, was_dropped ? kDistantPast : std::min(acknowledged_time_, have_moves_crossed ? move_time : kNever));
  }
  if (!is_down) acknowledged_time_ = kNever;
  return has_failed || previous != primaries;
}

// These packets share datagrams, so they are charged no overhead.
void PacketRouter::replay_missing_audio(const RelayConnection& connection, Instant sent_after) {
  const AudioLoss* loss = peer_.get_reported_loss();
  const bool is_probe = &connection != attachments_.get_primary();
  const AttachmentList targets = is_probe ? list_copy_targets(connection, 0) : list_targets();
  // On a narrow link, packets that turn out late would delay the others.
  const Duration margin = attachments_.is_narrow() ? kNarrowReplayMargin : 0ms;
  history_.replay_packets(context_.now + margin, sent_after, connection.get_contact().id,
                          [&](Packet packet, const MessageOptions& options) {
                            if (loss != nullptr && !loss->window.is_missing(packet.header.sequence)) return false;
                            packet.header.alternates = targets;
                            return attachments_.charge_recovery(packet.body.size()) &&
                                   connection.send_packet(packet, options);
                          });
}

void PacketRouter::run_maintenance() {
  const bool is_recovering = interruption_.needs_recovery();
  has_recovery_started_ =
      !std::exchange(was_recovering_, is_recovering) && is_recovering && peer_.has_received_from_peer();
  if (has_recovery_started_) attachments_.restore_standbys();
  const RelayId previous_relay = audio_relay_;
  const ConnectionList standbys = is_recovering ? list_audio_standbys() : ConnectionList{};
  audio_relay_ = standbys.size() == 1 ? standbys.front()->get_contact().id : kNoRelay;
  if (!is_recovering) return;
  const bool is_uncongested = peer_.is_call_settled() && !interruption_.is_congested();
  if (is_uncongested && interruption_.is_interrupted() && audio_relay_ != kNoRelay && audio_relay_ != previous_relay)
    replay_missing_audio(*standbys.front(), kDistantPast);
  if (!is_uncongested && !attachments_.is_searching()) return;
  for (RelayConnection* standby : list_probed_standbys())
    standby->check_forwarding(interruption_.is_lasting() ? kLastingEchoInterval : kEvidenceWindow);
}

// A burst of new calls overloads a link before any relay reports it.
bool PacketRouter::allows_speculative_copies() const {
  if (attachments_.is_trunk_congested() && interruption_.get_duration() > kMaxCongestedSpeculationTime) return false;
  return peer_.is_call_settled() && !interruption_.is_congested() && interruption_.get_duration() < kMaxSpeculationTime;
}

std::optional<Duration> PacketRouter::get_probe_interval() const {
  if (!interruption_.needs_recovery() || !interruption_.is_interrupted()) return std::nullopt;
  if (has_recovery_started_ && peer_.is_call_settled()) return 0ms;
  return allows_speculative_copies() ? std::optional(kProbeInterval) : std::nullopt;
}

// The relays of a remote region are reached over one path, which copies to all of them could fill.
ConnectionList PacketRouter::list_probed_standbys() const {
  ConnectionList probed;
  for (RelayConnection* standby : attachments_.list_linked_standbys()) {
    const auto shares_path = [&](const RelayConnection* other) {
      return standby->is_remote() && other->get_contact().region == standby->get_contact().region;
    };
    // Nothing sheds the link to a remote standby, so the probes of many callers would keep it full.
    const bool is_link_full =
        standby->is_impaired() && standby->get_quality().is_congested() && attachments_.get_first().is_healthy();
    if (!is_link_full && !standby->get_state().service.relay_overloaded && std::ranges::none_of(probed, shares_path)) {
      probed.push_back(standby);
    }
  }
  return probed;
}

ConnectionList PacketRouter::list_failover_standbys() const {
  ConnectionList standbys = attachments_.list_standbys();
  if (standbys.empty() || !attachments_.is_narrow()) return standbys;
  // A near standby in another region is the best choice: it survives the loss of the region too.
  const Duration max_round_trip_time = standbys.front()->get_policy().get_base_round_trip_time() + kMaxFailoverDetour;
  return {std::ranges::max(standbys, {}, [&](const RelayConnection* standby) {
    const bool is_near = standby->get_policy().get_base_round_trip_time() <= max_round_trip_time &&
                         standby->get_quality().get_loss_fraction() < kMaxFailoverLossFraction;
    return std::pair(!standby->is_home() && is_near, selector_.has_answered_since_outage(*standby));
  })};
}

// A new path has carried only reports, so after either caller's voluntary move, copies keep the old one in use. A
// primary would police them.
RelayConnection* PacketRouter::find_trial_standby() const {
  const RelayId fallback_relay = selector_.get_fallback_relay();
  if (fallback_relay == kNoRelay && selector_.get_peer_fallback_relay() == kNoRelay) return nullptr;
  // The link to a remote primary may be narrow beyond the last mile.
  if (!attachments_.get_first().is_remote() && attachments_.is_narrow() &&
      attachments_.get_first().get_policy().is_minimal())
    return nullptr;
  for (RelayConnection* standby : attachments_.list_standbys()) {
    if (standby->get_known_faults() <= kPlacementFaults &&
        (fallback_relay == kNoRelay || standby->get_contact().id == fallback_relay))
      return standby;
  }
  return nullptr;
}

// The peer confirms only the ingress of a path, which may not reach every egress. A relay to which both callers send
// needs no route. The peer's primary is preferred, since the call can move there.
RelayConnection* PacketRouter::find_common_standby() const {
  if (!interruption_.needs_recovery() || !interruption_.are_primaries_disconnected()) return nullptr;
  RelayConnection* common = nullptr;
  for (RelayConnection* standby : list_probed_standbys()) {
    const RelayId relay = standby->get_contact().id;
    if (!standby->is_answering() || !peer_.is_delivering_ingress(relay)) continue;
    if (relay == peer_.get_primary_relay()) return standby;
    if (common == nullptr || relay == audio_relay_) common = standby;
  }
  return common;
}

// Audio takes one standby that the peer has confirmed, or else those that may work.
ConnectionList PacketRouter::list_audio_standbys() const {
  if (selector_.is_primary_down()) return list_failover_standbys();
  if (!interruption_.needs_recovery() || attachments_.get_primary() == nullptr) return {};
  if (RelayConnection* common = find_common_standby()) return {common};
  const AttachmentList confirmed_relays = peer_.list_confirmed_relays();
  if (interruption_.is_congested() && confirmed_relays.contains(attachments_.get_first().get_contact().id)) return {};
  // While the primaries deliver some audio, copies could add to the congestion that loses the rest.
  const bool is_silent = peer_.is_either_caller_silent() && !interruption_.is_lasting();
  if (!is_silent && !interruption_.is_primary_bypassed() &&
      (!interruption_.is_interrupted() || interruption_.is_congested()))
    return {};

  const ConnectionList standbys = list_probed_standbys();
  ConnectionList routing_standbys;
  RelayConnection* confirmed = nullptr;
  for (RelayConnection* standby : standbys) {
    const RelayId relay = standby->get_contact().id;
    if (standby->get_state().service.has_route) routing_standbys.push_back(standby);
    if (confirmed_relays.contains(relay) && (confirmed == nullptr || relay == audio_relay_)) confirmed = standby;
  }
  if (confirmed != nullptr) return {confirmed};
  if (!allows_speculative_copies() || standbys.empty()) return {};
  if (attachments_.is_searching()) return routing_standbys;
  return {standbys[interruption_.get_duration() / kAttemptTime % standbys.size()]};
}

ConnectionList PacketRouter::list_report_standbys(uint16_t sequence) const {
  if (selector_.is_primary_down()) return list_audio_standbys();
  if (interruption_.is_overloaded()) return {};
  if (attachments_.is_searching() && (!interruption_.has_own_access_congestion() || interruption_.is_path_broken()))
    return list_probed_standbys();
  if (!interruption_.needs_recovery() || (interruption_.is_lasting() && sequence % kLastingReportDivisor != 0)) {
    ConnectionList standbys = attachments_.list_standbys();
    standbys.truncate(!standbys.empty() && selector_.awaits_confirmation(*standbys.front()) ? 1 : 0);
    return standbys;
  }
  // The link to a remote standby may cross the congested link, where nothing sheds it, so the standbys take turns.
  const ConnectionList standbys = list_probed_standbys();
  if (standbys.empty() || (peer_.is_call_settled() && !interruption_.is_congested())) return standbys;
  return {standbys[interruption_.get_duration() / kAttemptTime % standbys.size()]};
}

// The peer's primary first, unless only another relay of the peer delivers, or that primary is this caller's failed
// one.
AttachmentList PacketRouter::list_targets() const {
  AttachmentList targets = peer_.get_relays();
  if (interruption_.needs_recovery()) {
    const AttachmentList delivering_relays = peer_.list_delivering_ingress_relays();
    if (!delivering_relays.empty()) move_to_front(targets, delivering_relays.front());
  }
  // Callers of one region often share their relays, and then learn of a crash before they hear of each other's move.
  if (context_.now - failure_time_ < kAttemptTime) {
    const RelayId primary = attachments_.get_first().get_contact().id;
    if (!selector_.is_primary_down() && targets.contains(primary)) move_to_front(targets, primary);
    if (targets.size() > 1 && (selector_.is_primary_down() || primary != failed_relay_))
      targets.remove_element(failed_relay_);
  }
  if (targets.size() > 1) targets.remove_element(selector_.get_black_hole());
  return targets;
}

// A standby sends a copy to the first two targets. So that the copy avoids both callers' primaries, it names a standby
// of the peer first.
AttachmentList PacketRouter::list_copy_targets(const RelayConnection& connection, size_t attempt) const {
  AttachmentList targets = list_targets();
  const RelayId relay = connection.get_contact().id;
  if (selector_.is_primary_down()) {
    if (context_.now - failure_time_ < kAttemptTime && targets.contains(relay)) move_to_front(targets, relay);
    return targets;
  }
  if (&connection == find_trial_standby()) {
    const RelayId peer_relay = selector_.get_peer_fallback_relay();
    if (peer_relay != kNoRelay && relay != peer_.get_primary_relay() &&
        peer_relay != attachments_.get_first().get_contact().id)
      move_to_front(targets, peer_relay);
    return targets;
  }
  // This report tests the path that the call would take after a move.
  if (selector_.awaits_confirmation(connection) && (!interruption_.needs_recovery() || !connection.is_remote()))
    return targets;
  // The peer's own search may have found this relay, although its last report does not list it.
  const bool may_meet_peer = targets.contains(relay) || &connection == find_common_standby() ||
                             (!connection.is_delivering() && attempt % 2 == 0);
  if (attachments_.is_searching() && may_meet_peer) {
    // A relay that both callers are attached to needs no route. If the peer is not there, it tries the next target.
    move_to_front(targets, relay);
  } else if (targets.size() >= 2) {
    std::rotate(targets.begin(), targets.begin() + 1 + attempt % (targets.size() - 1), targets.end());
  }
  return targets;
}

}  // namespace wovenline

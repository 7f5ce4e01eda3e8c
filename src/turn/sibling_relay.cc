#include "turn/sibling_relay.h"

#include "relay/worker.h"

namespace wovenline {
namespace {

// Covers one lost notice.
constexpr Duration kNoticeLifetime = 2500ms;
// After a path has failed, a live relay answers the probe of another within this time and two direct round trips.
constexpr Duration kFailureConfirmationTime = 40ms;
// An isolated relay notices the loss of a remote relay at most this much later than that of its sibling.
constexpr Duration kIsolationDetectionTime = 500ms;
// After its isolation, its routes return one by one within this time.
constexpr Duration kRouteRecoveryTime = 3s;
// Several intervals of audio, and less than the silence of the peer that changes a status.
constexpr Duration kMinClientSilenceDuration = 200ms;
constexpr Duration kContactCheckInterval = 1s;
// libwebrtc checks its pair every 2.5 s, and a failure of the sibling takes some time to show.
constexpr Duration kMaxCheckInterval = 3500ms;
// A client that follows a takeover, or restarts ICE, stops using this relay within this time of its last contact.
constexpr Duration kMaxMoveDuration = 5s;
// An ICE restart has ended by then.
constexpr Duration kFormerSiblingLifetime = 30s;

}  // namespace

SiblingRelay::SiblingRelay(Worker& worker, const TurnGrant& grant)
    : worker_(worker), call_id_(grant.grant.call_id), peer_index_(grant.grant.participant ^ 1) {
  set_terms(grant.terms);
}

void SiblingRelay::set_terms(const TurnTerms& terms) {
  peer_relays_ = terms.peer_relays;
  peer_uses_turn_ = terms.peer_uses_turn;
  RelayId id = kNoRelay;
  for (const RelayId relay : terms.relays) {
    if (relay != worker_.shared.config.self.id) id = relay;
  }
  if (std::exchange(predecessor_id_, terms.former_relay) == terms.former_relay && id == id_) return;
  former_id_ = std::exchange(id_, id);
  replacement_time_ = worker_.now;
  notice_time_ = kDistantPast;
}

void SiblingRelay::send_notice(ServingNotice notice) {
  send_notice_to(id_, notice);
  if (worker_.now - replacement_time_ >= kFormerSiblingLifetime) return;
  // Otherwise both standbys would take over.
  if (notice.kind == ServingNotice::Kind::kServing && worker_.now - replacement_time_ >= kMaxMoveDuration)
    notice.former_relay = former_id_;
  if (former_id_ != id_ && former_id_ != predecessor_id_) send_notice_to(former_id_, notice);
  notice.former_relay = predecessor_id_;
  send_notice_to(predecessor_id_, notice);
}

void SiblingRelay::send_notice_to(RelayId relay, const ServingNotice& notice) {
  if (relay == kNoRelay) return;
  const ByteVector body = encode_message(notice);
  const Route route{worker_.shared.config.self.id};
  const Packet packet{{.stream = Stream::kReport, .sender = peer_index_, .call_id = call_id_, .route = route}, body};
  forward_packet_to(relay, packet);
}

std::optional<ServingNotice> SiblingRelay::receive_notice(const Packet& packet, Instant serving_time,
                                                          bool is_client_silent) {
  std::optional<ServingNotice> notice = decode_message<ServingNotice>(packet.body);
  if (!notice) return std::nullopt;
  const Instant start_time = notice->uptime_ms ? worker_.now - *notice->uptime_ms * 1ms : kDistantPast;
  if (const RelayId sender = packet.header.route.front(); sender != id_) {
    if (sender == predecessor_id_ && notice->requests_takeover && has_predecessor()) return notice;
    const bool replaces_self = notice->former_relay == worker_.shared.config.self.id;
    if (replaces_self && notice->kind == ServingNotice::Kind::kJoining) {
      has_asked_successor_ = has_asked_successor() && successor_id_ == sender;
      successor_id_ = sender;
      successor_time_ = worker_.now;
    }
    // A later credential may list this relay as the standby of another, and the client need not allocate here again.
    if ((!replaces_self && !is_client_silent) || start_time <= serving_time) return std::nullopt;
    // The old standby is replaced too.
    send_notice_to(id_, {.former_relay = id_});
    successor_time_ = kDistantPast;
    id_ = sender;
    replacement_time_ = kDistantPast;
  }
  notice_time_ = notice->kind == ServingNotice::Kind::kServing ? worker_.now : kDistantPast;
  start_time_ = start_time;
  incarnation_ = find_incarnation();
  is_stopping_ = notice->is_stopping;
  return notice;
}

void SiblingRelay::forward_packet(const Packet& packet) {
  forward_packet_to(has_asked_successor() && !is_serving() ? successor_id_ : id_, packet);
}

bool SiblingRelay::has_waiting_successor() const { return worker_.now - successor_time_ < kFormerSiblingLifetime; }

void SiblingRelay::send_notice_to_successor(const ServingNotice& notice) {
  has_asked_successor_ = true;
  send_notice_to(successor_id_, notice);
}

void SiblingRelay::forward_packet_to(RelayId relay, Packet packet) {
  PacketHeader& header = packet.header;
  if (relay == kNoRelay || header.route.contains(relay)) return;
  const std::optional<Detour> detour = worker_.paths.find_detour(worker_.now, header.route, relay, kNoRelay, call_id_);
  if (!detour) return worker_.increment_counter(RelayCounter::kUnroutablePackets);
  header.route = detour->route;
  header.delay_ahead += detour->delay;
  header.alternates = {};
  worker_.forwarder.forward_packet(packet);
}

bool SiblingRelay::is_serving() const { return worker_.now - notice_time_ < kNoticeLifetime; }

bool SiblingRelay::has_predecessor() {
  return predecessor_id_ != kNoRelay && worker_.now - replacement_time_ < kFormerSiblingLifetime &&
         notice_time_ == kDistantPast && !is_unreachable(predecessor_id_);
}

std::optional<uint16_t> SiblingRelay::find_incarnation() const {
  const NodeIndex node = worker_.topology->get_directory().find_node(id_);
  return node != kNoNode ? std::optional(worker_.topology->get_advert(node).header.incarnation) : std::nullopt;
}

// It can answer probes again before its failure is confirmed.
bool SiblingRelay::has_restarted() const {
  return worker_.now - notice_time_ < 2 * kNoticeLifetime && incarnation_ && find_incarnation() != incarnation_;
}

bool SiblingRelay::is_unreachable(RelayId relay) {
  const PathChoice* path = worker_.paths.select_path(worker_.now, relay, call_id_, 0, 0);
  if (path == nullptr) return true;
  const Duration delay = worker_.topology->get_region_delay(worker_.shared.config.self.id, relay);
  return path->is_egress_suspect && worker_.now - path->failure_time >= kFailureConfirmationTime + 4 * delay;
}

bool SiblingRelay::may_have_taken_over(Instant data_time, Instant check_time) {
  const Instant now = worker_.now;
  if (id_ == kNoRelay) return false;
  const bool is_client_silent = now - data_time > kMinClientSilenceDuration;
  // Probes keep the path measured while it is selected, so it is checked rarely while the client sends.
  if (!is_client_silent && now - contact_check_time_ < kContactCheckInterval) return false;
  contact_check_time_ = now;
  if (!is_unreachable(id_)) contact_time_ = now;
  return is_client_silent && contact_time_ != now && contact_time_ != kDistantPast &&
         data_time < contact_time_ + kMaxMoveDuration &&
         contact_time_ < std::max(data_time + kNoticeLifetime, check_time + kMaxCheckInterval);
}

bool SiblingRelay::confirm_failure() {
  const bool has_failed = detect_failure();
  // If a TURN peer has failed with the sibling, no packet of it shows the failure, and this relay can serve them both.
  // An SDK moves by itself, and its ticket lists relays that it does not use.
  if (id_ == kNoRelay || (peer_uses_turn_ && peer_relays_.contains(id_))) return has_failed;
  const auto is_reachable = [&](RelayId relay) {
    return relay == worker_.shared.config.self.id ? peer_uses_turn_ : !is_unreachable(relay);
  };
  const bool is_isolated = std::ranges::none_of(peer_relays_, is_reachable);
  if (is_isolated || !has_failed) {
    confirmation_time_ =
        std::max(confirmation_time_, worker_.now + (is_isolated ? kRouteRecoveryTime : kIsolationDetectionTime));
  }
  return worker_.now >= confirmation_time_;
}

}  // namespace wovenline

#include "turn/turn_session.h"

#include "relay/worker.h"
#include "turn/ice_message.h"

namespace wovenline {
namespace {

constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kNoticeInterval = 1s;
// A client that uses this relay has sent a payload within this time.
constexpr Duration kActivityTime = 1s;
// Consent checks (RFC 7675) and RTCP reports (RFC 3550) are at most 6.2 s apart, so a client that sends either and is
// silent for longer is cut off.
constexpr Duration kClientSilenceTime = 6500ms;
// Shorter intervals are those of the connectivity checks, which end.
constexpr Duration kMinConsentInterval = 3500ms;
// Any other ICE client owes only keepalives, which libnice sends every 25 s. It is lost after two missing ones.
constexpr Duration kIdleClientSilenceTime = 30s;
constexpr Duration kIdleClientTimeout = 60s;
// The sibling's first notice arrives within this time of the client's first check, if the client reaches it.
constexpr Duration kSiblingWaitTime = 1s;
// After this long, libwebrtc has found its selected pair silent, and checks the others by itself.
constexpr Duration kTakeoverTime = 3s;
// Below the 10 s after which libwebrtc deletes a pair that has never received. A NAT keeps an idle mapping for 30 s.
constexpr Duration kKeepaliveInterval = 8s;
// The sibling answers a notice within this time.
constexpr Duration kNoticeReplyTime = 500ms;
// The sibling may take over during a stall of this length. A session is polled at least every kUpdateInterval.
constexpr Duration kMinStallDuration = 300ms;
// Closing a connection sends RTCP and a DTLS alert, which a release on another allocation can overtake by this much.
constexpr Duration kMaxCloseDuration = 1s;
// If the client returns to both relays at once, the sibling says so within this time of a response to this relay.
constexpr Duration kRevocationTime = 30ms;
// A peer that is at another relay, or moves too, has been heard within this time of a takeover.
constexpr Duration kPeerContactTimeout = 1200ms;
// libwebrtc sends a check every 480 ms while its selected pair works, and otherwise every 48 ms.
constexpr double kMaxConnectedChecksPerSecond = 3;
// Several times the usual size. A notice with a larger check might not fit a message of the trunk.
constexpr size_t kMaxCheckSize = 1024;
constexpr uint8_t kDtlsHandshakeType = 22;
// RTPFB of RFC 4585.
constexpr uint8_t kTransportFeedbackType = 205;

std::string get_username(Bytes check) { return decode_stun(check).value_or(StunMessage{}).username.value_or(""); }

size_t find_relay_index(const Worker& worker, const TurnTerms& terms) {
  return std::ranges::find(terms.relays, worker.shared.config.self.id) - terms.relays.begin();
}

}  // namespace

TurnSession::TurnSession(Worker& worker, TurnGrant grant, std::vector<TurnSession*>& poll_queue)
    : worker_(worker),
      poll_queue_(poll_queue),
      addresses_(grant.grant.call_id),
      grant_(std::move(grant)),
      sibling_(worker, grant_) {
  poll_time_ = worker.now;
  relay_index_ = find_relay_index(worker, grant_.terms);
  const bool awaits_client = relay_index_ == 0 && !sibling_.has_predecessor();
  if (awaits_client) {
    ringing_time_ = worker.now + (sibling_.has_relay() ? kNoticeReplyTime : 0ms);
    sibling_.send_notice({.kind = ServingNotice::Kind::kJoining});
  }
  enter_state(awaits_client ? State::kServing : State::kStandby);
}

void TurnSession::adopt_grant(const TurnGrant& grant) {
  if (grant.sealed_grant == grant_.sealed_grant) return;
  grant_ = grant;
  relay_index_ = find_relay_index(worker_, grant_.terms);
  sibling_.set_terms(grant_.terms);
  notice_time_ = kDistantPast;
  if (caller_ != nullptr) caller_->set_relays(grant_.terms);
}

TurnAllocation& TurnSession::add_allocation(const NetworkPath& path, bool is_ipv4) {
  SocketAddress address{addresses_.get_ip(grant_.grant.participant, is_ipv4)};
  const auto has_port = [&](const TurnAllocation& other) { return other.relayed_address.port == address.port; };
  const bool is_stream = path.transport != Transport::kUdp;
  // TurnStreamListener gives TLS the port_index 1.
  const size_t first_index = is_stream && path.port_index != 0 ? RelayedAddresses::kFirstTlsIndex : 0;
  const size_t offset =
      next_allocation_index_++ % (is_stream ? RelayedAddresses::kFirstTlsIndex : kMaxAllocationsPerSession);
  for (size_t index = first_index + offset; address.port == 0 || std::ranges::any_of(allocations_, has_port); ++index)
    address.port = addresses_.get_allocation_port(is_stream, relay_index_, index % kMaxAllocationsPerSession);
  // A restarted relay must not repeat all its ports, because a new port of the peer shows its ICE restart.
  if (next_allocation_index_ == 1) next_allocation_index_ += worker_.random() % kMaxAllocationsPerSession;
  release_time_ = leave_time_ = kNever;
  is_replaced_ = false;
  return allocations_.emplace_back(*this, path, address, worker_.now);
}

void TurnSession::remove_allocation(const TurnAllocation& allocation, bool is_released) {
  if (is_released) release_time_ = worker_.now;
  pairs_.remove_allocation(allocation);
  allocations_.remove_if([&](const TurnAllocation& other) { return &other == &allocation; });
  request_poll();
}

bool TurnSession::is_peer_ip(const IpAddress& ip) const {
  return !grant_.terms.peer_uses_turn || ip == addresses_.get_ip(grant_.grant.participant ^ 1, ip.is_ipv4());
}

bool TurnSession::is_peer_address(const SocketAddress& address) const {
  return !grant_.terms.peer_uses_turn || addresses_.is_address_of(grant_.grant.participant ^ 1, address);
}

void TurnSession::record_permission(const TurnAllocation& allocation, SocketAddress peer) {
  // The port of a permission may be arbitrary. That of the peer's first allocation is the best guess.
  if (!is_peer_address(peer)) peer.port = addresses_.get_allocation_port(false, 0, 0);
  pairs_.record_permission(worker_.now, {&allocation, peer}, addresses_.get_rank(grant_.grant.participant ^ 1, peer));
  if (state_ == State::kStandby && relay_index_ == 0 && sibling_.has_predecessor()) sibling_.announce_succession();
}

void TurnSession::receive_payload(TurnAllocation& allocation, const SocketAddress& peer, Bytes payload,
                                  Instant arrival_time) {
  const Instant now = worker_.now;
  if (caller_ == nullptr) return;
  if (std::exchange(allocation.payload_time, now) != now) caller_->prefetch_send_state();
  // What has waited through a stall does not show which relay the client uses now.
  if (caller_->has_ended() || (state_ == State::kStandby && now - arrival_time > kDeliveryDeadline)) return;
  detect_stall();
  const bool is_media = is_rtp(payload);
  if (release_time_ != kNever && (is_media || now - release_time_ > kMaxCloseDuration)) release_time_ = kNever;
  if (!is_stun(payload)) {
    pairs_.record_data({&allocation, peer});
    data_time_ = arrival_time;
    has_offered_return_ = false;
    if (is_rtp_or_rtcp(payload)) periodic_payload_time_ = now;
    if (is_rtp_or_rtcp(payload) && !is_media) first_rtcp_time_ = std::min(first_rtcp_time_, rtcp_time_ = now);
    if (state_ != State::kServing) enter_state(State::kServing);
    // The sibling's deliveries cause feedback on this relay's pair too.
    if (is_rtp_or_rtcp(payload) && payload[1] == kTransportFeedbackType && unreachable_time_ == kNever &&
        !has_successor())
      reachability_.record_feedback();
  }
  const bool is_for_peer = !is_stun(payload) || receive_stun({&allocation, peer}, payload, arrival_time);
  record_contact(is_media);
  if (!is_for_peer) return;
  if (arrival_time - std::exchange(payload_time_, std::max(payload_time_, arrival_time)) >= kClientSilenceTime) {
    has_served_ = true;
    ringing_time_ = kNever;
    update_presence();
  }
  caller_->send_payload(arrival_time, payload);
}

bool TurnSession::receive_stun(const IcePair& pair, Bytes payload, Instant arrival_time) {
  const Instant now = worker_.now;
  const std::optional<StunMessage> message = decode_ice_message(payload);
  if (message && message->is_response() && !has_successor()) reachability_.record_response();
  if (message && ReachabilityMonitor::is_probe_response(*message)) {
    if (is_probing_for_sibling() && probe_response_time_ == kNever) {
      probe_response_time_ = now;
      update_time_ = now + kRevocationTime - kUpdateInterval;
      request_poll();
    }
    return false;
  }
  if (message && message->message_class == StunClass::kSuccess) {
    pairs_.record_response(pair);
    access_delay_.record_response(arrival_time, message->transaction_id);
    caller_->set_access_delay(access_delay_.get_delay());
  }
  if (message && !message->is_response()) {
    const Duration interval = now - std::exchange(check_time_, now);
    if (interval >= kMinConsentInterval && interval < kClientSilenceTime) periodic_payload_time_ = now;
    if (is_takeover_suspended() && !check_bucket_.take_tokens(now, 1, kMaxConnectedChecksPerSecond))
      follows_sibling_failure_ = false;
    if (!pairs_.record_check(now, pair, *message)) return false;
  }
  if (is_takeover_suspended() && !is_offer_unanswered()) {
    payload_time_ = std::max(payload_time_, arrival_time);
    return false;
  }
  if (state_ != State::kStandby) return true;
  if (pairs_.has_ice() && !accepts_check()) return false;
  enter_state(sibling_.detect_failure() ? State::kTakingOver : State::kServing);
  return true;
}

bool TurnSession::accepts_check() {
  // A steered client checks the standby's pairs while it is served. Any other does so only while it connects.
  if (pairs_.is_steered() ? has_sibling_failed_ : sibling_.detect_failure()) return true;
  // The checks of the pairs in use can outlast the connection's set-up, and move no media.
  if (!pairs_.is_steered() && sibling_.is_stopping() && !pairs_.is_newest_generation(get_username(peer_check_)))
    return true;
  if (sibling_.is_serving() || (!peer_check_.empty() && sibling_.detect_failure())) return false;
  unanswered_check_time_ = std::min(unanswered_check_time_, worker_.now);
  return relay_index_ == 0 || worker_.now - unanswered_check_time_ >= kSiblingWaitTime;
}

bool TurnSession::intercept_packet(const Packet& packet) {
  detect_stall();
  if (SiblingRelay::is_notice(packet.header)) {
    // It may have waited through the stall.
    if (state_ != State::kStandby && worker_.now - resume_time_ < kMinStallDuration) return true;
    const Instant serving_time = state_ != State::kStandby ? caller_->get_start_time() : kNever;
    if (auto notice = sibling_.receive_notice(packet, serving_time, worker_.now - payload_time_ > kMinStallDuration))
      handle_notice(std::move(*notice));
  } else if (state_ != State::kStandby) {
    // The client still sends through the former relay, whose instance must follow the peer if that has moved too.
    if (packet.header.stream == Stream::kReport && data_time_ < caller_->get_start_time() &&
        notice_time_ > caller_->get_start_time() && sibling_.has_predecessor())
      sibling_.forward_to_predecessor(packet);
    // An SDK seals for the sibling's instance from its first report on, but keeps an egress that answers.
    const bool may_have_successor =
        worker_.should_move_callers() || sibling_.is_serving() || sibling_.has_asked_successor();
    if (!may_have_successor || packet.body.empty() || caller_->can_open_packet(packet)) return false;
    sibling_.forward_packet(packet);
  } else if (needs_takeover(packet.header)) {
    next_state_ = State::kTakingOver;
  } else {
    sibling_.forward_packet(packet);
  }
  if (next_state_) request_poll();
  return true;
}

void TurnSession::handle_notice(ServingNotice notice) {
  const bool is_client_active = worker_.now - payload_time_ <= kActivityTime;
  if (notice.requests_status && state_ != State::kStandby) caller_->repeat_status();
  if (notice.kind != ServingNotice::Kind::kServing) {
    const bool is_leaving = notice.kind == ServingNotice::Kind::kLeaving && !allocations_.empty();
    if (is_leaving && state_ == State::kStandby) {
      next_state_ = State::kServing;
      ringing_time_ = worker_.now;
    }
    if (is_leaving || is_client_active) {
      owes_notice_ = true;
      update_time_ = kDistantPast;
      request_poll();
    }
    return;
  }
  if (notice.first_audio && state_ != State::kStandby && has_successor())
    caller_->record_successor_audio(*notice.first_audio, sibling_.get_start_time());
  unanswered_check_time_ = kNever;
  is_replaced_ |= notice.former_relay == worker_.shared.config.self.id;
  // A client that has moved may go on checking the pairs of this relay.
  const bool has_only_checks = has_successor() && worker_.now - data_time_ > kActivityTime;
  if (!notice.peer_relays.empty()) {
    grant_.terms.peer_relays = notice.peer_relays;
    has_peer_hint_ = state_ != State::kStandby;
    if (has_peer_hint_) request_poll();
  }
  if (state_ == State::kStandby) {
    peer_check_ = std::move(notice.peer_check);
    network_cost_ = notice.network_cost;
    if (const auto check = decode_ice_message(peer_check_); check && notice.is_steered)
      pairs_.adopt_generation(worker_.now, *check);
    const bool accepts_request =
        notice.requests_takeover && !is_replaced_ && (notice.is_stopping || !worker_.should_move_callers());
    // An offer diverts the peer's media from a relay that reaches the client.
    if (accepts_request && !has_lost_contact_) next_state_ = State::kTakingOver;
    const bool needs_probes = notice.is_client_unreachable || (accepts_request && has_lost_contact_);
    is_sibling_cut_off_ = notice.is_client_unreachable;
    if (!is_probing_for_sibling()) {
      probe_response_time_ = kNever;
      if (needs_probes) {
        update_time_ = kDistantPast;
        request_poll();
      }
    }
    probe_end_time_ = needs_probes ? worker_.now + kTakeoverTime : kDistantPast;
  } else if (has_successor() && notice.has_lost_data && worker_.now - data_time_ < kMinStallDuration && !is_replaced_) {
    needs_reclaim_ = true;
    request_poll();
  } else if (!has_successor() && has_lost_data() && !std::exchange(has_offered_return_, true)) {
    owes_notice_ = true;
    send_notice();
  } else if (is_takeover_suspended() ||
             ((has_successor() || (!notice.requests_takeover && !notice.is_client_unreachable)) &&
              (!is_client_active || has_only_checks))) {
    next_state_ = State::kStandby;
  }
}

bool TurnSession::needs_takeover(const PacketHeader& header) {
  // The client is still ringing.
  if (pairs_.get_data_pair().allocation == nullptr && !pairs_.has_ice()) return false;
  // The client is lost or not connected yet, and its next check decides.
  if (pairs_.has_ice() && peer_check_.empty()) return false;
  // Only a steered ICE client follows an offer. The sibling may yet deliver to any other.
  if (!peer_check_.empty() && !pairs_.is_steered()) return false;
  return sibling_.detect_failure() || (!sibling_.is_serving() && (relay_index_ == 0 || sibling_.was_crossed(header)));
}

void TurnSession::request_poll() {
  if (!std::exchange(is_queued_, true)) poll_queue_.push_back(this);
}

void TurnSession::handle_caller_close() {
  caller_ = nullptr;
  request_poll();
}

// A new instance refuses what was sent before its start, which the sibling may have delivered.
void TurnSession::enter_state(State state) {
  const bool is_offer_unused = is_offer_unanswered();
  const bool changes_instance = std::exchange(state_, state) == State::kStandby || state == State::kStandby;
  state_time_ = keepalive_time_ = worker_.now;
  update_time_ = kDistantPast;
  next_state_.reset();
  request_poll();
  if (state == State::kTakingOver) {
    if (const std::optional<StunMessage> check = decode_ice_message(peer_check_))
      pairs_.move_peer(worker_.now, *check, addresses_.get_failover_port(worker_.random()), network_cost_);
  }
  if (!changes_instance) return;
  // A takeover that the client has not followed leaves it with the sibling too.
  const bool has_moved = state == State::kStandby && (sibling_.is_serving() || is_offer_unused);
  payload_time_ = kDistantPast;
  has_delivered_ = has_offered_return_ = needs_reclaim_ = has_reclaimed_ = false;
  follows_sibling_failure_ = state == State::kTakingOver && sibling_.has_relay() && sibling_.detect_failure();
  if (state == State::kStandby) {
    peer_check_.clear();
    ringing_time_ = kNever;
  }
  has_lost_contact_ = state == State::kStandby && (is_offer_unused || unreachable_time_ != kNever);
  if (caller_ != nullptr) has_moved ? detach_moved_caller() : caller_->detach_caller(false);
  inherited_username_ = get_username(peer_check_);
  caller_ = &ProxyCaller::attach_caller(worker_, grant_, select_succession(), *this);
  caller_->set_access_delay(access_delay_.get_delay());
  reachability_ = {};
  unreachable_time_ = kNever;
  probe_end_time_ = kDistantPast;
  update_presence();
}

// Both relays serve while they cannot reach each other, and the client may return to the older instance. The peer
// follows only the newest.
void TurnSession::reclaim_client() {
  ByteVector peer_check = peer_check_;
  enter_state(State::kStandby);
  peer_check_ = std::move(peer_check);
  enter_state(State::kServing);
  has_reclaimed_ = true;
  payload_time_ = worker_.now;
  notice_time_ = kDistantPast;
  update_presence();
}

bool TurnSession::has_lost_data() const {
  return data_time_ > caller_->get_start_time() && worker_.now - data_time_ > kActivityTime;
}

ProxyCaller::Succession TurnSession::select_succession() {
  using enum ProxyCaller::Succession;
  if (state_ != State::kStandby && sibling_.has_predecessor()) return kHandover;
  if (peer_check_.empty()) return kNone;
  const bool is_cut_off = is_probing_for_sibling() && is_sibling_cut_off_;
  return sibling_.is_serving() && !sibling_.detect_failure() && !is_cut_off ? kHandover : kFailover;
}

void TurnSession::detach_moved_caller() {
  // This instance's status may be dated after the last one of its successor.
  if (caller_->is_degraded()) sibling_.send_notice({.kind = ServingNotice::Kind::kJoining, .requests_status = true});
  const Instant successor_time = sibling_.get_start_time();
  caller_->detach_moved_caller(successor_time,
                               unreachable_time_ <= successor_time ? reachability_.get_contact_time() : kNever);
}

void TurnSession::update_state() {
  const Instant now = worker_.now;
  pairs_.handle_timeouts(now);
  if (state_ == State::kServing && sibling_.may_have_taken_over(data_time_, check_time_)) resume_time_ = now;
  if (state_ != State::kStandby && sibling_.has_relay() && now - data_delivery_time_ > kMinStallDuration &&
      (sibling_.is_serving() || sibling_.detect_failure()))
    caller_->excuse_next_gaps();
  if (state_ == State::kStandby) {
    // No packet of the peer arrives if its relay has failed too.
    has_sibling_failed_ = pairs_.is_steered() && sibling_.confirm_failure();
    const bool reaches_client = is_probing_for_sibling() && probe_response_time_ <= now - kRevocationTime;
    if ((has_sibling_failed_ || reaches_client) && !peer_check_.empty()) enter_state(State::kTakingOver);
  } else if (is_client_lost()) {
    enter_state(State::kStandby);
  } else if (state_ == State::kTakingOver && now - state_time_ > kTakeoverTime) {
    if (is_offer_unanswered()) {
      enter_state(State::kStandby);
    } else if (!is_takeover_in_doubt()) {
      enter_state(State::kServing);
    }
  }
  // The former instance may have reported a status after this one's last, and have ended without saying so.
  if (std::exchange(was_sibling_serving_, sibling_.is_serving()) && !was_sibling_serving_ &&
      state_ != State::kStandby && sibling_.has_served_since(caller_->get_start_time()))
    caller_->repeat_status();
  update_reachability();
  update_presence();
}

void TurnSession::record_contact(bool is_media) {
  if (state_ == State::kStandby || has_successor()) return;
  reachability_.record_payload(worker_.now, is_media);
  if (!reachability_.awaits_response()) caller_->confirm_deliveries();
  if (unreachable_time_ != kNever) update_reachability();
}

// Only a steered client can follow a takeover.
void TurnSession::update_reachability() {
  if (state_ == State::kStandby || !pairs_.is_steered() || has_successor()) return;
  const bool is_unreachable =
      worker_.now - resume_time_ >= kMinStallDuration && reachability_.is_unreachable(worker_.now);
  if (is_unreachable == (unreachable_time_ != kNever)) return;
  unreachable_time_ = is_unreachable ? worker_.now : kNever;
  owes_notice_ = true;
  send_notice();
  update_presence();
}

bool TurnSession::is_probing_for_sibling() const { return worker_.now < probe_end_time_; }

bool TurnSession::has_successor() const { return sibling_.get_start_time() > caller_->get_start_time(); }

bool TurnSession::is_offer_unanswered() const {
  return state_ == State::kTakingOver && pairs_.is_steered() && payload_time_ == kDistantPast;
}

// The sibling may only be cut off from this relay, and still serve both participants.
bool TurnSession::is_takeover_in_doubt() const {
  return state_ == State::kTakingOver && follows_sibling_failure_ && pairs_.is_steered() &&
         !caller_->has_received_from_peer();
}

bool TurnSession::is_takeover_suspended() const {
  return is_takeover_in_doubt() && worker_.now - state_time_ > kPeerContactTimeout;
}

void TurnSession::detect_stall() {
  if (worker_.now - poll_time_ < kMinStallDuration) return;
  poll_time_ = resume_time_ = worker_.now;
  update_presence();
}

bool TurnSession::sends_periodically() const {
  return pairs_.is_steered() || payload_time_ - periodic_payload_time_ < kClientSilenceTime;
}

// A client without ICE owes no packets, so its silence counts only if the peer has vanished too. A call that is still
// ringing has lost nobody.
bool TurnSession::is_client_lost() const {
  const Duration timeout = pairs_.has_ice() && !sends_periodically() ? kIdleClientTimeout : kSessionTimeout;
  if (worker_.now - std::max({payload_time_, state_time_, resume_time_}) <= timeout) return false;
  return pairs_.has_ice() || (caller_->has_lost_peer() && (has_served_ || caller_->has_received_from_peer()));
}

void TurnSession::update_presence() {
  const bool is_in_use = payload_time_ != kDistantPast || (has_delivered_ && !pairs_.has_ice());
  const Duration silence_time = sends_periodically() ? kClientSilenceTime : kIdleClientSilenceTime;
  // RFC 3550 makes a client that sends RTCP reports do so on hold too.
  const bool owes_rtcp =
      first_rtcp_time_ <= rtcp_time_ - kActivityTime && payload_time_ - rtcp_time_ < kClientSilenceTime;
  const bool is_silent = is_in_use && (pairs_.has_ice() || owes_rtcp) &&
                         worker_.now - std::max(payload_time_, resume_time_) >= silence_time;
  // Firefox checks the standby's pairs after its relay has failed, but keeps its media on the dead one until a restart.
  const bool has_only_checks = is_in_use && !pairs_.is_steered() &&
                               data_time_ < caller_->get_start_time() - kDeliveryDeadline &&
                               pairs_.is_newest_generation(inherited_username_);
  const bool is_ringing = state_ == State::kServing && worker_.now >= ringing_time_;
  // The peer seals its media for the instance whose reports it gets. Other ICE clients would not follow.
  const bool invites_peer = state_ == State::kTakingOver && (pairs_.is_steered() || !pairs_.has_ice());
  // The notices of a sibling that has taken over during a stall can follow the client's checks of this relay.
  const bool may_have_moved = data_time_ < resume_time_ && worker_.now - resume_time_ < kClientSilenceTime;
  // If the peer moves too, its old instance would return to this one, and both clients would keep their old pairs.
  const bool is_handed_over =
      has_successor() && (worker_.should_move_callers() || is_replaced_ || unreachable_time_ != kNever);
  const bool is_unconfirmed = is_offer_unanswered() || is_takeover_in_doubt();
  // The client owes RTCP, and may have returned to a sibling that cannot say so.
  const bool may_use_sibling = pairs_.is_steered() && has_lost_data() && data_time_ - rtcp_time_ < kClientSilenceTime &&
                               sibling_.has_relay() && sibling_.detect_failure();
  caller_->set_presence(
      {.is_primary = is_in_use || is_ringing || invites_peer,
       .sends_reports = ((is_in_use && !is_silent && !is_handed_over) || invites_peer) && !is_takeover_suspended(),
       .is_client_silent = is_silent || has_only_checks,
       .has_client = is_in_use,
       .is_in_doubt = (may_have_moved && sibling_.has_relay()) || is_unconfirmed,
       .is_client_unreachable = unreachable_time_ != kNever && worker_.now - unreachable_time_ < kTakeoverTime,
       .is_unconfirmed = is_unconfirmed,
       .may_use_sibling = may_use_sibling,
       .has_successor = has_successor()});
}

// A session that lasts until the timeout ends just before it, so that the relay's last report has its record.
bool TurnSession::must_end_for_drain() const {
  const Duration timeout = worker_.shared.config.drain_timeout - 2 * kUpdateInterval;
  return worker_.is_draining() && (state_ == State::kStandby || worker_.now - worker_.drain_start_time >= timeout);
}

bool TurnSession::end_session() {
  if (sibling_.is_serving() && !caller_->has_ended()) {
    detach_moved_caller();
    return true;
  }
  const bool is_hang_up = allocations_.empty() && release_time_ != kNever;
  // libnice keeps one of its allocations at either relay, and releases the others at once.
  if (is_hang_up && ringing_time_ != kNever && sibling_.has_relay() && !caller_->has_ended()) {
    if (leave_time_ == kNever) {
      leave_time_ = worker_.now;
      sibling_.send_notice({.kind = ServingNotice::Kind::kLeaving});
    }
    if (worker_.now - leave_time_ < kNoticeReplyTime) return false;
    update_presence();
  }
  caller_->detach_caller(is_hang_up);
  return true;
}

std::optional<Instant> TurnSession::poll(ClientSink& sink) {
  if (caller_ == nullptr) return std::nullopt;
  detect_stall();
  poll_time_ = worker_.now;
  if (allocations_.empty() || caller_->has_ended() || must_end_for_drain() ||
      (is_replaced_ && state_ == State::kStandby)) {
    if (end_session()) return std::nullopt;
    is_queued_ = false;
    return worker_.now + kUpdateInterval;
  }
  is_queued_ = false;
  if (next_state_) enter_state(*next_state_);
  if (needs_reclaim_) reclaim_client();
  if (std::exchange(has_peer_hint_, false)) caller_->introduce_to_peer(grant_.terms.peer_relays);
  const uint64_t start_byte_count = sink.get_byte_count();
  for (Bytes payload; !(payload = caller_->pop_payload(sink)).empty();) deliver_payload(payload, sink);
  probe_downlink(sink);
  if (worker_.now - update_time_ >= kUpdateInterval) {
    update_time_ = worker_.now;
    update_state();
    send_periodic_messages(sink);
  }
  caller_->record_sent_bytes(sink.get_byte_count() - start_byte_count);
  return std::min(caller_->poll(), update_time_ + kUpdateInterval);
}

void TurnSession::deliver_payload(Bytes payload, DatagramSink& sink) {
  if (!is_stun(payload)) {
    if (payload[0] == kDtlsHandshakeType) pairs_.follow_newest_generation();
    if (is_rtp(payload)) reachability_.record_delivery(worker_.now);
    data_delivery_time_ = worker_.now;
    has_delivered_ |= pairs_.get_data_pair().allocation != nullptr;
    if (!send_on_pair(pairs_.get_data_pair(), payload, sink)) caller_->revoke_delivery(payload);
    return;
  }
  const std::optional<StunMessage> message = decode_ice_message(payload);
  const IcePair pair = message ? pairs_.select_pair(worker_.now, *message) : pairs_.get_data_pair();
  if (pair.allocation == nullptr) {
    if (message && !message->is_response() && pairs_.is_unknown_restart(*message->username))
      pass_check_to_successor(payload);
    return;
  }
  if (message && !message->is_response() && payload.size() <= kMaxCheckSize &&
      (peer_check_.empty() || pair == pairs_.get_data_pair()))
    store_peer_check(*message, payload);
  if (message && !message->is_response() && pair == pairs_.get_data_pair() && !has_successor()) {
    reachability_.record_check(worker_.now);
    access_delay_.record_check(worker_.now, pair.allocation->relayed_address.port, message->transaction_id);
  }
  send_on_pair(pair, payload, sink);
  if (message && message->is_response()) send_filler(sink);
}

// libwebrtc checks no pair of a restart unless it outranks the one that receives, as that of a takeover does.
void TurnSession::pass_check_to_successor(Bytes check) {
  if (!pairs_.is_steered() || !sibling_.has_waiting_successor() || check.size() > kMaxCheckSize) return;
  ServingNotice notice = make_notice();
  notice.peer_check.assign(check.begin(), check.end());
  notice.requests_takeover = true;
  sibling_.send_notice_to_successor(notice);
}

// A controlled agent selects the offered pair once it receives data on it, and the peer may be muted or still moving.
// libwebrtc takes a STUN message without a fingerprint for data, and then drops it.
void TurnSession::send_filler(DatagramSink& sink) {
  if (state_ != State::kTakingOver || worker_.now - data_delivery_time_ < kUpdateInterval / 2 ||
      !pairs_.is_offer_accepted())
    return;
  send_on_pair(pairs_.get_data_pair(), encode_stun({.message_class = StunClass::kIndication}), sink);
}

// A controlled client leaves a nominated pair only for another.
void TurnSession::store_peer_check(const StunMessage& check, Bytes bytes) {
  const std::optional<StunMessage> stored = decode_stun(peer_check_);
  if (stored && stored->username == check.username && stored->has_use_candidate && !check.has_use_candidate) return;
  if (!stored || stored->has_use_candidate != check.has_use_candidate) notice_time_ = kDistantPast;
  peer_check_.assign(bytes.begin(), bytes.end());
}

bool TurnSession::send_on_pair(const IcePair& pair, Bytes payload, DatagramSink& sink) {
  const bool is_sent = pair.allocation != nullptr &&
                       pair.allocation->send_payload(worker_.now, pair.peer, payload, worker_.random, sink);
  if (!is_sent) worker_.increment_counter(RelayCounter::kUndeliverablePackets);
  return is_sent;
}

void TurnSession::send_periodic_messages(DatagramSink& sink) {
  const Instant now = worker_.now;
  send_probes(sink);
  if (state_ != State::kStandby) {
    offer_ringing_client();
    send_notice();
    send_filler(sink);
    if (state_ != State::kTakingOver || !pairs_.has_open_offer()) return;
    for (const IcePair& pair : pairs_.list_offered_pairs()) send_on_pair(pair, peer_check_, sink);
  } else if (pairs_.is_steered() && now - keepalive_time_ >= kKeepaliveInterval && sibling_.is_serving()) {
    keepalive_time_ = now;
    // The keepalive of RFC 8445, section 11, which needs no credential.
    StunMessage keepalive{.message_class = StunClass::kIndication, .has_fingerprint = true};
    SeededEntropy(worker_.random()).fill_bytes(keepalive.transaction_id);
    for (const IcePair& pair : pairs_.list_standby_pairs()) send_on_pair(pair, encode_stun(keepalive), sink);
  }
}

bool TurnSession::probes_own_client() const {
  return pairs_.is_steered() && state_ != State::kStandby && sibling_.has_relay() && !has_successor();
}

void TurnSession::probe_downlink(DatagramSink& sink) {
  if (!probes_own_client() || !reachability_.poll_downlink_probe(worker_.now)) return;
  send_on_pair(pairs_.get_data_pair(), ReachabilityMonitor::make_probe(), sink);
  update_reachability();
}

void TurnSession::send_probes(DatagramSink& sink) {
  if (!pairs_.is_steered()) return;
  if (is_probing_for_sibling()) {
    for (const IcePair& pair : pairs_.list_standby_pairs()) send_on_pair(pair, ReachabilityMonitor::make_probe(), sink);
  } else if (probes_own_client() && reachability_.needs_probe(worker_.now)) {
    send_on_pair(pairs_.get_data_pair(), ReachabilityMonitor::make_probe(), sink);
  }
}

// A client that has sent nothing yet needs only the candidates of the sibling, which answers if it has any.
void TurnSession::offer_ringing_client() {
  if (!worker_.is_draining() || ringing_time_ == kNever || has_delivered_ ||
      worker_.now - notice_time_ < kNoticeInterval)
    return;
  notice_time_ = worker_.now;
  sibling_.send_notice({.kind = ServingNotice::Kind::kLeaving});
}

void TurnSession::send_notice() {
  const Instant now = worker_.now;
  const AttachmentList& peer_relays = caller_->get_peer_relays();
  const bool is_due =
      payload_time_ > std::max(notice_time_, now - kActivityTime - kUpdateInterval) &&
      (now - notice_time_ >= kNoticeInterval || worker_.is_draining() || peer_relays.front() != announced_peer_relay_);
  if ((!std::exchange(owes_notice_, false) && !is_due) || is_takeover_suspended()) return;
  notice_time_ = now;
  announced_peer_relay_ = peer_relays.front();
  sibling_.send_notice(make_notice());
}

ServingNotice TurnSession::make_notice() const {
  return {.peer_check = peer_check_,
          .requests_takeover = state_ == State::kServing && worker_.should_move_callers() && pairs_.is_steered(),
          .is_steered = pairs_.is_steered(),
          .is_stopping = worker_.is_draining(),
          .uptime_ms = (worker_.now - caller_->get_start_time()) / 1ms,
          .peer_relays = caller_->get_peer_relays(),
          .is_client_unreachable = unreachable_time_ != kNever,
          // The former instance of this relay has delivered the audio since the sibling's last.
          .first_audio = has_reclaimed_ ? std::nullopt : caller_->get_first_audio(),
          .network_cost = pairs_.get_network_cost(),
          .has_lost_data = has_lost_data()};
}

}  // namespace wovenline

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
// Below the 30 s after which a NAT drops an idle mapping, and libwebrtc an idle pair.
constexpr Duration kKeepaliveInterval = 10s;
// Several times the usual size. A notice with a larger check might not fit a message of the trunk.
constexpr size_t kMaxCheckSize = 1024;

}  // namespace

TurnSession::TurnSession(Worker& worker, TurnGrant grant, std::vector<TurnSession*>& poll_queue)
    : worker_(worker),
      poll_queue_(poll_queue),
      addresses_(grant.grant.call_id),
      grant_(std::move(grant)),
      relay_index_(std::ranges::find(grant_.terms.relays, worker.shared.config.self.id) - grant_.terms.relays.begin()),
      sibling_(worker, grant_) {
  enter_state(relay_index_ == 0 ? State::kServing : State::kStandby);
}

TurnAllocation& TurnSession::add_allocation(const NetworkPath& path, bool is_ipv4) {
  SocketAddress address{addresses_.get_ip(grant_.grant.participant, is_ipv4)};
  const auto has_port = [&](const TurnAllocation& other) { return other.relayed_address.port == address.port; };
  do {
    address.port = addresses_.get_allocation_port(path.transport != Transport::kUdp, relay_index_,
                                                  next_allocation_index_++ % kMaxAllocationsPerSession);
  } while (std::ranges::any_of(allocations_, has_port));
  was_released_ = false;
  return allocations_.emplace_back(*this, path, address);
}

void TurnSession::remove_allocation(const TurnAllocation& allocation, bool is_released) {
  was_released_ |= is_released;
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
  pairs_.record_permission({&allocation, peer}, addresses_.is_stream_address_of(grant_.grant.participant ^ 1, peer));
}

void TurnSession::receive_payload(TurnAllocation& allocation, const SocketAddress& peer, Bytes payload,
                                  Instant arrival_time) {
  const Instant now = allocation.payload_time = worker_.now;
  if (caller_ == nullptr) return;
  if (payload_time_ != now) caller_->prefetch_send_state();
  if (caller_->has_ended()) return;
  if (!is_stun(payload)) {
    // Closing a connection sends RTCP and a DTLS alert, which a release on another allocation can overtake.
    was_released_ =
        was_released_ && (is_dtls(payload) || (is_rtp_or_rtcp(payload) && is_rtcp_type(get_payload_type(payload))));
    pairs_.record_data({&allocation, peer});
    if (is_rtp_or_rtcp(payload)) periodic_payload_time_ = now;
    if (state_ != State::kServing) enter_state(State::kServing);
  } else {
    const std::optional<StunMessage> message = decode_ice_message(payload);
    if (message && !message->is_response()) {
      const Duration interval = now - std::exchange(check_time_, now);
      if (interval >= kMinConsentInterval && interval < kClientSilenceTime) periodic_payload_time_ = now;
      if (!pairs_.record_check(now, {&allocation, peer}, *message)) return;
    }
    if (state_ == State::kStandby && pairs_.has_ice() && !accepts_check()) return;
    if (state_ == State::kStandby) enter_state(sibling_.detect_failure() ? State::kTakingOver : State::kServing);
  }
  if (now - std::exchange(payload_time_, now) >= kClientSilenceTime) {
    has_served_ = true;
    update_presence();
  }
  caller_->send_payload(arrival_time, payload);
}

bool TurnSession::accepts_check() {
  if (sibling_.detect_failure()) return true;
  if (sibling_.is_serving()) return false;
  unanswered_check_time_ = std::min(unanswered_check_time_, worker_.now);
  return relay_index_ == 0 || worker_.now - unanswered_check_time_ >= kSiblingWaitTime;
}

bool TurnSession::intercept_packet(const Packet& packet) {
  if (SiblingRelay::is_notice(packet.header)) {
    std::optional<ServingNotice> notice = sibling_.receive_notice(packet);
    if (!notice) return true;
    unanswered_check_time_ = kNever;
    if (state_ == State::kStandby) {
      peer_check_ = std::move(notice->peer_check);
      if (const auto check = decode_ice_message(peer_check_); check && notice->is_steered)
        pairs_.adopt_generation(*check);
      if (notice->requests_takeover && (notice->is_stopping || !worker_.should_move_callers()))
        next_state_ = State::kTakingOver;
    } else if (!notice->requests_takeover && worker_.now - payload_time_ > kActivityTime) {
      next_state_ = State::kStandby;
    }
  } else if (state_ != State::kStandby) {
    return false;
  } else if (needs_takeover(packet.header)) {
    next_state_ = State::kTakingOver;
  } else {
    sibling_.forward_packet(packet);
  }
  if (next_state_) request_poll();
  return true;
}

bool TurnSession::needs_takeover(const PacketHeader& header) {
  // The client is lost or not connected yet, and its next check decides.
  if (pairs_.has_ice() && peer_check_.empty()) return false;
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
  const bool changes_instance = std::exchange(state_, state) == State::kStandby || state == State::kStandby;
  state_time_ = keepalive_time_ = worker_.now;
  update_time_ = kDistantPast;
  next_state_.reset();
  request_poll();
  if (state == State::kTakingOver) {
    if (const std::optional<StunMessage> check = decode_ice_message(peer_check_))
      pairs_.move_peer(*check, addresses_.get_failover_port(worker_.random()));
  }
  if (!changes_instance) return;
  payload_time_ = kDistantPast;
  has_delivered_ = false;
  if (state == State::kStandby) peer_check_.clear();
  if (caller_ != nullptr) caller_->detach_caller(false);
  caller_ = &ProxyCaller::attach_caller(worker_, grant_, peer_check_.empty() ? 0 : 1, *this);
  update_presence();
}

void TurnSession::update_state() {
  const Instant now = worker_.now;
  if (state_ == State::kStandby) {
    // No packet of the peer arrives if its relay has failed too.
    if (pairs_.is_steered() && !peer_check_.empty() && sibling_.detect_failure()) enter_state(State::kTakingOver);
  } else if (is_client_lost()) {
    enter_state(State::kStandby);
  } else if (state_ == State::kTakingOver && now - state_time_ > kTakeoverTime) {
    enter_state(State::kServing);
  }
  update_presence();
}

bool TurnSession::sends_periodically() const {
  return pairs_.is_steered() || payload_time_ - periodic_payload_time_ < kClientSilenceTime;
}

// A client without ICE owes no packets, so its silence counts only if the peer has vanished too. A call that is still
// ringing has lost nobody.
bool TurnSession::is_client_lost() const {
  const Duration timeout = pairs_.has_ice() && !sends_periodically() ? kIdleClientTimeout : kSessionTimeout;
  if (worker_.now - std::max(payload_time_, state_time_) <= timeout) return false;
  return pairs_.has_ice() || (caller_->has_lost_peer() && (has_served_ || caller_->has_received_from_peer()));
}

void TurnSession::update_presence() {
  const bool is_in_use = payload_time_ != kDistantPast || (has_delivered_ && !pairs_.has_ice());
  const Duration silence_time = sends_periodically() ? kClientSilenceTime : kIdleClientSilenceTime;
  const bool is_silent = is_in_use && pairs_.has_ice() && worker_.now - payload_time_ >= silence_time;
  const bool is_ringing = state_ == State::kServing && relay_index_ == 0 && !has_served_;
  // The peer seals its media for the instance whose reports it gets. Other ICE clients would not follow.
  const bool invites_peer = state_ == State::kTakingOver && (pairs_.is_steered() || !pairs_.has_ice());
  caller_->set_presence(
      {is_in_use || is_ringing || invites_peer, (is_in_use && !is_silent) || invites_peer, is_silent});
}

std::optional<Instant> TurnSession::poll(ClientSink& sink) {
  if (caller_ == nullptr) return std::nullopt;
  if (allocations_.empty() || caller_->has_ended() || (state_ == State::kStandby && worker_.is_draining())) {
    caller_->detach_caller(allocations_.empty() && was_released_ && !sibling_.is_serving());
    return std::nullopt;
  }
  is_queued_ = false;
  if (next_state_) enter_state(*next_state_);
  for (Bytes payload; !(payload = caller_->pop_payload(sink)).empty();) deliver_payload(payload, sink);
  if (worker_.now - update_time_ >= kUpdateInterval) {
    update_time_ = worker_.now;
    update_state();
    send_periodic_messages(sink);
  }
  return std::min(caller_->poll(), update_time_ + kUpdateInterval);
}

void TurnSession::deliver_payload(Bytes payload, DatagramSink& sink) {
  if (!is_stun(payload)) {
    has_delivered_ |= pairs_.get_data_pair().allocation != nullptr;
    return send_on_pair(pairs_.get_data_pair(), payload, sink);
  }
  const std::optional<StunMessage> message = decode_ice_message(payload);
  const IcePair pair = message ? pairs_.select_pair(*message) : pairs_.get_data_pair();
  if (pair.allocation == nullptr) return;
  if (message && !message->is_response() && payload.size() <= kMaxCheckSize &&
      (peer_check_.empty() || pair == pairs_.get_data_pair()))
    store_peer_check(*message, payload);
  send_on_pair(pair, payload, sink);
}

// A controlled client leaves a nominated pair only for another.
void TurnSession::store_peer_check(const StunMessage& check, Bytes bytes) {
  const std::optional<StunMessage> stored = decode_stun(peer_check_);
  if (stored && stored->username == check.username && stored->has_use_candidate && !check.has_use_candidate) return;
  if (!stored || stored->has_use_candidate != check.has_use_candidate) notice_time_ = kDistantPast;
  peer_check_.assign(bytes.begin(), bytes.end());
}

void TurnSession::send_on_pair(const IcePair& pair, Bytes payload, DatagramSink& sink) {
  if (pair.allocation == nullptr ||
      !pair.allocation->send_payload(worker_.now, pair.peer, payload, worker_.random, sink))
    worker_.increment_counter(RelayCounter::kUndeliverablePackets);
}

void TurnSession::send_periodic_messages(DatagramSink& sink) {
  const Instant now = worker_.now;
  if (state_ == State::kTakingOver) {
    if (!pairs_.has_open_offer()) return;
    for (const IcePair& pair : pairs_.list_offered_pairs()) send_on_pair(pair, peer_check_, sink);
  } else if (state_ == State::kServing) {
    const bool requests_takeover = worker_.should_move_callers() && pairs_.is_steered();
    if (payload_time_ <= notice_time_ || (now - notice_time_ < kNoticeInterval && !worker_.is_draining())) return;
    notice_time_ = now;
    sibling_.send_notice({peer_check_, requests_takeover, pairs_.is_steered(), worker_.is_draining()});
  } else if (pairs_.is_steered() && now - keepalive_time_ >= kKeepaliveInterval) {
    keepalive_time_ = now;
    if (!sibling_.is_serving()) return;
    // The keepalive of RFC 8445, section 11, which needs no credential.
    StunMessage keepalive{.message_class = StunClass::kIndication, .has_fingerprint = true};
    SeededEntropy(worker_.random()).fill_bytes(keepalive.transaction_id);
    for (const IcePair& pair : pairs_.list_offered_pairs()) send_on_pair(pair, encode_stun(keepalive), sink);
  }
}

}  // namespace wovenline

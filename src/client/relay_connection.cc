#include "client/relay_connection.h"

#include "link/rate/access_policy.h"
#include "wire/video_limit.h"

namespace wovenline {
namespace {

// The first hellos follow each other quickly, because a failover may be waiting for them: at 15% loss each way, all six
// fail once in 2,000 dials. After them, about 500 ms, a first dial tries TLS too.
constexpr int kFastHelloCount = 6;
constexpr Duration kFastHelloInterval = 80ms;
// Later hellos back off from the first interval to the second.
constexpr Duration kSlowHelloInterval = 250ms;
constexpr Duration kMaxHelloInterval = 2s;
// After this long without an answer the relay has probably lost the session, or UDP is blocked.
constexpr Duration kRedialDelay = 300ms;
// A retransmission timeout of TCP behind a full queue.
constexpr Duration kMaxStreamSilence = 500ms;
// TCP repeats a hello itself, so another is needed only if the connection has failed.
constexpr Duration kTlsHelloInterval = 200ms;
// A fallback takes round trips for TCP, TLS, the hello and the first audio. With the suspicion before them and a
// margin, they must fit into a second.
constexpr int kFallbackRoundTripCount = 4;
constexpr Duration kMaxFallbackTime = 750ms;
// The round trip that another IP family must save. A return to the former one may cost half of this.
constexpr Duration kMinFamilyGain = 40ms;
// The round trip that it may add if the present one is throttled.
constexpr Duration kMaxFamilyEscapeCost = 100ms;
constexpr Duration kMinStreamLossDelay = 30ms;
// At 15% loss, a link becomes suspect twice within this time every few minutes, but hardly three times.
constexpr Duration kSuspicionWindow = 1s;
// Assumed for a link that does so and delivers nothing.
constexpr double kRepeatedSuspicionLossFraction = 0.3;
// The first heartbeats come quickly, because the least delayed of several samples gives the clock bound.
constexpr uint32_t kFastHeartbeatCount = 5;
constexpr Duration kFastHeartbeatInterval = 100ms;
// An attachment is complete only with the first notice, and a failover may be waiting for it.
constexpr Duration kFirstHeartbeatRepeatInterval = 75ms;
constexpr Duration kPrimaryHeartbeatInterval = 500ms;
constexpr Duration kStandbyHeartbeatInterval = 1s;
// Heartbeats and hellos of a background connection, which share the links between regions with the calls themselves.
constexpr Duration kBackgroundInterval = 2s;
// Spreads the handshakes of a burst of calls.
constexpr Duration kMaxBackgroundDialDelay = 700ms;
// Longer than the heartbeat intervals, so the link sends no probes of its own.
constexpr Duration kAccessProbeInterval = 3s;
// LinkStatistics::min_round_trip_time covers at least this long.
constexpr Duration kMinRoundTripWindow = 500ms;
// An asymmetry bound need not cover a queue that stands for less than this. Until it ends, it looks like a longer path.
constexpr Duration kMaxUncoveredQueueTime = 1500ms;
// An overloaded relay gets this many times fewer heartbeats.
constexpr int kOverloadHeartbeatFactor = 3;

}  // namespace

RelayConnection::RelayConnection(CallContext& context, RelayContact contact, RelayListener& listener,
                                 const UdpThrottleDetector& udp_throttle)
    : context_(context),
      contact_(std::move(contact)),
      listener_(listener),
      udp_throttle_(udp_throttle),
      health_change_time_(context.now) {}

bool RelayConnection::receive_datagram(const DatagramHeader& header, const NetworkPath& source, MutableBytes datagram) {
  if (header.type == DatagramType::kData) {
    if (!link_) return false;
    // A relay's address never changes, so a copy from elsewhere must not move the link.
    const ReceiveResult result = link_->receive_datagram(context_.now, NetworkPath(link_->get_path()), datagram, *this);
    update_health();
    return result == ReceiveResult::kAccepted || result == ReceiveResult::kDuplicate;
  }
  if (!dial_) return true;
  if (!contact_.addresses.contains(source.remote)) return false;
  const auto reply = dial_->read_reply(context_.now, datagram);
  if (const auto* acceptance = std::get_if<Acceptance>(&reply)) handle_acceptance(*acceptance, source);
  if (const auto* reason = std::get_if<RejectReason>(&reply)) {
    rejection_ = *reason;
    if (*reason == RejectReason::kCallEnded)
      context_.revocation_time = std::min(context_.revocation_time, context_.now - read_revocation_age(datagram));
    was_refused_ = true;
  }
  return !std::holds_alternative<std::monostate>(reply);
}

void RelayConnection::handle_acceptance(const Acceptance& acceptance, const NetworkPath& source) {
  const bool changes_family = link_ && !uses_tls() && is_other_family(source.remote);
  if ((uses_tls() || changes_family) && is_healthy() && source.transport == Transport::kUdp) {
    const Duration gain = min_round_trip_time_ - acceptance.round_trip_time;
    if (changes_family && gain < get_min_family_gain().value_or(Duration::max())) return;
    if (!udp_trial_.is_running()) {
      udp_trial_address_ = source.remote;
      next_hello_time_ = context_.now;
    }
    if (source.remote != udp_trial_address_ ||
        !udp_trial_.record_answer(context_.now, acceptance.round_trip_time,
                                  context_.is_call_degraded() || has_stream_loss()))
      return;
  }
  udp_trial_.record_new_link();
  if (changes_family && primary_)
    context_.family_history.record_change(context_.now, source.remote.ip.is_ipv4(),
                                          !is_healthy() || has_repeated_suspicion());
  // The relay was left for a fault of UDP, not of its own.
  if (!uses_tls() && source.transport == Transport::kTls) demotion_time = kDistantPast;
  start_link(acceptance, source);
}

void RelayConnection::record_stream_close(const NetworkPath& path) {
  if (link_ && link_->get_path() == path) get_policy().get_stream_policy().record_close(context_.now);
}

void RelayConnection::start_link(const Acceptance& acceptance, const NetworkPath& path) {
  const SessionKeys& keys = acceptance.keys;
  // A hello over TLS has waited for two handshakes. The peer would charge that time to the deadline of its audio.
  const Duration round_trip_time = link_ && path.transport == Transport::kTls
                                       ? std::min(acceptance.round_trip_time, min_round_trip_time_)
                                       : acceptance.round_trip_time;
  // The local address is left to the kernel, so that the link follows a change of network.
  const LinkSession session{
      keys.remote_id, keys.send_key, keys.receive_key, {path.remote, {}, path.transport}, round_trip_time};
  const LinkConfig config{LinkKind::kAccess, kAccessProbeInterval, context_.config.link_tuning};
  const uint64_t seed = context_.random();
  auto link = std::make_unique<Link>(config, session, std::make_unique<AccessPolicy>(config, context_.now, seed),
                                     context_.now, seed);
  if (link_) {
    hand_over_unacknowledged([&](const Packet& packet, const MessageOptions& options) {
      PacketHeaderBuffer buffer;
      link->send_message(context_.now, encode_packet_header(packet.header, buffer), packet.body, options);
    });
  }
  const std::optional<DataRate> capacity =
      link_ && !(is_healthy() && is_other_family(path.remote)) ? get_policy().get_capacity() : std::nullopt;
  link_ = std::move(link);
  compressor_ = {};
  link_->set_background(background_);
  get_policy().set_role(primary_ ? AccessRole::kPrimary : AccessRole::kStandby);
  if (capacity && primary_) get_policy().adopt_capacity(context_.now, *capacity);
  reported_link_bytes_ = 0;
  link_id_ = keys.local_id;
  link_start_time_ = next_heartbeat_time_ = context_.now;
  dial_.reset();
  rejection_.reset();
  state_ = {};
  echo_ = EchoMonitor();
  introduction_ = {};
  heartbeat_sequence_ = 0;
  update_health();
  run_maintenance();
}

void RelayConnection::handle_message(Bytes message) {
  if (is_packet(message)) {
    const auto [packet, reply, is_malformed] = compressor_.receive_message(context_.now, message);
    if (reply)
      link_->send_message(context_.now, *reply, {}, {.latest_departure = context_.now + kControlMessageLifetime});
    if (!packet) return;
    echo_.record_forwarding(context_.now);
    if (packet->header.stream != Stream::kRelay) listener_.handle_packet(*this, *packet);
  } else if (const std::optional<DownlinkMessage> decoded = decode_message<DownlinkMessage>(message)) {
    if (const auto* state = std::get_if<RelayNotice>(&*decoded)) return handle_state(*state);
    listener_.handle_relay_message(*decoded);
    if (std::holds_alternative<InstanceReplaced>(*decoded)) send_message(Detach{context_.heartbeat.quality});
  }
}

void RelayConnection::handle_state(const RelayNotice& state) {
  if (state.heartbeat_sequence != 0 && heartbeat_sequence_ - state.heartbeat_sequence < heartbeat_times_.size()) {
    const Instant request_time = heartbeat_times_[state.heartbeat_sequence % heartbeat_times_.size()];
    record_clock_sample(request_time, state);
    quality_.record_heartbeat(request_time, context_.now);
  }
  if (state.sequence > state_.sequence) state_ = state;
  context_.do_relays_order_instances = context_.do_relays_order_instances.value_or(true) && state.orders_instances;
  if (state.service.relay_overloaded) overload_time_ = context_.now;
  introduction_.record_answer(context_, state.heartbeat_sequence);
  if (echo_.record_answer(state.heartbeat_sequence)) send_heartbeat();
}

void RelayConnection::record_clock_sample(Instant request_time, const RelayNotice& state) {
  ClockSample sample{.request_time = request_time,
                     .relay_time = {state.earliest_time, state.latest_time},
                     .reply_time = context_.now,
                     .is_proven = state.is_time_proven,
                     .is_from_primary = primary_,
                     .is_stepping = state.is_time_stepping};
  // The backend's bound does not cover the links between regions.
  const Ticket& ticket = context_.ticket;
  if (ticket.max_access_asymmetry && contact_.region == ticket.region &&
      request_time - link_start_time_ >= kMaxUncoveredQueueTime) {
    // The sample itself may have been queued or retransmitted in one direction.
    Duration round_trip_time = std::min({get_policy().get_base_round_trip_time(),
                                         link_->get_statistics().min_round_trip_time, context_.now - request_time});
    // In a stream, one retransmission or a wait at the relay delays all recent samples.
    if (uses_tls())
      round_trip_time = std::min(round_trip_time, context_.config.read_tcp_round_trip_time(link_->get_path().remote));
    sample.min_one_way_delay = std::max(round_trip_time - *ticket.max_access_asymmetry, 0us) / 2;
  }
  context_.clock.add_sample(sample);
}

size_t RelayConnection::run_maintenance() {
  const size_t hello_bytes = std::exchange(unreported_hello_bytes_, 0);
  if (!link_) return hello_bytes;
  const LinkStatistics statistics = link_->get_statistics();
  quality_.record_harmless_delay(context_.harmless_delay);
  // A standby's few datagrams would keep an estimate of past loss for many seconds.
  const double loss_fraction = !primary_ && quality_.has_lossless_heartbeats()
                                   ? 0
                                   : std::max(statistics.recent_loss_fraction, state_.downlink_loss_percent / 100.0);
  const bool hides_loss =
      is_remote_ && primary_ && !context_.heartbeat.awaits_peer && !is_delivering() && count_recent_suspicions() > 1;
  const double min_loss_fraction = hides_loss ? kRepeatedSuspicionLossFraction : 0;
  quality_.record_measurement(context_.now, statistics.round_trip_time, std::max(loss_fraction, min_loss_fraction));
  min_round_trip_time_ = statistics.min_round_trip_time;
  if (context_.now >= next_heartbeat_time_) send_heartbeat();
  // The state of a standby can be seconds old.
  if (primary_ && state_.service.relay_overloaded) overload_time_ = context_.now;
  link_->set_overload({}, state_.service.relay_overloaded);
  return hello_bytes + statistics.sent_bytes - std::exchange(reported_link_bytes_, statistics.sent_bytes);
}

// A queue on the caller's own link delays a heartbeat at least as much as the primary's fastest datagram of that time.
// The backlog of a TCP stream does not, and would move with the call.
bool RelayConnection::is_faster_than(const RelayConnection& primary) const {
  return primary.link_ && !primary.get_policy().get_stream_policy().is_congested() &&
         !primary.state_.service.relay_overloaded &&
         quality_.has_answered_within(primary.min_round_trip_time_ - kMinLinkCostGain,
                                      context_.now - kMinRoundTripWindow);
}

RelayScore RelayConnection::get_known_faults() const {
  RelayScore faults = 0;
  if (!is_answering()) faults |= kFaultSilent;
  if (echo_.is_black_hole()) faults |= kFaultBlackHole;
  if (!state_.service.has_route) faults |= kFaultNoRoute;
  if (state_.service.draining) faults |= kFaultDraining;
  if (state_.service.relay_overloaded) faults |= kFaultOverloaded;
  if (is_impaired()) faults |= kFaultSlowLink;
  if (!is_home_) faults |= kFaultOutsideHomeRegion;
  if (contact_.id != context_.get_assigned_relay()) faults |= kFaultUnassigned;
  return faults;
}

void RelayConnection::send_heartbeat() {
  if (!link_) return;
  if (echo_.is_checking()) send_echo_probe();
  CallerHeartbeat heartbeat = context_.heartbeat;
  heartbeat.sequence = ++heartbeat_sequence_;
  heartbeat.primary = primary_;
  heartbeat.is_assigned_elsewhere = contact_.id != context_.get_assigned_relay();
  heartbeat.background = background_ && !primary_;
  heartbeat.avoided_relay = heartbeat.avoided_relay.value_or(kNoRelay);
  heartbeat.grant_version = {context_.grant_revision, hash_sealed_grant(context_.ticket.sealed_grant)};
  introduction_.complete_heartbeat(context_, heartbeat);
  heartbeat_times_[heartbeat.sequence % heartbeat_times_.size()] = context_.now;
  send_message(heartbeat);
  const Duration primary_interval =
      heartbeat.sequence < kFastHeartbeatCount ? kFastHeartbeatInterval : kPrimaryHeartbeatInterval;
  next_heartbeat_time_ = context_.now + (primary_      ? primary_interval
                                         : background_ ? draw_background_interval()
                                                       : kStandbyHeartbeatInterval) *
                                            (state_.service.relay_overloaded ? kOverloadHeartbeatFactor : 1);
  if (state_.sequence == 0 && !primary_ && !background_ && heartbeat.sequence < kFastHeartbeatCount)
    next_heartbeat_time_ = context_.now + kFirstHeartbeatRepeatInterval;
}

// Without jitter, the connections of a burst of calls would stay in phase.
Duration RelayConnection::draw_background_interval() {
  return context_.random.draw_duration(kBackgroundInterval * 3 / 5, kBackgroundInterval * 7 / 5);
}

bool RelayConnection::send_packet(const Packet& packet, const MessageOptions& options) const {
  PacketHeaderBuffer buffer;
  return link_->send_message(context_.now, compressor_.compress_header(context_.now, packet.header, buffer),
                             packet.body, options);
}

void RelayConnection::hand_over_unacknowledged(const PacketVisitor& visitor) {
  link_->hand_over_unacknowledged(context_.now, [&](Bytes message, const MessageOptions& options) {
    if (const std::optional<Packet> packet = compressor_.expand_sent_packet(message)) visitor(*packet, options);
  });
}

void RelayConnection::send_message(const UplinkMessage& message) {
  if (!link_) return;
  MessageBuffer buffer;
  link_->send_message(context_.now, encode_message(message, buffer), {},
                      {.latest_departure = context_.now + kControlMessageLifetime});
}

void RelayConnection::check_forwarding(Duration max_age) {
  if (echo_.is_checking() || context_.now - echo_.get_forwarding_time() < max_age) return;
  if (!is_healthy()) return;
  echo_.start_check(heartbeat_sequence_ + 1);
  send_heartbeat();
}

bool RelayConnection::verify_forwarding() {
  check_forwarding(kEvidenceWindow);
  return !echo_.is_checking();
}

void RelayConnection::send_echo_probe() {
  PacketHeaderBuffer buffer;
  const PacketHeader header{
      .stream = Stream::kRelay, .sender = context_.ticket.participant, .call_id = context_.ticket.call_id};
  link_->send_message(context_.now, encode_packet_header(header, buffer), {},
                      {.latest_departure = context_.now + kControlMessageLifetime});
}

void RelayConnection::set_primary(bool primary) {
  primary_ = primary;
  introduction_ = {};
  if (link_) get_policy().set_role(primary ? AccessRole::kPrimary : AccessRole::kStandby);
  send_heartbeat();
}

void RelayConnection::set_background(bool background) {
  if (std::exchange(background_, background) == background) return;
  if (link_) link_->set_background(background);
  if (background) return;
  next_hello_time_ = context_.now;
  // The shorter timeout of a foreground connection counts from now.
  if (!is_healthy()) health_change_time_ = context_.now;
}

Instant RelayConnection::poll(DatagramSink& sink, bool allow_tls, bool is_udp_blocked) {
  if (link_ && link_->get_next_timeout() <= context_.now) {
    link_->poll(context_.now, sink);
    update_health();
  }
  update_dial();
  udp_trial_.run_maintenance(context_.now, primary_ && udp_throttle_.is_tls_impaired());
  if (uses_tls()) next_hello_time_ = std::min(next_hello_time_, context_.now + udp_trial_.get_retry_interval());
  allow_tls = context_.config.has_tls && (allow_tls || needs_early_tls());
  if (!std::exchange(was_tls_allowed_, allow_tls) && allow_tls && !background_) next_hello_time_ = context_.now;
  const bool has_udp_failed = link_ || is_retry || is_udp_blocked || hello_count_ >= kFastHelloCount;
  if (dial_ && next_hello_time_ <= context_.now) send_hellos(sink, allow_tls && has_udp_failed);
  return std::min(link_ ? link_->get_next_timeout() : kNever, dial_ ? next_hello_time_ : kNever);
}

void RelayConnection::update_health() {
  if (is_healthy() == was_healthy_) return;
  was_healthy_ = !was_healthy_;
  health_change_time_ = context_.now;
  if (link_->is_suspect()) *std::ranges::min_element(suspicion_times_) = context_.now;
  if (!was_healthy_) next_hello_time_ = context_.now;
}

// TCP's retransmissions delay the datagrams behind them.
bool RelayConnection::has_stream_loss() const {
  return uses_tls() && quality_.get_round_trip_time() > min_round_trip_time_ + kMinStreamLossDelay;
}

ptrdiff_t RelayConnection::count_recent_suspicions() const {
  return std::ranges::count_if(suspicion_times_,
                               [this](Instant time) { return context_.now - time < kSuspicionWindow; });
}

bool RelayConnection::has_tcp_connection() const {
  return std::ranges::any_of(contact_.addresses, [this](const SocketAddress& address) {
    return context_.config.read_tcp_round_trip_time(address) > 0us;
  });
}

bool RelayConnection::is_udp_throttled() const {
  return !uses_tls() &&
         (udp_throttle_.is_udp_suspended(context_.now) || (primary_ && udp_throttle_.is_testing_tls(context_.now)));
}

// A long access link leaves no time to redial over UDP first, or to wait until the standbys are suspect too.
bool RelayConnection::needs_early_tls() const {
  if (!context_.config.has_tls || !primary_ || !is_home_ || !link_ || uses_tls() || !link_->is_suspect()) return false;
  const Duration delay =
      kMaxFallbackTime - kFallbackRoundTripCount * std::min(get_policy().get_base_round_trip_time(), kMaxFallbackTime);
  return delay < kRedialDelay && get_unchanged_time() >= delay;
}

bool RelayConnection::can_reach(const SocketAddress& address) const {
  return address.ip.is_ipv4() ? context_.config.has_ipv4 : context_.config.has_ipv6;
}

bool RelayConnection::is_other_family(const SocketAddress& address) const {
  return address.ip.is_ipv4() != link_->get_path().remote.ip.is_ipv4();
}

// The first answer chooses the family of a link, and during an outage of the better one it comes from the worse. A
// family that has failed may fail again, so a primary leaves only one that costs the call something.
std::optional<Duration> RelayConnection::get_min_family_gain() const {
  const auto is_alternative = [this](const SocketAddress& address) {
    return can_reach(address) && is_other_family(address);
  };
  if (uses_tls() || state_.service.relay_overloaded || std::ranges::none_of(contact_.addresses, is_alternative))
    return std::nullopt;
  const FamilyHistory& history = context_.family_history;
  if (primary_ && has_repeated_suspicion() && history.allows_escape(context_.now)) return -kMaxFamilyEscapeCost;
  const bool is_limited =
      get_policy().get_video_payload_rate() || decode_rate_limit(state_.service.downlink_video_limit);
  if (primary_ ? is_limited && history.allows_return(context_.now)
               : history.has_moved_to(!link_->get_path().remote.ip.is_ipv4()))
    return -kMinFamilyGain / 2;
  if (primary_ && context_.heartbeat.reason == StatusReason::kPathTooSlow) return kMinFamilyGain;
  return std::nullopt;
}

void RelayConnection::update_dial() {
  const Duration unchanged_time = get_unchanged_time();
  const bool is_udp_retry_due =
      (dial_ || unchanged_time >= udp_trial_.get_retry_interval()) && !udp_throttle_.is_udp_suspended(context_.now);
  const bool needs_dial = !link_ || (link_->is_suspect() && !background_ && unchanged_time >= kRedialDelay) ||
                          needs_early_tls() || is_udp_throttled() || (uses_tls() && is_udp_retry_due) ||
                          ((is_udp_retry_due || has_repeated_suspicion()) && get_min_family_gain());
  const bool may_dial =
      close_time == kNever || (context_.dials_for_close && primary_ && (!link_ || link_->is_suspect()));
  if (!needs_dial || !may_dial) return dial_.reset();
  if (dial_) return;
  const Ticket& ticket = context_.ticket;
  dial_.emplace(HandshakeInitiator::Parameters{DatagramType::kCallerHello, get_steering_byte(ticket.call_id),
                                               contact_.id, static_cast<ConnectionId>(context_.random()),
                                               ticket.proof_key, ticket.sealed_grant},
                context_.entropy);
  next_hello_time_ = context_.now + (background_ ? context_.random.draw_duration(0ms, kMaxBackgroundDialDelay) : 0ms);
  hello_count_ = 0;
}

// TCP delivers in one direction only while the other works too, so such a stream is merely behind a queue.
bool RelayConnection::is_stream_alive() const {
  return uses_tls() && context_.now - link_->get_last_receive_time() < kMaxStreamSilence;
}

void RelayConnection::send_hellos(DatagramSink& sink, bool allow_tls) {
  const bool needs_tls = is_udp_throttled() || (allow_tls && !is_healthy() && !is_stream_alive());
  const bool tries_tls = needs_tls && context_.now >= next_tls_hello_time_;
  const bool tries_udp = !link_ || uses_tls() || (link_->is_suspect() && get_unchanged_time() >= kRedialDelay);
  const bool is_trial = is_healthy() && udp_trial_.is_running();
  if (tries_tls) next_tls_hello_time_ = context_.now + kTlsHelloInterval;
  dial_->set_credential(context_.ticket.sealed_grant);
  const ByteVector hello = dial_->build_hello(context_.now);
  for (const SocketAddress& address : contact_.addresses) {
    if (!can_reach(address)) continue;
    if (is_trial && address != udp_trial_address_) continue;
    if (tries_udp || (is_other_family(address) && get_min_family_gain())) sink.send_datagram({address}, hello);
    unreported_hello_bytes_ += hello.size() + address.ip.get_header_size();
    if (tries_tls) sink.send_datagram({address, {}, Transport::kTls}, hello);
  }
  hello_count_ = std::min(hello_count_ + 1, INT16_MAX);
  // In phase with the audio, every hello would find the bucket of a policer empty.
  Duration interval = context_.random.draw_duration(kFastHelloInterval * 7 / 8, kFastHelloInterval * 9 / 8);
  if (const int slow_count = hello_count_ - kFastHelloCount; slow_count > 0) {
    interval = std::min(kSlowHelloInterval * (1 << std::min(slow_count - 1, 8)), kMaxHelloInterval);
    interval = context_.random.draw_duration(interval / 2, interval);
  }
  // A hello is lost with a stream that the transport replaces.
  if (needs_tls && primary_) interval = std::min(interval, kTlsHelloInterval);
  next_hello_time_ = context_.now + (is_healthy() ? udp_trial_.get_retry_interval() : interval);
  if (background_ && !is_healthy()) next_hello_time_ = context_.now + draw_background_interval();
  if (!is_trial) return;
  udp_trial_.record_hello();
  if (udp_trial_.has_unsent_hellos()) next_hello_time_ = context_.now + UdpTrial::kHelloInterval;
}

}  // namespace wovenline

#include "client/paths/relay_connection.h"

#include "flow/outgoing_flow.h"

namespace wovenline {
namespace {

// A heartbeat that outlived an outage would report counts which the caller, without an answer, repeats to its next
// relay.
constexpr Duration kSuspectHeartbeatLifetime = 100ms;
// The first hellos follow each other quickly, because a failover may be waiting for them: at 15% loss each way, six in
// a row fail once in 2,000 dials. Later ones back off.
constexpr Duration kMinHelloInterval = 80ms;
constexpr int kFastHelloCount = 6;
constexpr int kFastDormantHelloCount = 4;
// The first heartbeats come quickly, because the least delayed of several samples gives the clock bound.
constexpr uint32_t kFastHeartbeatCount = 5;
constexpr Duration kFastHeartbeatInterval = 100ms;
constexpr Duration kPrimaryHeartbeatInterval = 500ms;
constexpr Duration kStandbyHeartbeatInterval = 1s;
// Heartbeats and hellos of a background connection, which share the links between regions with the calls themselves.
constexpr Duration kBackgroundInterval = 2s;
// An asymmetry bound need not cover a queue that stands for less than this. Until it ends, it looks like a longer path.
constexpr Duration kMaxUncoveredQueueTime = 1500ms;
// An overloaded relay gets this many times fewer heartbeats.
constexpr int kOverloadHeartbeatFactor = 3;
// An overloaded relay pauses for up to a period of its CPU quota, and defers a sparse acknowledgement by 420 ms.
constexpr Duration kMaxOverloadAudioSilence = 150ms;
constexpr Duration kMaxOverloadAckDelay = 450ms;

}  // namespace

RelayConnection::RelayConnection(CallContext& context, RelayListener& listener, PathId id, RelayContact contact,
                                 const NetworkPath& address, LocalNetwork& network, bool is_retry)
    : needed_time(context.now),
      context_(context),
      listener_(listener),
      contact_(std::move(contact)),
      address_(address),
      network_(network),
      path_{.id = id,
            .carrier = {address.network_id, address.transport, address.remote.ip.is_ipv4()},
            .port_index = address.port_index,
            .relay = contact_.id,
            .region = contact_.region,
            .is_remote = contact_.region != context.ticket.region,
            .is_retry = is_retry,
            .cost = {.uses_tls = address.transport == Transport::kTls,
                     .is_outside_home = contact_.region != context.get_home_region(),
                     .is_unassigned = contact_.id != context.get_assigned_relay(),
                     .is_unlisted = std::ranges::count(context.ticket.relays, contact_.id, &RelayContact::id) == 0},
            .doubt_time = context.now},
      outage_start_time_(context.now),
      dial_({DatagramType::kCallerHello,
             get_steering_byte(context.ticket.call_id),
             contact_.id,
             static_cast<ConnectionId>(context.random()),
             context.ticket.proof_key,
             context.ticket.sealed_grant,
             {kSupportedFeatures, context.instance.id}},
            context.entropy),
      next_hello_time_(context.now) {
  path_.validator.poll_probe(context.now, 0s);
  update_path();
}

bool RelayConnection::receive_datagram(const DatagramHeader& header, const NetworkPath& source, MutableBytes datagram) {
  if (header.type == DatagramType::kData) {
    if (!link_) return false;
    // A relay's address never changes, so a copy from elsewhere must not move the link.
    const ReceiveResult result = link_->receive_datagram(context_.now, address_, datagram, *this);
    update_path();
    return result == ReceiveResult::kAccepted || result == ReceiveResult::kDuplicate;
  }
  if (link_) return true;
  if (source.remote != address_.remote) return false;
  const auto reply = dial_.read_reply(context_.now, datagram);
  if (const auto* acceptance = std::get_if<Acceptance>(&reply)) start_link(*acceptance);
  if (const auto* reason = std::get_if<RejectReason>(&reply)) {
    rejection_ = *reason;
    if (*reason == RejectReason::kCallEnded)
      context_.revocation_time = std::min(context_.revocation_time, context_.now - read_revocation_age(datagram));
    path_.validator.record_failure(context_.now);
  }
  return !std::holds_alternative<std::monostate>(reply);
}

void RelayConnection::record_stream_close(const NetworkPath& source) {
  if (link_ && source == address_) get_policy().get_stream_policy().record_close(context_.now);
}

void RelayConnection::start_link(const Acceptance& acceptance) {
  const SessionKeys& keys = acceptance.keys;
  // A hello over TLS has waited for two handshakes. The peer would charge that time to the deadline of its audio.
  const Duration tcp_round_trip_time = uses_tls() ? context_.config.read_tcp_round_trip_time(address_.remote) : 0us;
  const Duration round_trip_time = tcp_round_trip_time > 0us ? tcp_round_trip_time : acceptance.round_trip_time;
  const LinkSession session{keys.remote_id, keys.send_key, keys.receive_key, address_, round_trip_time};
  // Heartbeats take the place of the link's own idle probes.
  const LinkConfig config{LinkKind::kAccess, 2 * kDormantHeartbeatInterval, context_.config.link_tuning};
  const uint64_t seed = context_.random();
  link_ = std::make_unique<Link>(config, session,
                                 std::make_unique<AccessPolicy>(config, context_.now, seed, network_.last_mile),
                                 context_.now, seed);
  link_start_time_ = context_.now;
  path_.acknowledged_time = context_.now - round_trip_time;
  apply_role();
  measure_link();
  send_heartbeat();
}

void RelayConnection::handle_message(Bytes message) {
  if (is_packet(message)) {
    auto [packet, reply, is_malformed] = compressor_.receive_message(context_.now, message);
    if (reply)
      link_->send_message(context_.now, *reply, {}, {.latest_departure = context_.now + kControlMessageLifetime});
    if (!packet) return;
    echo_.record_forwarding(context_.now);
    if (packet->header.stream == Stream::kAudio) path_.audio_time = context_.now;
    if (!get_clock_offset().translate_to_local(context_.now, packet->header)) return;
    if (packet->header.stream != Stream::kRelay) listener_.handle_packet(*packet);
  } else if (const std::optional<DownlinkMessage> decoded = decode_message<DownlinkMessage>(message)) {
    if (const auto* state = std::get_if<RelayNotice>(&*decoded)) return handle_state(*state);
    listener_.handle_relay_message(*decoded);
  }
}

void RelayConnection::handle_state(const RelayNotice& state) {
  clock_->record_reading(context_.now, state.clock, context_.clock);
  if (state.heartbeat_sequence != 0 && heartbeat_sequence_ - state.heartbeat_sequence < heartbeat_times_.size()) {
    const Instant request_time = heartbeat_times_[state.heartbeat_sequence % heartbeat_times_.size()];
    record_clock_sample(request_time, state);
  }
  if (state.sequence > state_.sequence) state_ = state;
  if (state.service.relay_overloaded) path_.overload_time = context_.now;
  introduction_.record_answer(context_, state.heartbeat_sequence);
  if (echo_.record_answer(state.heartbeat_sequence)) send_heartbeat();
}

void RelayConnection::record_clock_sample(Instant request_time, const RelayNotice& state) {
  const Instant now = context_.now;
  Duration min_delay{};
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
    min_delay = (round_trip_time - *ticket.max_access_asymmetry - context_.clock.max_local_delay) / 2;
  }
  clock_->add_exchange(request_time, now, state.clock, min_delay, context_.clock);
  if (primary_) clock_->report_move(now, context_.clock);
}

size_t RelayConnection::run_maintenance() {
  const size_t hello_bytes = std::exchange(unreported_hello_bytes_, 0);
  if (!link_) return hello_bytes;
  measure_link();
  apply_role();
  const bool needs_exchange =
      primary_ && heartbeat_times_[heartbeat_sequence_ % heartbeat_times_.size()] < context_.clock.suspicion_time;
  if (context_.now >= next_heartbeat_time_ || needs_exchange) send_heartbeat();
  get_policy().set_relay_busy(state_.is_relay_busy);
  link_->set_overload({}, state_.service.relay_overloaded);
  const uint64_t sent_bytes = link_->get_statistics().sent_bytes;
  return hello_bytes + sent_bytes - std::exchange(reported_link_bytes_, sent_bytes);
}

void RelayConnection::measure_link() {
  const RoundTripEstimator& round_trip = link_->get_round_trip();
  // The mean of an idle link lags by seconds.
  meter_.add_sample(context_.now,
                    role_ >= PathRole::kDuplicate ? std::min(round_trip.get_smoothed(), round_trip.get_latest())
                                                  : round_trip.get_latest(),
                    link_->get_datagram_counts(), context_.is_interrupted || get_last_mile().is_narrow());
  estimate_ = meter_.get_estimate();
  // A muted call has too few recent datagrams.
  if (role_ == PathRole::kActive && estimate_.sample_count < kMinLossSampleCount)
    estimate_.loss_fraction = std::max(estimate_.loss_fraction, link_->get_statistics().recent_loss_fraction);
  path_.queue_start_time = meter_.get_queue_start_time();
  path_.min_round_trip_time = meter_.get_min_round_trip_time();
  path_.queue_delay = meter_.get_queue_delay();
  update_path();
}

void RelayConnection::update_path() {
  const Instant now = context_.now;
  path_.cost.is_closing = state_.service.draining || network_.close_time != kNever;
  path_.is_drain_optional = state_.service.is_drain_optional && network_.close_time == kNever;
  path_.cost.is_metered = network_.config.is_metered;
  path_.validator.advance_time(now);
  if (!link_) return;
  path_.acknowledged_time = std::max(path_.acknowledged_time, link_->get_last_acknowledged_send_time());
  const Instant previous_time = std::exchange(path_.receive_time, link_->get_last_receive_time());
  if (path_.receive_time != previous_time && silence_time_ != kNever)
    network_.silence.record_silence(now, path_.receive_time - silence_start_time_);
  path_.usual_silence = network_.silence.get_usual_silence(now);
  path_.forwarding_time = echo_.get_forwarding_time();
  path_.is_black_hole = echo_.is_black_hole();
  path_.has_route = state_.service.has_route;
  path_.is_overloaded = state_.service.relay_overloaded;
  path_.invites_caller = state_.invites_caller;
  path_.region_loss_percent = state_.region_loss_percent;
  if (link_->is_suspect() || path_.is_black_hole) {
    path_.validator.record_doubt(now);
  } else {
    path_.validator.record_delivery(now, estimate_);
  }
  outage_start_time_ = path_.is_valid() ? kNever : std::min(outage_start_time_, now);
  const Instant doubt_time = std::min(link_->get_oldest_unacknowledged_time() + kMaxJitter, now);
  const bool is_overdue = now - doubt_time > path_.get_round_trip_time() + kMaxAckDelay && !is_silence_explained();
  const Instant oldest_time = link_->get_oldest_unacknowledged_time();
  silence_time_ = kNever;
  // Bare acknowledgements and a lossy link's audio arrive too irregularly, and a minimal link has no room for false
  // alarms.
  if (path_.receive_time - path_.audio_time < kMaxAckDelay && oldest_time != kNever && !path_.is_overloaded &&
      !get_last_mile().is_minimal() && meter_.get_mean_loss_fraction() < kHighLossFraction / 2) {
    silence_start_time_ = std::max(path_.receive_time, oldest_time + path_.get_round_trip_time() - kMaxAckDelay);
    silence_time_ = silence_start_time_ + path_.usual_silence;
  }
  path_.is_silent = now >= silence_time_;
  path_.doubt_time = is_overdue || link_->is_suspect() ? std::min(doubt_time, outage_start_time_) : outage_start_time_;
}

// An overloaded relay defers its acknowledgements, but not the audio that it forwards.
bool RelayConnection::is_silence_explained() const {
  if (!path_.is_overloaded) return false;
  if (path_.receive_time - path_.audio_time < kMaxJitter && !state_.service.is_call_shed())
    return context_.now - path_.receive_time < kMaxOverloadAudioSilence;
  const Instant due_time = link_->get_oldest_unacknowledged_time() + path_.get_round_trip_time();
  return context_.now - std::max(path_.receive_time, due_time) < kMaxOverloadAckDelay;
}

void RelayConnection::send_heartbeat() {
  if (!link_) return;
  if (echo_.is_checking()) send_echo_probe();
  CallerHeartbeat heartbeat = context_.heartbeat;
  heartbeat.sequence = ++heartbeat_sequence_;
  heartbeat.primary = primary_;
  heartbeat.is_assigned_elsewhere = contact_.id != context_.get_assigned_relay();
  heartbeat.role = role_;
  heartbeat.avoided_relay = heartbeat.avoided_relay.value_or(kNoRelay);
  heartbeat.grant_version = {context_.grant_revision, hash_sealed_grant(context_.ticket.sealed_grant)};
  introduction_.complete_heartbeat(context_, contact_.id, heartbeat);
  heartbeat_times_[heartbeat.sequence % heartbeat_times_.size()] = context_.now;
  send_message(heartbeat);
  Duration interval = role_ >= PathRole::kDuplicate ? kPrimaryHeartbeatInterval : kStandbyHeartbeatInterval;
  if (heartbeat.sequence < kFastHeartbeatCount && (role_ >= PathRole::kDuplicate || state_.sequence == 0))
    interval = kFastHeartbeatInterval;
  if (role_ <= PathRole::kBackground) interval = draw_background_interval();
  if (state_.service.relay_overloaded && role_ != PathRole::kDormant) interval *= kOverloadHeartbeatFactor;
  next_heartbeat_time_ = context_.now + interval;
}

void RelayConnection::request_invitation(bool is_starved) {
  const Instant now = context_.now;
  starvation_time_ = is_starved ? std::min(starvation_time_, now) : kNever;
  if (!is_starved || !link_ || primary_ || role_ == PathRole::kDormant || path_.is_overloaded) return;
  // The standbys of the caller's own region answer first.
  const Instant start_time = starvation_time_ + (path_.is_remote ? kFastHeartbeatInterval : 0ms);
  const Instant request_time = heartbeat_times_[heartbeat_sequence_ % heartbeat_times_.size()];
  if (now >= (request_time < start_time ? start_time
                                        : request_time + std::max(request_time - start_time, kFastHeartbeatInterval)))
    send_heartbeat();
}

// Without jitter, the connections of a burst of calls would stay in phase.
Duration RelayConnection::draw_background_interval() {
  if (role_ == PathRole::kDormant) return kDormantHeartbeatInterval;
  return context_.random.draw_duration(kBackgroundInterval * 3 / 5, kBackgroundInterval * 7 / 5);
}

bool RelayConnection::send_packet(const Packet& packet, const MessageOptions& options) const {
  PacketHeaderBuffer buffer;
  PacketHeader header = packet.header;
  header.translation.reset();
  if (has_clock()) {
    header.translation = clock_->create_uplink_translation(context_.now, get_sender_origin(context_.start_time),
                                                           header.send_time_ms, context_.clock);
  }
  // The peer would apply a bound from before the jump.
  if (!header.translation && header.stream < Stream::kReport && context_.clock.has_recent_jump(context_.now))
    return false;
  return link_->send_message(context_.now, compressor_.compress_header(context_.now, header, buffer), packet.body,
                             options);
}

void RelayConnection::hand_over_video(const RelayConnection& successor) {
  // The backlog of all layers would delay the audio on a limited link. A network that has not carried the video has
  // shown no limit yet, and a metered one is usually cellular.
  const bool is_limited = successor.get_last_mile().get_capacity().has_value() || &successor.network_ != &network_ ||
                          successor.network_.config.is_metered;
  link_->hand_over_unacknowledged(context_.now, [&](Bytes message, const MessageOptions& options) {
    const std::optional<Packet> packet = compressor_.expand_sent_packet(message);
    if (packet && (is_limited ? packet->header.stream == Stream::kVideo0 : is_video(packet->header.stream)))
      successor.send_packet(*packet, options);
  });
}

void RelayConnection::send_message(const UplinkMessage& message) {
  if (!link_) return;
  MessageBuffer buffer;
  const bool is_superseded_soon = std::holds_alternative<CallerHeartbeat>(message) && primary_ && link_->is_suspect();
  link_->send_message(
      context_.now, encode_message(message, buffer), {},
      {.latest_departure = context_.now + (is_superseded_soon ? kSuspectHeartbeatLifetime : kControlMessageLifetime)});
}

void RelayConnection::send_probe() {
  path_.validator.poll_probe(context_.now, 0s);
  apply_role();
  link_->request_probe(context_.now);
}

void RelayConnection::check_forwarding(Duration max_age) {
  if (echo_.is_checking() || context_.now - echo_.get_forwarding_time() < max_age) return;
  if (!is_healthy()) return;
  echo_.start_check(heartbeat_sequence_ + 1);
  send_heartbeat();
}

void RelayConnection::send_echo_probe() {
  PacketHeaderBuffer buffer;
  const PacketHeader header{
      .stream = Stream::kRelay, .sender = context_.ticket.participant, .call_id = context_.ticket.call_id};
  link_->send_message(context_.now, encode_packet_header(header, buffer), {},
                      {.latest_departure = context_.now + kControlMessageLifetime});
}

bool RelayConnection::set_role(PathRole role, bool is_primary) {
  const PathRole former_role = std::exchange(role_, role);
  const bool has_primary_changed = std::exchange(primary_, is_primary) != is_primary;
  if (former_role == role && !has_primary_changed) return false;
  if (has_primary_changed) introduction_ = {};
  if (is_primary) clock_->report_move(context_.now, context_.clock);
  if (!link_) {
    // The first hello's delay spreads the handshakes of a burst of calls.
    if (former_role <= PathRole::kBackground && role > former_role) next_hello_time_ = context_.now;
    if (hello_count_ == 0)
      next_hello_time_ =
          context_.now + context_.random.draw_duration(0s, role > PathRole::kBackground ? 0s : kBackgroundInterval / 3);
    return false;
  }
  apply_role();
  // A standby treats these two roles alike, and can wait for the news that a link is needed less.
  const bool is_urgent = is_primary || has_primary_changed || role == PathRole::kActive ||
                         (former_role <= PathRole::kBackground && role > former_role);
  if (is_urgent) send_heartbeat();
  return is_urgent;
}

void RelayConnection::apply_role() {
  // The router probes the standbys when it needs to. Their own repeats would prolong the queue of a stall.
  link_->set_background(role_ <= (context_.now - path_.validator.get_probe_time() < kStandbyHeartbeatInterval
                                      ? PathRole::kStandby
                                      : PathRole::kBackground));
  get_policy().set_role(role_ == PathRole::kActive && primary_ ? AccessRole::kPrimary : AccessRole::kStandby);
}

Instant RelayConnection::poll(DatagramSink& sink) {
  if (link_ && link_->get_next_timeout() <= context_.now) link_->poll(context_.now, sink);
  if (!link_ && next_hello_time_ <= context_.now) send_hello(sink);
  update_path();
  return link_ ? std::min(link_->get_next_timeout(), path_.is_silent ? kNever : silence_time_) : next_hello_time_;
}

void RelayConnection::send_hello(DatagramSink& sink) {
  dial_.set_credential(context_.ticket.sealed_grant);
  const ByteVector hello = dial_.build_hello(context_.now);
  sink.send_datagram(address_, hello);
  unreported_hello_bytes_ += hello.size() + address_.remote.ip.get_header_size();
  ++hello_count_;
  // The repeated hellos of a search alone would fill a narrow link, or the queue of a stalled radio.
  const bool lacks_room =
      !primary_ && (get_last_mile().is_narrow() || network_.silence.get_usual_silence(context_.now) > kMinStallSilence);
  // Further hellos to another region wait for the end of a cut, and would reach the link together with all calls'
  // audio.
  const bool is_region_cut = path_.is_remote && !primary_ && hello_count_ >= kFastHelloCount;
  // TCP repeats a hello itself, so another is needed only if the connection has failed.
  const Duration interval = std::clamp(get_outage_duration() / (is_region_cut ? 1 : 5),
                                       kMinHelloInterval * (lacks_room   ? 4
                                                            : uses_tls() ? 2
                                                                         : 1),
                                       kBackgroundInterval);
  // In phase with the audio, every hello would find the bucket of a policer empty.
  // A radio stays awake for some seconds anyway.
  const bool is_slow =
      role_ == PathRole::kBackground || (role_ == PathRole::kDormant && hello_count_ > kFastDormantHelloCount);
  next_hello_time_ = context_.now + (is_slow ? draw_background_interval()
                                             : context_.random.draw_duration(interval * 7 / 8, interval * 9 / 8));
}

}  // namespace wovenline

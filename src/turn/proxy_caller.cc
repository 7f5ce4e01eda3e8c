#include "turn/proxy_caller.h"

#include "client/reception_summary.h"
#include "flow/outgoing_flow.h"
#include "relay/worker.h"
#include "wire/peer_messages.h"

namespace wovenline {
namespace {

// The longest that StatusMonitor allows.
constexpr Duration kStatusUpdateInterval = 50ms;
constexpr Duration kHeartbeatInterval = 500ms;
// The peer's reports reflect the first one of this instance within this time.
constexpr Duration kFirstContactTime = 1200ms;
// As for an SDK whose peer has been silent for long.
constexpr Duration kLocationInterval = 4s;
// Shaped video keeps this much of its deadline for the queues of the trunks.
constexpr Duration kTrunkQueueAllowance = 60ms;
// A shorter queue would not hold one frame.
constexpr Duration kMinShaperDelay = 50ms;

bool is_sender_report(Bytes payload) { return is_rtp_or_rtcp(payload) && payload[1] == 200; }

size_t get_type_index(Bytes payload) { return is_rtp_or_rtcp(payload) ? get_payload_type(payload) : 128; }

// While both relays serve, the peer may send to each in turn, so what is missing at one is no loss.
void discard_later_losses(const ReceptionCounts& earlier, ReceptionCounts& counts) {
  for (size_t index = 0; index < kLayerCount; ++index) {
    const uint32_t missed_count =
        earlier.expected_packets[index] - std::min(earlier.on_time_packets[index], earlier.expected_packets[index]);
    counts.expected_packets[index] =
        std::min(counts.expected_packets[index], counts.on_time_packets[index] + missed_count);
    counts.estimated_packets[index] = std::min(counts.estimated_packets[index], earlier.estimated_packets[index]);
  }
  counts.longest_audio_gap_ms = std::min(counts.longest_audio_gap_ms, earlier.longest_audio_gap_ms);
  counts.bad_window_count = std::min(counts.bad_window_count, earlier.bad_window_count);
  counts.video_freeze_count = std::min(counts.video_freeze_count, earlier.video_freeze_count);
  counts.video_freeze_ms = std::min(counts.video_freeze_ms, earlier.video_freeze_ms);
}

}  // namespace

ProxyCaller::ProxyCaller(Worker& worker, const TurnGrant& grant, InstanceId id, const SessionKeys& keys,
                         Listener& listener)
    : CallerLink(worker, worker.connections, worker.callers,
                 {grant.grant, GrantSeal(grant.sealed_grant), id, worker.now}, keys, {}, kTurnAccessAllowance),
      listener_(&listener),
      context_{.ticket = {.call_id = grant.grant.call_id,
                          .participant = grant.grant.participant,
                          .end_to_end_key = grant.terms.end_to_end_key,
                          .peer_relays = grant.terms.peer_relays},
               .entropy = worker.shared.entropy,
               .random = Random(id),
               // It refuses packets with an earlier stamp, and a TURN peer's stamps include the allowance.
               .now = worker.now - (grant.terms.peer_uses_turn ? kTurnAccessAllowance : 0ms),
               .instance = {.id = id}},
      cipher_(grant.terms.end_to_end_key, grant.grant.call_id, grant.grant.participant),
      classifier_(grant.terms.audio_payload_types),
      peer_uses_turn_(grant.terms.peer_uses_turn) {
  is_local_ = true;
  set_relays(grant.terms);
}

void ProxyCaller::set_relays(const TurnTerms& terms) {
  context_.relays = {worker_.shared.config.self.id};
  for (const RelayId relay : terms.relays) {
    if (!context_.relays.contains(relay)) context_.relays.push_back(relay);
  }
  context_.heartbeat.is_assigned_elsewhere |= context_.relays.front() != terms.relays.front();
}

ProxyCaller& ProxyCaller::attach_caller(Worker& worker, const TurnGrant& grant, Succession succession,
                                        Listener& listener) {
  EntropySource& entropy = worker.shared.entropy;
  // Nobody has this key, so no datagram reaches the link.
  SessionKeys keys{.local_id = worker.connections.allocate_id()};
  entropy.fill_bytes(keys.receive_key);
  const auto id = std::max<InstanceId>(entropy.draw_integer(), 1);
  std::unique_ptr<ProxyCaller> owner(new ProxyCaller(worker, grant, id, keys, listener));
  ProxyCaller& caller = *owner;
  caller.succession_ = succession;
  caller.context_.counted_quality.failover_count = succession == Succession::kNone ? 0 : 1;
  worker.connections.add_connection(std::move(owner));
  return caller;
}

void ProxyCaller::detach_caller(bool is_hang_up) {
  context_.now = worker_.now;
  if (presence_.is_primary && (is_hang_up || context_.has_ended)) {
    update_heartbeat();
    Detach detach{
        .quality = context_.heartbeat.quality, .end = InstanceEnd::kClosed, .end_uptime_ms = context_.get_uptime_ms()};
    if (!std::exchange(context_.has_ended, true)) {
      send_report();
      std::copy_n(sent_counts_.begin(), kLayerCount, detach.hang_up.emplace().sent_counts.begin());
    }
    get_session().handle_message(*this, detach);
  }
  listener_ = nullptr;
  close_connection(0s);
}

Instant ProxyCaller::get_reception_end_time() const {
  return peer_.has_received_from_peer() ? context_.now - peer_.get_newest_packet_age() : context_.start_time;
}

// The peer has sent to the successor since it was last heard here, except for the outage before that one's start.
void ProxyCaller::detach_moved_caller(Instant successor_time, Instant contact_time) {
  const Instant now = context_.now = worker_.now;
  if (presence_.is_primary) {
    const Instant reception_end_time = std::min(get_reception_end_time(), doubt_reception_end_time_);
    receiver_.get_monitor().set_call_ended(reception_end_time, true);
    update_heartbeat();
    ReceptionCounts& counts = context_.heartbeat.quality;
    if (presence_.has_successor || doubt_reception_end_time_ != kNever) discard_later_losses(succeeded_counts_, counts);
    if (successor_gap_.missed_count > 0) {
      counts.expected_packets[0] += successor_gap_.missed_count;
      counts.longest_audio_gap_ms = std::max<uint32_t>(counts.longest_audio_gap_ms, successor_gap_.duration / 1ms);
    } else if (const Duration outage = successor_time - reception_end_time;
               outage > 0us && !worker_.should_move_callers() && peer_.was_peer_sending_audio()) {
      counts.expected_packets[0] += outage / kAssumedAudioInterval;
      counts.estimated_packets[0] += outage / kAssumedAudioInterval;
      counts.longest_audio_gap_ms = std::max<uint32_t>(counts.longest_audio_gap_ms, outage / 1ms);
    }
    // A client that has not answered a takeover has got nothing from this instance.
    const Duration unreachable_duration = presence_.is_unconfirmed        ? now - context_.start_time
                                          : contact_time < successor_time ? successor_time - contact_time
                                                                          : 0us;
    if (unreachable_duration > 0us) {
      for (size_t index = 0; index < kLayerCount; ++index) {
        counts.on_time_packets[index] -= std::min(unconfirmed_counts_[index], counts.on_time_packets[index]);
        counts.estimated_packets[index] += unconfirmed_counts_[index];
      }
      if (has_unconfirmed_audio_)
        counts.longest_audio_gap_ms = std::max<uint32_t>(counts.longest_audio_gap_ms, unreachable_duration / 1ms);
    }
    const Instant end_time =
        successor_time > context_.start_time ? std::clamp(successor_time, heartbeat_time_, now) : now;
    // Only a primary's heartbeat counts in the relay's metrics, and only another ends its session.
    submit_heartbeat(true, end_time);
    counts.is_final = true;
    submit_heartbeat(false, end_time);
    presence_.is_primary = false;
  }
  detach_caller(false);
}

void ProxyCaller::handle_close() {
  CallerLink::handle_close();
  if (listener_ != nullptr) std::exchange(listener_, nullptr)->handle_caller_close();
}

void ProxyCaller::prefetch_send_state() const {
  prefetch_bytes(&context_, reinterpret_cast<const char*>(&notice_) - reinterpret_cast<const char*>(&context_));
  prefetch_object(get_session());
  cipher_.prefetch_key();
}

bool ProxyCaller::is_degraded() const { return get_session().is_degraded(); }

void ProxyCaller::repeat_status() { get_session().forget_reported_status(); }

bool ProxyCaller::has_lost_peer() const { return peer_.get_silence_duration() > kSessionTimeout && is_degraded(); }

void ProxyCaller::set_presence(const Presence& presence) {
  context_.now = worker_.now;
  const Presence previous = std::exchange(presence_, presence);
  is_unconfirmed_ = presence.is_unconfirmed;
  // The status has been frozen since the start.
  if (previous.is_unconfirmed && !presence.is_unconfirmed && !is_in_first_contact()) update_status();
  if (presence.is_primary != previous.is_primary || presence.is_unconfirmed != previous.is_unconfirmed ||
      presence.is_client_silent != previous.is_client_silent || context_.heartbeat.sequence == 0)
    send_heartbeat();
  if (!presence.is_in_doubt && !presence.has_successor) doubt_reception_end_time_ = kNever;
  const bool starts_doubt = presence.is_in_doubt && !previous.is_in_doubt && !presence.has_successor &&
                            !presence.is_unconfirmed && peer_.get_primary_relay() == context_.relays.front();
  if (starts_doubt) doubt_reception_end_time_ = get_reception_end_time();
  if (starts_doubt || (presence.has_successor && !previous.has_successor && doubt_reception_end_time_ == kNever)) {
    succeeded_counts_ = receiver_.get_monitor().get_counts(get_reception_end_time());
    rtp_losses_.raise_counts(succeeded_counts_);
  }
  if (previous.may_use_sibling && !presence.may_use_sibling) listing_time_ = kDistantPast;
  // It precedes the first payload, so that the peer's answer comes to this relay.
  if (presence.sends_reports && !previous.sends_reports) send_report();
}

void ProxyCaller::send_message(const DownlinkMessage& message) {
  if (const auto* notice = std::get_if<RelayNotice>(&message)) notice_ = *notice;
  if (const auto* predecessor = std::get_if<PredecessorState>(&message))
    context_.predecessor_id = predecessor->instance_id;
  if (const auto* location = std::get_if<CallerLocation>(&message)) handle_location(*location);
  if (!std::holds_alternative<CallEnded>(message)) return;
  context_.has_ended = true;
  listener_->request_poll();
}

bool ProxyCaller::send_compressed_packet(Packet& packet, const MessageOptions& /*options*/) {
  context_.now = worker_.now;
  if (worker_.clock) context_.clock.move_sum.max = worker_.clock->lost_time;
  // Each trunk has an exchange once a second.
  context_.clock.checked_time = context_.now - 1s;
  cover_standstill(packet.header);
  if (packet.header.stream == Stream::kAudio && packet.body.empty()) {
    peer_.record_duplicate(packet.header);
  } else if (const std::optional<PacketArrival> arrival = receiver_.receive_packet(packet)) {
    if (packet.header.stream != Stream::kData) peer_.record_arrival(packet.header, *arrival);
    if (!arrival->data.empty())
      messages_.receive_payload(context_.now, packet.header.epoch, context_.instance.id, arrival->data);
    listener_->request_poll();
  }
  return true;
}

Bytes ProxyCaller::pop_payload(ClientSink& sink) {
  context_.now = worker_.now;
  while (const std::optional<ReceivedPacket> packet = receiver_.pop_packet()) {
    const bool is_rtp_audio = packet->layer == Layer::kAudio && is_rtp(packet->payload);
    if (sink.set_deadline(context_.now, packet->latest_handoff_time - get_access_allowance(packet->payload))) {
      if (is_rtp_audio) rtp_losses_.record_delivery(context_.now, packet->payload);
      has_unconfirmed_audio_ |= is_rtp_audio;
      ++unconfirmed_counts_[to_index(packet->layer)];
      layers_by_type_[get_type_index(packet->payload)] = packet->layer;
      return packet->payload;
    }
    if (is_rtp_audio) rtp_losses_.record_discard(context_.now);
    receiver_.discard_popped_packet();
  }
  sink.clear_deadline();
  return {};
}

// The checks that measure the link, and the handshake, must also cross one that is too slow for media.
Duration ProxyCaller::get_access_allowance(Bytes payload) const {
  return is_rtp_or_rtcp(payload) ? access_delay_ : kTurnAccessAllowance;
}

Instant ProxyCaller::estimate_send_time(Instant arrival_time, Stream stream, Bytes payload) {
  if (std::exchange(recipient_id_, peer_.get_running_instance()) != peer_.get_running_instance())
    recipient_time_ = context_.now;
  // An instance of the peer that has started at the same time would refuse an earlier stamp.
  if (stream == Stream::kReport && first_report_time_ == context_.now) return arrival_time;
  // The peer compares the times of reports with those of audio.
  const Duration allowance = stream == Stream::kReport ? access_delay_ : get_access_allowance(payload);
  // A new instance of the peer refuses stamps from before its start, and a handover must lose no packet.
  return std::max(arrival_time - allowance, std::min(arrival_time, recipient_time_) - kTurnAccessAllowance);
}

void ProxyCaller::revoke_delivery(Bytes payload_start) {
  const size_t index = to_index(layers_by_type_[get_type_index(payload_start)]);
  ++revoked_counts_[index];
  if (unconfirmed_counts_[index] > 0) --unconfirmed_counts_[index];
}

void ProxyCaller::send_payload(Instant arrival_time, Bytes payload) {
  const Instant now = context_.now = worker_.now;
  if (owes_handover_report()) send_report();
  // The client measures its round trip by these, and would retransmit what is still in the queue.
  const bool follows_video = is_sender_report(payload) && shaper_.has_backlog();
  const LayerRates& rates_kbit_s = get_session().get_grant().rates_kbit_s;
  if (!follows_video && classifier_.select_layer(now, payload, rates_kbit_s[0], rates_kbit_s[1] > 0) == Layer::kAudio) {
    audio_time_ = now;
    seal_and_send(arrival_time, Stream::kAudio, payload);
  } else if (is_video_declined(payload) || (rates_kbit_s[1] == 0 && is_rtp(payload) && has_rtp_padding(payload))) {
    return;
  } else if (shaper_.can_send(now)) {
    seal_and_send(arrival_time, Stream::kVideo0, payload);
  } else {
    skip_video(shaper_.push_packet(arrival_time, payload));
    listener_->request_poll();
  }
}

// RTCP and DTLS that overflow the audio layer are no video.
bool ProxyCaller::is_video_declined(Bytes payload) const {
  return (peer_.get_report().declined_layer_mask >> to_index(Layer::kVideo0) & 1) != 0 && is_rtp(payload);
}

// The peer counts the packets as missed.
void ProxyCaller::skip_video(size_t packet_count) {
  sent_counts_[to_index(Layer::kVideo0)] += packet_count;
  worker_.counters[static_cast<size_t>(RelayCounter::kShedPackets)] += packet_count;
}

void ProxyCaller::seal_and_send_to(const AttachmentList& peer_relays, Instant arrival_time, Stream stream,
                                   Bytes payload) {
  const Instant origin = get_sender_origin(context_.start_time);
  Packet packet{{.stream = stream,
                 .sender = context_.ticket.participant,
                 .call_id = context_.ticket.call_id,
                 .epoch = context_.instance.id,
                 .sequence = static_cast<uint16_t>(++sent_counts_[static_cast<size_t>(stream)]),
                 .delay_ahead = kClockErrorAllowance,
                 .alternates = peer_relays}};
  PacketHeader& header = packet.header;
  if (stream != Stream::kReport) header.delay_ahead += peer_.get_report().access_round_trip_time;
  if (is_video(stream)) header.rank = shaper_.record_sent_packet(context_.now, payload.size());
  // The sender's clock is the relay's own, so their offset is exact.
  header.translation.emplace().add_link(origin.time_since_epoch(), 0us, 0us);
  const Duration sender_time = stamp_packet(origin, estimate_send_time(arrival_time, stream, payload), header);
  SealedBodyBuffer buffer;
  packet.body = seal_packet(cipher_, header, sender_time, payload, buffer,
                            peer_.select_recipient(stream, peer_.get_primary_relay()));
  get_session().handle_packet(*this, packet);
  // The session learns the limit of the route from these packets.
  if (!is_video(stream)) update_shaper();
}

void ProxyCaller::update_shaper() {
  const PeerReport& report = peer_.get_report();
  const Duration slack = kDeliveryDeadline - access_delay_ - notice_.route_delay - report.access_round_trip_time;
  shaper_.set_limits(sum_video_rates(get_session().get_grant().rates_kbit_s), get_session().get_priority_limit(),
                     decode_rate_limit(report.downlink_video_limit),
                     std::max(slack - kTrunkQueueAllowance, kMinShaperDelay));
}

Instant ProxyCaller::poll() {
  const Instant now = context_.now = worker_.now;
  if (const std::optional<DataPacket> refusal = messages_.poll_packet(now)) {
    MessageBuffer buffer;
    seal_and_send(now, Stream::kData, encode_message(*refusal, buffer));
  }
  skip_video(shaper_.drop_expired(now));
  while (const auto packet = shaper_.pop_packet(now))
    seal_and_send(packet->arrival_time, Stream::kVideo0, packet->payload);
  if (!presence_.is_primary) return shaper_.get_next_timeout();
  // Most updates share the poll of a packet, whose state is in the cache already.
  if (now - status_time_ >= kStatusUpdateInterval / 2) update_status();
  return std::min(shaper_.get_next_timeout(), status_time_ + kStatusUpdateInterval);
}

void ProxyCaller::update_status() {
  const Instant now = status_time_ = context_.now;
  if (is_status_frozen()) {
    if (is_report_due()) send_report();
    return;
  }
  exchange_locations();
  const AccessView access{.notice = presence_.is_client_silent ? nullptr : &notice_, .uplink_cost = access_delay_};
  status_.update_status(now, access, peer_.get_report().closed ? std::optional(StatusReason::kCallEnded) : std::nullopt,
                        kNever);
  if (is_report_due()) send_report();
  const bool awaits_verdict = awaits_peer_verdict();
  if (now - heartbeat_time_ >= kHeartbeatInterval || status_.get_reason() != context_.heartbeat.reason ||
      awaits_verdict != is_status_pending_)
    send_heartbeat();
  // The listing has a status too, which ends that of the former relay's failure.
  if (presence_.has_client && !presence_.may_use_sibling && now - listing_time_ >= kTurnCallerListInterval &&
      !awaits_verdict)
    list_caller();
}

bool ProxyCaller::is_in_first_contact() const { return context_.now - kFirstContactTime < first_report_time_; }

// Only the peer knows whether the client's former instance ended in an outage.
bool ProxyCaller::awaits_peer_verdict() const {
  const PeerReport& report = peer_.get_report();
  const bool is_heard = peer_.is_report_fresh() && !report.peer_silent && report.reception == Reception::kGood;
  return presence_.sends_reports && is_in_first_contact() && !is_heard && status_.get_reason() == StatusReason::kNone;
}

bool ProxyCaller::is_status_frozen() const {
  // A peer at this relay has had the same stall, and the reports of its successor have waited through it.
  const bool hears_peer = peer_.has_received_from_peer() && peer_.get_newest_packet_age() <= kDeliveryDeadline &&
                          doubt_reception_end_time_ == kNever;
  return presence_.has_successor || presence_.is_client_unreachable || (presence_.is_in_doubt && !hears_peer);
}

// The rendezvous relays know of a hang-up or a move of the peer that no report has told.
void ProxyCaller::exchange_locations() {
  if (!presence_.has_client || presence_.is_client_silent || !peer_.has_received_from_peer() ||
      peer_.get_report().closed || peer_.get_silence_duration() < kLongSilenceTime ||
      context_.now - location_time_ < kLocationInterval)
    return;
  location_time_ = context_.now;
  get_session().handle_message(*this, CallerLocation{context_.get_uptime_ms(), context_.relays});
}

void ProxyCaller::handle_location(const CallerLocation& location) {
  context_.now = worker_.now;
  if (location.hang_up && receiver_.has_newer_instance(location.instance_id)) return;
  peer_.record_location(location);
  if (location.hang_up && peer_.get_report().closed)
    receiver_.record_hang_up(location.get_time(context_.now), *location.hang_up);
}

// Nobody else would tell the backend of this relay's crash.
void ProxyCaller::list_caller() {
  listing_time_ = context_.now;
  ActiveCall call = make_active_call(get_session().get_grant());
  call.turn_instance_id = context_.instance.id;
  call.participant = context_.ticket.participant;
  call.reason = is_degraded() ? get_session().get_details().reason : StatusReason::kNone;
  worker_.shared.board.add_new_call(call);
}

// A new instance of the peer must learn of a handover before it takes this one for a restart, or returns to the former.
// After a failover of both, its first checks would go to the failed relay.
bool ProxyCaller::owes_handover_report() const {
  return succession_ != Succession::kNone && presence_.sends_reports &&
         informed_peer_id_ != peer_.get_running_instance();
}

bool ProxyCaller::is_report_due() const {
  if (owes_handover_report()) return true;
  const Instant mute_time = audio_time_ + kMuteTime;
  return presence_.sends_reports && (context_.now - report_time_ >= kReportInterval - kStatusUpdateInterval / 2 ||
                                     (report_time_ < mute_time && mute_time <= context_.now));
}

void ProxyCaller::introduce_to_peer(const AttachmentList& peer_relays) {
  context_.now = worker_.now;
  // If an instance of the peer has just started, peer_relays are those of its predecessor.
  const bool knows_new_instance = peer_.get_report().uptime < UINT8_MAX;
  if (presence_.sends_reports && !knows_new_instance && peer_relays.front() != peer_.get_primary_relay())
    send_report_to(peer_relays);
}

void ProxyCaller::send_report() {
  report_time_ = context_.now;
  first_report_time_ = std::min(first_report_time_, report_time_);
  informed_peer_id_ = peer_.get_running_instance();
  send_report_to(peer_.get_relays());
  // A packet cannot return to its ingress, so one for a relay that has lost the peer never reaches the peer here.
  const RelayId self = worker_.shared.config.self.id;
  if (peer_.get_primary_relay() != self && peer_.get_relays().contains(self) &&
      (!peer_.has_received_from_peer() || peer_.is_peer_silent()))
    send_report_to({self});
}

void ProxyCaller::send_report_to(const AttachmentList& peer_relays) {
  PeerReport report = start_peer_report(context_, peer_, receiver_, status_);
  // The reception of a frozen status is stale, and a doubt can last as long as a partition.
  if (doubt_reception_end_time_ != kNever && !report.peer_silent) report.reception = Reception::kGood;
  if (presence_.is_unconfirmed && !is_in_first_contact()) report.reception = Reception::kUnreachable;
  report.relays = context_.relays;
  report.is_handover = succession_ == Succession::kHandover;
  // A TURN peer has its own meter, which knows what its other relay may have delivered.
  report.has_uncounted_rtp = !peer_uses_turn_;
  report.egresses = {peer_.get_primary_relay()};
  report.receipts = peer_.list_receipts();
  report.audio_loss = peer_.find_audio_loss();
  report.call_shed = notice_.service.is_call_shed();
  report.rates_kbit_s = get_session().get_grant().rates_kbit_s;
  report.access_round_trip_time = kTurnAccessAllowance;
  std::copy_n(sent_counts_.begin(), kLayerCount, report.sent_counts.begin());
  MessageBuffer buffer;
  seal_and_send_to(peer_relays, context_.now, Stream::kReport, encode_message(PeerMessage{report}, buffer));
}

void ProxyCaller::update_heartbeat() {
  update_heartbeat_reception(context_, peer_, receiver_, status_);
  rtp_losses_.raise_counts(context_.heartbeat.quality);
  for (size_t index = 0; index < kLayerCount; ++index) {
    uint32_t& on_time_count = context_.heartbeat.quality.on_time_packets[index];
    on_time_count -= std::min(revoked_counts_[index], on_time_count);
  }
  // An instance that has taken over continues a call, whether or not it has heard the peer.
  context_.heartbeat.awaits_peer &= succession_ == Succession::kNone;
  context_.heartbeat.quality.takeover_count = context_.get_failover_count();
}

void ProxyCaller::send_heartbeat() {
  heartbeat_time_ = context_.now;
  update_heartbeat();
  submit_heartbeat(presence_.is_primary, context_.now);
}

void ProxyCaller::submit_heartbeat(bool is_primary, Instant time) {
  ++context_.heartbeat.sequence;
  is_status_pending_ = awaits_peer_verdict();
  CallerHeartbeat heartbeat = context_.heartbeat;
  heartbeat.primary = is_primary;
  heartbeat.role = is_primary ? PathRole::kActive : PathRole::kStandby;
  heartbeat.uptime_ms = std::min<int64_t>((time - context_.start_time) / 1ms, UINT32_MAX);
  // The peer cannot hear a client that is still ringing. If both move, its new instance is heard before its report.
  const bool is_handover = succession_ == Succession::kHandover;
  const bool is_excused = heartbeat.reason == StatusReason::kSendLoss
                              ? is_handover || !heartbeat.has_other_instance
                              : is_handover && heartbeat.reason == StatusReason::kReceiveLoss;
  if (is_excused && is_in_first_contact()) heartbeat.reason = StatusReason::kNone;
  if (presence_.is_client_silent && heartbeat.reason == StatusReason::kNone) heartbeat.reason = StatusReason::kNoRelay;
  get_session().handle_message(*this, heartbeat);
}

}  // namespace wovenline

#include "client/client.h"

#include "client/flow_sender.h"
#include "client/location_publisher.h"
#include "client/status_monitor.h"
#include "client/video_allocator.h"
#include "common/prefetch.h"
#include "wire/policer.h"
#include "wire/video_limit.h"

namespace wovenline {
namespace {

// Maintenance follows the first packet sent after this interval, so that what it sends shares that datagram. Without
// packets it runs after twice the interval.
constexpr Duration kMaintenanceInterval = 25ms;
constexpr Duration kReportInterval = 250ms;
// The reports of a shed call are most of what it costs its relays. The peer takes a longer interval for silence.
constexpr Duration kShedReportInterval = 400ms;
// An overloaded relay loses reports too, which must not make the peer of a shed call send again.
constexpr Duration kPeerShedLifetime = 2s;
// Above the round trip after which the peer withdraws its request.
constexpr Duration kTotalsInterval = 1s;
// Relays police reports to 35 a second.
constexpr Duration kMinReportInterval = 30ms;
// A report this long after the last audio packet tells the peer that the silence is intended.
constexpr Duration kMuteTime = 70ms;
// At 15% loss, all are lost in 3 of 1,000 closes.
constexpr int kCloseCopyCount = 3;

}  // namespace

class Client::Implementation final : private RelayListener {
 public:
  Implementation(const ClientConfig& config, const Ticket& ticket, Instant now, EntropySource& entropy)
      : context{.config = config,
                .ticket = ticket,
                .entropy = entropy,
                .random = Random(entropy.draw_integer()),
                .now = now},
        maintenance_time_(now) {
    context.instance.id = mix_bits(Random(context.random)()) | 1;
    target = compute_target();
  }

  void advance_time(Instant now) { context.now = std::max(context.now, now); }

  SendResult send_frame(Instant offer_time, Layer layer, std::span<const Bytes> payloads) {
    for (const Bytes payload : payloads) {
      if (payload.empty() || payload.size() > kMaxPayloadSize) return SendResult::kInvalidSize;
    }
    statistics.offered_packets[to_index(layer)] += payloads.size();
    if (has_ended_ || !is_enabled(layer)) return SendResult::kDropped;
    // A backlog of expired frames must not use up the admitted rate of the current ones.
    if (context.now - offer_time >= kDeliveryDeadline) return skip_frame(layer, payloads.size());
    size_t frame_size = 0;
    for (const Bytes payload : payloads) frame_size += payload.size();
    const LayerRates& rates_kbit_s = context.ticket.rates_kbit_s;
    if (offer_policer_.admit_frame(context.now, layer, payloads, rates_kbit_s) && fits_uplink(frame_size))
      allocator_.record_offered_bytes(layer, frame_size);
    // While the call connects or changes its relay, the sender keeps packets for their deadline.
    const bool is_offline = attachments.get_primary() == nullptr && status.get_status() == CallStatus::kUnreachable;
    if (is_offline) return skip_frame(layer, payloads.size());
    // Audio that a trunk sheds is still sent, so that it resumes at once.
    if (layer == Layer::kAudio ? is_audio_stopped() : !is_active(layer) || !fits_uplink(frame_size)) {
      return skip_frame(layer, payloads.size());
    }
    if (layer != Layer::kAudio && !policer_.admit_frame(context.now, layer, payloads, rates_kbit_s))
      return skip_frame(layer, payloads.size());
    bool is_carried = true;
    for (const Bytes payload : payloads) {
      // Audio packets are decoded independently, so only the excess of a burst is dropped.
      if (layer == Layer::kAudio && !policer_.admit_frame(context.now, layer, {&payload, 1}, rates_kbit_s)) {
        context.excess_audio_time = context.now;
        sender.skip_packets(layer, 1);
        is_carried = false;
        continue;
      }
      has_sent_since_poll_ = true;
      if (layer == Layer::kAudio) last_audio_time_ = context.now;
      const bool is_sent = sender.send_payload(offer_time, to_stream(layer), payload);
      statistics.sent_packets[to_index(layer)] += is_sent;
      is_carried = is_carried && is_sent;
    }
    return is_carried ? SendResult::kAccepted : SendResult::kDropped;
  }

  Instant poll(DatagramSink& sink) {
    if (has_ended_) {
      // Sends the answer to InstanceReplaced.
      if (is_replaced_ && !attachments.empty()) attachments.poll(sink);
      standbys_at_close_ = {};
      attachments.remove_all();
      update_status();
      return kNever;
    }
    sender.flush_pending();
    const Duration slack = std::exchange(has_sent_since_poll_, false) ? Duration{} : kMaintenanceInterval;
    if (has_moved() || context.now >= maintenance_time_ + slack) run_maintenance();
    // Suspicion of the primary starts in its poll, and the next poll sends what the failover has queued.
    const Instant link_timeout = attachments.poll(sink);
    const Instant selector_timeout = selector.poll();
    if (router.replay_audio() || has_moved()) return context.now;
    return std::min({link_timeout, selector_timeout, maintenance_time_ + kMaintenanceInterval});
  }

  void close_call(DatagramSink& sink) {
    if (std::exchange(has_ended_, true)) return;
    update_heartbeat();
    context.heartbeat.is_closed = true;
    close_time_ = context.now;
    standbys_at_close_ = attachments.list_standbys();
    attachments.stop_dialling();
    // A new session must not displace that of an application which has opened the call again.
    context.dials_for_close = context.do_relays_order_instances.value_or(false) && !attachments.empty();
    if (sender.can_send() || context.dials_for_close) close_deadline_ = context.now + kCloseTimeout;
    // The process may end at once, so the copies do not wait for the time for which a link defers or paces them.
    for (int copy_index = 0; copy_index < kCloseCopyCount; ++copy_index) {
      send_close_messages(close_time_, sink);
      attachments.poll(sink);
      context.now += kDeferralLimit;
      attachments.poll(sink);
    }
  }

  Instant poll_close(DatagramSink& sink) {
    if (context.now >= close_deadline_) return kNever;
    if (context.now >= next_close_time_) {
      if (!confirming_relay_) confirming_relay_ = find_confirming_standby();
      // A new session first needs the heartbeat's introduction, by which the relay refuses a replaced instance.
      RelayConnection* primary = attachments.get_primary();
      if (primary != nullptr && primary->get_state().sequence == 0 && !confirming_relay_) {
        primary->send_heartbeat();
        next_close_time_ = context.now + kReportInterval;
      } else {
        send_close_messages(context.now, sink);
      }
    }
    return std::min({attachments.poll(sink), next_close_time_, close_deadline_});
  }

  Policer& get_policer() { return policer_; }

  void request_maintenance() { maintenance_time_ = kDistantPast; }

  std::optional<ClientEvent> pop_event() {
    if (std::exchange(has_status_event_, false)) return ClientEvent{ClientEvent::Type::kStatusChanged};
    if (std::exchange(has_target_event_, false)) return ClientEvent{ClientEvent::Type::kTargetChanged};
    if (key_frame_event_mask_ == 0) return std::nullopt;
    const auto layer = static_cast<Layer>(std::countr_zero(key_frame_event_mask_));
    key_frame_event_mask_ &= key_frame_event_mask_ - 1;
    return ClientEvent{ClientEvent::Type::kKeyFrameRequested, layer};
  }

  void update_target() {
    const SendTarget new_target = compute_target();
    if (new_target == target) return;
    // A video layer that resumes cannot be decoded without a key frame.
    key_frame_event_mask_ |= new_target.active_layer_mask & ~target.active_layer_mask & ~1U;
    target = new_target;
    has_target_event_ = true;
  }

  CallContext context;
  AttachmentSet attachments{context, *this};
  PeerTracker peer{context};
  InterruptionMonitor interruption{context, attachments, peer};
  RelaySelector selector{context, attachments, peer, interruption};
  PacketRouter router{context, attachments, peer, interruption, selector};
  LocationPublisher location_publisher{context, attachments, peer};
  FlowSender sender{context, attachments, peer, router};
  FlowReceiver receiver{context};
  StatusMonitor status{attachments, peer, sender, receiver.get_monitor()};
  SendTarget target;
  ClientStatistics statistics;
  std::array<bool, kLayerCount> paused{};
  std::array<uint8_t, kLayerCount> key_frame_counters{};

 private:
  SendResult skip_frame(Layer layer, size_t packet_count) {
    sender.skip_packets(layer, packet_count);
    return SendResult::kDropped;
  }

  void handle_packet(RelayConnection& connection, const Packet& packet) override {
    const std::optional<PacketArrival> arrival = receiver.receive_packet(packet);
    if (!arrival) return;
    if (context.now - arrival->local_send_time <= kDeliveryDeadline) connection.last_delivery_time = context.now;
    if (arrival->is_clock_offer) return;
    // A peer that has just joined or restarted cannot decode the video that is already running.
    if (arrival->report && std::exchange(peer_epoch_, packet.header.epoch) != packet.header.epoch) {
      for (size_t index = 1; index < kLayerCount; ++index) {
        if (statistics.offered_packets[index] > 0) key_frame_event_mask_ |= target.active_layer_mask & 1U << index;
      }
    }
    const PeerReport previous = peer.get_report();
    if (!peer.record_arrival(packet.header, *arrival)) return;
    const PeerReport& report = peer.get_report();
    for (size_t index = 1; index < kLayerCount; ++index) {
      if (report.key_frame_counters[index] != previous.key_frame_counters[index]) key_frame_event_mask_ |= 1U << index;
    }
    if (report.peer_silent && !previous.peer_silent) request_maintenance();
    if (!report.audio_loss) return;
    if (report.audio_loss->black_hole != kNoRelay) selector.avoid_relay(report.audio_loss->black_hole);
    // The peer may have moved, and its missing audio has little time left.
    if (report.relays != previous.relays) request_maintenance();
  }

  void handle_relay_message(const DownlinkMessage& message) override {
    if (const auto* list = std::get_if<RelayList>(&message)) attachments.add_candidates(list->relays);
    if (const auto* location = std::get_if<CallerLocation>(&message)) {
      peer.record_location(*location);
      is_replaced_ |= !location->relays.empty() && location->closed_epoch == sender.get_epoch();
    }
    is_replaced_ |= std::holds_alternative<InstanceReplaced>(message);
    if (is_replaced_ && !has_ended_) {
      update_heartbeat();
      attachments.stop_dialling();
    }
    if (is_replaced_ || std::holds_alternative<CallEnded>(message)) {
      has_ended_ = true;
      close_deadline_ = kDistantPast;
    }
    if (const auto* update = std::get_if<GrantUpdate>(&message)) handle_grant_update(*update);
  }

  void handle_grant_update(const GrantUpdate& update) {
    Ticket& ticket = context.ticket;
    if (update.revision >= context.grant_revision) {
      context.grant_revision = update.revision;
      ticket.sealed_grant = update.sealed_grant;
      ticket.rates_kbit_s = update.rates_kbit_s;
    }
    attachments.send_to_all(GrantUpdate{context.grant_revision, ticket.rates_kbit_s, ticket.sealed_grant});
  }

  void run_maintenance() {
    maintenance_time_ = context.now + kMaintenanceInterval;
    interruption.run_maintenance();
    selector.run_maintenance();
    router.run_maintenance();
    location_publisher.run_maintenance(receiver.find_replaced_epoch());
    sender.run_maintenance();
    update_status();
    update_target();
    update_heartbeat();
    attachments.run_maintenance();
    if (attachments.get_ticket_rejection() == RejectReason::kCallEnded) has_ended_ = true;
    if (is_report_due() && sender.can_send()) send_report(context.now);
    // A silent peer may be in a call with another instance, and needs the uptime to find the newer one.
    const bool needs_totals =
        (peer.get_report().requests_totals && peer.is_report_fresh()) ||
        (peer.get_silence_duration() > kLongSilenceTime && status.get_reason() == StatusReason::kPeerSilent);
    if (needs_totals && sender.can_send() && context.now >= next_totals_time_) {
      next_totals_time_ = context.now + kTotalsInterval;
      sender.send_totals();
    }
  }

  ServiceState get_service() const {
    const RelayConnection* primary = attachments.get_primary();
    return primary != nullptr ? primary->get_state().service : ServiceState{};
  }

  bool is_enabled(Layer layer) const {
    return !paused[to_index(layer)] && context.ticket.rates_kbit_s[to_index(layer)] != 0;
  }

  bool is_active(Layer layer) const { return (target.active_layer_mask >> to_index(layer) & 1) != 0; }
  bool has_moved() const { return attachments.get_promotion_count() != handled_promotion_count_; }
  bool is_audio_stopped() const {
    return get_service().is_call_shed() ||
           (peer.get_report().call_shed && peer.get_silence_duration() < kPeerShedLifetime);
  }

  bool fits_uplink(size_t frame_size) const {
    const RelayConnection* primary = attachments.get_primary();
    const std::optional<DataRate> capacity = primary != nullptr ? primary->get_policy().get_capacity() : std::nullopt;
    return !capacity || static_cast<double>(frame_size) <= capacity->get_bytes_in(kDeliveryDeadline);
  }

  LayerRates get_enabled_rates() const {
    LayerRates rates_kbit_s = context.ticket.rates_kbit_s;
    for (size_t index = 0; index < kLayerCount; ++index) rates_kbit_s[index] *= paused[index] ? 0 : 1;
    return rates_kbit_s;
  }

  SendTarget compute_target() {
    const LayerRates rates_kbit_s = get_enabled_rates();
    VideoLimits limits{get_service().route_layer_count, decode_rate_limit(peer.get_report().downlink_video_limit)};
    if (const RelayConnection* primary = attachments.get_primary()) {
      primary->get_policy().set_video_demand(sum_video_rates(rates_kbit_s));
      const std::optional<DataRate> uplink_rate = primary->get_policy().get_video_payload_rate();
      context.heartbeat.uplink_layer_count = count_fitting_layers(rates_kbit_s, uplink_rate);
      if (uplink_rate) limits.rate = std::min(limits.rate.value_or(*uplink_rate), *uplink_rate);
      limits.layer_count =
          std::min(limits.layer_count, count_carried_layers(primary->get_link()->get_priority_limit()));
    }
    return allocator_.update_target(context.now, rates_kbit_s, limits);
  }

  void update_status() {
    std::optional<StatusReason> end_reason;
    if (has_ended_ || peer.get_report().closed || (peer.has_unheard_close() && attachments.has_route_to_peer()))
      end_reason = is_replaced_ ? StatusReason::kReplaced : StatusReason::kCallEnded;
    has_status_event_ |=
        status.update_status(context.now, end_reason, std::min(context.revocation_time, peer.get_close_time()));
  }

  void update_heartbeat() {
    context.relays = attachments.list_relays();
    context.heartbeat.reason = status.get_reason();
    context.heartbeat.awaits_peer = !peer.has_received_from_peer();
    context.heartbeat.peer_rates_kbit_s = peer.get_report().rates_kbit_s;
    context.heartbeat.audio_shed = get_service().route_layer_count == 0 || selector.is_call_starved_of_cpu();
    context.heartbeat.quality = receiver.get_monitor().get_counts(context.now);
    context.heartbeat.quality.failover_count = attachments.get_failover_count();
    handled_promotion_count_ = attachments.get_promotion_count();
  }

  PeerReport build_report() const {
    std::optional<AudioLoss> audio_loss;
    if (const std::optional<AudioWindow> window = peer.find_audio_loss())
      audio_loss = {*window, selector.get_black_hole()};
    return {.relays = attachments.list_relays(),
            .delivering_ingress_relays = peer.list_delivering_ingress_relays(),
            .reception = status.get_reception(),
            .peer_silent = peer.is_peer_silent(),
            .closed = has_ended_,
            .path_too_slow = status.is_receive_path_too_slow(),
            .call_shed = get_service().is_call_shed(),
            .access_congested = interruption.has_own_access_congestion(),
            .requests_totals = receiver.get_monitor().needs_totals(),
            .move_on_trial = selector.get_fallback_relay() != kNoRelay,
            .downlink_video_limit = get_service().downlink_video_limit,
            .rates_kbit_s = get_enabled_rates(),
            .access_round_trip_time = sender.get_downlink_cost(),
            .last_sequences = sender.get_last_sequences(),
            .key_frame_counters = key_frame_counters,
            .uptime = static_cast<uint8_t>(
                std::min<int64_t>((context.now - context.start_time) / kUptimeUnit + 1, UINT8_MAX)),
            .audio_loss = audio_loss};
  }

  bool is_report_due() const {
    const Duration elapsed = context.now - last_report_time_;
    const bool has_muted =
        context.now - last_audio_time_ >= kMuteTime && last_report_time_ < last_audio_time_ + kMuteTime;
    if (elapsed < kMinReportInterval) return false;
    const Duration interval =
        router.get_probe_interval().value_or(is_audio_stopped() ? kShedReportInterval : kReportInterval);
    if (elapsed >= interval - kMaintenanceInterval) return true;
    if (is_audio_stopped() || get_service().relay_overloaded) {
      return get_service().is_call_shed() != last_report_.call_shed || attachments.list_relays() != last_report_.relays;
    }
    if (has_muted) return true;
    const auto tie_urgent_fields = [](const PeerReport& report) {
      return std::tie(report.relays, report.reception, report.peer_silent, report.call_shed, report.access_congested,
                      report.downlink_video_limit, report.key_frame_counters);
    };
    return tie_urgent_fields(build_report()) != tie_urgent_fields(last_report_);
  }

  // Returns a standby that has acknowledged the close, if the primary has not and is suspect.
  std::optional<RelayId> find_confirming_standby() const {
    const auto has_acknowledged = [this](const RelayConnection* connection) {
      return connection->get_link()->get_last_acknowledged_send_time() > close_time_;
    };
    const RelayConnection* primary = attachments.get_primary();
    if (primary != nullptr && (primary->is_healthy() || has_acknowledged(primary))) return std::nullopt;
    for (const RelayConnection* standby : standbys_at_close_) {
      if (has_acknowledged(standby)) return standby->get_contact().id;
    }
    return std::nullopt;
  }

  void send_close_messages(Instant send_time, DatagramSink& sink) {
    next_close_time_ = context.now + kReportInterval;
    if (sender.can_send()) send_report(send_time);
    // In one datagram, the Detach would come first.
    attachments.poll(sink);
    Detach detach{context.heartbeat.quality};
    if (const std::optional<TimeBounds> time = context.clock.estimate_time(close_time_))
      detach.final_location = {time->earliest, {}, sender.get_epoch()};
    detach.confirming_relay = confirming_relay_;
    detach.quality.failover_count += confirming_relay_.has_value();
    attachments.send_to_all(detach);
  }

  void send_report(Instant send_time) {
    last_report_ = build_report();
    last_report_time_ = context.now;
    MessageBuffer buffer;
    sender.send_payload(send_time, Stream::kReport, encode_message(last_report_, buffer));
  }

  Instant maintenance_time_;
  uint32_t handled_promotion_count_ = 0;
  Policer policer_;
  // Also charged for frames that are not sent. It bounds the demand that the allocator sees.
  Policer offer_policer_;
  std::optional<uint32_t> peer_epoch_;
  bool has_sent_since_poll_ = false;
  bool has_ended_ = false;
  bool is_replaced_ = false;
  Instant close_time_ = kNever;
  Instant next_close_time_ = kNever;
  Instant close_deadline_ = kDistantPast;
  // Valid until poll removes the connections.
  ConnectionList standbys_at_close_;
  std::optional<RelayId> confirming_relay_;
  VideoAllocator allocator_;
  PeerReport last_report_;
  Instant last_report_time_ = kDistantPast;
  Instant next_totals_time_ = kDistantPast;
  Instant last_audio_time_ = kDistantPast;
  // Events of one kind are merged, so they need no queue.
  bool has_status_event_ = false;
  bool has_target_event_ = false;
  unsigned key_frame_event_mask_ = 0;
};

Client::Client(const ClientConfig& config, const Ticket& ticket, Instant now, EntropySource& entropy)
    : implementation_(std::make_unique<Implementation>(config, ticket, now, entropy)) {}

Client::~Client() = default;

SendResult Client::send_frame(Instant now, Layer layer, std::span<const Bytes> payloads, Duration age) {
  implementation_->advance_time(now);
  return implementation_->send_frame(now - age, layer, payloads);
}

void Client::receive_datagram(Instant now, const NetworkPath& source, MutableBytes datagram) {
  implementation_->advance_time(now);
  if (!implementation_->attachments.receive_datagram(source, datagram)) ++implementation_->statistics.invalid_datagrams;
}

Instant Client::poll(Instant now, DatagramSink& sink) {
  implementation_->advance_time(now);
  return implementation_->poll(sink);
}

void Client::prefetch_state() const {
  prefetch_object(*implementation_);
  implementation_->attachments.prefetch_links();
}

std::optional<ReceivedPacket> Client::pop_packet(Instant now) {
  implementation_->advance_time(now);
  return implementation_->receiver.pop_packet();
}

void Client::discard_popped_packet(const ReceivedPacket& packet) {
  implementation_->receiver.discard_popped_packet(packet.send_time);
}

std::optional<ClientEvent> Client::pop_event() { return implementation_->pop_event(); }

void Client::request_key_frame(Instant now, Layer layer) {
  implementation_->advance_time(now);
  ++implementation_->key_frame_counters[to_index(layer)];
  implementation_->request_maintenance();
}

void Client::add_clock_sample(Instant start_time, const TimeBounds& utc, Instant end_time) {
  implementation_->context.clock.add_application_sample(start_time, utc, end_time);
}

void Client::set_max_local_delay(Duration delay) { implementation_->context.clock.set_max_local_delay(delay); }

void Client::set_layer_paused(Layer layer, bool paused) {
  implementation_->paused[to_index(layer)] = paused;
  implementation_->update_target();
}

void Client::close_call(Instant now, DatagramSink& sink) {
  implementation_->advance_time(now);
  implementation_->close_call(sink);
}

Instant Client::poll_close(Instant now, DatagramSink& sink) {
  implementation_->advance_time(now);
  return implementation_->poll_close(sink);
}

const Policer& Client::get_policer() const { return implementation_->get_policer(); }

void Client::set_policer(const Policer& policer) { implementation_->get_policer() = policer; }

CallStatus Client::get_status() const { return implementation_->status.get_status(); }

StatusReason Client::get_status_reason() const { return implementation_->status.get_reason(); }

SendTarget Client::get_send_target() const { return implementation_->target; }

ClientStatistics Client::get_statistics() const {
  const Implementation& client = *implementation_;
  ClientStatistics statistics = client.statistics;
  client.receiver.fill_statistics(statistics);
  statistics.failover_count = client.attachments.get_failover_count();
  if (const RelayConnection* primary = client.attachments.get_primary()) {
    const LinkStatistics link = primary->get_link()->get_statistics();
    statistics.primary_relay = primary->get_contact().id;
    statistics.uses_tls = primary->uses_tls();
    statistics.access_round_trip_time = link.round_trip_time;
    statistics.access_loss_fraction = link.loss_fraction;
  }
  statistics.clock_uncertainty = client.context.clock.get_uncertainty(client.context.now);
  return statistics;
}

}  // namespace wovenline

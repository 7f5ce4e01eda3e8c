#include "relay/caller_session.h"

#include "link/rate/access_policy.h"
#include "relay/caller_table.h"
#include "relay/connection_table.h"
#include "relay/forwarder.h"
#include "relay/relay_message_handler.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// One heartbeat interval of a primary.
constexpr Duration kPolicingMemory = 500ms;

// The caller checks the standby and moves within a few round trips.
constexpr Duration kInvitationLifetime = 900ms;

constexpr Duration kMaintenanceInterval = 1s;
// A caller that has been silent for this long has left; it dials again if it has not.
constexpr Duration kSessionTimeout = 10s;
// Longer than the interval of any heartbeats.
constexpr Duration kAttachmentTimeout = 4s;

// A closing caller notices the failure of its primary within this time.
constexpr Duration kStandbyLingerTime = 2s;
// Past this silence on a suspect link, packets go to the caller's other relays.
constexpr Duration kDeliveryTimeout = 1s;
// The caller's heartbeats keep the link alive, so the relay's own probes are a last resort.
constexpr Duration kIdleProbeInterval = 4s;
// A grant is extended to twice this time when less remains, so a live call outlasts any outage of the control nodes.
constexpr Duration kRenewalMargin = 30min;
// A caller sends about 10 control messages in its first second and 1 or 2 a second afterwards.
constexpr double kMaxControlMessagesPerSecond = 30;
// A caller sends at most one echo probe per audio interval.
constexpr double kMaxEchoesPerSecond = 50;
// The audio of about three flows, or five if some is shed already. A useless bypass of such a link harms few calls.
constexpr DataRate kMaxBypassRate = DataRate::from_kbit_s(300);
constexpr DataRate kMaxOverloadedBypassRate = DataRate::from_kbit_s(500);

// A caller corrects its estimate of an outage afterwards, and the relay's counters must not decrease.
void raise_packet_counts(ReceptionCounts& counts, const ReceptionCounts& other) {
  for (size_t index = 0; index < kLayerCount; ++index) {
    counts.expected_packets[index] = std::max(counts.expected_packets[index], other.expected_packets[index]);
    counts.on_time_packets[index] = std::max(counts.on_time_packets[index], other.on_time_packets[index]);
  }
}

LinkConfig make_link_config(const WorkerContext& worker) {
  return {LinkKind::kAccess, kIdleProbeInterval, worker.shared.config.link_tuning};
}

}  // namespace

CallerSession::CallerSession(WorkerContext& worker, const Parts& parts, const Grant& grant, GrantSeal grant_seal,
                             const SessionKeys& keys, const NetworkPath& path, Duration round_trip_time)
    : Connection(worker, parts.connections, make_link_config(worker),
                 std::make_unique<AccessPolicy>(make_link_config(worker), worker.now, worker.random()), keys, path,
                 round_trip_time),
      parts_(parts),
      grant_(grant),
      grant_seal_(grant_seal),
      participant_(parts.callers.find_or_create_participant(grant)),
      round_trip_time_(round_trip_time),
      attachment_deadline_(worker.now + kAttachmentTimeout) {
  service_.draining = worker.is_draining();
}

void CallerSession::handle_open() {
  synchronize_rates();
  if (parts_.callers.find_session(grant_.call_id, grant_.participant) == nullptr) replace_attached_session();
}

bool CallerSession::replace_attached_session() {
  if (CallerSession* attached = parts_.callers.find_session(grant_.call_id, grant_.participant)) {
    const std::partial_ordering order =
        compare_instances(instance_start_, attached->instance_start_, attached->link_.get_last_receive_time());
    if (std::is_lt(order)) {
      close_as_replaced();
      return false;
    }
    if (std::is_eq(order)) {
      recorder_ = std::move(attached->recorder_);
      earlier_downlink_bytes_ = attached->get_details().downlink_bytes;
      policed_packets_ += attached->policed_packets_;
    }
    attached->finish_recording(SessionEnd::kReplaced);
    if (std::is_gt(order)) {
      attached->close_as_replaced();
    } else if (std::is_eq(order) || instance_start_.instance_id == 0 || attached->instance_start_.instance_id == 0) {
      attached->close_connection(0s);
    } else {
      // Its next heartbeat repeats the comparison. Its caller would take a close for a failure of this relay.
      attached->is_superseded_ = true;
      attached->attachment_deadline_ = worker_.now + kAttachmentTimeout;
    }
  }
  is_superseded_ = false;
  attachment_deadline_ = kNever;
  synchronize_rates();
  parts_.callers.add_session(*this);
  return !is_closed();
}

void CallerSession::close_as_replaced() {
  awaits_final_counts_ = is_primary();
  send_message(InstanceReplaced{});
  close_connection(kControlMessageLifetime);
}

void CallerSession::handle_close() {
  parts_.callers.remove_session(*this);
  byte_meter_.add_new_bytes(link_.get_statistics(), worker_.access_bytes);
  finish_recording(SessionEnd::kLost);
}

void CallerSession::start_recording() {
  recorder_ = std::make_unique<SessionRecorder>(worker_.now, get_details());
  // The former primary may not have heard of the move, and then reports the caller as lost.
  if (heartbeat_.quality.failover_count > 0) report_counts(heartbeat_.quality);
}

void CallerSession::report_counts(const ReceptionCounts& counts) {
  worker_.shared.board.add_quality_record(
      {grant_.call_id, grant_.participant, counts, {.end = SessionEnd::kOngoing}, instance_start_.instance_id});
}

void CallerSession::finish_recording(SessionEnd end) {
  if (const auto recorder = std::move(recorder_)) {
    worker_.shared.board.add_quality_record({grant_.call_id, grant_.participant, heartbeat_.quality,
                                             recorder->take_summary(worker_.now, get_details(), end),
                                             instance_start_.instance_id});
  }
}

bool CallerSession::handle_packet_message(Bytes message) {
  HeaderCompressor::Input input = compressor_.receive_message(worker_.now, message);
  if (input.reply) send_control_message(*input.reply);
  if (input.packet) handle_packet(*input.packet);
  return !input.is_malformed;
}

bool CallerSession::send_compressed_packet(Packet& packet, const MessageOptions& options) {
  // The caller does not read this field, and each change of it would start a context.
  packet.header.delay_ahead = {};
  PacketHeaderBuffer buffer;
  parts_.connections.mark_connection(*this);
  return link_.send_message(worker_.now, compressor_.compress_header(worker_.now, packet.header, buffer), packet.body,
                            options);
}

void CallerSession::handle_packet(Packet& packet) {
  PacketHeader& header = packet.header;
  // A Detach can overtake the last audio and the last report.
  if (is_closed() && !has_detached_) return;
  // Its report could close the call. Its media would not be sent again if it proves to be the newer instance.
  if (is_superseded_ && header.stream == Stream::kReport) return;
  if (header.call_id != grant_.call_id || header.sender != grant_.participant) {
    return worker_.increment_counter(RelayCounter::kMalformedMessages);
  }
  if (header.stream == Stream::kRelay && packet.body.empty()) return echo_probe(packet);
  if (!participant_->policer.admit_packet(worker_.now, packet, grant_.rates_kbit_s)) {
    ++policed_packets_;
    if (header.stream == Stream::kAudio) audio_policing_time_ = worker_.now;

    return worker_.increment_counter(RelayCounter::kPolicedPackets);
  }
  mark_active();
  if (parts_.forwarder.drop_if_expired(header)) return announce_cpu_limit();
  const bool is_video_packet = is_video(header.stream);
  header.rank = is_video_packet ? participant_->rank.get_video_rank() : participant_->rank.get_audio_rank();
  if (!is_video_packet && !is_primary()) header.rank = get_copy_rank(header.rank);
  peer_relays_ = header.alternates;
  const PathChoice result =
      parts_.forwarder.route_from_caller(packet, !is_primary(), heartbeat_.avoided_relay.value_or(kNoRelay));
  // Audio and reports keep flowing while video is shed, so the state follows them.
  if (is_video_packet) return;
  participant_->rank.record_limit(worker_.now, result.priority_limit);
  route_limit_ = result.priority_limit;
  route_ = result.route;
  route_delay_ = result.delay;
  ServiceState service = service_;
  service.has_route = !result.route.empty();
  service.route_suspect = result.is_egress_suspect;
  const Priority limit = std::min(result.priority_limit, worker_.cpu.get_limit(grant_.call_id));
  // The caller's recovery would cross the queue of a direct route too, but may avoid one link between other regions.
  service.route_overloaded = limit < kFirstCopyRank || (result.has_long_queue && count_region_crossings() <= 1);
  service.trunk_congested = has_congested_trunk_to(route_) || has_congested_trunk_to(peer_relays_) ||
                            has_congested_trunk_to(caller_relays_) || limit < kNoPriorityLimit;
  update_service(apply_cpu_state(service));
}

size_t CallerSession::count_region_crossings() const {
  const Directory& directory = worker_.topology->get_directory();
  size_t crossing_count = 0;
  for (size_t index = 1; index < route_.size(); ++index)
    crossing_count += directory.find_region(route_[index - 1]) != directory.find_region(route_[index]);
  return crossing_count;
}

bool CallerSession::has_congested_trunk_to(std::span<const RelayId> relays) const {
  return worker_.trunk_congestion.is_congested(worker_.now, worker_.topology->get_directory(), relays);
}

uint8_t CallerSession::count_route_layers() const {
  const Priority limit = std::min(route_limit_, worker_.cpu.get_limit(grant_.call_id));
  return count_carried_layers(limit, participant_->rank.get_audio_rank(), participant_->rank.get_video_rank());
}

// A standby that does not know of the overload would follow each delayed heartbeat with a dozen probes.
bool CallerSession::has_unannounced_limit() const {
  return (!heartbeat_.background && service_.relay_overloaded != worker_.cpu.is_overloaded(worker_.now)) ||
         (is_primary() && count_route_layers() != service_.route_layer_count);
}

ServiceState CallerSession::apply_cpu_state(ServiceState service) const {
  service.route_layer_count = count_route_layers();
  service.relay_overloaded = worker_.cpu.is_overloaded(worker_.now);
  return service;
}

void CallerSession::echo_probe(const Packet& packet) {
  if (!participant_->echo_bucket.take_tokens(worker_.now, 1, kMaxEchoesPerSecond)) {
    return worker_.increment_counter(RelayCounter::kPolicedPackets);
  }
  send_packet(packet, {.latest_departure = worker_.now + kControlMessageLifetime});
}

bool CallerSession::deliver_packet(Packet& packet) {
  prefetch_state();
  if (link_.is_suspect() && worker_.now - link_.get_last_receive_time() > kDeliveryTimeout) return false;
  if (heartbeat_.background && has_congested_trunk_to(caller_relays_)) {
    // This path may cross the congested link, and bypasses its shedding.
    worker_.increment_counter(RelayCounter::kShedPackets);
    return true;
  }
  PacketHeader& header = packet.header;
  if (header.stream == Stream::kAudio && !recent_audio_.record_packet(worker_.now, header)) return true;
  // By this session's rank, so that both directions of a call are shed together.
  const Priority priority = is_video(header.stream) ? header.get_priority() : participant_->rank.get_audio_rank();
  if (header.stream != Stream::kReport && !worker_.cpu.admit_packet(priority, grant_.call_id)) {
    WOVENLINE_ASSERT(
        is_video(header.stream) || !is_primary() || (service_.relay_overloaded && service_.route_layer_count == 0),
        "a caller whose audio is shed for CPU has been told");
    worker_.increment_counter(RelayCounter::kShedPackets);
    return true;
  }
  // The downlink's delay and the width of the caller's clock bound add up to one round trip.
  header.delay_ahead = std::max(round_trip_time_ - heartbeat_.clock_savings, 0us) + kClockErrorAllowance;
  // Whichever of a packet and its duplicate arrives first is the only one on this link, and needs its repair.
  header.is_duplicate = false;
  header.rank = 0;
  header.alternates = {};
  if (std::optional<MessageOptions> options = parts_.forwarder.get_message_options(header)) {
    options->hops_ahead = 0;
    options->is_frame_part = is_video(header.stream);
    options->deferrable = header.stream == Stream::kReport || may_defer_media(header, *options);
    worker_.increment_counter(send_compressed_packet(packet, *options) ? RelayCounter::kEgressPackets
                                                                       : RelayCounter::kShedPackets);
  }
  // Between its updates the policy is out of the cache, and its rate does not change.
  if (!is_video(header.stream) && link_.take_policy_update()) {
    round_trip_time_ = get_policy().get_base_round_trip_time();
    ServiceState service = service_;
    service.downlink_video_limit = encode_rate_limit(get_policy().get_video_payload_rate());
    update_service(service);
  }
  return true;
}

// The wait must leave time for two retransmissions.
bool CallerSession::may_defer_media(const PacketHeader& header, const MessageOptions& options) const {
  const bool saves_needed_cpu = is_video(header.stream)
                                    ? worker_.cpu.get_load() > worker_.shared.config.link_tuning.video_deferral_cpu_load
                                    : service_.relay_overloaded && header.starts_audio_pair();
  return saves_needed_cpu && options.latest_departure - worker_.now > 3 * round_trip_time_ + kDeferralLimit;
}

bool CallerSession::handle_control_message(Bytes message) {
  const std::optional<UplinkMessage> request = decode_message<UplinkMessage>(message);
  if (!request) return false;
  if (const auto* detach = std::get_if<Detach>(&*request); detach && std::exchange(awaits_final_counts_, false))
    report_counts(detach->quality);
  if (is_superseded_ && !std::holds_alternative<CallerHeartbeat>(*request)) {
    if (std::holds_alternative<Detach>(*request)) close_connection(0s);
    return true;
  }
  const bool is_accepted = !is_closed() || (may_confirm_close_ && std::holds_alternative<Detach>(*request));
  if (is_accepted && participant_->control_message_bucket.take_tokens(worker_.now, 1, kMaxControlMessagesPerSecond)) {
    std::visit([this](const auto& alternative) { handle_request(alternative); }, *request);
  }
  return true;
}

void CallerSession::handle_request(const CallerHeartbeat& heartbeat) {
  if (heartbeat.sequence <= heartbeat_.sequence) return;
  if (heartbeat.introduction) {
    instance_start_.record_instance(worker_.now, heartbeat.introduction->instance);
    caller_relays_ = heartbeat.introduction->relays;
  }
  if (attachment_deadline_ != kNever && !replace_attached_session()) return;
  if (!has_detached_ && !heartbeat.is_closed)
    parts_.relay_messages.withdraw_stale_close(grant_.call_id, grant_.participant, instance_start_.instance_id);
  if (heartbeat.primary) {
    mark_active();
    if (!is_primary())
      start_counting(heartbeat.introduction ? heartbeat.introduction->counted_quality : heartbeat.quality);
    count_quality(heartbeat.quality);
  }
  heartbeat_ = heartbeat;
  if (is_primary() && !recorder_) start_recording();
  is_primary() ? recorder_->record_state(worker_.now, get_details()) : finish_recording(SessionEnd::kMoved);
  link_.set_background(heartbeat.background);
  AccessPolicy& policy = get_policy();
  policy.set_role(heartbeat.primary ? AccessRole::kPrimary : AccessRole::kStandby);
  policy.set_video_demand(sum_video_rates(heartbeat.peer_rates_kbit_s));
  if (heartbeat.primary && heartbeat.downlink_kbit_s != 0) {
    policy.adopt_capacity(worker_.now, DataRate::from_kbit_s(heartbeat.downlink_kbit_s));
    service_.downlink_video_limit = encode_rate_limit(policy.get_video_payload_rate());
  }
  // A standby does not see the shedding itself, and must not promote the flow meanwhile.
  if (!is_primary() && heartbeat.audio_shed) {
    participant_->rank.record_shedding(worker_.now);
    if (!is_invited() && worker_.cpu.try_invite_caller(worker_.now)) invitation_time_ = worker_.now;
  }
  // No packets renew a standby's state, and its caller waits for a route to return to it.
  const Route start{worker_.shared.config.self.id};
  service_.has_route =
      service_.has_route || std::any_of(peer_relays_.begin(), peer_relays_.end(), [&](RelayId relay) {
        return relay == start.front() || worker_.paths.find_detour(worker_.now, start, relay, kNoRelay);
      });
  service_ = apply_cpu_state(service_);
  send_state(heartbeat.sequence);
  if (heartbeat.grant_version) compare_grant(*heartbeat.grant_version);
}

void CallerSession::handle_request(const GrantUpdate& update) {
  const std::optional<Grant> grant = open_grant(update.sealed_grant, worker_.keys);
  if (grant && grant->call_id == grant_.call_id && grant->participant == grant_.participant &&
      grant->revision >= grant_.revision) {
    grant_ = *grant;
    grant_seal_ = GrantSeal(update.sealed_grant);
    synchronize_rates();
  }
}

void CallerSession::handle_request(const RelayListRequest& request) {
  send_message(RelayList{worker_.topology->list_attachment_candidates(
      request.region, combine_hashes(grant_.call_id, grant_.participant), kMaxListedRelays)});
  RelayList peer_list;
  for (const RelayId relay : request.peer_relays) {
    if (const RelayContact* contact = worker_.topology->find_contact(relay)) peer_list.relays.push_back(*contact);
  }
  if (!peer_list.relays.empty()) send_message(peer_list);
}

void CallerSession::handle_request(const CallerLocation& location) {
  if (!worker_.cpu.recovery.try_spend(worker_.now, CpuWork::kRendezvous)) return;
  LocationRequest request{location};
  if (location.closed_epoch && location.relays.empty() && instance_start_.instance_id != 0)
    request.closed_instance_id = instance_start_.instance_id;
  parts_.relay_messages.publish_location(grant_.call_id, grant_.participant, request);
}

void CallerSession::handle_request(const Detach& detach) {
  if (is_primary()) count_quality(detach.quality);
  heartbeat_.quality = detach.quality;
  const bool replaces_primary = detach.confirming_relay == worker_.shared.config.self.id;
  if (replaces_primary && !recorder_) recorder_ = std::make_unique<SessionRecorder>(worker_.now, get_details());
  finish_recording(SessionEnd::kClosed);
  // A standby publishes it too, because the primary may have just failed.
  if (!std::exchange(has_detached_, true) && detach.final_location) handle_request(*detach.final_location);
  if (!detach.final_location) return close_connection(0s);
  may_confirm_close_ = !is_primary() && !replaces_primary;
  if (may_confirm_close_) return close_connection(kStandbyLingerTime);
  send_message(CallEnded{});
  close_connection(kDeliveryDeadline);
}

void CallerSession::mark_active() {
  if (!is_active()) worker_.shared.board.add_new_call(make_active_call(grant_));
  last_active_time_ = worker_.now;
}

bool CallerSession::is_invited() const { return worker_.now - invitation_time_ < kInvitationLifetime; }

bool CallerSession::is_active() const { return worker_.now - last_active_time_ < kSessionTimeout; }

bool CallerSession::is_silent() const { return worker_.now - link_.get_last_receive_time() > kSilentCallerTime; }

void CallerSession::start_counting(const ReceptionCounts& counted_quality) {
  const uint32_t instance_id = instance_start_.instance_id;
  if (std::exchange(participant_->counted_instance_id, instance_id) != instance_id || instance_id == 0)
    participant_->counted_quality = {};
  raise_packet_counts(participant_->counted_quality, counted_quality);
}

void CallerSession::count_quality(const ReceptionCounts& quality) {
  const ReceptionCounts previous = participant_->counted_quality;
  raise_packet_counts(participant_->counted_quality, quality);
  parts_.callers.add_received_packets(previous, participant_->counted_quality);
}

Instant CallerSession::run_maintenance() {
  if (worker_.now - link_.get_last_receive_time() > kSessionTimeout || worker_.now > attachment_deadline_) {
    close_connection(0s);
    return kNever;
  }
  // Ranks that changed one by one would move calls across the CPU limit.
  if (!worker_.cpu.has_audio_shortage()) participant_->rank.update_rank(worker_.now);
  round_trip_time_ = get_policy().get_base_round_trip_time();
  byte_meter_.add_new_bytes(link_.get_statistics(), worker_.access_bytes);
  if (is_primary() && worker_.clock) {
    const MeshTime mesh_time = worker_.clock->get_ticket_time(worker_.now);
    if (grant_.expiry_time < mesh_time + kRenewalMargin || grant_seal_.key_id != worker_.keys.get_active_key().id) {
      grant_.expiry_time = std::max(grant_.expiry_time, mesh_time + 2 * kRenewalMargin);
      send_grant();
    }
  }
  return worker_.align_timeout(worker_.now + kMaintenanceInterval);
}

void CallerSession::apply_rate_update(const RateUpdate& update) {
  apply_rates(update.revision, update.rates_kbit_s[grant_.participant]);
  synchronize_rates();
}

void CallerSession::synchronize_rates() {
  apply_rates(participant_->revision, participant_->rates_kbit_s);
  participant_->revision = grant_.revision;
  participant_->rates_kbit_s = grant_.rates_kbit_s;
}

void CallerSession::apply_rates(uint16_t revision, const LayerRates& rates_kbit_s) {
  if (revision <= grant_.revision) return;
  grant_.revision = revision;
  grant_.rates_kbit_s = rates_kbit_s;
  send_grant();
}

void CallerSession::announce_drain() {
  ServiceState service = service_;
  service.draining = true;
  update_service(service);
}

void CallerSession::end_call() {
  send_message(CallEnded{});
  // A session that is silent when its call is deleted had ended before.
  finish_recording(is_silent() ? SessionEnd::kLost : SessionEnd::kClosed);
  close_connection(kControlMessageLifetime);
}

// Within a revision, only the primary decides the key and the expiry time, so relays with different keys do not
// compete.
void CallerSession::compare_grant(const GrantVersion& caller_version) {
  if (caller_version.revision != grant_.revision || (is_primary() && caller_version.hash != grant_seal_.hash))
    send_grant();
}

void CallerSession::send_grant() {
  const ByteVector sealed_grant = seal_grant(grant_, worker_.keys.get_active_key());
  grant_seal_ = GrantSeal(sealed_grant);
  send_message(GrantUpdate{grant_.revision, grant_.rates_kbit_s, sealed_grant});
}

void CallerSession::update_service(const ServiceState& service) {
  const bool allows_bypass =
      route_.size() > 1 &&
      worker_.trunk_congestion.has_bottleneck_below(
          worker_.now, route_[1], route_limit_ < kFirstCopyRank ? kMaxOverloadedBypassRate : kMaxBypassRate);
  if (std::exchange(allows_bypass_, allows_bypass) == allows_bypass && service == service_) return;
  service_ = service;
  send_state(0);
}

void CallerSession::send_state(uint32_t heartbeat_sequence) {
  has_announced_overload_ = service_.relay_overloaded;
  const double loss_fraction = link_.get_statistics().recent_loss_fraction;
  RelayNotice state{
      .sequence = ++state_sequence_,
      .service = service_,
      .route_delay = route_delay_,
      .route_length = static_cast<uint8_t>(route_.size()),
      .downlink_kbit_s = static_cast<uint32_t>(get_policy().get_capacity().value_or(DataRate()).to_kbit_s()),
      .downlink_loss_percent = static_cast<uint8_t>(100 * loss_fraction),
      .allows_bypass = allows_bypass_,
      .has_policed_audio = worker_.now - audio_policing_time_ < kPolicingMemory,
      .invites_caller = is_invited(),
      .routes_to_standby = !route_.empty() && !peer_relays_.empty() && route_.back() != peer_relays_.front(),
      .orders_instances = true};
  const Directory& directory = worker_.topology->get_directory();
  state.is_peer_region_unreachable =
      state.routes_to_standby && directory.find_region(route_.back()) != directory.find_region(peer_relays_.front());
  if (worker_.clock) {
    const TimeBounds bounds = worker_.clock->get_bounds(worker_.now);
    state.heartbeat_sequence = heartbeat_sequence;
    state.earliest_time = bounds.earliest;
    state.latest_time = bounds.latest;
    state.is_time_proven = worker_.clock->is_proven;
    state.is_time_stepping = worker_.clock->is_stepping;
  }
  send_message(state);
}

void CallerSession::send_message(const DownlinkMessage& message) {
  MessageBuffer buffer;
  send_control_message(encode_message(message, buffer));
}

CallerDetails CallerSession::get_details() const {
  const LinkStatistics statistics = link_.get_statistics();
  return {
      .participant = grant_.participant,
      .primary = is_primary(),
      .degraded = is_degraded(),
      .reason = heartbeat_.reason,
      .route = route_,
      .route_delay = route_delay_,
      .rates_kbit_s = grant_.rates_kbit_s,
      .uplink_layer_count = heartbeat_.uplink_layer_count,
      .route_layer_count = service_.route_layer_count,
      .downlink_layer_count = count_fitting_layers(heartbeat_.peer_rates_kbit_s, get_policy().get_video_payload_rate()),
      .policed_packets = policed_packets_,
      .downlink_bytes = statistics.sent_bytes,
      .access_round_trip_time = statistics.round_trip_time,
      .downlink_loss_fraction = statistics.loss_fraction,
      .quality = heartbeat_.quality,
      .silence_duration = worker_.now - link_.get_last_receive_time()};
}

}  // namespace wovenline

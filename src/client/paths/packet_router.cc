#include "client/paths/packet_router.h"

namespace wovenline {
namespace {

// Spreads the return of a restarted relay's callers.
constexpr Duration kMinReturnDelay = 1s;
constexpr Duration kMaxReturnDelay = 5s;
// The mesh's own probes have found a black hole after this long.
constexpr Duration kAvoidanceTime = 1500ms;
// What a replay takes longer than the originals on narrow links: the transmission of its larger datagrams on both
// callers' links, and the detour to a standby.
constexpr Duration kNarrowReplayDelay = 65ms;

}  // namespace

PacketRouter::PacketRouter(CallContext& context, AttachmentSet& attachments, const PeerTracker& peer)
    : context_(context),
      attachments_(attachments),
      peer_(peer),
      table_(context.random.draw_duration(kMinReturnDelay, kMaxReturnDelay)) {}

bool PacketRouter::send_packet(const Packet& packet, const MessageOptions& options) {
  const SendPlan& plan = table_.get_send_plan();
  const CandidatePair selected{attachments_.get_primary()->get_path().id, plan.selected.egress};
  if (is_video(packet.header.stream) || packet.header.stream == Stream::kData || selected != plan.selected)
    return send_on_pair(selected, packet, options, false);
  if (packet.header.stream != Stream::kAudio) return send_by_plan(packet, options);
  history_.add_packet(context_.now, packet, options);
  const bool is_sent = send_by_plan(packet, options);
  // The application is told that the packet was dropped, so no replay may deliver it.
  if (!is_sent) history_.remove_packet(packet.header.sequence);
  return is_sent;
}

bool PacketRouter::send_by_plan(const Packet& packet, const MessageOptions& options) {
  const SendPlan& plan = table_.get_send_plan();
  const bool is_audio = packet.header.stream == Stream::kAudio;
  // An ingress would police a second audio packet, so it makes the duplicate itself.
  if (is_audio && plan.duplicate && plan.duplicate->path_id == plan.original.path_id)
    return send_on_pair(plan.original, packet, options, false, plan.duplicate->egress);
  bool is_sent = send_on_pair(plan.original, packet, options, false);
  Packet duplicate = packet;
  duplicate.header.is_duplicate = plan.original == plan.selected;
  if (plan.duplicate) {
    MessageOptions duplicate_options = options;
    // While the original arrives, duplicates can share their datagrams.
    duplicate_options.deferrable |= !conditions_.is_degraded && !was_in_doubt_;
    is_sent = send_on_pair(*plan.duplicate, duplicate, duplicate_options, !plan.is_duplicate_exempt) || is_sent;
  }
  if (!is_audio) {
    for (const CandidatePair& pair : table_.poll_probes(context_.now)) send_on_pair(pair, duplicate, options, true);
  }
  return is_sent;
}

bool PacketRouter::send_on_pair(const CandidatePair& pair, Packet packet, const MessageOptions& options,
                                bool is_charged, RelayId second_egress) {
  // The plan is not updated after a close, which can still remove paths.
  const RelayConnection* found = attachments_.find_connection(pair.path_id);
  if (found == nullptr || found->get_link() == nullptr) return false;
  const RelayConnection& connection = *found;
  if (is_charged && !attachments_.charge_recovery(connection, packet.body.size())) return false;
  PacketHeader& header = packet.header;
  // The peer has reported the delay of the link on which it receives now.
  if (pair.egress != table_.get_send_plan().selected.egress) header.delay_ahead = {};
  header.alternates = {pair.egress};
  header.has_duplicate = second_egress != kNoRelay;
  if (header.has_duplicate) header.alternates.push_back(second_egress);
  if (header.stream == Stream::kAudio) {
    for (const RelayId egress : header.alternates) {
      // A replay that arrives late is no evidence against its route.
      if (history_.is_current(context_.now, header.sequence))
        table_.record_sent_audio(context_.now, connection.get_path().relay, egress, header.sequence,
                                 header.is_duplicate || egress != pair.egress);
      history_.record_send(header.sequence, {pair.path_id, egress});
    }
  }
  for (const RelayId relay : peer_.get_relays()) {
    if (!header.alternates.contains(relay) && relay != context_.heartbeat.avoided_relay)
      header.alternates.push_back(relay);
  }
  return connection.send_packet(packet, options);
}

void PacketRouter::record_report() {
  const PeerReport& report = peer_.get_report();
  table_.record_receiver_report(context_.now, report.receipts);
  if (report.black_hole != kNoRelay) avoid_relay(report.black_hole);
}

void PacketRouter::run_maintenance() {
  if (context_.now >= avoidance_end_time_) {
    context_.heartbeat.avoided_relay.reset();
    has_found_black_hole_ = false;
  }
  recovery_.run_maintenance();
  context_.is_interrupted = recovery_.is_interrupted();
  if (peer_.is_peer_silent()) table_.record_receiver_report(context_.now, {});
  for (const AccessPath* path : attachments_.list_paths()) {
    if (table_.is_path_in_use(path->id)) attachments_.find_connection(path->id)->needed_time = context_.now;
  }
  DialDemand demand = recovery_.get_dial_demand();
  demand.needs_alternatives = table_.needs_alternatives();
  demand.needs_port = table_.needs_port();
  demand.last_lossy_port_id = table_.get_last_lossy_port_id();
  attachments_.update_connections(demand);
  conditions_ = recovery_.get_conditions();
  update_plan();
  if (const RelayConnection* primary = attachments_.get_primary()) {
    const bool has_other_region = std::ranges::any_of(attachments_.list_paths(), [&](const AccessPath* path) {
      return path->is_valid() && !path->cost.is_closing && path->region != primary->get_path().region;
    });
    video_breaker_.update_state(context_.now, primary->get_path(), conditions_.is_degraded, has_other_region);
  }
  context_.is_video_suspended = video_breaker_.is_video_suspended(context_.now);
  check_forwarding();
}

Instant PacketRouter::poll() {
  if (attachments_.empty()) return kNever;
  const AccessPath& selected = attachments_.get_selected()->get_path();
  const bool is_in_doubt = selected.doubt_time != kNever || selected.is_silent;
  if (!std::exchange(was_in_doubt_, is_in_doubt) && !is_in_doubt) return kNever;
  // The probes leave before a replay fills the link.
  if (is_in_doubt && probe_standbys()) return context_.now;
  const PathId down_path_id = selected.has_link() && selected.is_down(context_.now) ? selected.id : 0;
  if (down_path_id != down_path_id_) {
    if (down_path_id_ == selected.id && !selected.is_remote) recovery_.record_stall();
    down_path_id_ = down_path_id;
    run_maintenance();
    return context_.now;
  }
  return update_plan() ? context_.now : table_.get_next_timeout();
}

bool PacketRouter::update_plan() {
  table_.update_plan(context_.now, attachments_.list_paths(), peer_.get_relays(), peer_.list_receipts(), conditions_);
  const SendPlan& plan = table_.get_send_plan();
  const PathId duplicate_path_id = plan.original != plan.selected ? plan.original.path_id : 0;
  bool has_sent = attachments_.assign_roles(plan.selected.path_id,
                                            {duplicate_path_id, plan.duplicate.value_or(CandidatePair{}).path_id},
                                            peer_.get_report().egresses);
  if (plan.replay_start_time == kNever) return has_sent;
  const AudioWindow* loss = peer_.get_reported_loss();
  // On a narrow link, packets that turn out late would delay the others.
  const Instant departure_time = context_.now + (conditions_.is_narrow ? kNarrowReplayDelay : 0ms);
  for (const CandidatePair& pair : {plan.original, plan.duplicate.value_or(plan.original)}) {
    if (!attachments_.find_connection(pair.path_id)->get_path().has_link()) continue;
    history_.visit_unsent_packets(
        departure_time, plan.replay_start_time, pair, [&](Packet packet, const MessageOptions& options) {
          packet.header.is_duplicate = pair != plan.original && plan.original == plan.selected;
          if (loss == nullptr || loss->is_missing(packet.header.sequence))
            has_sent |= send_on_pair(pair, packet, options, pair != plan.original);
        });
  }
  return has_sent;
}

// The answers tell a failure of the relay from one of the caller's own link.
bool PacketRouter::probe_standbys() {
  const AccessPath& selected = attachments_.get_selected()->get_path();
  if (selected.is_black_hole) {
    has_found_black_hole_ = true;
    avoid_relay(selected.relay);
  }
  if (context_.now < next_link_probe_time_ || !selected.has_link()) return false;
  next_link_probe_time_ =
      context_.now +
      std::max(context_.now - selected.acknowledged_time - selected.get_round_trip_time(), 2 * kMaxJitter) / 2;
  for (RelayConnection* standby : attachments_.list_standbys()) {
    selected.is_black_hole ? standby->check_forwarding(context_.now - selected.doubt_time) : standby->send_probe();
  }
  return true;
}

void PacketRouter::check_forwarding() {
  RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || primary->get_path().is_overloaded) return;
  const bool expects_audio = peer_.was_peer_sending_audio() && peer_.get_silence_duration() < 2 * kReportInterval &&
                             primary == attachments_.get_receiving() &&
                             recovery_.get_access_state() != AccessState::kCongested &&
                             peer_.get_report().access_state != AccessState::kCongested;
  primary->check_forwarding(kMaxJitter + (expects_audio ? 0ms : kReportInterval));
  if (conditions_.scope != RecoveryScope::kFull) return;
  for (RelayConnection* standby : attachments_.list_standbys()) standby->check_forwarding(kDeliveryDeadline);
}

void PacketRouter::avoid_relay(RelayId relay) {
  avoidance_end_time_ = context_.now + kAvoidanceTime;
  if (std::exchange(context_.heartbeat.avoided_relay, relay) != relay && attachments_.get_primary() != nullptr)
    attachments_.get_primary()->send_heartbeat();
}

bool PacketRouter::sends_audio_over_tls() const {
  const RelayConnection* connection = attachments_.find_connection(table_.get_send_plan().original.path_id);
  return connection != nullptr && connection->uses_tls();
}

void PacketRouter::fill_report(PeerReport& report) const {
  report.relays = attachments_.list_relays();
  report.receipts = peer_.list_receipts();
  report.audio_loss = peer_.find_audio_loss();
  // The peer's recovery would only add to a bottleneck that sheds this caller's audio.
  const bool is_shed = attachments_.get_primary() != nullptr &&
                       attachments_.get_primary()->get_state().service.route_layer_count == 0 &&
                       !conditions_.is_route_narrow;
  report.access_state = is_shed ? AccessState::kCongested : recovery_.get_access_state();
  // If this report arrives although no relay is heard, the downlink has stalled, and no move of the peer would help.
  if (report.access_state == AccessState::kClear &&
      std::ranges::none_of(attachments_.list_paths(), &AccessPath::is_valid))
    report.access_state = AccessState::kUncertain;
  const SendPlan& plan = table_.get_send_plan();
  report.egresses = {plan.selected.egress};
  if (plan.second_egress != kNoRelay && plan.second_egress != plan.selected.egress)
    report.egresses.push_back(plan.second_egress);
  report.is_route_narrow =
      attachments_.get_primary() != nullptr && attachments_.get_primary()->get_state().allows_bypass;
  if (has_found_black_hole_) report.black_hole = context_.heartbeat.avoided_relay.value_or(kNoRelay);
}

}  // namespace wovenline

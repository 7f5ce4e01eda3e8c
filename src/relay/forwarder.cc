#include "relay/forwarder.h"

#include "relay/worker.h"

namespace wovenline {
namespace {

// The delay ahead is an estimate, so a packet is dropped only when it is later than this.
constexpr Duration kExpiryTolerance = 25ms;
// A packet within that tolerance may still wait this long for its one transmission.
constexpr Duration kMinQueueTime = 5ms;
// Until a relay has mesh time, it gives each transit packet this long for repair.
constexpr Duration kDefaultRepairTime = 100ms;
// Audio also stays on a suspect hop for this long, so that a false alarm costs nothing.
constexpr Duration kSuspectCopyTime = 400ms;
// A second route leaves this much time for jitter and the error of its estimate.
constexpr Duration kProtectionMargin = 40ms;
// Three audio packets, half of what takes a 5 s window under 98%.
constexpr Duration kToleratedOutage = 60ms;

AttachmentList remove_relay(const AttachmentList& relays, RelayId removed) {
  AttachmentList remaining;
  std::remove_copy(relays.begin(), relays.end(), std::back_inserter(remaining), removed);
  return remaining;
}

bool is_nearly_full(const PathChoice& path) { return path.priority_limit < make_priority(Layer::kVideo1, 0); }

}  // namespace

IngressResult Forwarder::route_from_caller(Packet& packet, bool is_from_standby, RelayId avoided_relay) {
  PacketHeader& header = packet.header;
  const RelayId self = worker_.shared.config.self.id;
  const AttachmentList targets = header.alternates;
  const bool is_video_packet = is_video(header.stream);
  last_media_time_ = worker_.now;
  worker_.increment_counter(RelayCounter::kIngressPackets);
  for (RelayId egress : targets) {
    header.alternates = remove_relay(header.alternates, egress);
    PathChoice path{.route = {self}};
    if (egress != self) {
      const PathChoice* choice = worker_.paths.select_path(worker_.now, egress, header.call_id + header.sender,
                                                           header.get_priority(), packet.body.size());
      if (choice == nullptr && egress == targets.front() && !is_video_packet) worker_.request_path(egress);
      if (choice == nullptr) continue;
      path = *choice;
      // The path's own probes need 350 ms longer to notice that relay.
      if (avoided_relay != egress && path.route.contains(avoided_relay)) {
        if (const auto detour = worker_.paths.find_detour(worker_.now, {self}, egress, avoided_relay, header.call_id)) {
          path.route = detour->route;
          path.delay = detour->delay;
        }
      }
    }
    const IngressResult result{path.route, path.delay, std::min(path.priority_limit, worker_.cpu_limit.get_limit()),
                               path.is_egress_suspect};

    const bool is_needless_copy = is_from_standby && header.stream == Stream::kAudio && is_nearly_full(path);
    // A trunk sheds original audio itself, and so knows how much of it waits to return.
    const Priority limit = std::min(std::max(path.priority_limit, kOriginalAudioLimit), worker_.cpu_limit.get_limit());
    if (header.get_priority() >= limit || is_needless_copy) {
      worker_.increment_counter(RelayCounter::kShedPackets);
      return result;
    }
    if (is_video_packet) header.alternates.truncate(1);
    header.hop_index = 0;
    if (!is_video_packet && header.get_priority() < path.priority_limit) {
      if (divert_on_full_path(packet, path.route)) return result;
      send_audio_copies(packet, path, is_from_standby);
    }
    header.route = path.route;
    header.delay_ahead += path.delay;
    forward_packet(packet);
    return result;
  }
  worker_.increment_counter(RelayCounter::kUnroutablePackets);
  return {};
}

// A full path has no room for copies to the standbys of a suspect egress, so the packet itself goes to one.
bool Forwarder::divert_on_full_path(Packet& packet, const Route& route) {
  const RelayId egress = route.back();
  if (!worker_.trunks.has_failed_recently(egress) || !worker_.topology->crosses_full_region_pair(route)) return false;
  packet.header.route = {route.front()};
  return worker_.detours.divert_to_standby(packet, egress, worker_.trunks.get_neighbour(egress).failure_time);
}

// The packet has no route yet, and its alternates follow the egress of path.
void Forwarder::send_audio_copies(const Packet& packet, const PathChoice& path, bool is_from_standby) {
  const PacketHeader& header = packet.header;
  Packet copy = packet;
  copy.header.rank = get_copy_rank(header.rank);
  const RelayId standby = header.alternates.empty() ? kNoRelay : header.alternates.front();
  const RelayId egress = path.route.back();
  // On a nearly full path, lost probes mean congestion, which copies would add to.
  Instant failure_time = path.is_egress_suspect && !is_nearly_full(path) ? path.failure_time : kDistantPast;
  if (worker_.trunks.has_failed_recently(egress)) {
    failure_time = std::max(failure_time, worker_.trunks.get_neighbour(egress).failure_time);
  }
  copy.header.route = {path.route.front()};
  for (RelayId alternate : header.alternates) {
    // A caller sends through a standby when its primary has failed, and the receiver's may have failed with it.
    if (is_from_standby && alternate == standby) {
      worker_.detours.copy_to_standby(copy, alternate, egress, kNever);
    } else if (failure_time != kDistantPast) {
      worker_.detours.copy_to_standby(copy, alternate, egress, failure_time);
    }
  }
  std::optional<Detour> second_path;
  if (!path.audio_copy_route.empty()) {
    second_path = {path.audio_copy_route, path.audio_copy_delay};
  } else if (standby != kNoRelay && !is_from_standby && needs_protection(header, path)) {
    second_path = worker_.paths.find_protection_route(worker_.now, path.route, standby,
                                                      get_time_left(header) - kProtectionMargin);
  }
  if (!second_path) return;
  copy.header.route = second_path->route;
  copy.header.delay_ahead += second_path->delay;
  forward_packet(copy);
}

bool Forwarder::needs_protection(const PacketHeader& header, const PathChoice& path) const {
  if (header.stream != Stream::kAudio || path.priority_limit < kNoPriorityLimit) return false;
  return path.failover_time > get_time_left(header) - path.delay + kToleratedOutage;
}

void Forwarder::route_from_trunk(Packet& packet) {
  const PacketHeader& header = packet.header;
  if (header.stream != Stream::kRelay) {
    last_media_time_ = worker_.now;
    if (header.get_priority() >= worker_.cpu_limit.get_limit()) {
      return worker_.increment_counter(RelayCounter::kShedPackets);
    }
    if (header.hop_index + 1U < header.route.size()) worker_.increment_counter(RelayCounter::kTransitPackets);
  }
  forward_packet(packet);
}

void Forwarder::forward_packet(Packet& packet) {
  const PacketHeader& header = packet.header;
  if (header.hop_index + 1U == header.route.size()) return deliver_packet(packet);
  const RelayId next_hop = header.route[header.hop_index + 1];
  const NeighbourView neighbour = worker_.trunks.get_neighbour(next_hop);
  TrunkConnection* lane = nullptr;
  if (neighbour.lane_count != 0) {
    const uint8_t lane_index = get_steering_byte(header.call_id) % neighbour.lane_count;
    const size_t owner_index = worker_.shared.get_lane_worker(next_hop, lane_index);
    if (owner_index != worker_.index) return worker_.hand_off_packet(owner_index, packet);
    lane = worker_.trunks.find_lane({next_hop, lane_index});
  }
  const bool is_lane_usable = lane != nullptr && !lane->get_link().is_suspect();
  MessageBuffer probe_buffer;
  if (header.stream == Stream::kRelay &&
      !worker_.relay_messages.pass_probe(packet, is_lane_usable ? &lane->get_link() : nullptr, probe_buffer)) {
    return;
  }
  if (is_lane_usable && lane->is_overloaded()) worker_.detours.copy_around_bottleneck(packet);
  if (is_lane_usable) return send_on_lane(*lane, packet, neighbour.delay);
  const bool stays_on_lane = lane != nullptr && !is_video(header.stream) &&
                             lane->get_suspect_duration() < kSuspectCopyTime &&
                             !worker_.detours.is_next_hop_full(header);
  const bool is_detoured =
      worker_.detours.send_around_hop(packet, lane != nullptr ? &lane->get_link() : nullptr, !stays_on_lane);
  if (stays_on_lane || (lane != nullptr && !is_detoured)) {
    send_on_lane(*lane, packet, neighbour.delay);
  } else if (!is_detoured) {
    worker_.increment_counter(RelayCounter::kUnroutablePackets);
  }
}

void Forwarder::send_on_lane(TrunkConnection& lane, Packet& packet, Duration hop_delay) {
  const std::optional<MessageOptions> options = get_message_options(packet.header);
  if (!options) return;
  ++packet.header.hop_index;
  packet.header.delay_ahead -= hop_delay;
  lane.send_routed_packet(packet, *options);
}

void Forwarder::deliver_packet(Packet& packet) {
  PacketHeader& header = packet.header;
  const size_t owner_index = worker_.shared.get_steered_worker(get_steering_byte(header.call_id));
  if (owner_index != worker_.index) return worker_.hand_off_packet(owner_index, packet);
  if (header.stream == Stream::kRelay) return worker_.relay_messages.receive_packet(packet);
  CallerSession* session = worker_.callers.find_session(header.call_id, header.sender ^ 1);
  if (session != nullptr && session->deliver_packet(packet)) return;
  // The receiver has left this relay, or this relay has restarted.
  for (RelayId alternate : AttachmentList(header.alternates)) {
    header.alternates = remove_relay(header.alternates, alternate);
    if (!header.route.contains(alternate) && worker_.detours.send_to_relay(packet, alternate, kNoRelay)) return;
  }
  worker_.increment_counter(RelayCounter::kUndeliverablePackets);
}

Duration Forwarder::get_time_left(const PacketHeader& header) const {
  if (!worker_.clock) return kDefaultRepairTime;
  const MeshTime mesh_time = worker_.clock->get_estimate(worker_.now);
  // A send time in the future must not buy a packet more repair.
  const Duration age = std::max(mesh_time - expand_send_time(header.send_time_ms, mesh_time), Duration{});
  return kDeliveryDeadline - age - header.delay_ahead;
}

std::optional<MessageOptions> Forwarder::get_message_options(const PacketHeader& header) {
  const Instant now = worker_.now;
  MessageOptions options{.latest_departure = now + kDeliveryDeadline};
  if (header.stream == Stream::kRelay) return options;
  options.priority = header.get_priority();
  options.hops_ahead = header.route.size() - header.hop_index - 1;
  const Duration time_left = get_time_left(header);
  // A late report tells its receiver that the path is too slow.
  if (time_left < -kExpiryTolerance && header.stream != Stream::kReport) {
    worker_.increment_counter(RelayCounter::kExpiredPackets);
    return std::nullopt;
  }
  options.latest_departure = now + std::max(time_left, kMinQueueTime);
  return options;
}

}  // namespace wovenline

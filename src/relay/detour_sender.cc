#include "relay/detour_sender.h"

#include "relay/worker.h"

namespace wovenline {
namespace {

// A detour's first hop can be suspect too, before the path selector knows. This bounds the recursion.
constexpr int kMaxDetourDepth = 3;
// Assumed for the receiver's access link when a detour replaces the estimate in the header.
constexpr Duration kAssumedAccessDelay = 20ms;
// A packet does not wait into this last part of its time, which covers the error of that assumption and some repair.
constexpr Duration kMinTimeLeft = 60ms;
// Two copies of 200 ms of 3,000 flows. Further packets leave at once.
constexpr size_t kMaxWaitingPacketCount = 60'000;
// A neighbour that was heard this recently is alive. It is less than suspicion takes after a crash.
constexpr Duration kAudibleTime = 50ms;

bool is_audible(const Link& link, Instant time) { return time - link.get_last_receive_time() < kAudibleTime; }

RelayId get_next_hop(const PacketHeader& header) { return header.route[header.hop_index + 1]; }

// Returns a visitor of sent messages, oldest first. It passes each packet as it was before it was sent, with the delay
// that restores its distance to the first. All then arrive equally old, at no more than their original rate.
template <typename Handler>
auto make_replay_visitor(Handler handle_packet) {
  return [handle_packet, first_send_time_ms = std::optional<uint16_t>()](Bytes message,
                                                                         const MessageOptions& /*options*/) mutable {
    std::optional<Packet> packet = parse_packet(message);
    if (!packet || packet->header.hop_index == 0) return;
    --packet->header.hop_index;
    first_send_time_ms = first_send_time_ms.value_or(packet->header.send_time_ms);
    handle_packet(*packet, 1ms * static_cast<int16_t>(packet->header.send_time_ms - *first_send_time_ms));
  };
}

}  // namespace

bool DetourSender::is_next_hop_full(const PacketHeader& header) const {
  return worker_.topology->crosses_full_region_pair({header.route[header.hop_index], get_next_hop(header)});
}

void DetourSender::reroute_unacknowledged(Link& link) {
  link.hand_over_unacknowledged(worker_.now, make_replay_visitor([&](const Packet& packet, Duration delay) {
                                  send_around_hop(packet, &link, delay, is_next_hop_full(packet.header));
                                }));
}

// A dead hop can look overloaded before it is suspect, so these messages are not handed over.
void DetourSender::copy_unacknowledged(const Link& link) {
  link.visit_unacknowledged(worker_.now, make_replay_visitor([&](const Packet& packet, Duration delay) {
                              copy_around_bottleneck(packet, delay);
                            }));
}

void DetourSender::copy_around_bottleneck(const Packet& packet, Duration delay) {
  const PacketHeader& header = packet.header;
  if (header.stream != Stream::kAudio) return;
  Route crossed = header.route;
  crossed.truncate(header.hop_index + 1);
  const std::optional<Detour> detour =
      worker_.paths.find_detour(worker_.now, crossed, header.route.back(), get_next_hop(header), header.call_id);
  if (detour && detour->bypasses_bottleneck) send_to_relay(packet, header.route.back(), get_next_hop(header), {delay});
}

// When the failed hop ends at the egress, the egress or its whole region may be dead. A standby in that region then
// replaces the egress, since it delivers after a cut and a crash alike. The other standby's copy waits for evidence.
bool DetourSender::send_around_hop(const Packet& packet, const Link* link, Duration delay, bool is_only_copy) {
  const PacketHeader& header = packet.header;
  const RelayId next_hop = get_next_hop(header);
  const RelayId egress = header.route.back();
  const bool is_egress_suspect = next_hop == egress && (link == nullptr || !is_audible(*link, worker_.now));
  const Deferral replay{.delay = is_video(header.stream) ? 0us : delay, .is_only_copy = is_only_copy};
  if (!is_egress_suspect && send_to_relay(packet, egress, next_hop, replay)) return true;
  if (is_video(header.stream)) return send_video_around_hop(packet);

  RelayId substitute = kNoRelay;
  if (is_egress_suspect) {
    const Directory& directory = worker_.topology->get_directory();
    Packet copy = packet;
    copy.header.alternates = {};
    for (RelayId standby : header.alternates) {
      if (substitute == kNoRelay && directory.find_region(standby) == directory.find_region(egress) &&
          send_to_relay(copy, standby, next_hop, replay)) {
        substitute = standby;
      }
    }
    if (substitute == kNoRelay && send_to_relay(copy, egress, next_hop, replay)) substitute = egress;
  }
  bool is_sent = substitute != kNoRelay;
  for (RelayId standby : header.alternates) {
    if (standby == substitute) continue;
    is_sent |= copy_to_standby(packet, standby, {delay, next_hop, substitute != kNoRelay ? worker_.now : kNever});
  }
  return is_sent;
}

// Video is never copied: it goes to the first of the receiver's relays that has a detour with room.
bool DetourSender::send_video_around_hop(Packet packet) {
  AttachmentList destinations = std::exchange(packet.header.alternates, {});
  const RelayId next_hop = get_next_hop(packet.header);
  const auto send_packet = [&](RelayId destination) { return send_to_relay(packet, destination, next_hop, {}); };
  return std::any_of(destinations.begin(), destinations.end(), send_packet) ||
         (next_hop == packet.header.route.back() && send_packet(next_hop));
}

bool DetourSender::has_egress_survived(const Deferral& deferral) {
  if (!deferral.is_conditional()) return false;
  const RelayId egress = deferral.suspect_egress;
  // An egress that is heard on a suspect trunk is behind a queue or a one-way failure. A black hole is not suspect.
  const TrunkConnection* lane = worker_.trunks.find_lane({egress, 0});
  if (lane != nullptr && lane->get_link().is_suspect() && is_audible(lane->get_link(), deferral.failure_time))
    return true;
  return worker_.topology->reports_failed_link(egress, worker_.shared.config.self.id) ||
         worker_.paths.get_egress_check(worker_.now, egress).alive_time >= deferral.failure_time;
}

bool DetourSender::divert_to_standby(Packet packet, RelayId egress, Instant failure_time) {
  if (has_egress_survived({.suspect_egress = egress, .failure_time = failure_time})) return false;
  const Directory& directory = worker_.topology->get_directory();
  const AttachmentList standbys = std::exchange(packet.header.alternates, {egress});
  return std::any_of(standbys.begin(), standbys.end(), [&](RelayId standby) {
    return directory.find_region(standby) == directory.find_region(egress) &&
           send_to_relay(packet, standby, kNoRelay, {.is_only_copy = true});
  });
}

bool DetourSender::copy_to_standby(Packet packet, RelayId standby, Deferral deferral) {
  const RelayId egress = deferral.suspect_egress;
  packet.header.alternates = {};
  if (deferral.is_conditional()) {
    if (has_egress_survived(deferral)) return false;
    const EgressCheck check = worker_.paths.get_egress_check(worker_.now, egress);
    deferral.delay = std::max(deferral.delay, check.answer_due_time - worker_.now);
  }
  deferral.unlisted_delay = worker_.topology->get_region_delay(standby, egress);
  return send_to_relay(packet, standby, egress, deferral);
}

// A copy that is sent in case the egress is dead must not displace other audio, on its route or from the standby on.
bool DetourSender::lacks_room_for_copy(const PacketHeader& header, const Deferral& deferral) const {
  if (!deferral.is_conditional()) return false;
  Route remainder;
  std::copy(header.route.begin() + header.hop_index, header.route.end(), std::back_inserter(remainder));
  return worker_.topology->crosses_full_region_pair(remainder) ||
         worker_.topology->crosses_full_region_pair({header.route.back(), deferral.suspect_egress});
}

bool DetourSender::send_to_relay(Packet packet, RelayId destination, RelayId avoided_next_hop,
                                 const Deferral& deferral) {
  if (detour_depth_ >= kMaxDetourDepth) return false;
  PacketHeader& header = packet.header;
  const Route failed_route = header.route;
  header.route.truncate(header.hop_index + 1);
  header.delay_ahead = kAssumedAccessDelay;
  if (!is_video(header.stream) && !deferral.is_only_copy) header.rank = get_copy_rank(header.rank);
  if (destination != header.route.back()) {
    if (header.route.contains(destination)) return false;
    PathSelector& paths = worker_.paths;
    const std::optional<Detour> detour =
        is_video(header.stream) && avoided_next_hop != kNoRelay
            ? paths.find_video_detour(worker_.now, failed_route, header.hop_index, destination, header.call_id)
            : paths.find_detour(worker_.now, header.route, destination, avoided_next_hop, header.call_id);
    if (!detour) return false;
    header.route = detour->route;
    header.delay_ahead += detour->delay;
  }
  if (lacks_room_for_copy(header, deferral)) return false;
  worker_.increment_counter(RelayCounter::kDetouredPackets);
  const Duration delay =
      std::min(deferral.delay, worker_.forwarder.get_time_left(header) - deferral.unlisted_delay - kMinTimeLeft);
  if (delay > 0us && waiting_packets_.size() < kMaxWaitingPacketCount) {
    waiting_packets_.emplace(worker_.now + delay,
                             WaitingPacket{header, ByteVector(packet.body.begin(), packet.body.end()), deferral});
    return true;
  }
  ++detour_depth_;
  worker_.forwarder.forward_packet(packet);
  --detour_depth_;
  return true;
}

void DetourSender::poll() {
  while (get_next_timeout() <= worker_.now) {
    const auto node = waiting_packets_.extract(waiting_packets_.begin());
    const auto& [header, body, deferral] = node.mapped();
    if (has_egress_survived(deferral)) continue;
    Packet packet{header, body};
    worker_.forwarder.forward_packet(packet);
  }
}

}  // namespace wovenline

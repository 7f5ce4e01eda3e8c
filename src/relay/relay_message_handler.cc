#include "relay/relay_message_handler.h"

#include "relay/caller_table.h"
#include "relay/forwarder.h"
#include "relay/trunk_connection.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// Two callers find each other while any one of these is reachable from both.
constexpr size_t kRendezvousRelayCount = 3;
// A waiting caller publishes at least every 4 s, so this covers two losses.
constexpr Duration kLocationLifetime = 13s;
// A closed caller publishes only once, and its peer may be offline. With the default idle_timeout_s, the control nodes
// have released the call within this time, which the peer is then told instead.
constexpr Duration kFinalLocationLifetime = 3min;
constexpr size_t kMaxLocationCount = 65'536;
// Below the interval of one path's probes, so an ingress with many paths gets one notice for each round of them.
constexpr Duration kNoticeInterval = 80ms;
constexpr size_t kMaxRecentNoticeCount = 16'384;

}  // namespace

RelayMessageHandler::RelayMessageHandler(WorkerContext& worker, CallerTable& callers, Forwarder& forwarder)
    : worker_(worker),
      callers_(callers),
      forwarder_(forwarder),
      locations_(kMaxLocationCount, kLocationLifetime),
      final_locations_(kMaxLocationCount, kFinalLocationLifetime),
      recent_notices_(kMaxRecentNoticeCount, kNoticeInterval) {}

void RelayMessageHandler::poll() {
  if (worker_.paths.get_next_timeout() > worker_.now) return;
  due_probes_.clear();
  worker_.paths.poll(worker_.now, due_probes_);
  // With the worker's index as the call ID, a probe takes this worker's lanes and its reply returns here.
  for (const PathProbe& probe : due_probes_) send_message(probe.route, worker_.index, 0, ProbeRequest{probe.probe_id});
}

void RelayMessageHandler::publish_location(CallId call_id, ParticipantIndex participant,
                                           const LocationRequest& request) {
  const Route start{worker_.shared.config.self.id};
  std::vector<RelayId> relays = worker_.topology->list_rendezvous_relays(call_id, kRendezvousRelayCount);
  // Just after a region has failed, the hashed relays may all be dead, and both callers often move to the same relay.
  if (std::find(relays.begin(), relays.end(), start.front()) == relays.end()) relays.push_back(start.front());
  for (RelayId relay : relays) {
    const std::optional<Detour> path =
        relay == start.front() ? Detour{start} : worker_.paths.find_detour(worker_.now, start, relay, kNoRelay);
    if (path) send_message(path->route, call_id, participant, request);
  }
}

void RelayMessageHandler::withdraw_stale_close(CallId call_id, ParticipantIndex participant, uint32_t instance_id) {
  const LocationRequest* close = final_locations_.find_entry({call_id, participant});
  if (close == nullptr || close->closed_instance_id.value_or(instance_id) == instance_id) return;
  // This is newer than the close alone, and a caller ignores a location without relays.
  publish_location(call_id, participant, {{.time = close->location.time + 1us}});
}

void RelayMessageHandler::receive_packet(const Packet& packet) {
  const std::optional<RelayMessage> message = decode_message<RelayMessage>(packet.body);
  if (!message) return worker_.increment_counter(RelayCounter::kMalformedMessages);
  std::visit([&](const auto& alternative) { handle_message(packet.header, alternative); }, *message);
}

bool RelayMessageHandler::pass_probe(Packet& packet, const TrunkConnection* next_lane, MessageBuffer& buffer) {
  std::optional<RelayMessage> message = decode_message<RelayMessage>(packet.body);
  auto* request = message ? std::get_if<ProbeRequest>(&*message) : nullptr;
  if (request == nullptr) return true;
  if (next_lane == nullptr) {
    send_reply(packet.header, ProbeReply{request->probe_id, false});
    return false;
  }
  send_notice(packet.header, *next_lane);
  request->priority_limit =
      std::min({request->priority_limit, next_lane->get_link().get_priority_limit(), worker_.cpu.get_limit()});
  packet.body = encode_message(*message, buffer);
  return true;
}

void RelayMessageHandler::handle_message(const PacketHeader& header, const ProbeRequest& request) {
  const RelayId origin = header.route.front();
  if (origin >= probe_times_.size()) probe_times_.resize(origin + 1, kDistantPast);
  probe_times_[origin] = worker_.now;
  // The egress stops the senders of shed calls through their receivers, and no other route would help them.
  const Priority cpu_limit = std::max(worker_.cpu.get_limit(), kAllAudioLimit);
  send_reply(header, ProbeReply{request.probe_id, true, std::min(request.priority_limit, cpu_limit)});
}

void RelayMessageHandler::handle_message(const PacketHeader& /*header*/, const ProbeReply& reply) {
  worker_.paths.record_probe_result(worker_.now, {reply.probe_id, reply.delivered, reply.priority_limit});
}

void RelayMessageHandler::handle_message(const PacketHeader& header, const LocationRequest& request) {
  locations_.remove_expired(worker_.now);
  final_locations_.remove_expired(worker_.now);
  const ParticipantKey key{header.call_id, header.sender};
  const CallerLocation& location = request.location;
  const CallerLocation* stored = find_location(key);
  // Each of the caller's relays publishes its close, and a repeated insertion would use up capacity.
  if (stored == nullptr || stored->time < location.time || (stored->time == location.time && !stored->closed_epoch)) {
    (location.closed_epoch ? locations_ : final_locations_).erase_entry(key);
    (location.closed_epoch ? final_locations_ : locations_).insert_entry(worker_.now, key, request);
  }
  if (const CallerLocation* peer = find_location({header.call_id, header.sender ^ 1})) {
    send_reply(header, LocationReply{*peer});
  }
}

void RelayMessageHandler::handle_message(const PacketHeader& header, const LocationReply& reply) {
  if (CallerSession* session = callers_.find_session(header.call_id, header.sender ^ 1)) {
    session->send_message(reply.location);
  }
}

void RelayMessageHandler::handle_message(const PacketHeader& header, const BottleneckNotice& notice) {
  worker_.paths.record_bottleneck(worker_.now, header.route.front(), notice.next_hop, notice.load);
}

const CallerLocation* RelayMessageHandler::find_location(const ParticipantKey& key) {
  const LocationRequest* request = locations_.find_entry(key);
  if (request == nullptr) request = final_locations_.find_entry(key);
  return request == nullptr ? nullptr : &request->location;
}

void RelayMessageHandler::send_notice(const PacketHeader& probe_header, const TrunkConnection& next_lane) {
  const std::optional<BottleneckLoad> load = next_lane.get_bottleneck_load();
  if (!load) return;
  const RelayId next_hop = next_lane.get_session().key.neighbour;
  const std::tuple key(probe_header.route.front(), probe_header.call_id, next_hop);
  recent_notices_.remove_expired(worker_.now);
  if (recent_notices_.find_entry(key) != nullptr) return;
  recent_notices_.insert_entry(worker_.now, key, true);
  send_reply(probe_header, BottleneckNotice{next_hop, *load});
}

void RelayMessageHandler::send_message(const Route& route, CallId call_id, ParticipantIndex sender,
                                       const RelayMessage& message) {
  MessageBuffer buffer;
  Packet packet{{.stream = Stream::kRelay, .sender = sender, .call_id = call_id, .route = route},
                encode_message(message, buffer)};
  forwarder_.forward_packet(packet);
}

// A reply retraces its request, so a probe depends on no other relay than those it checks.
void RelayMessageHandler::send_reply(const PacketHeader& request_header, const RelayMessage& message) {
  Route route = request_header.route;
  route.truncate(request_header.hop_index + 1);
  std::reverse(route.begin(), route.end());
  send_message(route, request_header.call_id, request_header.sender ^ 1, message);
}

}  // namespace wovenline

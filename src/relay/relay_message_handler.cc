#include "relay/relay_message_handler.h"

#include "relay/callers/caller_table.h"
#include "relay/forwarder.h"
#include "relay/trunk_connection.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// Two callers find each other while any one of these is reachable from both.
constexpr size_t kRendezvousRelayCount = 3;
// Below the interval of one path's probes, so an ingress with many paths gets one notice for each round of them.
constexpr Duration kNoticeInterval = 80ms;
constexpr size_t kMaxRecentNoticeCount = 16'384;

}  // namespace

RelayMessageHandler::RelayMessageHandler(WorkerContext& worker, CallerTable& callers, Forwarder& forwarder)
    : worker_(worker),
      callers_(callers),
      forwarder_(forwarder),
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
  if (worker_.shared.locations.find_closed_instance(call_id, participant).value_or(instance_id) == instance_id) return;
  // This follows the close but no location of that instance, and a caller ignores a location without relays.
  publish_location(call_id, participant, {{.instance_id = instance_id}});
}

void RelayMessageHandler::request_duplicate(const PacketHeader& offer_header, const DuplicateOffer& offer) {
  if (offer_header.hop_index == 0) return worker_.increment_counter(RelayCounter::kMalformedMessages);
  send_message({offer_header.route.back(), offer_header.route[offer_header.hop_index - 1]}, offer.worker_index, 0,
               DuplicateRequest{offer.packet_index});
}

void RelayMessageHandler::receive_packet(const Packet& packet) {
  if (has_unknown_type<RelayMessage>(packet.body)) return;
  const std::optional<RelayMessage> message = decode_message<RelayMessage>(packet.body);
  if (!message) return worker_.increment_counter(RelayCounter::kMalformedMessages);
  if (const size_t index = select_worker(packet.header, *message); index != worker_.index)
    return worker_.hand_off_packet(index, packet);
  std::visit([&](const auto& alternative) { handle_message(packet.header, alternative); }, *message);
}

size_t RelayMessageHandler::select_worker(const PacketHeader& header, const RelayMessage& message) const {
  const SharedState& shared = worker_.shared;
  if (std::holds_alternative<LocationRequest>(message)) return worker_.index;
  if (std::holds_alternative<LocationReply>(message)) return shared.calls.find_worker(header.call_id);
  // The worker that probes. At the egress, the one of that index has most of the same calls.
  const size_t index = shared.get_steered_worker(get_steering_byte(header.call_id));
  return std::holds_alternative<ProbeRequest>(message) && shared.loads.is_stalled(index) ? worker_.index : index;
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
  // At the ingress, each worker sheds only its own calls. In transit, a rank that is shed in part counts as shed.
  const Priority cpu_limit =
      std::max(worker_.cpu.get_min_limit(), packet.header.hop_index == 0 ? kAllAudioLimit : Priority{});
  request->priority_limit = std::min({request->priority_limit, next_lane->get_link().get_priority_limit(), cpu_limit});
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
  const std::optional<CallerLocation> peer_location =
      worker_.shared.locations.exchange_locations(worker_.now, header.call_id, header.sender, request.location);
  if (peer_location) send_reply(header, LocationReply{*peer_location});
}

void RelayMessageHandler::handle_message(const PacketHeader& header, const LocationReply& reply) {
  if (CallerSession* session = callers_.find_session(header.call_id, header.sender ^ 1)) {
    session->send_message(reply.location);
  }
}

void RelayMessageHandler::handle_message(const PacketHeader& header, const BottleneckNotice& notice) {
  worker_.paths.record_bottleneck(worker_.now, header.route.front(), notice.next_hop, notice.load);
}

void RelayMessageHandler::handle_message(const PacketHeader& /*header*/, const DuplicateRequest& request) {
  forwarder_.send_requested_duplicate(request.packet_index);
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

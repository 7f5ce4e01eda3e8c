#include "relay/trunk_table.h"

#include "relay/connection_table.h"
#include "relay/worker_context.h"
#include "wire/access_messages.h"

namespace wovenline {
namespace {

// The interval between hellos grows by half each time. The cap bounds how long a healed link stays unused.
constexpr Duration kFirstHelloInterval = 100ms;
constexpr Duration kMaxHelloInterval = 1s;

}  // namespace

void TrunkTable::dial_lane(LaneKey key, const RelayContact& contact) {
  const auto [entry, is_new] = dials_.try_emplace(key);
  Dial& dial = entry->second;
  dial.contact = contact;
  if (is_new) {
    dial.local_id = parts_.connections.allocate_id();
  } else if (!std::exchange(dial.is_address_probe, false)) {
    return;
  }
  dial.interval = kFirstHelloInterval;
  dial.next_hello_time = next_hello_time_ = worker_.now;
}

void TrunkTable::probe_other_addresses(const TrunkConnection& lane, RelayContact contact) {
  const LaneKey key = lane.get_session().key;
  if (const auto entry = dials_.find(key); entry != dials_.end() && !entry->second.is_address_probe) return;
  contact.addresses.remove_element(lane.get_link().get_path().remote);
  dial_lane(key, contact);
  dials_[key].is_address_probe = true;
}

void TrunkTable::cancel_dial(LaneKey key) { dials_.erase(key); }

Instant TrunkTable::poll() {
  if (worker_.now < next_hello_time_) return next_hello_time_;
  next_hello_time_ = kNever;
  for (auto& [key, dial] : dials_) {
    if (dial.next_hello_time <= worker_.now) send_hello(key, dial);
    next_hello_time_ = std::min(next_hello_time_, dial.next_hello_time);
  }
  return next_hello_time_;
}

void TrunkTable::send_hello(LaneKey key, Dial& dial) {
  const RelayConfig& config = worker_.shared.config;
  const MeshKey& mesh_key = worker_.keys.get_active_key();
  if (!dial.initiator || dial.key_id != mesh_key.id) {
    dial.key_id = mesh_key.id;
    const TrunkCredential credential{mesh_key.id, config.self.id, key.lane_index,
                                     worker_.shared.lanes.get_max_lane_count()};
    dial.initiator.emplace(
        HandshakeInitiator::Parameters{DatagramType::kTrunkHello, key.lane_index, key.neighbour, dial.local_id,
                                       mesh_key.secret, encode_trunk_credential(credential)},
        worker_.shared.entropy);
  }
  for (const SocketAddress& address : dial.contact.addresses) {
    if ((address.ip.is_ipv4() ? config.has_ipv4 : config.has_ipv6) &&
        worker_.cpu.recovery.try_spend(worker_.now, CpuWork::kHello)) {
      parts_.connections.queue_datagram({address}, dial.initiator->build_hello(worker_.now));
    }
  }
  dial.next_hello_time = dial.is_address_probe ? kNever : worker_.align_timeout(worker_.now + dial.interval);
  dial.interval = std::min(dial.interval * 3 / 2, kMaxHelloInterval);
}

void TrunkTable::receive_hello(const NetworkPath& source, const Hello& hello) {
  const SharedState& shared = worker_.shared;
  const std::optional<TrunkCredential> credential = decode_trunk_credential(hello.credential);
  const MeshKey* mesh_key = credential ? worker_.keys.find_key(credential->key_id) : nullptr;
  if (mesh_key == nullptr || !verify_hello(hello, mesh_key->secret, shared.config.self.id)) {
    return worker_.increment_counter(RelayCounter::kUnauthenticDatagrams);
  }
  if (credential->lane_index >= shared.lanes.get_max_lane_count() || credential->initiator == shared.config.self.id) {
    return worker_.increment_counter(RelayCounter::kRejectedHandshakes);
  }
  const LaneSession session{{credential->initiator, credential->lane_index},
                            std::min(credential->lane_count, shared.lanes.get_max_lane_count()),
                            credential->key_id,
                            credential->initiator};
  const size_t owner_index = shared.lanes.get_lane_worker(session.key.neighbour, session.key.lane_index);
  if (owner_index != worker_.index) return worker_.hand_off_datagram(owner_index, source, hello.datagram);
  worker_.hello_limiter.record_answer(worker_.now, hello);
  parts_.connections.accept_connection(
      hello, source, mesh_key->secret,
      [this, session](const SessionKeys& keys, const NetworkPath& path, Duration round_trip_time) {
        return std::make_unique<TrunkConnection>(worker_, parts_, session, keys, path, round_trip_time);
      });
}

void TrunkTable::receive_reply(ConnectionId id, const NetworkPath& source, Bytes datagram) {
  const auto entry =
      std::find_if(dials_.begin(), dials_.end(), [&](const auto& dial) { return dial.second.local_id == id; });
  if (entry == dials_.end()) return worker_.increment_counter(RelayCounter::kUnknownConnectionDatagrams);
  const Dial& dial = entry->second;
  if (!dial.initiator) return;
  const auto reply = dial.initiator->read_reply(worker_.now, datagram);
  const auto* acceptance = std::get_if<Acceptance>(&reply);
  if (acceptance == nullptr) return worker_.increment_counter(RelayCounter::kUnauthenticDatagrams);
  if (TrunkConnection* lane = find_lane(entry->first);
      dial.is_address_probe && (lane == nullptr || !lane->record_address_probe(acceptance->round_trip_time))) {
    return cancel_dial(entry->first);
  }
  const LaneSession session{entry->first, std::min(acceptance->lane_count, worker_.shared.lanes.get_max_lane_count()),
                            dial.key_id, worker_.shared.config.self.id};
  parts_.connections.add_connection(std::make_unique<TrunkConnection>(worker_, parts_, session, acceptance->keys,
                                                                      source, acceptance->round_trip_time));
}

bool TrunkTable::add_lane(TrunkConnection& connection) {
  const LaneSession& session = connection.get_session();
  cancel_dial(session.key);
  TrunkConnection* previous = find_lane(session.key);
  if (previous != nullptr && previous->get_session().initiator < session.initiator &&
      worker_.now - previous->get_open_time() < kSimultaneousDialTime && !previous->get_link().is_suspect()) {
    connection.close_connection(kControlMessageLifetime);
    return false;
  }
  lanes_[session.key.to_integer()] = &connection;
  if (previous == nullptr) return true;
  connection.inherit_address_history(*previous);
  previous->close_connection(kControlMessageLifetime);
  update_usability(session.key.neighbour);
  return true;
}

bool TrunkTable::remove_lane(const TrunkConnection& connection) {
  const LaneKey key = connection.get_session().key;
  return find_lane(key) == &connection && lanes_.erase(key.to_integer()) != 0;
}

void TrunkTable::set_neighbour(RelayId neighbour, const NeighbourView& view) {
  if (view.lane_count == 0) {
    neighbours_.erase(neighbour);
  } else {
    neighbours_[neighbour] = view;
  }
  update_usability(neighbour);
}

void TrunkTable::update_usability(RelayId neighbour) {
  const NeighbourView view = get_neighbour(neighbour);
  bool is_usable = view.usable;
  for (uint8_t lane_index = 0; lane_index < view.lane_count; ++lane_index) {
    const TrunkConnection* lane = find_lane({neighbour, lane_index});
    if (lane != nullptr && lane->get_link().is_suspect()) is_usable = false;
  }
  worker_.paths.set_neighbour_usable(worker_.now, neighbour, is_usable);
}

}  // namespace wovenline

#include "relay/trunk_table.h"

#include "relay/connection_table.h"
#include "relay/worker_context.h"
#include "wire/access_messages.h"

namespace wovenline {
namespace {

// The interval between hellos grows by half each time. The cap bounds how long a healed link stays unused.
constexpr Duration kFirstHelloInterval = 100ms;
constexpr Duration kMaxHelloInterval = 1s;
// Five hellos.
constexpr Duration kCurrentPathTimeout = 1s;
// A faulty member of an ECMP group can drop all datagrams between two listening ports. So from this hello on, about
// 3 s into a dial, each other source port gets one. Later they take turns, once per kPortHelloPeriod hellos. Trial
// trunks, and the recovery from a region's crash, have ended by then.
constexpr uint32_t kFirstPortHelloIndex = 7;
constexpr uint32_t kPortHelloPeriod = 8;
constexpr uint32_t kOtherPortCount = LanePathSelector::kPortCount - 1;

// The source port that repeats the hello with hello_index, or nullopt if only the listening port sends it.
std::optional<uint8_t> choose_other_port(uint32_t hello_index) {
  const bool is_due = hello_index < kFirstPortHelloIndex + kOtherPortCount || hello_index % kPortHelloPeriod == 0;
  if (hello_index < kFirstPortHelloIndex || !is_due) return std::nullopt;
  return static_cast<uint8_t>(1 + hello_index % kOtherPortCount);
}

void keep_family(RelayContact& contact, bool is_ipv4) {
  const auto addresses = contact.addresses;
  for (const SocketAddress& address : addresses) {
    if (address.ip.is_ipv4() != is_ipv4) contact.addresses.remove_element(address);
  }
}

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
  dial.port_index = 0;
  dial.hello_count = 0;
  const std::optional<LanePathRecord> record = worker_.shared.lane_paths.find_record(key);
  const bool keeps_path = record && record->is_current(worker_.now) &&
                          std::ranges::count(contact.addresses, record->path.remote.ip, &SocketAddress::ip) > 0;
  if (keeps_path) dial.current_path = record->path;
  dial.current_path_timeout = keeps_path ? worker_.now + kCurrentPathTimeout : kDistantPast;
  dial.interval = kFirstHelloInterval;
  dial.next_hello_time = next_hello_time_ = worker_.now;
}

void TrunkTable::probe_other_addresses(const TrunkConnection& lane, RelayContact contact) {
  keep_family(contact, !lane.get_link().get_path().remote.ip.is_ipv4());
  send_probe(lane.get_session().key, contact, 0);
}

void TrunkTable::probe_source_port(const TrunkConnection& lane, RelayContact contact, uint8_t port_index) {
  keep_family(contact, lane.get_link().get_path().remote.ip.is_ipv4());
  send_probe(lane.get_session().key, contact, port_index);
}

void TrunkTable::send_probe(LaneKey key, const RelayContact& contact, uint8_t port_index) {
  if (const auto entry = dials_.find(key); entry != dials_.end() && !entry->second.is_address_probe) return;
  dial_lane(key, contact);
  dials_[key].is_address_probe = true;
  dials_[key].port_index = port_index;
  dials_[key].current_path_timeout = kDistantPast;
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
  if (!dial.initiator || dial.keys_time != worker_.keys_time || dial.key_id != mesh_key.id) {
    dial.key_id = mesh_key.id;
    dial.keys_time = worker_.keys_time;
    const TrunkCredential credential{mesh_key.id, config.self.id, key.lane_index,
                                     worker_.shared.lanes.get_max_lane_count()};
    dial.initiator.emplace(
        HandshakeInitiator::Parameters{
            DatagramType::kTrunkHello, worker_.shared.lanes.get_steering_byte(key.neighbour, key.lane_index),
            key.neighbour, dial.local_id, mesh_key.secret, encode_trunk_credential(credential)},
        worker_.shared.entropy);
  }
  const auto queue_hello = [&](const NetworkPath& path) {
    if ((path.remote.ip.is_ipv4() ? config.has_ipv4 : config.has_ipv6) &&
        worker_.cpu.recovery.try_spend(worker_.now, CpuWork::kHello))
      parts_.connections.queue_datagram(path, dial.initiator->build_hello(worker_.now));
  };
  std::optional<uint8_t> other_port_index = choose_other_port(dial.hello_count++);
  // The listening port itself may be blocked, also for callers. Trunks from other ports would hide that.
  if (worker_.shared.is_isolated) other_port_index.reset();
  if (worker_.now < dial.current_path_timeout) {
    queue_hello(dial.current_path);
  } else {
    for (const SocketAddress& address : dial.contact.addresses) {
      queue_hello({.remote = address, .port_index = dial.port_index});
      if (other_port_index) queue_hello({.remote = address, .port_index = *other_port_index});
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
  const NeighbourView& view = get_neighbour(session.key.neighbour);
  const size_t owner_index = view.lanes.empty()
                                 ? shared.lanes.get_lane_worker(session.key.neighbour, session.key.lane_index)
                                 : view.workers[session.key.lane_index];
  if (owner_index != worker_.index && !shared.loads.is_stalled(owner_index))
    return worker_.hand_off_datagram(owner_index, source, hello.datagram);
  worker_.hello_limiter.record_answer(worker_.now, hello);
  parts_.connections.accept_connection(
      hello, source, mesh_key->secret,
      [this, session](const SessionKeys& keys, const NetworkPath& path, Duration round_trip_time) {
        return make_connection(session, keys, path, round_trip_time);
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
      dial.is_address_probe && (lane == nullptr || !lane->record_address_probe(source, acceptance->round_trip_time))) {
    return cancel_dial(entry->first);
  }
  const LaneSession session{entry->first, std::min(acceptance->lane_count, worker_.shared.lanes.get_max_lane_count()),
                            dial.key_id, worker_.shared.config.self.id};
  parts_.connections.add_connection(make_connection(session, acceptance->keys, source, acceptance->round_trip_time));
}

std::unique_ptr<TrunkConnection> TrunkTable::make_connection(LaneSession session, const SessionKeys& keys,
                                                             const NetworkPath& path, Duration round_trip_time) {
  session.worker_index = worker_.index;
  session.open_time = worker_.now;
  return std::make_unique<TrunkConnection>(worker_, parts_, session, keys, path, round_trip_time);
}

bool TrunkTable::add_lane(TrunkConnection& connection) {
  const LaneSession& session = connection.get_session();
  cancel_dial(session.key);
  TrunkConnection* previous = find_lane(session.key);
  if (previous != nullptr && previous->get_session().takes_precedence_over(session) &&
      !previous->get_link().is_suspect()) {
    connection.close_connection(kControlMessageLifetime);
    return false;
  }
  lanes_[session.key.to_integer()] = &connection;
  connection.inherit_path_state(previous);
  if (previous != nullptr) previous->close_connection(kControlMessageLifetime);
  update_usability(session.key.neighbour);
  return true;
}

bool TrunkTable::remove_lane(const TrunkConnection& connection) {
  const LaneKey key = connection.get_session().key;
  return find_lane(key) == &connection && lanes_.erase(key.to_integer()) != 0;
}

void TrunkTable::retire_session(const LaneSession& session) {
  TrunkConnection* lane = find_lane(session.key);
  if (lane == nullptr || lane->get_session().open_time != session.open_time) return;
  lane->close_connection(kControlMessageLifetime);
  update_usability(session.key.neighbour);
}

void TrunkTable::set_neighbours(NeighbourViews views) {
  for (const auto& [neighbour, view] : neighbours_) views.try_emplace(neighbour);
  for (const auto& [neighbour, view] : views) {
    if (view == get_neighbour(neighbour)) continue;
    if (view.lanes.empty()) {
      neighbours_.erase(neighbour);
    } else {
      Neighbour& entry = neighbours_[neighbour] = {view};
      for (const uint8_t lane_index : view.lanes) {
        if (view.workers[lane_index] == worker_.index) entry.local_lane_index = lane_index;
      }
    }
    update_usability(neighbour);
  }
}

void TrunkTable::update_usability(RelayId neighbour) {
  const NeighbourView& view = get_neighbour(neighbour);
  bool is_usable = view.usable;
  for (const uint8_t lane_index : view.lanes) {
    const TrunkConnection* lane = find_lane({neighbour, lane_index});
    if (lane != nullptr && lane->get_link().is_suspect()) is_usable = false;
  }
  worker_.paths.set_neighbour_usable(worker_.now, neighbour, is_usable);
}

}  // namespace wovenline

// The trunk lanes that one worker owns, their handshakes, and the worker's view of all neighbours.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "relay/trunk_connection.h"
#include "wire/relay_contact.h"

namespace wovenline {

class TrunkTable {
 public:
  struct Neighbour : NeighbourView {
    // A lane in use that this worker owns.
    std::optional<uint8_t> local_lane_index;
  };

  TrunkTable(WorkerContext& worker, const TrunkConnection::Parts& parts) : worker_(worker), parts_(parts) {}

  // Sends hellos until the lane has a new session or cancel_dial is called. It does nothing if already dialling.
  void dial_lane(LaneKey key, const RelayContact& contact);
  // Sends one hello to the addresses of contact that lane does not use. A clearly faster reply replaces its session.
  void probe_other_addresses(const TrunkConnection& lane, RelayContact contact);
  // Sends one hello from port_index to the listening address of contact in the IP family of lane.
  void probe_source_port(const TrunkConnection& lane, RelayContact contact, uint8_t port_index);
  void cancel_dial(LaneKey key);
  void receive_hello(const NetworkPath& source, const Hello& hello);
  void receive_reply(ConnectionId id, const NetworkPath& source, Bytes datagram);
  // Sends the hellos that are due and returns the next timeout.
  Instant poll();

  // Each returns whether connection is, or was, the lane's current session.
  bool add_lane(TrunkConnection& connection);
  bool remove_lane(const TrunkConnection& connection);
  // See RetireLane. It does nothing if a later session has replaced that one.
  void retire_session(const LaneSession& session);
  TrunkConnection* find_lane(LaneKey key) const {
    const auto entry = lanes_.find(key.to_integer());
    return entry == lanes_.end() ? nullptr : entry->second;
  }

  void set_neighbours(NeighbourViews views);
  // Tells the worker's paths whether the view, and this worker's lanes in use, let it send to neighbour.
  void update_usability(RelayId neighbour);
  // Valid until the next set_neighbours.
  const Neighbour& get_neighbour(RelayId neighbour) const {
    static const Neighbour kNoTrunk;
    const auto entry = neighbours_.find(neighbour);
    return entry == neighbours_.end() ? kNoTrunk : entry->second;
  }

 private:
  struct Dial {
    RelayContact contact;
    ConnectionId local_id = 0;
    KeyId key_id = 0;
    // WorkerContext::keys_time when initiator was built.
    Instant keys_time;
    std::optional<HandshakeInitiator> initiator;
    Instant next_hello_time;
    Duration interval{};
    uint32_t hello_count = 0;
    // See probe_other_addresses and probe_source_port.
    bool is_address_probe = false;
    uint8_t port_index = 0;
    // The path of a session that works, which its successor keeps if a hello on it is answered by that time.
    NetworkPath current_path;
    Instant current_path_timeout = kDistantPast;
  };

  void send_probe(LaneKey key, const RelayContact& contact, uint8_t port_index);
  void send_hello(LaneKey key, Dial& dial);
  std::unique_ptr<TrunkConnection> make_connection(LaneSession session, const SessionKeys& keys,
                                                   const NetworkPath& path, Duration round_trip_time);

  WorkerContext& worker_;
  const TrunkConnection::Parts parts_;
  absl::flat_hash_map<uint32_t, TrunkConnection*> lanes_;
  absl::flat_hash_map<RelayId, Neighbour> neighbours_;
  std::map<LaneKey, Dial> dials_;
  Instant next_hello_time_ = kNever;
};

}  // namespace wovenline

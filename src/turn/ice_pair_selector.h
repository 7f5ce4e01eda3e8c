// A packet of the mesh names a participant and no address. This chooses the allocation on which the client gets it and
// the peer address from which it appears to come, which ICE calls a candidate pair. See docs/turn.md.
#pragma once

#include <bitset>
#include <deque>
#include <map>

#include "turn/allocation.h"
#include "turn/relayed_addresses.h"

namespace wovenline {

struct IcePair {
  // Null for no pair.
  const TurnAllocation* allocation = nullptr;
  SocketAddress peer;

  bool operator==(const IcePair&) const = default;
};

class IcePairSelector {
 public:
  // is_stream_peer says that the peer reaches its relay over TCP or TLS, so that candidate has a low priority.
  void record_permission(const IcePair& pair, bool is_stream_peer);
  // The client has sent an ICE check. Returns false if the peer need not get it.
  bool record_check(Instant now, const IcePair& pair, const StunMessage& check);
  // It has sent any other payload.
  void record_data(const IcePair& pair) {
    if (pair != sending_pair_) change_sending_pair(pair);
  }
  void remove_allocation(const TurnAllocation& allocation);

  // For an ICE check of the peer, or its response to one of the client's.
  IcePair select_pair(const StunMessage& message);
  // For any other payload.
  const IcePair& get_data_pair() const { return data_pair_; }
  // The other relay steers the client, which may never have checked a pair of this one.
  void adopt_generation(const StunMessage& peer_check);
  // Makes the peer appear at port, which a steered client takes for a new candidate and checks at once.
  void move_peer(const StunMessage& peer_check, uint16_t port);
  // The client has checked no pair with that port yet.
  bool has_open_offer() const { return offered_port_.has_value(); }
  // A pair for each network of the client, with that port during an offer.
  std::vector<IcePair> list_offered_pairs() const;

  bool has_ice() const { return !generations_.empty(); }
  bool is_steered() const { return is_steered_; }

 private:
  // The checks of one ICE session, which a restart replaces.
  struct Generation {
    // As in the peer's checks.
    std::string username;
    IcePair pair;
    uint16_t network_cost = 0;
    bool is_peer_moved = false;
    bool has_response = false;
  };
  struct Transaction {
    TransactionId id{};
    IcePair pair;
  };
  struct AllocationState {
    // By port, modulo the size.
    std::bitset<RelayedAddresses::kPortCount> permitted_ports;
    IcePair permitted_pair;
    std::optional<SocketAddress> newest_stream_peer;
    // Of the last check.
    std::string username;
  };

  Generation* find_generation(const std::string& username);
  void add_generation(Generation generation);
  IcePair get_pair(const Generation& generation) const;
  IcePair select_response_pair(const TransactionId& id);
  void change_sending_pair(const IcePair& pair);

  IcePair sending_pair_;
  IcePair data_pair_;
  // libwebrtc changes at once only to a pair of higher priority, and stops checking those of lower priority. So it gets
  // responses on one pair alone, with a remote candidate of low priority, which any pair of the standby then exceeds.
  bool is_steered_ = false;
  std::optional<uint16_t> offered_port_;
  // Both have the newest last.
  std::vector<Generation> generations_;
  std::deque<Transaction> transactions_;
  // By relayed port.
  std::map<uint16_t, AllocationState> allocations_;
};

}  // namespace wovenline

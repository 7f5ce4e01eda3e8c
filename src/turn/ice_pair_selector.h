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
  // rank is that of pair.peer.
  void record_permission(Instant now, const IcePair& pair, CandidateRank rank);
  // The client has sent an ICE check. Returns false if the peer need not get it.
  bool record_check(Instant now, const IcePair& pair, const StunMessage& check);
  // It has answered a check of the peer.
  void record_response(const IcePair& pair);
  // It has sent any other payload.
  void record_data(const IcePair& pair) {
    if (pair != sending_pair_) change_sending_pair(pair);
  }
  void remove_allocation(const TurnAllocation& allocation);
  // Called several times a second.
  void handle_timeouts(Instant now);
  // Delivers on the pair of the newest checks of a client that is not steered, until it sends data itself.
  void follow_newest_generation();

  // For an ICE check of the peer, or its response to one of the client's.
  IcePair select_pair(Instant now, const StunMessage& message);
  // For any other payload.
  const IcePair& get_data_pair() const { return data_pair_; }
  // The other relay steers the client, which may never have checked a pair of this one.
  void adopt_generation(Instant now, const StunMessage& peer_check);
  // Makes the peer appear at port, which a steered client takes for a new candidate and checks at once.
  // network_cost is the result of get_network_cost at the relay that has served it.
  void move_peer(Instant now, const StunMessage& peer_check, uint16_t port, std::optional<uint16_t> network_cost);
  // That of the client's network which is in use.
  std::optional<uint16_t> get_network_cost() const;
  // The client has checked no pair with that port yet.
  bool has_open_offer() const { return offered_port_.has_value(); }
  // A pair for each network of the client, with that port during an offer.
  std::vector<IcePair> list_offered_pairs() const;
  // The client has had a response on the offered pair, and has not returned from it.
  bool is_offer_accepted() const;
  // The pairs that a takeover needs, which the client deletes unless it receives on them.
  std::vector<IcePair> list_standby_pairs() const;

  bool has_ice() const { return !generations_.empty(); }
  bool is_newest_generation(const std::string& username) const {
    return has_ice() && generations_.back().username == username;
  }
  // Whether the peer's check with username is for an ICE restart of which this relay has seen no check of the client.
  bool is_unknown_restart(const std::string& username) const;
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
    bool has_peer_check = false;
    // Only of a client that is not steered: it has sent a payload other than STUN.
    bool has_data = false;
    // The client gets nothing on it, so that it changes to the pairs of an ICE restart.
    bool is_retired = false;
  };
  struct Transaction {
    TransactionId id{};
    IcePair pair;
  };
  struct AllocationState {
    IcePair get_lowest_pair() const { return {permitted_pair.allocation, lowest_peer.value_or(permitted_pair.peer)}; }

    // By port, modulo the size.
    std::bitset<RelayedAddresses::kPortCount> permitted_ports;
    IcePair permitted_pair;
    // The peer's candidate with the lowest priority, if possible of its newest gathering.
    std::optional<SocketAddress> lowest_peer;
    CandidateRank lowest_rank = CandidateRank::kFailover;
    bool is_lowest_peer_new = false;
    // A check of the peer has begun a restart, which its repetitions must not do again.
    bool has_restarted_for_check = false;
    // A restart waits for restart_retry_time_.
    bool is_restart_due = false;
    // Of the last check.
    std::string username;
  };

  const AllocationState& get_state(const TurnAllocation& allocation) const {
    return allocations_.at(allocation.relayed_address.port);
  }
  void update_lowest_peer(AllocationState& state, const IcePair& pair, CandidateRank rank, bool is_new);
  // username is that of a check, as the peer sends it.
  void record_fragment(Instant now, const std::string& username);
  // Whether a generation has this fragment of the client.
  bool has_fragment(std::string_view fragment) const;
  bool replaces_allocation(const TurnAllocation& allocation, const TurnAllocation& other) const;
  // Does nothing, and returns false, unless the allocation of state replaces one that is in use.
  bool begin_restart(Instant now, AllocationState& state);
  void complete_restart(const Generation& generation);
  void cancel_restart();
  // Returns false if the generation of the check is retired.
  bool admit_check(const IcePair& pair, const std::string& username);
  IcePair select_check_pair(Instant now, const std::string& username);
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
  // Until that time, the offer is only for networks of at most that cost.
  Instant cost_limit_end_time_ = kDistantPast;
  uint16_t max_network_cost_ = UINT16_MAX;
  // The pair of a takeover has the highest priority. From this time on, every second check of the peer tests the pair
  // with the lowest, to which the client must return before it can follow another takeover.
  Instant return_time_ = kNever;
  bool has_tested_return_ = false;
  // While the client has not connected on the pairs of an ICE restart: its deadline, and the former data_pair_.
  Instant restart_deadline_ = kNever;
  IcePair retired_pair_;
  Instant restart_retry_time_ = kDistantPast;
  // The client's newest username fragment, when it was first seen, and when its predecessor was.
  std::string fragment_;
  Instant fragment_time_ = kDistantPast;
  Instant former_fragment_time_ = kDistantPast;
  // Both have the newest last.
  std::vector<Generation> generations_;
  std::deque<Transaction> transactions_;
  // By relayed port.
  std::map<uint16_t, AllocationState> allocations_;
};

}  // namespace wovenline

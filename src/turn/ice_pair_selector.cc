#include "turn/ice_pair_selector.h"

#include "turn/ice_message.h"

namespace wovenline {
namespace {

// libwebrtc checks its selected pair every 2.5 s.
constexpr Duration kPairTimeout = 3s;

}  // namespace

void IcePairSelector::record_permission(const IcePair& pair, bool is_stream_peer) {
  AllocationState& state = allocations_[pair.allocation->relayed_address.port];
  auto is_known = state.permitted_ports[pair.peer.port % state.permitted_ports.size()];
  if (data_pair_.allocation == nullptr || (!is_known && !has_ice())) {
    data_pair_ = pair;
    sending_pair_ = {};
  }
  if (!is_known && is_stream_peer) {
    const auto in_use =
        std::ranges::find(generations_, data_pair_, [this](const Generation& entry) { return get_pair(entry); });
    state.newest_stream_peer = pair.peer;
    // The client follows once its former pair has been silent for 2.5 s, and sends on that one until then.
    if (in_use != generations_.end()) data_pair_ = get_pair(*in_use);
  }
  is_known = true;
  state.permitted_pair = pair;
}

bool IcePairSelector::record_check(Instant now, const IcePair& pair, const StunMessage& check) {
  is_steered_ = check.network_cost.has_value();
  const uint16_t cost = check.network_cost.value_or(0);
  if (transactions_.size() == kMaxIceTransactionCount) transactions_.pop_front();
  transactions_.push_back({check.transaction_id, pair});
  const std::string& username = allocations_[pair.allocation->relayed_address.port].username =
      swap_fragments(check.username.value_or(""));
  if (Generation* generation = find_generation(username)) {
    if (pair.peer.port == offered_port_) {
      offered_port_.reset();
      *generation = {.username = username, .pair = data_pair_ = pair, .network_cost = cost, .is_peer_moved = true};
    }
    const TurnAllocation& current = *generation->pair.allocation;
    const bool is_cheaper =
        std::pair(cost, pair.allocation->is_stream()) < std::pair(generation->network_cost, current.is_stream());
    if (is_cheaper || (is_steered_ && now - current.payload_time > kPairTimeout)) {
      const bool was_in_use = data_pair_ == get_pair(*generation);
      const bool is_peer_moved = generation->is_peer_moved;
      *generation = {
          username, {pair.allocation, is_peer_moved ? generation->pair.peer : pair.peer}, cost, is_peer_moved};
      if (is_steered_ && was_in_use) data_pair_ = get_pair(*generation);
    }
    // The peer would take the cost of another network for that of the pair in use.
    return !is_steered_ || pair.allocation == generation->pair.allocation;
  }
  add_generation({username, pair, cost});
  return true;
}

// A client that is not steered selects its own pair, and may release the others.
void IcePairSelector::change_sending_pair(const IcePair& pair) {
  sending_pair_ = pair;
  if (is_steered_) return;
  data_pair_ = pair;
  if (Generation* generation = find_generation(allocations_[pair.allocation->relayed_address.port].username))
    generation->pair = pair;
}

void IcePairSelector::remove_allocation(const TurnAllocation& allocation) {
  const auto uses_allocation = [&](const auto& entry) { return entry.pair.allocation == &allocation; };
  std::erase_if(generations_, uses_allocation);
  std::erase_if(transactions_, uses_allocation);
  allocations_.erase(allocation.relayed_address.port);
  if (data_pair_.allocation == &allocation) data_pair_ = {};
  sending_pair_ = {};
}

IcePair IcePairSelector::select_pair(const StunMessage& message) {
  if (!has_ice()) return data_pair_;
  if (message.is_response()) return select_response_pair(message.transaction_id);
  const Generation* generation = find_generation(message.username.value_or(""));
  return generation != nullptr ? get_pair(*generation) : IcePair{};
}

IcePair IcePairSelector::select_response_pair(const TransactionId& id) {
  const auto transaction = std::ranges::find(transactions_, id, &Transaction::id);
  if (transaction == transactions_.end()) return {};
  if (!is_steered_) return transaction->pair;
  bool is_superseded = false;
  for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
    if (get_pair(*generation) == transaction->pair) {
      generation->has_response = true;
      if (!is_superseded) data_pair_ = transaction->pair;
      return transaction->pair;
    }
    is_superseded |= generation->has_response;
  }
  return {};
}

void IcePairSelector::adopt_generation(const StunMessage& peer_check) {
  const std::string username = peer_check.username.value_or("");
  if (find_generation(username) != nullptr || data_pair_.allocation == nullptr) return;
  is_steered_ = true;
  add_generation({username, data_pair_, UINT16_MAX});
}

void IcePairSelector::add_generation(Generation generation) {
  if (generations_.size() == kMaxIceGenerationCount) generations_.erase(generations_.begin());
  generations_.push_back(std::move(generation));
}

std::vector<IcePair> IcePairSelector::list_offered_pairs() const {
  std::vector<IcePair> pairs;
  for (const auto& [relayed_port, state] : allocations_) {
    const auto& [allocation, peer] = state.permitted_pair;
    if (allocation != nullptr) pairs.push_back({allocation, {peer.ip, offered_port_.value_or(peer.port)}});
  }
  const auto is_stream = [](const IcePair& pair) { return pair.allocation->is_stream(); };
  if (!std::ranges::all_of(pairs, is_stream)) std::erase_if(pairs, is_stream);
  return pairs;
}

void IcePairSelector::move_peer(const StunMessage& peer_check, uint16_t port) {
  Generation* generation = find_generation(peer_check.username.value_or(""));
  if (generation == nullptr || !is_steered_) return;
  offered_port_ = port;
  generation->is_peer_moved = true;
  generation->pair.peer.port = port;
  data_pair_ = generation->pair;
}

IcePairSelector::Generation* IcePairSelector::find_generation(const std::string& username) {
  const auto generation = std::ranges::find(generations_, username, &Generation::username);
  return generation != generations_.end() ? &*generation : nullptr;
}

IcePair IcePairSelector::get_pair(const Generation& generation) const {
  const auto& [allocation, peer] = generation.pair;
  if (!is_steered_ || generation.is_peer_moved) return generation.pair;
  return {allocation, allocations_.at(allocation->relayed_address.port).newest_stream_peer.value_or(peer)};
}

}  // namespace wovenline

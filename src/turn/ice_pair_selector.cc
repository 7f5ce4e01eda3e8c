#include "turn/ice_pair_selector.h"

#include "turn/ice_message.h"

namespace wovenline {
namespace {

// libwebrtc checks its selected pair every 2.5 s.
constexpr Duration kPairTimeout = 3s;
// A client that sends media, or is connecting, has used its allocation within this time.
constexpr Duration kIdleAllocationTime = 1s;
// RFC 7675 sends a consent check at least every 6 s.
constexpr Duration kMaxConsentInterval = 6500ms;
// The client has selected the pair of a takeover by then.
constexpr Duration kReturnDelay = 500ms;
// The client checks other pairs once its own has been silent for 2.5 s, and both agents stop sending after 5 s without
// a response. The answer to a restart may take longer than that.
constexpr Duration kRestartTimeout = 4s;
// A client has checked the offered pair of each network by then.
constexpr Duration kCostLimitDuration = 500ms;
// The old pair has had a response by then.
constexpr Duration kRestartRetryDelay = 2s;

std::string_view get_receiver_fragment(std::string_view username) { return username.substr(0, username.find(':')); }

std::string_view get_sender_fragment(std::string_view username) { return username.substr(username.find(':') + 1); }

// A client that has UDP uses no stream.
std::vector<IcePair> remove_needless_streams(std::vector<IcePair> pairs) {
  const auto is_stream = [](const IcePair& pair) { return pair.allocation->is_stream(); };
  if (!std::ranges::all_of(pairs, is_stream)) std::erase_if(pairs, is_stream);
  return pairs;
}

}  // namespace

void IcePairSelector::record_permission(Instant now, const IcePair& pair, CandidateRank rank) {
  AllocationState& state = allocations_[pair.allocation->relayed_address.port];
  auto is_known = state.permitted_ports[pair.peer.port % state.permitted_ports.size()];
  if (data_pair_.allocation == nullptr || (!is_known && !has_ice())) {
    data_pair_ = pair;
    sending_pair_ = {};
  }
  state.permitted_pair = pair;
  if (is_known) return;
  is_known = true;
  const bool is_new = rank != CandidateRank::kFailover && std::ranges::none_of(allocations_, [&](const auto& entry) {
                        const AllocationState& other = entry.second;
                        return other.permitted_pair.allocation != nullptr &&
                               pair.allocation->is_newer_than(*other.permitted_pair.allocation) &&
                               other.permitted_ports[pair.peer.port % other.permitted_ports.size()];
                      });
  update_lowest_peer(state, pair, rank, is_new);
  // The peer has restarted too. Until then the old pairs are the only ones that work.
  if (is_new) begin_restart(now, state);
}

void IcePairSelector::update_lowest_peer(AllocationState& state, const IcePair& pair, CandidateRank rank, bool is_new) {
  if (state.lowest_peer && (rank == CandidateRank::kFailover ||
                            std::pair(!is_new, rank) > std::pair(!state.is_lowest_peer_new, state.lowest_rank)))
    return;
  const auto in_use =
      std::ranges::find(generations_, data_pair_, [this](const Generation& entry) { return get_pair(entry); });
  state.lowest_peer = pair.peer;
  state.lowest_rank = rank;
  state.is_lowest_peer_new = is_new;
  // The client follows once its former pair has been silent for 2.5 s, and sends on that one until then.
  if (in_use != generations_.end()) {
    data_pair_ = get_pair(*in_use);
  } else if (restart_deadline_ != kNever && data_pair_.allocation == pair.allocation) {
    data_pair_ = pair;
  }
}

void IcePairSelector::record_fragment(Instant now, const std::string& username) {
  const std::string_view fragment = get_receiver_fragment(username);
  if (fragment == fragment_ || has_fragment(fragment)) return;
  fragment_ = fragment;
  former_fragment_time_ = std::exchange(fragment_time_, now);
}

bool IcePairSelector::has_fragment(std::string_view fragment) const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return get_receiver_fragment(generation.username) == fragment;
  });
}

bool IcePairSelector::is_unknown_restart(const std::string& username) const {
  return has_ice() && !has_fragment(get_receiver_fragment(username));
}

bool IcePairSelector::is_offer_accepted() const {
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return generation.is_peer_moved && generation.has_response && generation.pair == data_pair_ && !offered_port_;
  });
}

// A NAT may give each socket another IP address. Only a new fragment tells such a restart from a further network.
bool IcePairSelector::replaces_allocation(const TurnAllocation& allocation, const TurnAllocation& other) const {
  if (allocation.replaces_allocation(other)) return true;
  const std::string& username = get_state(other).username;
  const bool has_old_fragment =
      username.empty() ? other.creation_time <= former_fragment_time_ : get_receiver_fragment(username) != fragment_;
  return has_old_fragment && allocation.is_newer_than(other) && allocation.has_same_transport(other) &&
         std::ranges::none_of(allocations_, [&](const auto& entry) {
           const TurnAllocation* successor = entry.second.permitted_pair.allocation;
           return successor != nullptr && successor->replaces_allocation(other);
         });
}

// libwebrtc compares priorities before generations, so it may never check the new pairs while the old one receives. The
// other relay may have only the new allocations. The client takes media on any pair for which it has a permission.
bool IcePairSelector::begin_restart(Instant now, AllocationState& state) {
  const TurnAllocation* allocation = state.permitted_pair.allocation;
  const auto is_replaced = [&](const Generation& generation) {
    return generation.has_response && !generation.is_retired &&
           replaces_allocation(*allocation, *generation.pair.allocation);
  };
  if (!is_steered_ || allocation == nullptr || data_pair_.allocation == nullptr ||
      data_pair_.allocation->is_newer_than(*allocation) || std::ranges::none_of(generations_, is_replaced))
    return false;
  state.is_restart_due = now < restart_retry_time_;
  if (state.is_restart_due) return true;
  for (Generation& generation : generations_)
    generation.is_retired |= allocation->is_newer_than(*generation.pair.allocation);
  if (std::exchange(restart_deadline_, now + kRestartTimeout) == kNever) retired_pair_ = data_pair_;
  if (allocation->is_newer_than(*data_pair_.allocation)) data_pair_ = state.get_lowest_pair();
  return true;
}

// An offerer responds to the new checks before it has the answer, but sends none.
void IcePairSelector::complete_restart(const Generation& generation) {
  if (generation.has_response && generation.has_peer_check) restart_deadline_ = kNever;
}

void IcePairSelector::cancel_restart() {
  if (std::exchange(restart_deadline_, kNever) != kNever && retired_pair_.allocation != nullptr)
    data_pair_ = retired_pair_;
  for (Generation& generation : generations_) generation.is_retired = false;
}

void IcePairSelector::handle_timeouts(Instant now) {
  if (now >= restart_deadline_) {
    cancel_restart();
    restart_retry_time_ = now + kRestartRetryDelay;
  }
  for (auto& [relayed_port, state] : allocations_) {
    if (std::exchange(state.is_restart_due, false)) begin_restart(now, state);
  }
  if (data_pair_.allocation == nullptr || now - data_pair_.allocation->payload_time >= kIdleAllocationTime)
    follow_newest_generation();
}

bool IcePairSelector::admit_check(const IcePair& pair, const std::string& username) {
  const auto is_of_old_fragment = [&](const Generation& generation) {
    return generation.is_retired && get_receiver_fragment(generation.username) == get_receiver_fragment(username);
  };
  if (std::ranges::none_of(generations_, is_of_old_fragment)) return true;
  // The new allocation has the old fragment, so it was only gathered late.
  if (restart_deadline_ == kNever || pair.allocation != data_pair_.allocation) return false;
  cancel_restart();
  return true;
}

bool IcePairSelector::record_check(Instant now, const IcePair& pair, const StunMessage& check) {
  is_steered_ = check.network_cost.has_value();
  const uint16_t cost = check.network_cost.value_or(0);
  const std::string& username = allocations_[pair.allocation->relayed_address.port].username =
      swap_fragments(check.username.value_or(""));
  // A peer that fails over too would take the higher cost for that of its offered pair, and prune it.
  if (!admit_check(pair, username) || (now < cost_limit_end_time_ && cost > max_network_cost_)) return false;
  record_fragment(now, username);
  if (transactions_.size() == kMaxIceTransactionCount) transactions_.pop_front();
  transactions_.push_back({check.transaction_id, pair});
  if (Generation* generation = find_generation(username)) {
    if (pair.peer.port == offered_port_) {
      offered_port_.reset();
      return_time_ = now + kReturnDelay;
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
  const auto has_peer_fragment = [&](const Generation& generation) {
    return get_sender_fragment(generation.username) == get_sender_fragment(username);
  };
  if (std::ranges::none_of(generations_, has_peer_fragment))
    begin_restart(now, allocations_[pair.allocation->relayed_address.port]);
  add_generation({username, pair, cost});
  return true;
}

// The passive side of DTLS sends nothing but STUN until it has received, and its former allocation may be dead.
void IcePairSelector::follow_newest_generation() {
  if (is_steered_ || generations_.empty() || generations_.back().has_data) return;
  data_pair_ = generations_.back().pair;
  sending_pair_ = {};
}

// The response shows that the client has the pair, and so takes media on it.
void IcePairSelector::record_response(const IcePair& pair) {
  for (Generation& generation : generations_) {
    if (!generation.is_peer_moved || generation.pair != data_pair_ || offered_port_ ||
        pair != get_state(*data_pair_.allocation).get_lowest_pair())
      continue;
    generation.is_peer_moved = false;
    generation.pair = data_pair_ = pair;
  }
}

// A client that is not steered selects its own pair, and may release the others.
void IcePairSelector::change_sending_pair(const IcePair& pair) {
  if (is_steered_) {
    sending_pair_ = pair;
    return;
  }
  if (Generation* generation = find_generation(allocations_[pair.allocation->relayed_address.port].username)) {
    generation->pair = pair;
    generation->has_data = true;
    // The participant has opened another connection, and this one sends until its consent has expired.
    const auto is_in_use = [&](const Generation& newer) {
      return newer.has_data &&
             pair.allocation->payload_time - newer.pair.allocation->payload_time < kMaxConsentInterval;
    };
    if (std::any_of(generation + 1, generations_.data() + generations_.size(), is_in_use)) return;
  }
  sending_pair_ = data_pair_ = pair;
}

void IcePairSelector::remove_allocation(const TurnAllocation& allocation) {
  if (retired_pair_.allocation == &allocation) retired_pair_ = {};
  if (data_pair_.allocation == &allocation) cancel_restart();
  const auto uses_allocation = [&](const auto& entry) { return entry.pair.allocation == &allocation; };
  std::erase_if(generations_, uses_allocation);
  std::erase_if(transactions_, uses_allocation);
  const bool had_ice = has_ice() || !allocations_[allocation.relayed_address.port].username.empty();
  allocations_.erase(allocation.relayed_address.port);
  if (data_pair_.allocation == &allocation) data_pair_ = {};
  // A client without ICE may only listen, and so select no other pair.
  for (const auto& [relayed_port, state] : allocations_) {
    if (!had_ice && data_pair_.allocation == nullptr) data_pair_ = state.permitted_pair;
  }
  sending_pair_ = {};
}

IcePair IcePairSelector::select_pair(Instant now, const StunMessage& message) {
  if (!has_ice()) return data_pair_;
  return message.is_response() ? select_response_pair(message.transaction_id)
                               : select_check_pair(now, message.username.value_or(""));
}

IcePair IcePairSelector::select_check_pair(Instant now, const std::string& username) {
  if (Generation* generation = find_generation(username)) {
    if (generation->is_retired) return {};
    if (!std::exchange(generation->has_peer_check, true))
      begin_restart(now, allocations_[generation->pair.allocation->relayed_address.port]);
    complete_restart(*generation);
    if (!generation->is_peer_moved || offered_port_ || now < return_time_) return get_pair(*generation);
    has_tested_return_ = !has_tested_return_;
    return has_tested_return_ ? get_state(*generation->pair.allocation).get_lowest_pair() : generation->pair;
  }
  if (has_fragment(get_receiver_fragment(username))) return {};
  // The peer has the fragment of a restart, which the client has not used yet.
  record_fragment(now, username);
  for (auto& [relayed_port, state] : allocations_)
    state.has_restarted_for_check = state.has_restarted_for_check || begin_restart(now, state);
  return restart_deadline_ != kNever ? data_pair_ : IcePair{};
}

IcePair IcePairSelector::select_response_pair(const TransactionId& id) {
  const auto transaction = std::ranges::find(transactions_, id, &Transaction::id);
  if (transaction == transactions_.end()) return {};
  if (!is_steered_) return transaction->pair;
  bool is_superseded = false;
  for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
    if (generation->is_retired) continue;
    if (get_pair(*generation) == transaction->pair) {
      generation->has_response = true;
      complete_restart(*generation);
      if (!is_superseded) data_pair_ = transaction->pair;
      return transaction->pair;
    }
    is_superseded |= generation->has_response;
  }
  return {};
}

void IcePairSelector::adopt_generation(Instant now, const StunMessage& peer_check) {
  const std::string username = peer_check.username.value_or("");
  if (find_generation(username) != nullptr) return;
  record_fragment(now, username);
  const std::vector<IcePair> pairs = list_standby_pairs();
  if (pairs.empty()) return;
  is_steered_ = true;
  add_generation({username, pairs.front(), UINT16_MAX});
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
  return remove_needless_streams(std::move(pairs));
}

std::vector<IcePair> IcePairSelector::list_standby_pairs() const {
  std::vector<IcePair> pairs;
  for (const auto& [relayed_port, state] : allocations_) {
    if (state.permitted_pair.allocation != nullptr) pairs.push_back(state.get_lowest_pair());
  }
  std::vector<IcePair> newest_pairs;
  std::ranges::copy_if(pairs, std::back_inserter(newest_pairs), [&](const IcePair& pair) {
    return std::ranges::none_of(
        pairs, [&](const IcePair& other) { return replaces_allocation(*other.allocation, *pair.allocation); });
  });
  return remove_needless_streams(std::move(newest_pairs));
}

std::optional<uint16_t> IcePairSelector::get_network_cost() const {
  for (const Generation& generation : generations_) {
    if (generation.pair.allocation == data_pair_.allocation) return generation.network_cost;
  }
  return std::nullopt;
}

void IcePairSelector::move_peer(Instant now, const StunMessage& peer_check, uint16_t port,
                                std::optional<uint16_t> network_cost) {
  cancel_restart();
  Generation* generation = find_generation(peer_check.username.value_or(""));
  if (generation == nullptr || !is_steered_) return;
  offered_port_ = port;
  cost_limit_end_time_ = now + kCostLimitDuration;
  max_network_cost_ = network_cost.value_or(UINT16_MAX);
  has_tested_return_ = false;
  generation->is_peer_moved = true;
  generation->pair.peer.port = port;
  data_pair_ = generation->pair;
}

IcePairSelector::Generation* IcePairSelector::find_generation(const std::string& username) {
  const auto generation = std::ranges::find(generations_, username, &Generation::username);
  return generation != generations_.end() ? &*generation : nullptr;
}

IcePair IcePairSelector::get_pair(const Generation& generation) const {
  if (!is_steered_ || generation.is_peer_moved) return generation.pair;
  const AllocationState& state = get_state(*generation.pair.allocation);
  return state.lowest_rank < CandidateRank::kOther ? state.get_lowest_pair() : generation.pair;
}

}  // namespace wovenline

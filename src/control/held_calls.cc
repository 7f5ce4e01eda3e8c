#include "control/held_calls.h"

#include "common/limit_counter.h"

namespace wovenline {
namespace {

// The calls of three full relays. The ledger rewrites them with each change of its FleetHistory.
constexpr size_t kMaxHeldCallCount = 16'384;
// 200 minutes by default, which few calls outlast.
constexpr int kExpiryTimeoutsPerHold = 10;

const LimitCounter kHeldCallLimit("held_calls",
                                  "calls of a relay that is cut off get 404 from its expiry to its return");

// Whether the relay's last report of the call's slice had the call.
bool was_last_listed(const CallEntry& entry, const RelayState& state) {
  return entry.activity.last_active_time >= state.series.back().slice_report_times[entry.call_id % kCallSliceCount];
}

}  // namespace

void HeldCalls::update_lists(Instant now, const std::vector<RelayId>& absent_relays) {
  std::map<RelayId, Instant> previous_times = std::exchange(start_times_, {});
  for (const HeldCallList& list : ledger_.get_fleet_history().held_calls)
    start_times_[list.relay] = previous_times.try_emplace(list.relay, now).first->second;
  const auto has_ended = [&](const HeldCallList& list) {
    const RelayState* state = registry_.find_relay(list.relay);
    return now - start_times_.at(list.relay) > kExpiryTimeoutsPerHold * config_.get_relay_expiry_timeout() ||
           (state != nullptr && !state->is_silent(now));
  };
  if (std::ranges::any_of(ledger_.get_fleet_history().held_calls, has_ended)) {
    FleetHistory history = ledger_.get_fleet_history();
    std::erase_if(history.held_calls, has_ended);
    ledger_.put_fleet_history(std::move(history));
  }
  std::vector<RelayId> new_relays;
  for (const RelayId relay : absent_relays) {
    const RelayState* state = registry_.find_relay(relay);
    if (state == nullptr || std::ranges::count(searched_relays_, relay) > 0) continue;
    // A relay that drains by itself exits. One that the policy drains keeps the calls that have no other path.
    if (!state->report.draining || ledger_.get_policy().drains_relay(state->report.contact))
      new_relays.push_back(relay);
  }
  searched_relays_ = absent_relays;
  if (!new_relays.empty()) add_lists(new_relays);
}

bool HeldCalls::is_held(const CallEntry& entry) const {
  const RelayId last_relay = entry.activity.last_relays[0];
  return entry.activity.vacancy_time == kDistantPast &&
         std::ranges::any_of(ledger_.get_fleet_history().held_calls, [&](const HeldCallList& list) {
           // A later leader has seen no report of the call.
           return (last_relay == list.relay || last_relay == kNoRelay) &&
                  std::ranges::binary_search(list.call_ids, entry.call_id);
         });
}

void HeldCalls::add_lists(const std::vector<RelayId>& relays) {
  FleetHistory history = ledger_.get_fleet_history();
  size_t call_count = 0;
  for (const HeldCallList& list : history.held_calls) call_count += list.call_ids.size();
  std::map<RelayId, std::set<CallId>> call_ids;
  for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    for (const auto& entry : ledger_.get_calls().get_shard_entries(shard_index)) {
      const CallActivity& activity = entry->activity;
      const RelayId relay = activity.last_relays[0];
      if (std::ranges::count(relays, relay) == 0 || activity.vacancy_time != kDistantPast ||
          !was_last_listed(*entry, *registry_.find_relay(relay)) || is_held(*entry))
        continue;
      if (kHeldCallLimit.check_capacity(call_count++, kMaxHeldCallCount)) call_ids[relay].insert(entry->call_id);
    }
  }
  for (const auto& [relay, ids] : call_ids) history.held_calls.push_back({relay, {ids.begin(), ids.end()}});
  ledger_.put_fleet_history(std::move(history));
}

}  // namespace wovenline

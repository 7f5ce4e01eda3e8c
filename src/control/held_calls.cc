#include "control/held_calls.h"

#include "common/limit_counter.h"

namespace wovenline {
namespace {

// The calls of three full relays. The ledger rewrites them with each change of its FleetHistory.
constexpr size_t kMaxHeldCallCount = 16'384;
// 200 minutes by default, which few calls outlast.
constexpr int kExpiryTimeoutsPerHold = 10;
// A standby lists a call until kSessionTimeout after its last packet, which can follow the primary's last report.
constexpr Duration kMaxStandbyListingDuration = 10s + 2 * kLoadReportInterval;

const LimitCounter kHeldCallLimit("held_calls",
                                  "calls of a relay that is cut off get 404 from its expiry to its return");

// A later leader has seen no report of the call.
bool was_listed_elsewhere(const CallActivity& activity, RelayId relay, Instant start_time) {
  return activity.last_relays[0] != relay && activity.last_relays[0] != kNoRelay && activity.listing_time > start_time;
}

}  // namespace

void HeldCalls::record_report(Instant now, const LoadReport& report) {
  if (!listed_calls_.contains(report.contact.id))
    std::erase_if(listed_calls_, [&](const auto& entry) { return registry_.find_relay(entry.first) == nullptr; });
  copied_listings_.erase(report.contact.id);
  auto& slices = listed_calls_[report.contact.id];
  std::array<std::vector<CallId>, kCallSliceCount> reported_slices;
  for (const ActiveCall& call : report.active_calls)
    reported_slices[call.call_id % kCallSliceCount].push_back(call.call_id);
  for (size_t offset = 0; offset < kCallSliceCount; ++offset) {
    const size_t index = (report.slice_index + kCallSliceCount - offset) % kCallSliceCount;
    std::vector<CallId>& slice = slices[index];
    std::ranges::sort(reported_slices[index]);
    auto listed_id = slice.begin();
    for (const CallId call_id : reported_slices[index]) {
      listed_id = std::find_if(listed_id, slice.end(), [&](CallId id) { return id >= call_id; });
      if (listed_id != slice.end() && *listed_id == call_id) continue;
      if (const CallEntry* entry = ledger_.get_calls().find_by_id(call_id)) {
        entry->activity.attachment_time = now;
        entry->activity.vacancy_time = kDistantPast;
      }
    }
    if (offset < std::max<size_t>(report.slice_count, 1)) slice.clear();
    const auto middle = slice.insert(slice.end(), reported_slices[index].begin(), reported_slices[index].end());
    std::ranges::inplace_merge(slice, middle);
  }
}

std::vector<ObservedListing> HeldCalls::list_observations(Instant now, CallIdRange range) const {
  std::vector<ObservedListing> listings;
  for (const auto& [relay, contact] : *ledger_.get_directory()) {
    ObservedListing listing{relay, now - get_report_time(relay)};
    if (listing.report_age <= kOverdueTimeout) continue;
    std::ranges::copy(list_remaining_calls(relay, range), std::back_inserter(listing.call_ids));
    if (!listing.call_ids.empty()) listings.push_back(std::move(listing));
  }
  return listings;
}

void HeldCalls::add_observation(Instant now, const ObservedListing& listing) {
  std::erase_if(copied_listings_, [&](const auto& entry) { return !ledger_.get_directory()->contains(entry.first); });
  const Instant report_time = now - listing.report_age;
  // The other node may have missed the relay's last reports.
  if (report_time < get_report_time(listing.relay) - kSilenceTimeout) return;
  CopiedListing& copy = copied_listings_[listing.relay];
  copy.report_time = std::max(copy.report_time, report_time);
  copy.call_ids.insert(listing.call_ids.begin(), listing.call_ids.end());
  std::erase(searched_relays_, listing.relay);
}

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
    if (std::ranges::count(searched_relays_, relay) == 0) new_relays.push_back(relay);
  }
  searched_relays_ = absent_relays;
  if (!new_relays.empty()) add_lists(new_relays);
}

bool HeldCalls::is_held(const CallEntry& entry) const {
  const CallActivity& activity = entry.activity;
  return activity.vacancy_time == kDistantPast &&
         std::ranges::any_of(ledger_.get_fleet_history().held_calls, [&](const HeldCallList& list) {
           const auto start_time = start_times_.find(list.relay);
           return (start_time == start_times_.end() ||
                   !was_listed_elsewhere(activity, list.relay, start_time->second)) &&
                  std::ranges::binary_search(list.call_ids, entry.call_id);
         });
}

Instant HeldCalls::get_report_time(RelayId relay) const {
  const RelayState* state = registry_.find_relay(relay);
  const auto copy = copied_listings_.find(relay);
  return std::max(state != nullptr ? state->report_time : kDistantPast,
                  copy != copied_listings_.end() ? copy->second.report_time : kDistantPast);
}

std::set<CallId> HeldCalls::list_remaining_calls(RelayId relay, CallIdRange range) const {
  const RelayState* state = registry_.find_relay(relay);
  // A relay that drains by itself exits. One that the policy drains keeps the calls that have no other path.
  if (state != nullptr && state->report.draining && !ledger_.get_policy().drains_relay(state->report.contact))
    return {};
  const Instant report_time = get_report_time(relay);
  const Instant standby_end_time = report_time + kMaxStandbyListingDuration;
  std::set<CallId> call_ids;
  const auto add_calls = [&](auto first, auto end, Instant max_attachment_time) {
    for (; first != end && *first <= range.last_id; ++first) {
      const CallEntry* entry = ledger_.get_calls().find_by_id(*first);
      if (entry != nullptr && entry->activity.vacancy_time == kDistantPast &&
          entry->activity.attachment_time <= max_attachment_time &&
          !was_listed_elsewhere(entry->activity, relay, standby_end_time))
        call_ids.insert(*first);
    }
  };
  if (const auto slices = listed_calls_.find(relay); state != nullptr && slices != listed_calls_.end()) {
    for (const std::vector<CallId>& slice : slices->second)
      add_calls(std::ranges::lower_bound(slice, range.first_id), slice.end(), report_time);
  }
  // A node that has just started takes a standby's old listing for a new attachment.
  if (const auto copy = copied_listings_.find(relay); copy != copied_listings_.end())
    add_calls(copy->second.call_ids.lower_bound(range.first_id), copy->second.call_ids.end(), standby_end_time);
  return call_ids;
}

void HeldCalls::add_lists(const std::vector<RelayId>& relays) {
  FleetHistory history = ledger_.get_fleet_history();
  size_t call_count = 0;
  for (const HeldCallList& list : history.held_calls) call_count += list.call_ids.size();
  std::map<RelayId, std::set<CallId>> call_ids;
  for (const RelayId relay : relays) {
    for (const CallId call_id : list_remaining_calls(relay, {0, UINT64_MAX})) {
      if (!is_held(*ledger_.get_calls().find_by_id(call_id)) &&
          kHeldCallLimit.check_capacity(call_count++, kMaxHeldCallCount))
        call_ids[relay].insert(call_id);
    }
  }
  for (const auto& [relay, ids] : call_ids) history.held_calls.push_back({relay, {ids.begin(), ids.end()}});
  ledger_.put_fleet_history(std::move(history));
}

}  // namespace wovenline

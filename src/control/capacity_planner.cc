#include "control/capacity_planner.h"

#include <utility>

#include "control/placement.h"

namespace wovenline {
namespace {

// Half of the report interval. A refresh takes about a millisecond at 320 relays.
constexpr Duration kRefreshInterval = 250ms;
// The wait before a refresh for a relay that has just changed or for a refused call, which bounds the work while a
// whole mesh starts and during a flood of refusals.
constexpr Duration kMinRefreshInterval = 20ms;

}  // namespace

std::optional<CallReply> CapacityPlanner::admit_call(Instant now, CallRecord& record) {
  refresh_view(now);
  if (!map_.has_live_relay()) {
    return make_error_reply(CallOutcome::kUnavailable, "no_relay", "no relay has reported that it is ready");
  }
  // A node that has just started cannot yet tell a dead relay from one whose first report is still to come.
  const bool has_all_reports = now - start_time_ > kSilenceTimeout;
  std::array<RegionIndex, 2> regions{};
  for (size_t index = 0; index < regions.size(); ++index) {
    const std::string& name = record.participants[index].region;
    const std::optional<RegionIndex> region = map_.find_region(name);
    if (!has_all_reports && (!region || map_.get_regions()[*region].live_relays.empty())) {
      return make_error_reply(CallOutcome::kUnavailable, "no_relay",
                              "no relay of region \"" + name + "\" has reported yet");
    }
    if (!region) {
      return make_error_reply(CallOutcome::kInvalid, "unknown_region",
                              "participants[" + std::to_string(index) + "].region \"" + name +
                                  "\" is not the region of any relay or configured link");
    }
    regions[index] = *region;
  }
  const std::array kbit_s{static_cast<double>(get_reserved_audio_kbit_s(record.participants[0])),
                          static_cast<double>(get_reserved_audio_kbit_s(record.participants[1]))};
  const auto result = place_call(map_, ledger_.get_reservations(), budget_, regions, std::ranges::max(kbit_s),
                                 get_reserved_caller_cost(record), record.call_id);
  if (const auto* failure = std::get_if<PlacementFailure>(&result)) {
    const std::string subject = "region \"" + map_.get_regions()[failure->region].name + "\" and its neighbours";
    return failure->full
               ? make_error_reply(CallOutcome::kRefused, "relay_capacity", "the relays of " + subject + " are full")
               : make_error_reply(CallOutcome::kUnavailable, "no_relay", subject + " have no live relay");
  }
  record.placement = std::get<Placement>(result);
  return reserve_audio(now, record, kbit_s);
}

std::optional<CallReply> CapacityPlanner::admit_rate_change(Instant now, const CallRecord& current,
                                                            const CallRecord& changed) {
  refresh_view(now);
  if (!has_cpu_for_rate_change(map_, ledger_.get_reservations(), current, changed))
    return make_error_reply(CallOutcome::kRefused, "relay_capacity", "a relay of this call has no CPU for more video");
  std::array<double, 2> increase_kbit_s{};
  for (size_t index = 0; index < increase_kbit_s.size(); ++index) {
    increase_kbit_s[index] = static_cast<double>(get_reserved_audio_kbit_s(changed.participants[index])) -
                             get_reserved_audio_kbit_s(current.participants[index]);
  }
  return reserve_audio(now, changed, increase_kbit_s);
}

Placement CapacityPlanner::choose_ticket_relays(Instant now, const CallRecord& record, const CallActivity& activity) {
  Placement placement = record.placement;
  if (now - start_time_ <= kSilenceTimeout) return placement;
  refresh_view(now);
  for (size_t index = 0; index < placement.size(); ++index) {
    const Participant& participant = record.participants[index];
    if (const std::optional<RegionIndex> home = map_.find_region(participant.region)) {
      placement[index] = replace_unusable_relays(map_, *home, placement[index], activity.last_relays,
                                                 participant.turn_audio_types.has_value(), record.call_id);
    }
  }
  return placement;
}

std::vector<ConfiguredLinkUsage> CapacityPlanner::list_configured_links() const {
  const std::vector<MeshRegion>& regions = map_.get_regions();
  std::vector<ConfiguredLinkUsage> links;
  for (size_t index = 0; index < limits_.size(); ++index) {
    const std::optional<DataRate> capacity = map_.get_links()[index].configured_capacity;
    if (!capacity) continue;
    const double headroom_kbit_s = limits_[index].get_configured_kbit_s() - budget_.get_reserved_kbit_s(index);
    links.push_back({regions[index / regions.size()].name, regions[index % regions.size()].name, *capacity,
                     headroom_kbit_s < get_reserved_audio_kbit_s(Participant())});
  }
  return links;
}

void CapacityPlanner::refresh_view(Instant now) {
  const bool changed = seen_change_count_ != registry_.get_change_count() || seen_directory_ != ledger_.get_directory();
  if (std::exchange(seen_policy_version_, ledger_.get_policy_version()) != ledger_.get_policy_version())
    invalidate_view();
  if (now - refresh_time_ < (changed ? kMinRefreshInterval : kRefreshInterval)) return;
  refresh_time_ = now;
  seen_change_count_ = registry_.get_change_count();
  seen_directory_ = ledger_.get_directory();
  const RegionMap previous = std::exchange(map_, RegionMap(now, ledger_, registry_, config_.links));
  if (!map_.has_same_regions(previous)) limits_.assign(map_.get_links().size(), {});
  for (size_t index = 0; index < limits_.size(); ++index)
    limits_[index].record_measurement(now, map_.get_links()[index]);
  rebuild_budget(now);
  for (size_t index = 0; index < limits_.size(); ++index)
    limits_[index].record_reserved_rate(now, budget_.get_reserved_kbit_s(index));
}

void CapacityPlanner::rebuild_budget(Instant now) {
  budget_ = LinkBudget(map_, ledger_.get_reservations(), limits_);
  budget_time_ = now;
}

std::optional<CallReply> CapacityPlanner::reserve_audio(Instant now, const CallRecord& record,
                                                        std::array<double, 2> kbit_s) {
  const auto get_endpoint = [&](size_t index) {
    return Reservations::Endpoint{record.placement[index].front(), record.participants[index].region};
  };
  InlineVector<AudioDemand, 6> demands;
  for (size_t index = 0; index < kbit_s.size(); ++index) {
    for (const auto& demand : list_audio_demands(map_, get_endpoint(index), get_endpoint(1 - index), kbit_s[index]))
      demands.push_back(demand);
  }
  std::optional<AudioDemand> refused = budget_.reserve_audio({demands.begin(), demands.end()});
  if (refused && now - budget_time_ >= kMinRefreshInterval) {
    // Calls may have been released since the budget was built.
    rebuild_budget(now);
    refused = budget_.reserve_audio({demands.begin(), demands.end()});
  }
  if (!refused) return std::nullopt;
  return make_error_reply(CallOutcome::kRefused, "link_capacity",
                          "the links from region \"" + map_.get_regions()[refused->from].name + "\" to region \"" +
                              map_.get_regions()[refused->to].name + "\" cannot hold more audio");
}

}  // namespace wovenline

#include "relay/region_pair_exchange.h"

#include "common/limit_counter.h"
#include "common/random.h"
#include "routing/neighbour_plan.h"

namespace wovenline {
namespace {

// A capacity outlasts an outage of this length, in which no lane reports.
constexpr Duration kControllerLifetime = 3s;
// An overdue lane is suspected about 40 ms later, unless an allocation tells it of a queue.
constexpr Duration kUrgentUpdateDelay = 10ms;
// Of an AllocationMessage that must fit a MessageBuffer. The plan gives a relay about one trunk to each other region.
constexpr size_t kMaxExemptTrunkCount = 96;
const LimitCounter kExemptTrunkLimit("exempt_trunks", "trunks are paced for a bottleneck that they do not cross");

LaneId make_lane_id(RelayId sender, LaneKey lane) { return LaneId{sender} << 32 | lane.to_integer(); }

// The lanes of one trunk are added consecutively.
void add_exempt_lane(std::vector<TrunkLanes>& trunks, LaneKey lane, size_t max_trunk_count) {
  if (trunks.empty() || trunks.back().neighbour != lane.neighbour) {
    if (!kExemptTrunkLimit.check_capacity(trunks.size(), max_trunk_count)) return;
    trunks.push_back({lane.neighbour});
  }
  trunks.back().lanes |= get_lane_bit(lane.lane_index);
}

}  // namespace

void RegionPairExchange::set_peers(std::vector<RelayId> peers) {
  controller_hosts_ = std::move(peers);
  controller_hosts_.push_back(self_);
  keep_controller_hosts(controller_hosts_, kControllerHostCount);
}

void RegionPairExchange::submit_report(const std::string& far_region, const LaneReportMessage& message) {
  RelayId owner = self_;
  if (far_region != own_region_) {
    const uint64_t key = hash_bytes({reinterpret_cast<const uint8_t*>(far_region.data()), far_region.size()});
    owner = std::ranges::max(controller_hosts_, {}, [key](RelayId relay) { return mix_bits(key + relay); });
  }
  output_.send_report(owner, message);
}

void RegionPairExchange::receive_report(Instant now, const std::string& far_region, RelayId sender,
                                        const LaneReportMessage& message) {
  FarRegion& region = regions_[far_region];
  region.controller.add_report(now, make_lane_id(sender, message.lane), message.report);
  region.report_time = now;
  // A calm region pair is updated only at its renewals.
  if (!region.sent_messages.contains(sender) || message.report.may_be_congested()) {
    const bool is_urgent = message.report.is_overdue || region.update_time > now + kTrunkReportInterval;
    region.update_time = std::min(region.update_time, now + (is_urgent ? kUrgentUpdateDelay : kTrunkReportInterval));
    timeout_ = std::min(timeout_, region.update_time);
  }
}

Instant RegionPairExchange::poll(Instant now) {
  if (now < timeout_) return timeout_;
  std::erase_if(regions_, [now](const auto& entry) { return now - entry.second.report_time > kControllerLifetime; });
  timeout_ = kNever;
  for (auto& [name, region] : regions_) {
    if (region.update_time <= now) update_region(now, region);
    timeout_ = std::min(timeout_, region.update_time);
  }
  return timeout_;
}

void RegionPairExchange::update_region(Instant now, FarRegion& region) {
  const TrunkAllocation& allocation = region.controller.update_allocation(now);
  std::map<RelayId, AllocationMessage> messages;
  for (const auto& [id, is_exempt] : region.controller.list_lanes()) {
    const LaneKey lane = LaneKey::from_integer(static_cast<uint32_t>(id));
    AllocationMessage& message =
        messages.try_emplace(id >> 32, AllocationMessage{lane.neighbour, allocation}).first->second;
    if (is_exempt) add_exempt_lane(message.exempt_lanes, lane, id >> 32 == self_ ? SIZE_MAX : kMaxExemptTrunkCount);
  }
  if (now >= region.renewal_time) {
    region.renewal_time = now + kSlowTrunkReportInterval;
    region.sent_messages.clear();
  }
  for (const auto& [relay, message] : messages) {
    if (region.sent_messages[relay] != message) output_.send_allocation(relay, message);
  }
  region.sent_messages = std::move(messages);
  region.update_time = allocation.requests_reports ? now + kTrunkReportInterval : region.renewal_time;
}

}  // namespace wovenline

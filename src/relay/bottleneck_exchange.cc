#include "relay/bottleneck_exchange.h"

#include <utility>

namespace wovenline {
namespace {

// Two renewals in a row can be lost before a summary expires.
constexpr Duration kRenewalInterval = kBottleneckSummaryLifetime / 3;

}  // namespace

void BottleneckExchange::update_lane(Instant now, const std::string& region, LaneKey lane,
                                     const BottleneckSummary& summary) {
  FarRegion& far_region = regions_[region];
  if (std::exchange(far_region.lanes[lane], summary) != summary) request_update(now, far_region, summary);
}

void BottleneckExchange::remove_lane(LaneKey lane) {
  for (auto entry = regions_.begin(); entry != regions_.end();) {
    entry->second.lanes.erase(lane);
    entry = entry->second.lanes.empty() ? regions_.erase(entry) : std::next(entry);
  }
}

void BottleneckExchange::receive_message(Instant now, const std::string& region, RelayId sender,
                                         const BottleneckMessage& message) {
  const auto entry = regions_.find(region);
  if (entry == regions_.end()) return;
  entry->second.relays[sender] = {message.summary, now};
  request_update(now, entry->second, message.summary);
}

void BottleneckExchange::request_update(Instant now, FarRegion& region, const BottleneckSummary& summary) {
  if (summary.has_bottleneck || region.applied_summary.has_bottleneck) timeout_ = region.update_time = now;
}

Instant BottleneckExchange::poll(Instant now, BottleneckOutput& output) {
  if (now < timeout_) return timeout_;
  timeout_ = kNever;
  for (auto& [name, region] : regions_) {
    if (region.update_time <= now) update_region(now, region, output);
    timeout_ = std::min(timeout_, region.update_time);
  }
  return timeout_;
}

void BottleneckExchange::update_region(Instant now, FarRegion& region, BottleneckOutput& output) {
  BottleneckSummary own_summary;
  for (const auto& [lane, summary] : region.lanes) own_summary.merge_with(summary);
  std::erase_if(region.relays,
                [now](const auto& entry) { return now - entry.second.receive_time > kBottleneckSummaryLifetime; });
  BottleneckSummary summary = own_summary;
  for (const auto& [relay, report] : region.relays) summary.merge_with(report.summary);

  const bool is_renewal = now >= region.renewal_time;
  if (is_renewal) region.renewal_time = now + kRenewalInterval;
  if (std::exchange(region.sent_summary, own_summary) != own_summary ||
      (is_renewal && own_summary != BottleneckSummary{})) {
    output.send_to_own_region({region.lanes.begin()->first.neighbour, own_summary});
  }
  if (std::exchange(region.applied_summary, summary) != summary || is_renewal) {
    for (const auto& entry : region.lanes) output.apply_summary(entry.first, summary);
  }
  region.update_time = summary.has_bottleneck ? region.renewal_time : kNever;
}

}  // namespace wovenline

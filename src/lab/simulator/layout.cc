#include "lab/simulator/layout.h"

#include <cmath>
#include <thread>

namespace wovenline {
namespace {

// Longer steps save nothing more, and a load report waits for the end of its step.
constexpr Duration kMaxLookahead = 5ms;
// The control nodes run as far ahead as the callers, so they may see a load report this much later.
constexpr Duration kMaxCallerLookahead = 20ms;
// A region's relays share a partition, so that steps can be longer than kIntraRegionDelay. A region with more callers
// than this would take minutes on its one thread; then every relay gets its own partition.
constexpr size_t kMaxCallersPerRegionPartition = 1500;
// Enough partitions of callers to balance 32 threads, each with enough work per step to outweigh its scheduling.
constexpr size_t kCallsPerPartition = 32;
constexpr size_t kMaxCallerPartitionCount = 96;
// Work is in datagrams per simulated second, and a thread handles about 150,000 per real second.
constexpr double kDatagramsPerThread = 75'000;
constexpr double kIdleDatagramsPerRelay = 1000;
// In the largest scenarios one relay is about this share of the work, so more threads gain nothing.
constexpr size_t kMaxSuggestedThreadCount = 30;

Duration find_least_delay(const Scenario& scenario) {
  Duration delay = kMaxLookahead;
  for (const RegionLink& link : scenario.links) delay = std::min({delay, link.forward.delay, link.reverse.delay});
  for (const CallGroup& group : scenario.groups)
    delay = std::min(
        {delay, group.uplink.delay, group.downlink.delay, group.second_uplink.delay, group.second_downlink.delay});
  for (const Event& event : scenario.events) {
    delay = std::min({delay, event.settings.delay.value_or(delay), event.settings.reverse_delay.value_or(delay)});
  }
  return delay;
}

Duration find_least_downlink_delay(const Scenario& scenario) {
  LinkConditions least{.delay = kMaxCallerLookahead};
  for (const CallGroup& group : scenario.groups) {
    least.delay = std::min(least.delay, group.downlink.delay);
    if (group.media.has_second_network) least.delay = std::min(least.delay, group.second_downlink.delay);
  }
  for (const Event& event : scenario.events) {
    LinkConditions changed = least;
    if (event.action == EventAction::kSetAccess) event.settings.apply_to(changed, LinkDirection::kReverse);
    least.delay = std::min(least.delay, changed.delay);
  }
  return least.delay;
}

// Counts the first call of each slot, since the later ones replace it.
bool has_oversized_region(const Scenario& scenario, const CallPlan& plan) {
  std::vector<size_t> caller_counts(scenario.regions.size());
  for (const PlannedCall& call : plan.calls) {
    if (call.end_time < plan.duration) continue;
    for (const PlannedCaller& caller : call.callers) ++caller_counts[caller.region_index];
  }
  return *std::max_element(caller_counts.begin(), caller_counts.end()) > kMaxCallersPerRegionPartition;
}

}  // namespace

EngineLayout plan_layout(const Scenario& scenario, const CallPlan& plan) {
  const bool splits_regions = has_oversized_region(scenario, plan);
  EngineLayout layout;
  layout.lookahead = splits_regions ? kIntraRegionDelay : std::max(find_least_delay(scenario), kIntraRegionDelay);
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay) {
    layout.nodes.push_back(
        {Endpoint::for_relay(scenario, relay), splits_regions ? relay : scenario.relays[relay].region});
  }
  const size_t relay_partition_count = splits_regions ? scenario.relays.size() : scenario.regions.size();
  size_t concurrent_call_count = 0;
  for (const CallGroup& group : scenario.groups) concurrent_call_count += group.count;
  const size_t caller_partition_count =
      std::min(concurrent_call_count / kCallsPerPartition + 1, kMaxCallerPartitionCount);
  for (CallerIndex caller = 0; caller < plan.get_caller_count(); ++caller) {
    const uint32_t partition = relay_partition_count + get_call_index(caller) % caller_partition_count;
    layout.nodes.push_back({get_caller_endpoint(plan, caller), partition});
  }
  if (splits_regions) {
    layout.first_leading_partition = relay_partition_count;
    layout.caller_lookahead = find_least_downlink_delay(scenario);
  }
  layout.partition_count = relay_partition_count + caller_partition_count;
  return layout;
}

size_t suggest_thread_count(const Scenario& scenario) {
  double datagram_rate = kIdleDatagramsPerRelay * scenario.relays.size();
  for (const CallGroup& group : scenario.groups) {
    // Audio is 50 packets/s, and video about one packet per 7 kbit. Each of 2 flows crosses at least 3 links.
    double packet_rate = 50;
    for (const double rate_kbit_s : group.media.video_kbit_s) packet_rate += rate_kbit_s / 7;
    datagram_rate += 2 * 3 * packet_rate * group.media.rate_multiplier * group.count;
  }
  const size_t limit = std::clamp<size_t>(std::thread::hardware_concurrency(), 1, kMaxSuggestedThreadCount);
  return std::clamp<size_t>(std::lround(datagram_rate / kDatagramsPerThread), 1, limit);
}

}  // namespace wovenline

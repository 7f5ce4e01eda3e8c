#include "lab/emulator/worker_estimate.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "lab/addressing/machine_layout.h"
#include "wire/route.h"

namespace wovenline {
namespace {

// About half of what a worker carries when each datagram is a kernel message of its own.
constexpr double kMessagesPerWorker = 50'000;
// Estimates of the kernel messages per second through the emulator. An access link has a message for each audio packet
// and its feedback, and few for each video frame. A trunk packs both into full datagrams.
constexpr double kAccessMessagesPerFlow = 240;
constexpr double kAccessMessagesPerVideoKbit = 0.1;
constexpr double kTrunkMessagesPerFlow = 10;
constexpr double kTrunkMessagesPerVideoKbit = 0.1;
// Of the probes and updates on one trunk.
constexpr double kMessagesPerTrunk = 25;
constexpr size_t kTypicalTrunkCount = 46;
// At 15% loss, repair takes the wire bytes to 1.6 times the payload. Beyond that loss, video is shed.
constexpr double kRepairPerLoss = 4;
constexpr double kMaxRepairedLoss = 0.15;

double get_repair_factor(double loss_fraction) {
  return 1 + kRepairPerLoss * std::min(loss_fraction, kMaxRepairedLoss);
}

// The highest loss that an event sets on access links, or on the others.
double find_max_event_loss(const Scenario& scenario, bool is_access) {
  double loss_fraction = 0;
  for (const Event& event : scenario.events) {
    if ((event.action == EventAction::kSetAccess) != is_access) continue;
    loss_fraction = std::max(loss_fraction, event.settings.loss_fraction.value_or(0));
  }
  return loss_fraction;
}

// The trunks between the group's regions, on the path with the fewest. Regions that are drawn count as neighbours.
size_t count_hops(const Scenario& scenario, const CallGroup& group) {
  if (group.from.kind != RegionChoice::Kind::kFixed || group.to.kind != RegionChoice::Kind::kFixed) return 1;
  std::vector<size_t> hop_counts(scenario.regions.size(), kMaxRouteLength - 1);
  hop_counts[group.from.region] = 0;
  for (size_t round = 1; round < kMaxRouteLength; ++round) {
    for (const RegionLink& link : scenario.links) {
      size_t& first = hop_counts[link.regions[0]];
      size_t& second = hop_counts[link.regions[1]];
      first = std::min(first, second + 1);
      second = std::min(second, first + 1);
    }
  }
  return std::max<size_t>(hop_counts[group.to.region], 1);
}

}  // namespace

size_t choose_worker_count(const Scenario& scenario, size_t machine_count, size_t core_count) {
  double trunk_loss = find_max_event_loss(scenario, false);
  for (const RegionLink& link : scenario.links) {
    trunk_loss = std::max({trunk_loss, link.forward.loss_fraction, link.reverse.loss_fraction});
  }
  double message_rate =
      kMessagesPerTrunk * scenario.relays.size() * std::min(scenario.relays.size(), kTypicalTrunkCount);
  for (const CallGroup& group : scenario.groups) {
    const double video_kbit_s = std::accumulate(group.media.video_kbit_s.begin(), group.media.video_kbit_s.end(), 0.0);
    const double access_loss =
        std::max({find_max_event_loss(scenario, true), group.uplink.loss_fraction, group.downlink.loss_fraction});
    const double access_rate =
        (kAccessMessagesPerFlow + kAccessMessagesPerVideoKbit * video_kbit_s) * get_repair_factor(access_loss);
    const double hop_rate =
        (kTrunkMessagesPerFlow + kTrunkMessagesPerVideoKbit * video_kbit_s) * get_repair_factor(trunk_loss);
    message_rate +=
        2 * group.count * group.media.rate_multiplier * (access_rate + count_hops(scenario, group) * hop_rate);
  }
  return std::clamp<size_t>(std::ceil(message_rate * estimate_peak_share(machine_count) / kMessagesPerWorker), 1,
                            std::max<size_t>(core_count / 2, 2));
}

}  // namespace wovenline

// Figures over time, for the charts of the report.
#pragma once

#include <map>

#include "lab/checker/flow_trace.h"

namespace wovenline {

// The regions of a flow's sender, of the relays that it crossed and of its receiver, without consecutive repeats.
using RegionPath = std::vector<RegionIndex>;

using LayerShares = std::array<Share, kLayerCount>;

struct TimelinePoint {
  LayerShares on_time_packets;
  // By group index.
  std::map<size_t, LayerShares> group_on_time_packets;
  DurationHistogram audio_latency;
  // By the path to which the flows moved.
  std::map<RegionPath, uint64_t> move_counts;
};

// Packets are assigned to intervals by their send time.
struct Timeline {
  explicit Timeline(Duration duration);

  void add_flow(const Scenario& scenario, const CallPlan& plan, const FlowTrace& flow);
  void merge_timeline(const Timeline& other);

  Duration interval;
  std::vector<TimelinePoint> points;
  // The playing time of the delivered audio, per interval.
  std::map<RegionPath, std::vector<Duration>> path_audio_times;
};

}  // namespace wovenline

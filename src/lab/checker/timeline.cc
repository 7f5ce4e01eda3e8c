#include "lab/checker/timeline.h"

namespace wovenline {
namespace {

// Half a second resolves a failover; longer runs use multiples of it, so that a chart keeps at most kMaxPointCount.
constexpr Duration kMinInterval = 500ms;
constexpr int64_t kMaxPointCount = 300;

RegionPath make_region_path(const Scenario& scenario, const CallPlan& plan, CallerIndex sender_index,
                            const std::vector<RelayId>& route) {
  RegionPath path{plan.get_caller(sender_index).region_index};
  for (RelayId relay : route) {
    if (to_relay_index(relay) < scenario.relays.size()) path.push_back(scenario.relays[to_relay_index(relay)].region);
  }
  path.push_back(plan.get_caller(get_peer_index(sender_index)).region_index);
  path.erase(std::unique(path.begin(), path.end()), path.end());
  return path;
}

}  // namespace

Timeline::Timeline(Duration duration)
    : interval(kMinInterval * ((duration - 1us) / (kMinInterval * kMaxPointCount) + 1)),
      points((duration + interval - 1us) / interval) {}

void Timeline::add_flow(const Scenario& scenario, const CallPlan& plan, const FlowTrace& flow) {
  const TimeSpan span = flow.counted_span.intersect_with({0s, plan.duration});
  const size_t group_index = plan.get_call(flow.sender_index).group_index;
  for (Layer layer : kAllLayers) {
    for (const FrameOutcome& frame : flow.get_frames(layer, span)) {
      TimelinePoint& point = points[frame.send_time / interval];
      const Share share{frame.on_time_count, frame.packet_count};
      point.on_time_packets[to_index(layer)] += share;
      point.group_on_time_packets[group_index][to_index(layer)] += share;
    }
  }
  for (size_t index = 1; index < flow.route_changes.size(); ++index) {
    const auto& [time, route_index] = flow.route_changes[index];
    if (!span.contains_time(time)) continue;
    const RegionPath path = make_region_path(scenario, plan, flow.sender_index, flow.receiver->routes[route_index]);
    ++points[time / interval].move_counts[path];
  }
  std::vector<std::vector<Duration>*> route_times;
  for (const std::vector<RelayId>& route : flow.receiver->routes) {
    route_times.push_back(&path_audio_times[make_region_path(scenario, plan, flow.sender_index, route)]);
    route_times.back()->resize(points.size());
  }
  const Duration packet_duration = from_seconds(1 / plan.profiles[group_index].get_audio_packets_per_second());
  for (const FrameOutcome& packet : flow.get_frames(Layer::kAudio, span)) {
    if (packet.delivered_count == 0) continue;
    points[packet.send_time / interval].audio_latency.add_value(packet.latency);
    (*route_times[packet.route_index])[packet.send_time / interval] += packet_duration;
  }
}

void Timeline::merge_timeline(const Timeline& other) {
  for (size_t index = 0; index < points.size(); ++index) {
    for (size_t layer = 0; layer < kLayerCount; ++layer) {
      points[index].on_time_packets[layer] += other.points[index].on_time_packets[layer];
      for (const auto& [group_index, shares] : other.points[index].group_on_time_packets)
        points[index].group_on_time_packets[group_index][layer] += shares[layer];
    }
    points[index].audio_latency.merge_histogram(other.points[index].audio_latency);
    for (const auto& [path, count] : other.points[index].move_counts) points[index].move_counts[path] += count;
  }
  for (const auto& [path, other_times] : other.path_audio_times) {
    std::vector<Duration>& times = path_audio_times[path];
    times.resize(points.size());
    for (size_t index = 0; index < times.size(); ++index) times[index] += other_times[index];
  }
}

}  // namespace wovenline

// The data of the page's topology and charts.
#include <cmath>
#include <numeric>

#include "lab/report/report_sections.h"

namespace wovenline {
namespace {

// More lines than this cannot be told apart in one chart.
constexpr size_t kMaxSeriesCount = 8;

// Three decimals keep the page small.
Json round_value(const std::optional<double>& value) { return value ? Json(std::round(*value * 1000) / 1000) : Json(); }

Json list_event_regions(const Scenario& scenario, const Event& event) {
  std::vector<NodeSelector> nodes;
  if (event.action == EventAction::kSetLink || event.action == EventAction::kCutLink) {
    nodes.assign(event.between.begin(), event.between.end());
  } else if (event.target.kind == NodeSelector::Kind::kAllRelays) {
    for (RegionIndex region = 0; region < scenario.regions.size(); ++region) nodes.push_back({.index = region});
  } else if (event.action != EventAction::kPartition && event.action != EventAction::kSetAccess &&
             event.action != EventAction::kRebind && !event.target.is_control()) {
    nodes.push_back(event.target);
  }
  Json regions = Json::array();
  for (const NodeSelector& node : nodes) {
    regions.push_back(node.kind == NodeSelector::Kind::kRelay ? scenario.relays[node.index].region : node.index);
  }
  return regions;
}

Json list_partitioned_links(const Scenario& scenario, const Event& event) {
  const auto find_side = [&](RegionIndex region) {
    return std::ranges::find_if(event.sides, [&](const std::vector<NodeSelector>& side) {
      return std::ranges::count(side, NodeSelector{.index = region}) > 0;
    });
  };
  Json links = Json::array();
  for (const RegionLink& link : scenario.links) {
    const auto first = find_side(link.regions[0]);
    const auto second = find_side(link.regions[1]);
    if (first != second && first != event.sides.end() && second != event.sides.end()) links.push_back(link.regions);
  }
  return links;
}

// Whether the set_link events together leave a link between two regions as the scenario defines it.
bool restores_link(const Scenario& scenario, const Event& earlier, const Event& later) {
  if (earlier.action != EventAction::kSetLink || later.action != EventAction::kSetLink) return false;
  return std::ranges::any_of(scenario.links, [&](const RegionLink& link) {
    std::array conditions{link.forward, link.reverse};
    const std::array ends{NodeSelector{.index = link.regions[0]}, NodeSelector{.index = link.regions[1]}};
    for (const Event* event : {&earlier, &later}) {
      if (!std::ranges::is_permutation(event->between, ends)) return false;
      const size_t forward_index = event->between == ends ? 0 : 1;
      event->settings.apply_to(conditions[forward_index], LinkDirection::kForward);
      if (!event->one_way) event->settings.apply_to(conditions[1 - forward_index], LinkDirection::kReverse);
    }
    return conditions == std::array{link.forward, link.reverse};
  });
}

Json describe_faults(const Scenario& scenario) {
  Json faults = Json::array();
  for (const Event& event : scenario.events) {
    if (event.start_time >= scenario.duration || restores_link(scenario, event, event)) continue;
    Duration end_time =
        std::min(event.end_time.value_or(event.action == EventAction::kRebind ? event.start_time : scenario.duration),
                 scenario.duration);
    for (const Event& later : scenario.events) {
      if (later.start_time > event.start_time && !later.end_time && restores_link(scenario, event, later))
        end_time = std::min(end_time, later.start_time);
    }
    faults.push_back({{"description", event.description},
                      {"start_s", to_seconds(event.start_time)},
                      {"end_s", to_seconds(end_time)},
                      {"regions", list_event_regions(scenario, event)},
                      {"partitioned_links", list_partitioned_links(scenario, event)}});
  }
  return faults;
}

double sum_offered_bytes(const std::vector<LinkSecond>& seconds) {
  return std::transform_reduce(seconds.begin(), seconds.end(), 0.0, std::plus(),
                               std::mem_fn(&LinkSecond::offered_bytes));
}

double find_max_drop_percent(const std::vector<LinkSecond>& seconds) {
  double percent = 0;
  for (const LinkSecond& second : seconds)
    percent = std::max(percent, Share{second.queue_dropped_bytes, second.offered_bytes}.get_percent().value_or(0));
  return percent;
}

// The directions of links with the highest scores above 0.
Json describe_top_links(const Scenario& scenario, const WireCounters& wire,
                        double (*compute_score)(const std::vector<LinkSecond>&)) {
  std::vector<std::tuple<double, RegionIndex, RegionIndex>> ranking;
  for (const RegionLink& link : scenario.links) {
    for (size_t side = 0; side < 2; ++side) {
      const double score = compute_score(wire.get_link_seconds(link.regions[side], link.regions[1 - side]));
      if (score > 0) ranking.emplace_back(score, link.regions[side], link.regions[1 - side]);
    }
  }
  std::sort(ranking.rbegin(), ranking.rend());
  ranking.resize(std::min(ranking.size(), kMaxSeriesCount));

  Json links = Json::array();
  for (const auto& [score, source, destination] : ranking) {
    Json link = {{"regions", {source, destination}}, {"mbit_s", Json::array()}, {"drop_percent", Json::array()}};
    for (const LinkSecond& second : wire.get_link_seconds(source, destination)) {
      link["mbit_s"].push_back(round_value(DataRate::from_bytes(second.offered_bytes, 1s).to_mbit_s()));
      link["drop_percent"].push_back(
          round_value(Share{second.queue_dropped_bytes, second.offered_bytes}.get_percent()));
    }
    links.push_back(std::move(link));
  }
  return links;
}

// The paths to which the most flows moved.
Json describe_moves(const Timeline& timeline) {
  std::map<RegionPath, std::vector<uint64_t>> path_counts;
  for (size_t index = 0; index < timeline.points.size(); ++index) {
    for (const auto& [path, count] : timeline.points[index].move_counts)
      path_counts.try_emplace(path, timeline.points.size()).first->second[index] = count;
  }
  std::multimap<uint64_t, RegionPath, std::greater<>> ranking;
  for (const auto& [path, counts] : path_counts) ranking.emplace(std::reduce(counts.begin(), counts.end()), path);
  Json paths = Json::array();
  for (const auto& [total_count, path] : ranking) {
    if (paths.size() < kMaxSeriesCount) paths.push_back({{"regions", path}, {"count", path_counts[path]}});
  }
  return paths;
}

void append_percents(Json& series, const LayerShares& shares) {
  for (Layer layer : kAllLayers)
    series[std::string(get_layer_name(layer))].push_back(round_value(shares[to_index(layer)].get_percent()));
}

Json describe_groups(const Scenario& scenario, const Timeline& timeline) {
  Json groups = Json::object();
  for (size_t index = 0; index < scenario.groups.size(); ++index) {
    for (const TimelinePoint& point : timeline.points) {
      const auto found = point.group_on_time_packets.find(index);
      append_percents(groups[scenario.groups[index].name],
                      found == point.group_on_time_packets.end() ? LayerShares{} : found->second);
    }
  }
  return groups;
}

}  // namespace

Json describe_timeline(const Scenario& scenario, const Timeline& timeline, const WireCounters* wire) {
  Json regions = Json::array();
  for (const Region& region : scenario.regions)
    regions.push_back({{"name", region.name}, {"relays", region.relay_count}});
  Json links = Json::array();
  for (const RegionLink& link : scenario.links) {
    links.push_back({{"regions", link.regions}, {"delay_ms", to_milliseconds(link.forward.delay)}});
  }
  Json paths = Json::array();
  for (const auto& [path, audio_times] : timeline.path_audio_times) {
    Json flows = Json::array();
    for (const Duration time : audio_times)
      flows.push_back(round_value(to_seconds(time) / to_seconds(timeline.interval)));
    paths.push_back({{"regions", path}, {"flows", flows}});
  }
  Json on_time_percent;
  Json latency_ms;
  for (const TimelinePoint& point : timeline.points) {
    append_percents(on_time_percent, point.on_time_packets);
    latency_ms["p50"].push_back(to_nullable(point.audio_latency.get_percentile_ms(50)));
    latency_ms["p99"].push_back(to_nullable(point.audio_latency.get_percentile_ms(99)));
    latency_ms["max"].push_back(to_nullable(point.audio_latency.get_percentile_ms(100)));
  }
  return {{"interval_s", to_seconds(timeline.interval)},
          {"regions", regions},
          {"links", links},
          {"faults", describe_faults(scenario)},
          {"paths", paths},
          {"on_time_percent", on_time_percent},
          {"group_on_time_percent", describe_groups(scenario, timeline)},
          {"latency_ms", latency_ms},
          {"link_loads", wire != nullptr ? describe_top_links(scenario, *wire, sum_offered_bytes) : Json::array()},
          {"link_drops", wire != nullptr ? describe_top_links(scenario, *wire, find_max_drop_percent) : Json::array()},
          {"moves", describe_moves(timeline)}};
}

}  // namespace wovenline

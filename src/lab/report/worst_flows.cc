#include <fmt/format.h>

#include <functional>

#include "lab/report/report_sections.h"
#include "wovenline/wovenline.h"

namespace wovenline {
namespace {

// These limits keep the section readable, and its size independent of the run.
constexpr size_t kFlowsPerCriterion = 4;
constexpr size_t kMaxEntryCount = 24;
// Missed packets closer than this belong to one loss episode.
constexpr Duration kEpisodeSeparation = 500ms;

std::vector<CallerIndex> select_worst_flows(const std::vector<FlowFaults>& faults) {
  const std::array<std::function<int64_t(const FlowFaults&)>, 5> criteria{
      [](const FlowFaults& flow) { return flow.violation_count; },
      [](const FlowFaults& flow) { return flow.missed_audio_count; },
      [](const FlowFaults& flow) { return flow.longest_gap.count(); },
      [](const FlowFaults& flow) { return flow.falsely_degraded; },
      [](const FlowFaults& flow) { return flow.move_count; }};
  std::vector<CallerIndex> selected;
  for (const auto& get_score : criteria) {
    std::vector<CallerIndex> ranking;
    for (CallerIndex index = 0; index < faults.size(); ++index) {
      if (get_score(faults[index]) > 0) ranking.push_back(index);
    }
    std::stable_sort(ranking.begin(), ranking.end(), [&](CallerIndex first, CallerIndex second) {
      return get_score(faults[first]) > get_score(faults[second]);
    });
    ranking.resize(std::min(ranking.size(), kFlowsPerCriterion));
    for (CallerIndex index : ranking) {
      if (std::find(selected.begin(), selected.end(), index) == selected.end()) selected.push_back(index);
    }
  }
  return selected;
}

std::vector<std::string> list_loss_episodes(const FlowTrace& flow) {
  struct Episode {
    TimeSpan span;
    size_t packet_count = 0;
  };
  std::vector<Episode> episodes;
  for (const FrameOutcome& packet : flow.get_frames(Layer::kAudio, flow.counted_span)) {
    if (packet.on_time_count != 0) continue;
    if (episodes.empty() || packet.send_time - episodes.back().span.end > kEpisodeSeparation) {
      episodes.push_back({{packet.send_time}});
    }
    episodes.back().span.end = packet.send_time;
    ++episodes.back().packet_count;
  }
  std::vector<std::string> lines;
  lines.reserve(episodes.size());
  for (const Episode& episode : episodes) {
    lines.push_back(fmt::format("{:.2f}-{:.2f} s: {} missed", to_seconds(episode.span.start),
                                to_seconds(episode.span.end), episode.packet_count));
  }
  return lines;
}

std::vector<std::string> list_route_changes(const Scenario& scenario, const FlowTrace& flow) {
  std::vector<std::string> lines;
  for (const RouteChange& change : flow.route_changes) {
    std::vector<std::string> names;
    for (RelayId relay : flow.receiver->routes[change.route_index]) names.push_back(scenario.get_relay_name(relay));
    lines.push_back(fmt::format("{:.2f} s: {}", to_seconds(change.time), fmt::join(names, " > ")));
  }
  return lines;
}

std::vector<std::string> list_status_changes(const FlowTrace& flow) {
  std::vector<std::string> lines;
  for (const StatusChange& change : flow.receiver->status_changes) {
    const auto reason = static_cast<wovenline_reason>(change.reason);
    lines.push_back(fmt::format("{:.2f} s: {}", to_seconds(change.time),
                                wovenline_get_status_name(static_cast<wovenline_status>(change.status))));
    if (reason != WOVENLINE_REASON_NONE) lines.back() += fmt::format(" ({})", wovenline_get_reason_name(reason));
  }
  return lines;
}

std::vector<std::string> truncate_lines(std::vector<std::string> lines) {
  if (lines.size() > kMaxEntryCount) {
    lines[kMaxEntryCount] = fmt::format("and {} more", lines.size() - kMaxEntryCount);
    lines.resize(kMaxEntryCount + 1);
  }
  return lines;
}

}  // namespace

Json describe_worst_flows(const Scenario& scenario, const CallPlan& plan, const RunRecord& record,
                          const std::vector<FlowFaults>& flow_faults) {
  const NetworkTimeline network(scenario, scenario.events);
  NetworkCursor cursor(network);
  Json entries = Json::array();
  for (CallerIndex sender_index : select_worst_flows(flow_faults)) {
    const FlowTrace flow(plan, record, sender_index, cursor);
    const FlowFaults& faults = flow_faults[sender_index];
    entries.push_back({{"call_id", format_call_id(get_call_index(sender_index))},
                       {"sender", sender_index % 2},
                       {"group", scenario.groups[plan.get_call(sender_index).group_index].name},
                       {"from", plan.region_names[plan.get_caller(sender_index).region_index]},
                       {"to", plan.region_names[plan.get_caller(get_peer_index(sender_index)).region_index]},
                       {"start_s", to_seconds(flow.counted_span.start)},
                       {"end_s", to_seconds(flow.counted_span.end)},
                       {"violations", faults.violation_count},
                       {"silently_starved", is_silently_starved(flow)},
                       {"false_degraded", faults.falsely_degraded},
                       {"missed_audio", faults.missed_audio_count},
                       {"max_gap_ms", to_milliseconds(faults.longest_gap)},
                       {"max_gap_start_s", to_seconds(flow.find_longest_gap(flow.counted_span).start)},
                       {"losses", truncate_lines(list_loss_episodes(flow))},
                       {"routes", truncate_lines(list_route_changes(scenario, flow))},
                       {"receiver_statuses", truncate_lines(list_status_changes(flow))}});
  }
  return entries;
}

}  // namespace wovenline

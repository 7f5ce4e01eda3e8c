#include <algorithm>

#include "lab/report/report_sections.h"

namespace wovenline {
namespace {

constexpr size_t kMaxSecondCount = 12;
constexpr size_t kMaxRelayCount = 4;

template <typename Key>
std::vector<std::pair<Key, size_t>> list_largest_counts(const std::map<Key, size_t>& counts, size_t max_size) {
  std::vector<std::pair<Key, size_t>> entries(counts.begin(), counts.end());
  std::ranges::stable_sort(entries, std::greater(), &std::pair<Key, size_t>::second);
  entries.resize(std::min(entries.size(), max_size));
  return entries;
}

}  // namespace

Json describe_worst_seconds(const Scenario& scenario, const std::vector<FlowFaults>& flow_faults) {
  std::map<int64_t, size_t> window_counts;
  std::map<int64_t, std::map<RelayId, size_t>> relay_counts;
  for (const FlowFaults& faults : flow_faults) {
    for (const BadWindow& window : faults.bad_windows) {
      ++window_counts[window.loss_time / 1s];
      for (const RelayId relay : window.route) ++relay_counts[window.loss_time / 1s][relay];
    }
  }
  Json entries = Json::array();
  for (const auto& [second, window_count] : list_largest_counts(window_counts, kMaxSecondCount)) {
    Json relays = Json::object();
    for (const auto& [relay, count] : list_largest_counts(relay_counts[second], kMaxRelayCount)) {
      relays[scenario.get_relay_name(relay)] = count;
    }
    entries.push_back({{"start_s", second}, {"bad_windows", window_count}, {"relays", relays}});
  }
  return entries;
}

}  // namespace wovenline

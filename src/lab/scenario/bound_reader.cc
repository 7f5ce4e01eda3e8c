#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "lab/scenario/table_readers.h"

namespace wovenline {
namespace {

// The numeric fields of one object of report.json, and where that object also appears.
struct ReportSection {
  std::vector<std::string_view> names;
  bool is_in_groups = false;
  bool is_in_windows = false;
  std::vector<std::string_view> fields;
};

const std::vector<ReportSection>& get_report_sections() {
  static const std::vector<ReportSection> sections{
      {{"violations"},
       false,
       false,
       {"duplicate", "corrupted", "cross_call", "late", "over_six_relays", "loop", "lost_admission",
        "silent_starvation", "unverified_route"}},
      {{"calls"},
       true,
       false,
       {"requested", "admitted", "refused", "undecided", "unchecked", "degraded", "false_degraded", "admission_p99_ms",
        "first_audio_p99_ms"}},
      {{"audio"},
       true,
       true,
       {"offered", "delivered", "on_time_percent", "bad_window_percent", "p1_flow_on_time_percent",
        "min_flow_on_time_percent", "max_gap_ms", "latency_p50_ms", "latency_p99_ms", "excess_latency_p50_ms",
        "excess_latency_p99_ms", "discarded_in_time_percent"}},
      {{"video0", "video1", "video2"},
       true,
       true,
       {"offered", "delivered", "on_time_percent", "complete_frame_percent"}},
      {{"shedding"}, true, true, {"inversion_percent"}},
      {{"routing"}, true, true, {"moves_per_flow", "max_moves"}},
      {{"wire"},
       false,
       true,
       {"bytes_per_payload_byte", "access_bytes_per_payload_byte", "max_queue_drop_percent", "relay_pairs",
        "max_relay_kbit_s"}},
      {{"cpu"}, false, false, {"relay_seconds", "calls_per_core"}},
      {{"memory"}, false, false, {"max_relay_mib"}},
      {{"load_generator", "emulator"}, false, false, {"lateness_p99_ms", "lateness_max_ms", "lost_percent"}},
  };
  return sections;
}

// Removes and returns the text before the first dot.
std::string_view pop_segment(std::string_view& path) {
  const std::string_view segment = path.substr(0, path.find('.'));
  path.remove_prefix(std::min(path.size(), segment.size() + 1));
  return segment;
}

void validate_field(const TomlTable& table, const std::string& key, std::string_view path, const Scenario& scenario) {
  std::string_view section_name = pop_segment(path);
  const bool is_in_window = section_name == "windows";
  if (is_in_window) {
    const std::string_view name = pop_segment(path);
    const auto has_name = [&](const ReportWindow& window) { return window.name == name; };
    if (std::none_of(scenario.windows.begin(), scenario.windows.end(), has_name)) {
      table.reject_value(key, fmt::format("unknown window '{}'", name));
    }
    section_name = pop_segment(path);
  }
  const bool is_in_group = section_name == "groups";
  if (is_in_group) {
    const std::string_view name = pop_segment(path);
    if (!scenario.find_group(name)) table.reject_value(key, fmt::format("unknown call group '{}'", name));
    section_name = pop_segment(path);
  }
  for (const ReportSection& section : get_report_sections()) {
    if (std::count(section.names.begin(), section.names.end(), section_name) == 0) continue;
    if ((is_in_window && !section.is_in_windows) || (is_in_group && !section.is_in_groups)) break;
    if (std::count(section.fields.begin(), section.fields.end(), path) > 0) return;
    table.reject_value(key,
                       fmt::format("unknown report field; {} has {}", section_name, fmt::join(section.fields, ", ")));
  }
  table.reject_value(key, fmt::format("unknown report field; there is no '{}' at that level", section_name));
}

// A key without quotes, such as audio.max_gap_ms, is a nested table in TOML, and means the same here.
void collect_bounds(const TomlTable& table, const std::string& prefix, const Scenario& scenario,
                    std::vector<FieldBound>& bounds) {
  for (const std::string& key : table.get_keys()) {
    const TomlTable entry = table.get_table(key);
    const std::vector<std::string> entry_keys = entry.get_keys();
    if (entry_keys.empty()) table.reject_value(key, "needs min or max");
    if (entry.is_table(entry_keys.front())) {
      collect_bounds(entry, prefix + key + ".", scenario, bounds);
      continue;
    }
    FieldBound& bound = bounds.emplace_back(FieldBound{prefix + key});
    validate_field(table, key, bound.field, scenario);
    constexpr double kLimit = std::numeric_limits<double>::max();
    if (entry.has_key("min")) bound.minimum = entry.get_number("min", -kLimit, kLimit);
    if (entry.has_key("max")) bound.maximum = entry.get_number("max", -kLimit, kLimit);
    if (bound.minimum && bound.maximum && *bound.minimum > *bound.maximum) {
      table.reject_value(key, fmt::format("min = {} exceeds max = {}", *bound.minimum, *bound.maximum));
    }
  }
}

}  // namespace

std::vector<FieldBound> read_bounds(const TomlTable& root, std::string_view key, const Scenario& scenario) {
  std::vector<FieldBound> bounds;
  if (root.has_key(key)) collect_bounds(root.get_table(key), "", scenario, bounds);
  return bounds;
}

}  // namespace wovenline

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/input_error.h"
#include "lab/scenario/rtt_matrix.h"
#include "lab/scenario/table_readers.h"
#include "relay/relay_config.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

// Three times the design's 40 regions and four times its 1,000 relays. Tables over pairs grow with their squares.
constexpr size_t kMaxRegionCount = 128;
constexpr int64_t kMaxRelayCount = 4096;
// etcd's documentation advises at most 7 members.
constexpr int64_t kMaxControlNodeCount = 7;
// Ten times the error of a poor crystal.
constexpr double kMaxClockDriftPpm = 1000;

// The names of a region and its relays must not be ambiguous in an event or a call group.
void add_region(const TomlTable& table, std::string_view key, const std::string& name, uint32_t relay_count,
                Scenario& scenario) {
  validate_name(table, key, name);
  if (name == "*" || name == "same" || name == "control" || scenario.find_node(name)) {
    table.reject_value(key, fmt::format("the region name '{}' is reserved or already in use", name));
  }
  if (scenario.relays.size() + relay_count > kMaxRelayCount || scenario.regions.size() == kMaxRegionCount) {
    table.reject_value(key, fmt::format("region '{}' exceeds the limit of {} regions and {} relays", name,
                                        kMaxRegionCount, kMaxRelayCount));
  }
  const RegionIndex region = scenario.regions.size();
  scenario.regions.push_back({name, static_cast<RelayIndex>(scenario.relays.size()), relay_count});
  for (uint32_t index = 0; index < relay_count; ++index) {
    const std::string relay_name = fmt::format("{}-{}", name, index);
    if (scenario.find_region(relay_name)) {
      table.reject_value(key, fmt::format("relay '{}' would have the name of a region", relay_name));
    }
    scenario.relays.push_back({relay_name, region});
  }
}

RttMatrix read_matrix(const TomlTable& mesh) {
  const std::filesystem::path path = mesh.get_path("rtt_matrix");
  try {
    return parse_rtt_matrix(read_file(path), path.string());
  } catch (const InputError& error) {
    mesh.reject_value("rtt_matrix", error.what());
  }
}

// Returns the matrix row of each region; empty without a matrix.
std::vector<size_t> read_regions(const TomlTable& root, const TomlTable& mesh, const RttMatrix& matrix,
                                 Scenario& scenario) {
  const std::vector<std::string>& row_names = matrix.region_names;
  const std::vector<TomlTable> tables = read_tables(root, "regions", kMaxRegionCount);
  const int64_t default_relay_count = mesh.get_integer("relays_per_region", 1, kMaxRelayCount, 1);
  if (mesh.has_key("region_count") && (row_names.empty() || !tables.empty())) {
    mesh.reject_value("region_count", "needs rtt_matrix, and excludes [[regions]]");
  }
  std::vector<size_t> rows;
  for (const TomlTable& table : tables) {
    const std::string name = table.get_string("name");
    add_region(table, "name", name, table.get_integer("relays", 0, kMaxRelayCount, default_relay_count), scenario);
    if (row_names.empty()) continue;
    rows.push_back(std::find(row_names.begin(), row_names.end(), name) - row_names.begin());
    if (rows.back() == row_names.size()) table.reject_value("name", fmt::format("rtt_matrix has no row '{}'", name));
  }
  if (tables.empty() && !row_names.empty()) {
    const size_t region_count = mesh.get_integer("region_count", 1, row_names.size(), row_names.size());
    for (size_t row = 0; row < region_count; ++row) {
      add_region(mesh, "rtt_matrix", row_names[row], default_relay_count, scenario);
      rows.push_back(row);
    }
  }
  if (scenario.relays.empty()) {
    root.reject_value("regions", "the scenario has no relay; list [[regions]] or set mesh.rtt_matrix");
  }
  return rows;
}

void apply_settings(const LinkSettings& settings, RegionIndex first_region, RegionLink& link) {
  const bool is_reversed = link.regions[0] != first_region;
  settings.apply_to(is_reversed ? link.reverse : link.forward, LinkDirection::kForward);
  settings.apply_to(is_reversed ? link.forward : link.reverse, LinkDirection::kReverse);
}

// In rising precedence: link_defaults, the matrix's delays, [[links]].
void read_links(const TomlTable& root, const RttMatrix& matrix, const std::vector<size_t>& rows, Scenario& scenario) {
  const LinkSettings defaults =
      root.has_key("link_defaults") ? read_link_settings(root.get_table("link_defaults")) : LinkSettings{};
  const auto add_link = [&](RegionIndex first, RegionIndex second) -> RegionLink& {
    RegionLink& link = scenario.links.emplace_back(RegionLink{.regions = {first, second}});
    apply_settings(defaults, first, link);
    return link;
  };
  for (RegionIndex first = 0; first < rows.size(); ++first) {
    for (RegionIndex second = first + 1; second < rows.size(); ++second) {
      RegionLink& link = add_link(first, second);
      link.forward.delay = matrix.round_trip_times[rows[first]][rows[second]] / 2;
      link.reverse.delay = matrix.round_trip_times[rows[second]][rows[first]] / 2;
    }
  }
  std::set<std::pair<RegionIndex, RegionIndex>> listed_pairs;
  for (const TomlTable& table : root.get_tables("links")) {
    const std::array<std::string, 2> names = read_name_pair(table);
    const RegionIndex first = resolve_region(table, "between", names[0], scenario);
    const RegionIndex second = resolve_region(table, "between", names[1], scenario);
    if (first == second) table.reject_value("between", fmt::format("names region '{}' twice", names[0]));
    if (!listed_pairs.insert(std::minmax(first, second)).second) {
      table.reject_value("between", fmt::format("the link between '{}' and '{}' is listed twice", names[0], names[1]));
    }
    const RegionLink* known = scenario.find_link(first, second);
    RegionLink& link = known != nullptr ? scenario.links[known - scenario.links.data()] : add_link(first, second);
    apply_settings(read_link_settings(table), first, link);
  }
}

void read_control_regions(const TomlTable& mesh, Scenario& scenario) {
  const std::vector<std::string> names = mesh.get_strings("control_regions");
  if (names.size() > scenario.control_node_count) {
    mesh.reject_value("control_regions", fmt::format("lists {} regions, but control_nodes is {}", names.size(),
                                                     scenario.control_node_count));
  }
  for (size_t index = 0; !names.empty() && index < scenario.control_node_count; ++index) {
    scenario.control_regions.push_back(resolve_region(mesh, "control_regions", names[index % names.size()], scenario));
  }
}

}  // namespace

void read_topology(const TomlTable& root, Scenario& scenario) {
  const TomlTable mesh = root.has_key("mesh") ? root.get_table("mesh") : TomlTable::parse_text("", "");
  scenario.control_node_count = mesh.get_integer("control_nodes", 1, kMaxControlNodeCount, scenario.control_node_count);
  scenario.relay_worker_count = mesh.get_integer("relay_workers", 1, kMaxWorkerCount, scenario.relay_worker_count);
  if (mesh.has_key("relay_capacity_calls")) {
    scenario.relay_capacity_calls = mesh.get_integer("relay_capacity_calls", 1, INT32_MAX);
  }
  scenario.relay_cpu_cost_error = mesh.get_number("relay_cpu_cost_error", 1, 10, 1);
  scenario.relay_clock_drift_ppm = mesh.get_number("relay_clock_drift_ppm", 0, kMaxClockDriftPpm, 0);
  if (mesh.has_key("rtt_matrix")) scenario.rtt_matrix_path = mesh.get_path("rtt_matrix");
  const RttMatrix matrix = mesh.has_key("rtt_matrix") ? read_matrix(mesh) : RttMatrix{};
  read_links(root, matrix, read_regions(root, mesh, matrix, scenario), scenario);
  read_control_regions(mesh, scenario);
}

}  // namespace wovenline

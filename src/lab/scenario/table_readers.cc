#include "lab/scenario/table_readers.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/relay_contact.h"

namespace wovenline {
namespace {

// Leaves room for a relay's suffix, "-9999".
constexpr size_t kMaxScenarioNameSize = kMaxNameSize - 5;

}  // namespace

Duration read_seconds(const TomlTable& table, std::string_view key, std::optional<double> default_seconds) {
  return from_seconds(table.get_number(key, 0, kMaxScenarioSeconds, default_seconds));
}

Duration read_end_time(const TomlTable& table, Duration start_time, std::string_view start_key) {
  const Duration end_time = read_seconds(table, "until_s");
  if (end_time <= start_time) {
    table.reject_value("until_s", fmt::format("must be greater than {} = {}, but is {}", start_key,
                                              to_seconds(start_time), to_seconds(end_time)));
  }
  return end_time;
}

std::vector<TomlTable> read_tables(const TomlTable& table, std::string_view key, size_t max_count) {
  std::vector<TomlTable> tables = table.get_tables(key);
  if (tables.size() > max_count) {
    table.reject_value(key, fmt::format("has {} entries, but the limit is {}", tables.size(), max_count));
  }
  return tables;
}

void validate_name(const TomlTable& table, std::string_view key, const std::string& name) {
  if (name.empty() || name.size() > kMaxScenarioNameSize) {
    table.reject_value(key,
                       fmt::format("a name must have 1 to {} bytes, but has {}", kMaxScenarioNameSize, name.size()));
  }
  if (std::any_of(name.begin(), name.end(), [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; })) {
    table.reject_value(key, "a name must not contain control characters");
  }
}

RegionIndex resolve_region(const TomlTable& table, std::string_view key, const std::string& name,
                           const Scenario& scenario) {
  const std::optional<RegionIndex> region = scenario.find_region(name);
  if (!region) table.reject_value(key, fmt::format("unknown region '{}'", name));
  return *region;
}

std::array<std::string, 2> read_name_pair(const TomlTable& table) {
  const std::vector<std::string> names = table.get_strings("between");
  if (names.size() != 2) table.reject_value("between", fmt::format("must list 2 names, but lists {}", names.size()));
  return {names[0], names[1]};
}

size_t read_choice(const TomlTable& table, std::string_view key, std::span<const std::string_view> choices) {
  const std::string text = table.get_string(key);
  const auto choice = std::find(choices.begin(), choices.end(), text);
  if (choice == choices.end()) {
    table.reject_value(key, fmt::format("must be one of {}, but is '{}'", fmt::join(choices, ", "), text));
  }
  return choice - choices.begin();
}

}  // namespace wovenline

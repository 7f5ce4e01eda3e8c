#include "lab/scenario/table_readers.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/relay_contact.h"

namespace wovenline {
namespace {

// For delays, jitter, outages and queues. It bounds the memory of datagrams in flight.
constexpr Duration kMaxLinkDuration = 10s;
// From 1 kbit/s to 10 Tbit/s.
constexpr double kMinCapacityMbitS = 0.001;
constexpr double kMaxCapacityMbitS = 1e7;
// These two bound the memory of one cap.
constexpr int64_t kMaxQueuePacketCount = 100'000;
constexpr int64_t kMaxCompetingFlowCount = 100;
// The least MTU of IPv4, and the largest IP packet.
constexpr int64_t kMinMtu = 68;
constexpr int64_t kMaxMtu = 65535;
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

LinkSettings read_link_settings(const TomlTable& table) {
  const auto read_duration = [&](std::string_view key, std::optional<Duration>& value) {
    if (table.has_key(key)) value = table.get_milliseconds(key, 0us, kMaxLinkDuration);
  };
  const auto read_percent = [&](std::string_view key, std::optional<double>& fraction) {
    if (table.has_key(key)) fraction = table.get_number(key, 0, 100) / 100;
  };
  const auto read_rate = [&](std::string_view key, std::optional<DataRate>& rate) {
    if (table.has_key(key)) rate = DataRate::from_mbit_s(table.get_number(key, kMinCapacityMbitS, kMaxCapacityMbitS));
  };
  const auto read_integer = [&](std::string_view key, int64_t minimum, int64_t maximum,
                                std::optional<uint32_t>& value) {
    if (table.has_key(key)) value = table.get_integer(key, minimum, maximum);
  };
  LinkSettings settings;
  read_duration("delay_ms", settings.delay);
  read_duration("reverse_delay_ms", settings.reverse_delay);
  read_duration("jitter_ms", settings.jitter);
  read_percent("loss_percent", settings.loss_fraction);
  read_duration("burst_ms", settings.burst_duration);
  read_percent("reorder_percent", settings.reorder_fraction);
  read_percent("duplicate_percent", settings.duplicate_fraction);
  read_percent("corrupt_percent", settings.corrupt_fraction);
  read_rate("capacity_mbit_s", settings.capacity);
  read_rate("reverse_capacity_mbit_s", settings.reverse_capacity);
  read_duration("queue_ms", settings.queue_duration);
  read_integer("queue_packets", 1, kMaxQueuePacketCount, settings.queue_packet_count);
  if (settings.queue_duration && settings.queue_packet_count) {
    table.reject_value("queue_packets", "replaces queue_ms, so a table may have only one of them");
  }
  read_percent("capacity_variation_percent", settings.capacity_variation_fraction);
  read_integer("competing_flows", 0, kMaxCompetingFlowCount, settings.competing_flow_count);
  read_integer("mtu", kMinMtu, kMaxMtu, settings.mtu);
  return settings;
}

}  // namespace wovenline

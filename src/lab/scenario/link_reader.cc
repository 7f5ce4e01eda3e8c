#include <fmt/format.h>

#include "common/input_error.h"
#include "lab/scenario/table_readers.h"
#include "lab/scenario/trace_generator.h"
#include "runtime/support/files.h"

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
// The largest groups of common routers.
constexpr int64_t kMaxEcmpMemberCount = 256;
constexpr double kMaxPacketsPerSecond = 1e9;
// These three bound the memory of one trace and its queue. The file size is two hours of 12 Mbit/s.
constexpr size_t kMaxTraceFileSize = 64 << 20;
constexpr double kMaxTraceMbitS = 100;
constexpr int64_t kMaxTraceQueueSize = 16 << 20;
// The link is then down for about half of the time.
constexpr double kMaxOutagesPerMinute = 20;

constexpr auto kAccessOnlyKeys =
    std::to_array<std::string_view>({"trace", "reverse_trace", "trace_model", "trace_mbit_s", "outages_per_minute",
                                     "queue_bytes", "udp_capacity_mbit_s", "udp_packets_per_second"});

LinkSettings read_common_settings(const TomlTable& table) {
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
  read_integer("loss_above_bytes", 0, kMaxMtu, settings.loss_threshold_size);
  read_duration("reorder_ms", settings.reorder_delay);
  read_duration("batch_ms", settings.batch_interval);
  read_duration("reverse_batch_ms", settings.reverse_batch_interval);
  read_percent("ecmp_loss_percent", settings.ecmp_loss_fraction);
  read_integer("ecmp_members", 2, kMaxEcmpMemberCount, settings.ecmp_member_count);
  return settings;
}

std::shared_ptr<const DeliveryTrace> read_trace(const TomlTable& table, std::string_view key) {
  if (!table.has_key(key)) return nullptr;
  if (table.has_key("trace_model")) table.reject_value(key, "excludes trace_model");
  const std::filesystem::path path = table.get_path(key);
  try {
    return std::make_shared<const DeliveryTrace>(parse_delivery_trace(read_file(path, kMaxTraceFileSize), path));
  } catch (const InputError& error) {
    table.reject_value(key, error.what());
  }
}

TraceModel read_trace_model(const TomlTable& table) {
  std::array<std::string_view, kTraceModels.size()> names;
  std::ranges::transform(kTraceModels, names.begin(), &TraceModel::name);
  TraceModel model = kTraceModels[read_choice(table, "trace_model", names)];
  model.uplink_mbit_s = table.get_number("trace_mbit_s", kMinCapacityMbitS, kMaxTraceMbitS, model.uplink_mbit_s);
  model.outages_per_minute = table.get_number("outages_per_minute", 0, kMaxOutagesPerMinute, 0);
  return model;
}

void require_key_for(const TomlTable& table, std::string_view key, std::string_view required_key) {
  if (table.has_key(key) && !table.has_key(required_key))
    table.reject_value(key, fmt::format("needs {} in the same table", required_key));
}

}  // namespace

PacketRateLimit read_packet_rate_limit(const TomlTable& table, std::string_view key) {
  return {table.get_number(key, 1, kMaxPacketsPerSecond),
          table.get_milliseconds("packet_window_ms", 1ms, kMaxLinkDuration, 1s)};
}

LinkSettings read_link_settings(const TomlTable& table) {
  for (const std::string_view key : kAccessOnlyKeys) {
    if (table.has_key(key)) table.reject_value(key, "applies only to access, second_access and set_access");
  }
  return read_common_settings(table);
}

LinkSettings read_access_settings(const TomlTable& table, uint64_t seed) {
  require_key_for(table, "trace_mbit_s", "trace_model");
  require_key_for(table, "outages_per_minute", "trace_model");
  require_key_for(table, "packet_window_ms", "udp_packets_per_second");
  LinkSettings settings = read_common_settings(table);
  settings.trace = read_trace(table, "trace");
  settings.reverse_trace = read_trace(table, "reverse_trace");
  if (table.has_key("trace_model")) {
    auto [uplink, downlink] = generate_traces(read_trace_model(table), seed);
    settings.trace = std::make_shared<const DeliveryTrace>(std::move(uplink));
    settings.reverse_trace = std::make_shared<const DeliveryTrace>(std::move(downlink));
  }
  if (table.has_key("queue_bytes"))
    settings.trace_queue_size = table.get_integer("queue_bytes", DeliveryTrace::kOpportunitySize, kMaxTraceQueueSize);
  if (table.has_key("udp_capacity_mbit_s"))
    settings.udp_capacity = DataRate::from_mbit_s(table.get_number("udp_capacity_mbit_s", 0, kMaxCapacityMbitS));
  if (table.has_key("udp_packets_per_second"))
    settings.udp_packet_limit = read_packet_rate_limit(table, "udp_packets_per_second");
  return settings;
}

}  // namespace wovenline

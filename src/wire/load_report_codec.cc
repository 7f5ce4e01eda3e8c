#include "wire/load_report_codec.h"

#include <algorithm>
#include <functional>

#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr uint8_t kFormatVersion = 2;
constexpr std::string_view kReportLabel = "load report";
constexpr std::string_view kUpdateLabel = "control update";
// Fractions from 0 to 1 are stored in these steps.
constexpr double kFractionScale = UINT16_MAX;
// Ten times the description of both callers.
constexpr size_t kMaxDescriptionSize = 8 << 10;

using PacketCounts = std::array<uint64_t, kLayerCount>;

void write_fraction(ByteWriter& writer, double fraction) {
  writer.write<uint16_t>(fraction > 0 ? std::min(fraction, 1.0) * kFractionScale + 0.5 : 0);
}
double read_fraction(ByteReader& reader) { return reader.read<uint16_t>() / kFractionScale; }

void write_duration(ByteWriter& writer, Duration duration) {
  writer.write<uint32_t>(std::clamp<int64_t>(duration.count(), 0, UINT32_MAX));
}
Duration read_duration(ByteReader& reader) { return Duration{reader.read<uint32_t>()}; }

void write_rate(ByteWriter& writer, DataRate rate) {
  writer.write<uint32_t>(rate > DataRate() ? std::min<double>(rate.to_kbit_s() + 0.5, UINT32_MAX) : 0);
}
DataRate read_rate(ByteReader& reader) { return DataRate::from_kbit_s(reader.read<uint32_t>()); }

void write_counts(ByteWriter& writer, const PacketCounts& counts) {
  for (uint64_t count : counts) writer.write<uint64_t>(count);
}
PacketCounts read_counts(ByteReader& reader) {
  PacketCounts counts{};
  for (uint64_t& count : counts) count = reader.read<uint64_t>();
  return counts;
}

template <typename Element, typename WriteElement>
void write_list(ByteWriter& writer, const std::vector<Element>& elements, WriteElement write_element) {
  writer.write<uint32_t>(elements.size());
  for (const Element& element : elements) write_element(writer, element);
}

template <typename ReadElement>
auto read_list(ByteReader& reader, ReadElement read_element) {
  std::vector<decltype(read_element(reader))> elements;
  for (auto count = reader.read<uint32_t>(); count > 0 && reader.is_valid(); --count) {
    elements.push_back(read_element(reader));
  }
  return elements;
}

void write_link(ByteWriter& writer, const LinkMeasurement& link) {
  writer.write<RelayId>(link.neighbour);
  writer.write<uint8_t>(link.usable);
  write_duration(writer, link.delay);
  write_duration(writer, link.round_trip_time);
  write_fraction(writer, link.loss_fraction);
  write_rate(writer, link.send_rate);
  write_rate(writer, link.audio_rate);
  writer.write<uint8_t>(link.capacity.has_value());
  if (link.capacity) write_rate(writer, *link.capacity);
  writer.write<Priority>(link.priority_limit);
}

LinkMeasurement read_link(ByteReader& reader) {
  return {.neighbour = reader.read<RelayId>(),
          .usable = reader.read<uint8_t>() != 0,
          .delay = read_duration(reader),
          .round_trip_time = read_duration(reader),
          .loss_fraction = read_fraction(reader),
          .send_rate = read_rate(reader),
          .audio_rate = read_rate(reader),
          .capacity = reader.read<uint8_t>() != 0 ? std::optional(read_rate(reader)) : std::nullopt,
          .priority_limit = reader.read<Priority>()};
}

void write_route_usage(ByteWriter& writer, const RouteUsage& usage) {
  writer.write<uint8_t>(usage.route.size());
  for (RelayId relay : usage.route) writer.write<RelayId>(relay);
  writer.write<uint32_t>(usage.flow_count);
}

RouteUsage read_route_usage(ByteReader& reader) {
  RouteUsage usage;
  const size_t length = reader.read<uint8_t>();
  if (length > kMaxRouteLength) reader.invalidate();
  for (size_t index = 0; index < length; ++index) usage.route.push_back(reader.read<RelayId>());
  usage.flow_count = reader.read<uint32_t>();
  return usage;
}

void write_active_call(ByteWriter& writer, const ActiveCall& call) {
  writer.write<CallId>(call.call_id);
  writer.write<uint16_t>(call.revision);
}
ActiveCall read_active_call(ByteReader& reader) { return {reader.read<CallId>(), reader.read<uint16_t>()}; }

CallQuality read_quality(ByteReader& reader) {
  CallQuality quality;
  codec::read_value(reader, quality);
  if (quality.participant > 1) reader.invalidate();
  return quality;
}

void write_call_id(ByteWriter& writer, CallId call_id) { writer.write<CallId>(call_id); }
CallId read_call_id(ByteReader& reader) { return reader.read<CallId>(); }

void write_description(ByteWriter& writer, const CallDescription& description) {
  const Bytes text = to_bytes(description.callers_json);
  writer.write<CallId>(description.call_id);
  writer.write<uint32_t>(text.size());
  writer.write_bytes(text);
}

CallDescription read_description(ByteReader& reader) {
  const auto call_id = reader.read<CallId>();
  const auto size = reader.read<uint32_t>();
  if (size > kMaxDescriptionSize) reader.invalidate();
  return {call_id, std::string(to_text(reader.read_bytes(size)))};
}

void write_inventory(ByteWriter& writer, const NodeInventory& inventory) {
  for (const Bytes bytes : {to_bytes(inventory.version), Bytes(inventory.key_ids)}) {
    writer.write<uint16_t>(bytes.size());
    writer.write_bytes(bytes);
  }
  writer.write<uint64_t>(inventory.certificate_expiry_s);
}

NodeInventory read_inventory(ByteReader& reader) {
  const Bytes version = reader.read_bytes(reader.read<uint16_t>());
  const Bytes key_ids = reader.read_bytes(reader.read<uint16_t>());
  return {std::string(to_text(version)), {key_ids.begin(), key_ids.end()}, reader.read<uint64_t>()};
}

void write_former_neighbour(ByteWriter& writer, const FormerNeighbour& neighbour) {
  writer.write<RelayId>(neighbour.relay);
  write_duration(writer, neighbour.delay);
}
FormerNeighbour read_former_neighbour(ByteReader& reader) { return {reader.read<RelayId>(), read_duration(reader)}; }

// A report may end before these, which then have their defaults.
void write_trailing_fields(ByteWriter& writer, const LoadReport& report) {
  for (const CallQuality& record : report.ended_calls)
    codec::write_fields(writer, record.instance_id, record.record_id);
  codec::write_fields(writer, report.slice_count, report.ticket_time.has_value(), report.ticket_time,
                      report.moved_caller_count);
  write_list(writer, report.former_neighbours, write_former_neighbour);
  for (const ActiveCall& call : report.active_calls) {
    if (call.revision > 0) writer.write<uint32_t>(call.rates_hash);
  }
  codec::write_fields(writer, report.inventory.key_fingerprint, report.send_time.has_value());
  if (report.send_time) writer.write<uint64_t>(report.send_time->time_since_epoch().count());
  writer.write<uint32_t>(report.silent_caller_count);
  write_list(writer, report.dialled_neighbours, codec::write_value<RelayId>);
  for (const LinkMeasurement& link : report.links) {
    writer.write<uint8_t>(link.displayed_loss_fraction.has_value());
    if (link.displayed_loss_fraction) write_fraction(writer, *link.displayed_loss_fraction);
  }
}

void read_trailing_fields(ByteReader& reader, LoadReport& report) {
  for (CallQuality& record : report.ended_calls) codec::read_fields(reader, record.instance_id, record.record_id);
  report.slice_count = reader.read<uint8_t>();
  if (reader.read<uint8_t>() != 0) codec::read_value(reader, report.ticket_time.emplace());
  codec::read_value(reader, report.moved_caller_count);
  report.former_neighbours = read_list(reader, read_former_neighbour);
  for (ActiveCall& call : report.active_calls) {
    if (call.revision > 0) call.rates_hash = reader.read<uint32_t>();
  }
  codec::read_value(reader, report.inventory.key_fingerprint);
  if (reader.get_remaining_size() == 0) return;
  if (reader.read<uint8_t>() != 0)
    report.send_time = std::clamp(Instant{Duration{reader.read<uint64_t>()}}, kDistantPast, kNever);
  report.silent_caller_count = reader.read<uint32_t>();
  report.dialled_neighbours = read_list(reader, [](ByteReader& source) { return source.read<RelayId>(); });
  for (LinkMeasurement& link : report.links) {
    if (reader.read<uint8_t>() != 0) link.displayed_loss_fraction = read_fraction(reader);
  }
}

void write_rate_update(ByteWriter& writer, const RateUpdate& update) {
  writer.write<CallId>(update.call_id);
  writer.write<uint16_t>(update.revision);
  for (const LayerRates& rates : update.rates_kbit_s) write_rates(writer, rates);
}
RateUpdate read_rate_update(ByteReader& reader) {
  return {reader.read<CallId>(), reader.read<uint16_t>(), {read_rates(reader), read_rates(reader)}};
}

// The version, the key ID, what write_content writes, and the MAC of all three.
template <typename WriteContent>
ByteVector seal_message(std::string_view label, const MeshKeys& keys, WriteContent write_content) {
  const MeshKey& key = keys.get_active_key();
  for (ByteVector buffer(4096);; buffer.resize(buffer.size() * 4)) {
    ByteWriter writer(buffer);
    writer.write<uint8_t>(kFormatVersion);
    writer.write<KeyId>(key.id);
    write_content(writer);
    if (!writer.is_valid() || writer.get_remaining_size() < sizeof(SecretKey)) {
      if (buffer.size() > 16 * kMaxLoadReportSize) return {};
      continue;
    }
    writer.write_bytes(derive_key(key.secret, label, {writer.get_written()}));
    buffer.resize(writer.get_size());
    return buffer;
  }
}

// Returns a reader of the content, which is invalid unless the message is authentic.
ByteReader open_message(std::string_view label, Bytes sealed, const MeshKeys& keys) {
  const Bytes authenticated = sealed.first(sealed.size() - std::min(sealed.size(), sizeof(SecretKey)));
  ByteReader reader(authenticated);
  const auto version = reader.read<uint8_t>();
  const MeshKey* key = keys.find_key(reader.read<KeyId>());
  if (!reader.is_valid() || version != kFormatVersion || key == nullptr ||
      !compare_in_constant_time(derive_key(key->secret, label, {authenticated}), sealed.last(sizeof(SecretKey)))) {
    reader.invalidate();
  }
  return reader;
}

}  // namespace

ByteVector seal_load_report(const LoadReport& report, const MeshKeys& keys) {
  return seal_message(kReportLabel, keys, [&](ByteWriter& writer) {
    write_contact(writer, report.contact);
    writer.write<uint64_t>(report.incarnation);
    writer.write<uint8_t>(report.ready);
    writer.write<uint8_t>(report.draining);
    writer.write<uint32_t>(report.capacity_callers);
    writer.write<uint32_t>(report.primary_caller_count);
    write_fraction(writer, report.cpu_load);
    write_list(writer, report.links, write_link);
    write_list(writer, report.routes, write_route_usage);
    write_counts(writer, report.expected_packets);
    write_counts(writer, report.on_time_packets);
    writer.write<uint32_t>(report.degraded_caller_count);
    writer.write<uint8_t>(report.slice_index);
    write_list(writer, report.active_calls, write_active_call);
    writer.write<uint64_t>(report.membership_version);
    write_list(writer, report.linked_regions, std::mem_fn(&ByteWriter::write_string));
    write_list(writer, report.ended_calls, codec::write_value<CallQuality>);
    write_list(writer, report.call_descriptions, write_description);
    write_inventory(writer, report.inventory);
    write_trailing_fields(writer, report);
  });
}

std::optional<LoadReport> open_load_report(Bytes sealed_report, const MeshKeys& keys) {
  ByteReader reader = open_message(kReportLabel, sealed_report, keys);
  LoadReport report{.contact = read_contact(reader),
                    .incarnation = reader.read<uint64_t>(),
                    .ready = reader.read<uint8_t>() != 0,
                    .draining = reader.read<uint8_t>() != 0,
                    .capacity_callers = reader.read<uint32_t>(),
                    .primary_caller_count = reader.read<uint32_t>(),
                    .cpu_load = read_fraction(reader),
                    .links = read_list(reader, read_link),
                    .routes = read_list(reader, read_route_usage),
                    .expected_packets = read_counts(reader),
                    .on_time_packets = read_counts(reader),
                    .degraded_caller_count = reader.read<uint32_t>(),
                    .slice_index = reader.read<uint8_t>(),
                    .active_calls = read_list(reader, read_active_call),
                    .membership_version = reader.read<uint64_t>(),
                    .linked_regions = read_list(reader, std::mem_fn(&ByteReader::read_string)),
                    .ended_calls = read_list(reader, read_quality),
                    .call_descriptions = read_list(reader, read_description),
                    .inventory = read_inventory(reader)};
  if (reader.get_remaining_size() > 0) read_trailing_fields(reader, report);
  if (!reader.is_complete() || report.slice_index >= kCallSliceCount || report.slice_count > kCallSliceCount)
    return std::nullopt;
  return report;
}

ByteVector seal_control_update(const ControlUpdate& update, const MeshKeys& keys) {
  return seal_message(kUpdateLabel, keys, [&](ByteWriter& writer) {
    write_list(writer, update.revoked_calls, write_call_id);
    write_list(writer, update.rate_updates, write_rate_update);
    writer.write<uint64_t>(update.membership_version);
    write_list(writer, update.members, write_contact);
    write_list(writer, update.inspected_calls, write_call_id);
  });
}

std::optional<ControlUpdate> open_control_update(Bytes sealed_update, const MeshKeys& keys) {
  ByteReader reader = open_message(kUpdateLabel, sealed_update, keys);
  ControlUpdate update{.revoked_calls = read_list(reader, read_call_id),
                       .rate_updates = read_list(reader, read_rate_update),
                       .membership_version = reader.read<uint64_t>(),
                       .members = read_list(reader, read_contact),
                       .inspected_calls = read_list(reader, read_call_id)};
  if (!reader.is_complete() || update.inspected_calls.size() > kMaxInspectedCallCount) return std::nullopt;
  return update;
}

}  // namespace wovenline

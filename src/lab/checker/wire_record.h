// The IP bytes that the emulated network was offered in measured time. Each emulator or simulator thread keeps its own
// record, and they are merged after the run.
#pragma once

#include <unordered_map>
#include <vector>

#include "lab/checker/run_record.h"

namespace wovenline {

// Byte counts per interval from time 0. Times outside the measured time are ignored.
using ByteSeries = std::vector<uint64_t>;

// Window bounds are rounded to this for the wire fields.
inline constexpr Duration kWireInterval = 100ms;

struct RegionLinkSeries {
  ByteSeries offered;
  ByteSeries dropped_by_cap;
};

constexpr uint32_t make_pair_key(size_t from_index, size_t to_index) { return from_index << 16 | to_index; }

// Relay and region indexes are those of the Scenario. Report each datagram once per link, before loss or duplication.
struct WireRecord {
  WireRecord() = default;
  explicit WireRecord(Duration measured_duration) : duration(measured_duration) {}

  // A datagram that one relay sent to another, in one region or two.
  void record_relay_datagram(Duration now, size_t from_relay_index, size_t to_relay_index, size_t ip_size);
  // A datagram offered to a caller's own link, in either direction.
  void record_access_datagram(Duration now, size_t ip_size);
  // A datagram of a relay or a caller offered to the link between two different regions.
  void record_region_datagram(Duration now, size_t from_region_index, size_t to_region_index, size_t ip_size,
                              bool dropped_by_cap);
  void merge_record(const WireRecord& other);

  Duration duration{};
  // Per kWireInterval.
  ByteSeries access_bytes;
  std::vector<ByteSeries> relay_bytes;
  std::unordered_map<uint32_t, RegionLinkSeries> region_links;
  // Per second, keyed by make_pair_key of sender and receiver.
  std::unordered_map<uint32_t, ByteSeries> relay_pair_bytes;
  // The emulator's own lateness and losses.
  ToolHealth emulator_health;
};

}  // namespace wovenline

// The conditions of a link, as a scenario states them and as they apply to one direction.
#pragma once

#include <optional>

#include "common/units.h"

namespace wovenline {

// The conditions of one direction. Fractions are from 0 to 1.
struct LinkConditions {
  Duration delay{};
  Duration jitter{};
  double loss_fraction = 0;
  // The mean length of an outage; zero means independent loss.
  Duration burst_duration{};
  double reorder_fraction = 0;
  double duplicate_fraction = 0;
  double corrupt_fraction = 0;
  // In IP bytes; nullopt means no cap.
  std::optional<DataRate> capacity;
  // The largest part of capacity that is missing at a time.
  double capacity_variation_fraction = 0;
  // Zero means a policer.
  Duration queue_duration = 50ms;
  // If set, it replaces queue_duration.
  std::optional<uint32_t> queue_packet_count;
  // Bulk TCP transfers that share the cap.
  uint32_t competing_flow_count = 0;
  // The largest IP packet that passes.
  uint32_t mtu = 1500;

  bool operator==(const LinkConditions&) const = default;
};

// Forward is from the first name to the second; for an access link it is the uplink.
enum class LinkDirection : uint8_t { kForward, kReverse };

// The keys that one table of a scenario names.
struct LinkSettings {
  std::optional<Duration> delay;
  std::optional<Duration> reverse_delay;
  std::optional<Duration> jitter;
  std::optional<double> loss_fraction;
  std::optional<Duration> burst_duration;
  std::optional<double> reorder_fraction;
  std::optional<double> duplicate_fraction;
  std::optional<double> corrupt_fraction;
  std::optional<DataRate> capacity;
  std::optional<DataRate> reverse_capacity;
  std::optional<double> capacity_variation_fraction;
  std::optional<Duration> queue_duration;
  std::optional<uint32_t> queue_packet_count;
  std::optional<uint32_t> competing_flow_count;
  std::optional<uint32_t> mtu;

  // Overwrites the named conditions and keeps the others.
  void apply_to(LinkConditions& conditions, LinkDirection direction) const;

  bool operator==(const LinkSettings&) const = default;
};

}  // namespace wovenline

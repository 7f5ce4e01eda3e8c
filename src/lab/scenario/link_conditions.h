// The conditions of a link, as a scenario states them and as they apply to one direction.
#pragma once

#include <memory>
#include <optional>

#include "lab/scenario/delivery_trace.h"

namespace wovenline {

// At most packets_per_second * window packets pass in each fixed window.
struct PacketRateLimit {
  double packets_per_second = 0;
  Duration window{};

  bool operator==(const PacketRateLimit&) const = default;
};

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
  // loss_fraction spares IP packets of up to this size.
  uint32_t loss_threshold_size = 0;
  Duration reorder_delay = 10ms;
  // Datagrams are held until the next multiple of this; zero means no batching.
  Duration batch_interval{};
  // The further loss of the 5-tuples that hash to one of ecmp_member_count members.
  double ecmp_loss_fraction = 0;
  uint32_t ecmp_member_count = 4;

  // The rest applies to callers' links only.
  // In IP bytes.
  uint32_t trace_queue_size = 256'000;
  std::shared_ptr<const DeliveryTrace> trace;
  // When trace is at its seeded offset: the start of the event that set it, so that an injection is repeatable.
  Duration trace_start_time{};
  // Policers that TCP does not meet.
  std::optional<DataRate> udp_capacity;
  std::optional<PacketRateLimit> udp_packet_limit;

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
  std::optional<uint32_t> loss_threshold_size;
  std::optional<Duration> reorder_delay;
  std::optional<Duration> batch_interval;
  std::optional<Duration> reverse_batch_interval;
  std::optional<double> ecmp_loss_fraction;
  std::optional<uint32_t> ecmp_member_count;
  std::optional<uint32_t> trace_queue_size;
  std::shared_ptr<const DeliveryTrace> trace;
  std::shared_ptr<const DeliveryTrace> reverse_trace;
  std::optional<DataRate> udp_capacity;
  std::optional<PacketRateLimit> udp_packet_limit;

  // Overwrites the named conditions and keeps the others.
  void apply_to(LinkConditions& conditions, LinkDirection direction) const;

  bool operator==(const LinkSettings&) const = default;
};

}  // namespace wovenline

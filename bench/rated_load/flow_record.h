// Checks every packet of one flow, and sums the results of many.
#pragma once

#include <map>

#include "load_plan.h"

namespace wovenline::rated_load {

class Histogram {
 public:
  void add_sample(Duration value) { ++counts_[value / kBucketWidth]; }
  // null without samples.
  nlohmann::json find_quantile_ms(double quantile) const;

 private:
  static constexpr Duration kBucketWidth = 50us;

  std::map<int64_t, uint64_t> counts_;
};

struct FlowTotals {
  nlohmann::json to_json() const;

  std::array<uint64_t, kLayerCount> offered_counts{};
  std::array<uint64_t, kLayerCount> on_time_counts{};
  size_t flow_count = 0;
  double min_audio_fraction = 1;
  // Corrupted and cross-call packets.
  uint64_t invalid_count = 0;
  uint64_t duplicate_count = 0;
  // Of audio. A lossless call without a trunk has only the hub's latency.
  Histogram lossless_latencies;
  Histogram other_latencies;
};

class FlowRecord {
 public:
  // seed differs between flows. Packets count if they are offered from start_time until end_time.
  FlowRecord(uint64_t seed, Instant start_time, Instant end_time)
      : seed_(seed), start_time_(start_time), end_time_(end_time) {}

  // Fills payload.
  void record_offer(Instant now, Layer layer, MutableBytes payload);
  // emulated_delay counts toward the deadline, but not toward the latency.
  void record_delivery(Instant arrival_time, Duration emulated_delay, Bytes payload);
  void add_to_totals(FlowTotals& totals, bool is_lossless) const;

 private:
  struct PacketTimes {
    Instant offer_time;
    // Without the emulated delay.
    Instant arrival_time = kNever;
  };

  const uint64_t seed_;
  const Instant start_time_;
  const Instant end_time_;
  Duration emulated_delay_{};
  std::array<std::vector<PacketTimes>, kLayerCount> packets_;
  uint64_t invalid_count_ = 0;
  uint64_t duplicate_count_ = 0;
};

}  // namespace wovenline::rated_load

#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/checker/histogram.h"

namespace wovenline {

// How late the load generator or the emulator ran, and what it lost by itself. It stays empty in a simulation.
struct ToolHealth {
  DurationHistogram lateness;
  uint64_t packet_count = 0;
  uint64_t lost_packet_count = 0;

  void record_lateness(Duration value, uint64_t count = 1) { lateness.add_value(value, count); }
  void merge_health(const ToolHealth& other);
  // False if the tool ran over 10 ms late at p99 or lost over 0.01% of its packets.
  bool is_valid() const;
};

// The conversions of nlohmann::json.
void to_json(nlohmann::json& json, const ToolHealth& health);
void from_json(const nlohmann::json& json, ToolHealth& health);

}  // namespace wovenline

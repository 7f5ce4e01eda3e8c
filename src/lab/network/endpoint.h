#pragma once

#include "lab/scenario/scenario.h"

namespace wovenline {

inline constexpr RegionIndex kNoRegion = UINT32_MAX;

// A source or destination of traffic.
struct Endpoint {
  // kBackend is the client of the control API.
  enum class Kind : uint8_t { kRelay, kCaller, kControl, kBackend };
  Kind kind = Kind::kBackend;
  RegionIndex region = kNoRegion;
  // Of the relay or control node; for a caller, its index in its group (see CallerSelection).
  uint32_t index = 0;
  GroupIndex group = kNoGroup;
  // Which of a caller's networks.
  uint8_t network_index = 0;

  static Endpoint for_relay(const Scenario& scenario, RelayIndex relay) {
    return {Kind::kRelay, scenario.relays[relay].region, relay};
  }
  static Endpoint for_caller(RegionIndex region, GroupIndex group, uint32_t caller_index, uint8_t network_index = 0) {
    return {Kind::kCaller, region, caller_index, group, network_index};
  }
  static Endpoint for_control(const Scenario& scenario, uint32_t index) {
    return {Kind::kControl, scenario.control_regions.empty() ? kNoRegion : scenario.control_regions[index], index};
  }

  bool is_relay() const { return kind == Kind::kRelay; }
  bool is_caller() const { return kind == Kind::kCaller; }
};

}  // namespace wovenline

#pragma once

#include <vector>

#include "link/link_config.h"
#include "relay/front.h"
#include "routing/path_choice.h"
#include "wire/mesh_keys.h"
#include "wire/relay_contact.h"

namespace wovenline {

inline constexpr size_t kMaxWorkerCount = 64;
// Far above what one machine can carry.
inline constexpr int64_t kMaxCapacityCallers = 1'000'000;
inline constexpr uint32_t kDefaultCapacityCallers = 10'000;

struct RelayConfig {
  RelayContact self;
  // Other relays to start from; any subset of the mesh.
  std::vector<RelayContact> seeds;
  MeshKeys keys;
  size_t worker_count = 1;
  // The lanes of each trunk; 0 means by load, up to one per worker. A trunk uses the lower value of its two ends.
  size_t lanes_per_trunk = 0;
  // The control nodes place at most this many primary callers here. Without it, they place those whose estimated cost
  // fits the CPU, up to kDefaultCapacityCallers.
  std::optional<uint32_t> capacity_callers;
  // A larger error bound from the kernel replaces it.
  Duration max_wall_clock_error = 1ms;
  // See RelayClocksConfig::trusts_wall_clock.
  bool trusts_wall_clock = true;
  // From Relay::export_clock_state of an earlier process on the same monotonic clock; may be empty.
  ByteVector saved_clock_state;
  // How long a drain waits for callers and transit traffic to leave.
  Duration drain_timeout = 10s;
  // The IP families that the driver can send on.
  bool has_ipv4 = true;
  bool has_ipv6 = true;
  LinkTuning link_tuning;
  PathSelectorConfig path_selection;
  // May be empty.
  FrontFactory make_front;
};

}  // namespace wovenline

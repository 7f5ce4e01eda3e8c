// The plan file of one run, which load_plan.py writes. Every program of the run reads it, on any machine.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "lab/workload/media_source.h"
#include "wire/ticket.h"

namespace wovenline::rated_load {

// Both callers attach to the hub, except that the second of an SDK call attaches to the leaf.
struct PlannedCall {
  CallId call_id = 0;
  // The leaf that returns the packets to the hub, or the hub for a call without a trunk.
  RelayId relay_id = kNoRelay;
  bool has_video = false;
  bool uses_tls = false;
  // Whether each payload is verified.
  bool is_checked = false;
  // In each direction of both access links, over UDP.
  double loss_fraction = 0;
  double start_s = 0;

  const MediaProfile& get_profile() const;
};

struct PlannedLeaf {
  RelayContact contact;
  size_t worker_count = 1;
  // A divisor of worker_count, or 0 for a leaf that runs elsewhere.
  size_t thread_count = 1;
};

struct LoadPlan {
  // Throws for a missing or malformed file.
  explicit LoadPlan(const std::filesystem::path& file);

  // Without relays.
  Ticket make_ticket(const PlannedCall& call, ParticipantIndex participant) const;

  uint64_t seed = 0;
  MeshKeys keys;
  RelayContact hub;
  std::vector<PlannedLeaf> leaves;
  std::vector<PlannedCall> light_calls;
  std::vector<PlannedCall> sdk_calls;
  IpAddress caller_ip;
  size_t caller_thread_count = 1;
  Duration access_round_trip{};
  Duration trunk_round_trip{};
  double trunk_loss_fraction = 0;
  // Packets count if they are offered in measured_time, which follows warmup_time.
  Duration warmup_time{};
  Duration measured_time{};
};

// The pass interval of every thread of the driver.
inline constexpr Duration kPassInterval = 1ms;

}  // namespace wovenline::rated_load

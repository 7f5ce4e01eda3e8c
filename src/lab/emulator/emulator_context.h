// What all threads of one emulator share.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "lab/addressing/address_plan.h"
#include "lab/addressing/machine_layout.h"
#include "lab/emulator/shared_caps.h"
#include "lab/network/network_model.h"
#include "lab/network/rebind_schedule.h"

namespace wovenline {

struct EmulatorConfig {
  AddressPlan addresses{kFirstAddressBlock};
  MachineLayout machines;
  size_t worker_count = 1;
  // The identity of the caller at each get_planned_caller_ip(index).
  std::vector<Endpoint> planned_callers;
  // False for `up`, which plays only injected events.
  bool plays_scenario_events = true;
  // The ports of every relay that can be reached from the start. Any other UDP port opens once it has sent.
  std::vector<uint16_t> relay_udp_ports{kLabRelayPort};
  std::vector<uint16_t> relay_tcp_ports{kLabRelayPort};
};

// Converts between this machine's monotonic clock, the cluster clock (that of machine 0) and scenario time.
class EmulatorClock {
 public:
  // offset is the cluster clock minus this machine's.
  void set_cluster_offset(Duration offset) { cluster_offset_ = offset; }
  void set_start_time(Duration cluster_time) { start_time_ = cluster_time; }

  struct Reading {
    Duration cluster_offset;
    Duration start_time;

    Duration to_scenario_time(Instant time) const { return time.time_since_epoch() + cluster_offset - start_time; }
    Instant to_instant(Duration scenario_time) const { return Instant{scenario_time + start_time - cluster_offset}; }
  };
  Reading get_reading() const { return {cluster_offset_, start_time_}; }

 private:
  std::atomic<Duration> cluster_offset_{};
  // Beyond any uptime, so scenario time is negative until the start is set, and then only steps forward.
  std::atomic<Duration> start_time_{std::chrono::years{20}};
};

class EmulatorContext {
 public:
  // scenario outlives the context.
  EmulatorContext(const Scenario& scenario, EmulatorConfig config);

  // Adds events whose times count from time_offset.
  void add_events(const std::vector<Event>& events, Duration time_offset);
  std::shared_ptr<const RebindSchedule> get_rebind_schedule() const;

  Endpoint get_node_endpoint(LabNodeIndex node_index) const;
  // The node or caller that a local socket bound to ip belongs to.
  std::optional<Endpoint> identify_source(const IpAddress& ip) const;
  // ip is a caller's. All its UDP sockets and TCP connections share the link.
  // A TURN client at an unknown address shares the link of its region's caller IP.
  AccessLink& get_access_link(const IpAddress& ip, const Endpoint& caller) const;

  const Scenario& scenario;
  const EmulatorConfig config;
  NetworkModel model;
  EmulatorClock clock;
  SharedCaps shared_caps;

 private:
  mutable std::mutex access_link_mutex_;
  mutable std::unordered_map<uint32_t, AccessLink> access_links_;
  mutable std::mutex rebind_mutex_;
  std::shared_ptr<const RebindSchedule> rebind_schedule_;
};

}  // namespace wovenline

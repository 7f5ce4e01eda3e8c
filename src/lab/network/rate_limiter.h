#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "common/random.h"
#include "lab/network/competing_flows.h"
#include "lab/scenario/link_conditions.h"

namespace wovenline {

// The IP bytes that competing_flows delivered in some time, and their fair share of the cap in that time.
struct CompetingBytes {
  uint64_t delivered = 0;
  uint64_t fair_share = 0;

  CompetingBytes& operator+=(const CompetingBytes& other) {
    return *this = {delivered + other.delivered, fair_share + other.fair_share};
  }
};

// The cap of one direction of a link at one time.
struct LinkCap {
  // The queue, the variation and the competing flows come from here.
  const LinkConditions& conditions;
  // The rate without variation.
  DataRate capacity;
  // Selects the link's variation and outages.
  uint64_t link_seed = 0;
  // Of the link alone, with empty queues.
  Duration round_trip_time{};
};

// The tail-drop queue or policer of one direction of a link. Thread-safe, and lock-free without queue_packets and
// competing_flows.
class RateLimiter {
 public:
  // Returns the queueing and transmission delay, or nullopt if the packet is dropped.
  std::optional<Duration> admit_packet(Duration now, size_t ip_size, const LinkCap& cap);
  // Admits the packets that the competing flows have sent since the last call. It precedes each admit_packet while
  // the link has such flows.
  CompetingBytes advance_competing_flows(Duration now, const LinkCap& cap, Random& random);
  // The cap rises at rise_time, so that the last admitted packet has been transmitted at departure_time.
  void record_capacity_rise(Duration rise_time, Duration departure_time);

 private:
  std::optional<Duration> enqueue_packet(Duration now, size_t ip_size, const LinkCap& cap);

  // When the last admitted packet has been transmitted.
  std::atomic<int64_t> busy_until_ns_{INT64_MIN};
  // From rise_time_ns_, busy_until_ns_ is busy_until_after_rise_ns_.
  std::atomic<int64_t> rise_time_ns_{INT64_MAX};
  std::atomic<int64_t> busy_until_after_rise_ns_{INT64_MIN};
  std::mutex queue_mutex_;
  // With queue_packets: when each queued packet has been transmitted.
  std::unique_ptr<std::deque<Duration>> departure_times_;
  std::mutex competing_flows_mutex_;
  std::unique_ptr<CompetingFlows> competing_flows_;
};

}  // namespace wovenline

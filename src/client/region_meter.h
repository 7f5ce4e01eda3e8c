// Measures the round trip to each region of a probe list, before a call.
#pragma once

#include <map>

#include "common/datagram.h"
#include "common/random.h"
#include "wire/region_probe.h"

namespace wovenline {

// Leaves the driver 50 ms of the 500 ms that docs/sdk.md states.
inline constexpr Duration kRegionMeasurementTime = 450ms;

struct RegionRoundTrip {
  std::string name;
  Duration round_trip_time;
};

class RegionMeter {
 public:
  // entropy outlives the meter.
  RegionMeter(ProbeList list, Instant now, EntropySource& entropy);

  // Returns the next timeout, or kNever once the measurement is complete.
  Instant poll(Instant now, DatagramSink& sink);
  void receive_datagram(Instant now, Bytes datagram);
  // The least round trip of each region that has answered, the nearest first.
  std::vector<RegionRoundTrip> list_results() const;

 private:
  struct PendingProbe {
    size_t region_index;
    Instant send_time;
  };

  // Of the rounds that every region gets.
  size_t get_probe_count() const { return kRegionProbeRoundCount * regions_.size(); }
  Instant get_next_send_time() const;
  void send_probe(Instant now, DatagramSink& sink);

  const std::vector<ProbedRegion> regions_;
  const Instant start_time_;
  EntropySource& entropy_;
  // Includes the probes that a further round has skipped.
  size_t sent_count_ = 0;
  // By token.
  std::map<uint64_t, PendingProbe> pending_probes_;
  // By region index.
  std::map<size_t, Duration> min_round_trip_times_;
};

}  // namespace wovenline

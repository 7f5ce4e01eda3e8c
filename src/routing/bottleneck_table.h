// What the relays in front of bottlenecks have told one ingress.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/path_cost.h"
#include "wire/bottleneck_load.h"

namespace wovenline {

struct Bottleneck {
  // Identifies a region pair, or one trunk if the bottleneck is not shared.
  uint64_t key = 0;
  BottleneckLoad load;
  Instant notice_time;

  // With the headers of datagrams.
  double get_audio_utilization(DataRate added_rate = {}) const {
    return 1.15 * ((load.audio_rate + added_rate) / load.capacity);
  }
  double get_media_utilization() const {
    return std::max(1.1 * (load.media_rate / load.capacity), get_audio_utilization());
  }
  bool is_overloaded_by_audio() const { return get_audio_utilization() > 0.85; }
  bool is_nearly_full() const { return get_media_utilization() > 0.8; }
  // An older notice only keeps flows from returning. Its load may have left.
  bool is_current(Instant now) const { return now - notice_time < 500ms; }
};

class BottleneckTable {
 public:
  // load is that of the trunk from one relay to another. Without a capacity or a queue, it removes the bottleneck.
  // Returns true if the audio has newly overloaded it.
  bool record_notice(Instant now, const Directory& directory, RelayId from, RelayId to, const BottleneckLoad& load);
  void remove_expired(Instant now);
  // The most utilized one on route.
  std::optional<Bottleneck> find_bottleneck(const Directory& directory, const Route& route) const;
  // True if one of pairs has just reported a long queue whose capacity is not known yet.
  bool has_unmeasured_queue(const RegionPairList& pairs) const;

 private:
  absl::flat_hash_map<uint64_t, Bottleneck> bottlenecks_;
  absl::flat_hash_map<uint64_t, Instant> unmeasured_queue_times_;
};

}  // namespace wovenline

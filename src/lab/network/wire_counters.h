// What the links carried during the measured time: the source of the report's wire fields.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/network/endpoint.h"
#include "lab/network/rate_limiter.h"

namespace wovenline {

// The totals of one span of time. Bytes are IP bytes offered.
struct WireSummary {
  uint64_t relay_bytes = 0;
  uint64_t access_bytes = 0;
  // The part of access_bytes on second networks.
  uint64_t second_access_bytes = 0;
  CompetingBytes competing_bytes;
  uint64_t relay_pair_count = 0;
  // nullopt if no link between regions was offered anything.
  std::optional<double> max_queue_drop_percent;
  double max_relay_kbit_s = 0;
};

// One second of one direction of a link between regions.
struct LinkSecond {
  uint64_t offered_bytes = 0;
  uint64_t queue_dropped_bytes = 0;
};

// Not thread-safe: each thread fills its own, and they are merged at the end.
class WireCounters {
 public:
  // scenario outlives the counters.
  explicit WireCounters(const Scenario& scenario);

  void record_access_datagram(Duration time, size_t ip_size, uint8_t network_index = 0);
  void record_competing_bytes(Duration time, const CompetingBytes& bytes);
  void record_relay_datagram(Duration time, RelayIndex source, RelayIndex destination, size_t ip_size);
  // A datagram to a relay of a region without a link. It counts as sent, but no link is offered it.
  void record_unlinked_datagram(Duration time, RelayIndex source, size_t ip_size);
  void record_link_datagram(Duration time, RegionIndex source, RegionIndex destination, size_t ip_size,
                            bool queue_dropped);

  void merge_counters(const WireCounters& other);
  // For passing counters between processes of one scenario. merge_json throws InputError for another shape.
  nlohmann::json to_json() const;
  void merge_json(const nlohmann::json& json);

  WireSummary get_total_summary() const;
  // window_index is into Scenario::windows.
  WireSummary get_window_summary(size_t window_index) const;
  // Indexed by second of scenario time; it ends with the last second that had traffic.
  const std::vector<LinkSecond>& get_link_seconds(RegionIndex source, RegionIndex destination) const;
  // Whether source offered any datagram to destination, the warm-up included.
  bool has_carried(RelayIndex source, RelayIndex destination) const;

 private:
  struct Span {
    Duration start_time{};
    Duration end_time{};
    uint64_t relay_bytes = 0;
    uint64_t access_bytes = 0;
    uint64_t second_access_bytes = 0;
    CompetingBytes competing_bytes;
    // One bit per ordered relay pair.
    std::vector<uint64_t> pair_bits;

    bool contains_time(Duration time) const { return time >= start_time && time < end_time; }
  };

  bool is_measured(Duration time) const { return time >= 0us && time < scenario_->duration; }
  void add_relay_bytes(Duration time, RelayIndex source, size_t ip_size);
  bool has_pair(const Span& span, RelayIndex source, RelayIndex destination) const;
  WireSummary summarize_span(const Span& span) const;

  const Scenario* scenario_;
  // All time, the measured time, then each window.
  std::vector<Span> spans_;
  std::vector<std::vector<LinkSecond>> link_seconds_;
  std::vector<std::vector<uint64_t>> relay_second_bytes_;
};

}  // namespace wovenline

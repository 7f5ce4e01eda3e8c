// What the admitted calls have reserved on relays and between them, whether or not they send yet.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "control/call_record.h"

namespace wovenline {

// The IP rate that a participant's audio takes on a link, before repair.
uint32_t get_reserved_audio_kbit_s(const Participant& participant);

// See estimate_caller_cost.
uint32_t get_reserved_caller_cost(const CallRecord& record);

class Reservations {
 public:
  // The callers of one region that have one primary.
  struct Endpoint {
    RelayId relay = kNoRelay;
    std::string_view caller_region;
  };

  Reservations() : caller_counts_(size_t{UINT16_MAX} + 1), caller_costs_(caller_counts_.size()) {}

  void add_call(const CallRecord& record) { adjust_totals(record, 1); }
  void remove_call(const CallRecord& record) { adjust_totals(record, -1); }

  // The callers whose primary is relay.
  uint32_t get_caller_count(RelayId relay) const { return caller_counts_[relay]; }
  uint64_t get_caller_cost(RelayId relay) const { return caller_costs_[relay]; }
  // Visits each directed pair of endpoints with reserved audio, in no particular order.
  void visit_audio_rates(const std::function<void(Endpoint from, Endpoint to, int64_t kbit_s)>& visit) const;

 private:
  // The relay, and an index into caller_regions_.
  using EndpointId = std::pair<RelayId, uint32_t>;

  void adjust_totals(const CallRecord& record, int sign);
  EndpointId get_endpoint_id(const CallRecord& record, size_t participant_index);

  std::vector<uint32_t> caller_counts_;
  std::vector<uint64_t> caller_costs_;
  std::vector<std::string> caller_regions_;
  absl::flat_hash_map<std::string, uint32_t> region_indexes_;
  absl::flat_hash_map<std::pair<EndpointId, EndpointId>, int64_t> audio_kbit_s_;
};

}  // namespace wovenline

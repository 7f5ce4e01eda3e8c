// A backend that reads GET /v1/events, and counts the records of ended calls.
#pragma once

#include "control_support/control_cluster.h"

namespace wovenline {

// One thread at a time may use an instance.
class EventReader {
 public:
  // Its stream starts now. cluster outlives the reader.
  explicit EventReader(ControlCluster& cluster);

  // Reads one page, from another node after a failure. Returns false if the reader should pause.
  bool read_page();
  size_t get_record_count() const { return record_count_; }
  nlohmann::json summarize_events(size_t ended_call_count) const;

 private:
  void count_records(std::string_view page);

  ControlCluster& cluster_;
  size_t node_ = 0;
  std::string cursor_;
  // Both are indexed by the number of the call.
  std::vector<bool> has_record_;
  std::vector<bool> has_complete_record_;
  size_t record_count_ = 0;
  size_t repeated_record_count_ = 0;
  size_t gap_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace wovenline

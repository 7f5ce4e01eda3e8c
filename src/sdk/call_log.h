// The records that await an application's on_log.
#pragma once

#include <deque>
#include <string>
#include <tuple>

#include "client/client_types.h"
#include "wovenline/wovenline.h"

namespace wovenline {

class CallLog {
 public:
  struct Record {
    wovenline_log_level level;
    std::string message;
  };

  // Without options.on_log, it keeps nothing.
  explicit CallLog(const wovenline_options& options = {});

  bool is_enabled(wovenline_log_level level) const { return level <= max_level_; }
  // message must hold no secret and no IP address. An error that repeats the previous message is omitted.
  void add_record(wovenline_log_level level, std::string message);
  void record_event(const wovenline_event& event);
  // Adds a record if the relay, the network or the transport has changed.
  void record_path(const ClientStatistics& statistics);

  bool has_record() const { return !records_.empty(); }
  // Needs has_record. After an overflow, the first result counts the records that were dropped.
  Record pop_record();

 private:
  int max_level_ = 0;
  std::deque<Record> records_;
  size_t dropped_count_ = 0;
  std::string previous_message_;
  // The relay, the network, and whether the transport is TLS.
  std::tuple<RelayId, NetworkId, bool> path_{};
};

}  // namespace wovenline

// Keeps a relay's clock state across a restart of its process.
#pragma once

#include <filesystem>
#include <mutex>
#include <string>

#include "relay/relay.h"

namespace wovenline {

// The state refers to the monotonic clock, so the file also identifies that clock, and is ignored on any other.
class ClockStateFile {
 public:
  explicit ClockStateFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Empty if the file is missing, damaged or from another monotonic clock.
  ByteVector load_state() const;
  // Called a few times a second. Requests the state when it is due, and writes the one that has arrived. A failure is
  // logged once. relay must stop before this object is destroyed.
  void save_state_if_due(Instant now, Relay& relay);

 private:
  void write_state(Bytes state);

  const std::filesystem::path path_;
  Instant next_save_time_ = kDistantPast;
  bool has_failed_ = false;
  std::mutex mutex_;
  ByteVector pending_state_;
};

}  // namespace wovenline

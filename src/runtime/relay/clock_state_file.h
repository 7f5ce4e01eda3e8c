// Keeps a relay's clock state across a restart of its process.
#pragma once

#include <filesystem>
#include <string>

#include "relay/relay.h"
#include "runtime/support/disk_thread.h"

namespace wovenline {

// The state refers to the monotonic clock, so the file also identifies that clock, and is ignored on any other.
class ClockStateFile {
 public:
  explicit ClockStateFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Empty if the file is missing, damaged or from another monotonic clock.
  ByteVector load_state() const;
  // Called a few times a second. It does not wait for the disk. A failure is logged once.
  void save_state_if_due(Instant now, const Relay& relay);

 private:
  const std::filesystem::path path_;
  Instant next_save_time_ = kDistantPast;
  // Only thread_ uses it.
  const std::shared_ptr<bool> has_failed_ = std::make_shared<bool>(false);
  DiskThread thread_;
};

}  // namespace wovenline

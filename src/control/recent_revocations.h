// The revocations that the last leader may not have sent. The next one repeats them, because a relay would otherwise
// keep a deleted call until it next lists that call's slice.
#pragma once

#include <deque>

#include "control/relay_outbox.h"

namespace wovenline {

class RecentRevocations {
 public:
  void add_revocation(Instant now, RelayId relay, CallId call_id) {
    if (entries_.size() == kMaxEntryCount) entries_.pop_front();
    entries_.push_back({now, call_id, relay});
  }

  // A leader has just stored a batch, so it has replied to the reports since the older revocations.
  void record_batch(Instant now) {
    while (!entries_.empty() && now - entries_.front().time > kRetentionDuration) entries_.pop_front();
  }

  void repeat_revocations(RelayOutbox& outbox) const {
    for (const Entry& entry : entries_) outbox.add_revocation(entry.relay, entry.call_id);
  }

 private:
  struct Entry {
    Instant time;
    CallId call_id = 0;
    RelayId relay = kNoRelay;
  };

  static constexpr Duration kRetentionDuration = 4 * kLoadReportInterval;
  // Twice those of 8,000 deletions a second, with four relays each. The relays' listings cover any others.
  static constexpr size_t kMaxEntryCount = 131'072;

  std::deque<Entry> entries_;
};

}  // namespace wovenline

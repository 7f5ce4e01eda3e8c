#pragma once

#include <bitset>

#include "common/units.h"

namespace wovenline {

// Accepts each sequence number of one stream at most once. Sequence numbers have 16 bits, so send times decide between
// their cycles.
class DuplicateFilter {
 public:
  bool accept_packet(uint16_t sequence, Duration send_time) {
    if (send_time < newest_send_time_ - kHistoryTime) return false;
    if (send_time > newest_send_time_ + kHistoryTime) {
      // Every packet seen so far now fails the check above.
      seen_.reset();
      highest_ = sequence;
    }
    const int advance = static_cast<int16_t>(sequence - highest_);
    if (advance <= -kWindowSize) return false;
    for (int step = 1; step <= std::min(advance, kWindowSize); ++step) seen_.reset((highest_ + step) % kWindowSize);
    if (advance > 0) highest_ = sequence;
    if (seen_.test(sequence % kWindowSize)) return false;
    seen_.set(sequence % kWindowSize);
    newest_send_time_ = std::max(newest_send_time_, send_time);
    return true;
  }

 private:
  // Covers a deadline of reordering at 10,000 packets a second, and divides 65,536.
  static constexpr int kWindowSize = 4096;
  // Over twice the deadline, so no packet that is still in time is refused.
  static constexpr Duration kHistoryTime = 1s;

  std::bitset<kWindowSize> seen_;
  uint16_t highest_ = 0;
  Duration newest_send_time_{kDistantPast.time_since_epoch()};
};

}  // namespace wovenline

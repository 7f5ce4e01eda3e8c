// The IP bytes that a relay has sent, by purpose. They are taken from the links' statistics, outside the packet path.
#pragma once

#include <array>
#include <cstdint>

#include "link/link.h"

namespace wovenline {

// "original" includes headers, acknowledgements, probes and padding. "redundancy" is parity and speculative copies.
inline constexpr std::array kBytePurposeNames{"original", "retransmission", "redundancy"};
using SentBytes = std::array<uint64_t, kBytePurposeNames.size()>;

// One for each link.
class SentByteMeter {
 public:
  // Adds to total what the link has sent since the previous call.
  void add_new_bytes(const LinkStatistics& link, SentBytes& total) {
    const SentBytes current{link.sent_bytes - link.retransmitted_bytes - link.redundant_bytes, link.retransmitted_bytes,
                            link.redundant_bytes};
    for (size_t index = 0; index < current.size(); ++index) total[index] += current[index] - counted_[index];
    counted_ = current;
  }

 private:
  SentBytes counted_{};
};

}  // namespace wovenline

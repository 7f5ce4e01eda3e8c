#pragma once

#include "link/send_rate_meter.h"

namespace wovenline {

// Sums the media that a link is offered between two updates of its policy. An access link has one priority per layer,
// and therefore calls its policy for none of its messages.
class OfferedBytes {
 public:
  void add_message(Priority priority, size_t size, bool is_duplicate, LinkPolicy& policy) {
    Sum& sum = sums_[to_index(get_priority_layer(priority))];
    if (sum.priority != priority || sum.is_duplicate != is_duplicate) {
      report_sum(sum, policy);
      sum = {0, priority, is_duplicate};
    }
    sum.byte_count += size + kTypicalChunkHeaderSize;
  }

  void report_sums(LinkPolicy& policy) {
    for (Sum& sum : sums_) report_sum(sum, policy);
  }

 private:
  static constexpr size_t kTypicalChunkHeaderSize = 4;

  struct Sum {
    uint32_t byte_count = 0;
    Priority priority = 0;
    bool is_duplicate = false;
  };

  static void report_sum(Sum& sum, LinkPolicy& policy) {
    if (sum.byte_count == 0) return;
    const auto ip_size = static_cast<size_t>(std::exchange(sum.byte_count, 0) * kFullDatagramOverhead);
    policy.record_offered_bytes(sum.priority, ip_size, sum.is_duplicate);
  }

  std::array<Sum, kLayerCount> sums_;
};

}  // namespace wovenline

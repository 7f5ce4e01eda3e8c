#pragma once

#include <vector>

#include "link/link_config.h"
#include "wire/priority.h"

namespace wovenline {

// The rate of media that a link is offered, by priority. The rate of shed video and copies is remembered, because
// their senders stop offering them.
class OfferedLoad {
 public:
  OfferedLoad(LinkKind kind, Instant now);

  void add_message(Priority priority, size_t size);
  // Folds the messages since the last call into the averages. Priorities from shed_from on may be withheld upstream.
  void update_rates(Instant now, Priority shed_from);

  DataRate get_rate_below(Priority limit) const;
  // The highest limit that admits at most rate.
  Priority find_limit(DataRate rate) const;
  // The highest priority below limit that has traffic, or 0.
  Priority find_marginal_priority(Priority limit) const;

 private:
  struct Bin {
    float byte_count = 0;
    float bytes_per_second = 0;
  };

  size_t count_bins_below(Priority limit) const;

  // log2 of the priorities in a bin: a layer on access links, two ranks on trunks.
  uint8_t bin_shift_;
  Duration averaging_time_;
  Duration observed_time_{};
  Instant update_time_;
  // Empty until the first message, since most trunks of a large mesh carry no media.
  std::vector<Bin> bins_;
};

}  // namespace wovenline

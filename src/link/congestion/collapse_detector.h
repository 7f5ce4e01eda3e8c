#pragma once

#include "link/congestion/delivery_span.h"

namespace wovenline {

// Detects within two or three acknowledgements that a policer or a short queue drops most of the video. Audio that is
// lost meanwhile can still be retransmitted if video stops that early.
class CollapseDetector {
 public:
  // span is not filtered for outages. has_queue: delay or late acknowledgements show a queue, which an outage does not.
  void add_sample(const DeliverySpan& span, bool has_queue);
  void restart_run();

  bool has_signal() const;
  // The datagrams since the evidence began.
  const DeliverySpan& get_span() const { return span_; }

 private:
  // A cumulative sum of log-likelihood ratios.
  double score_ = 0;
  double peak_score_ = 0;
  // Decays over time.
  double outage_count_ = 0;
  DeliverySpan span_;
};

}  // namespace wovenline

#pragma once

#include <optional>
#include <utility>

#include "link/congestion/delivery_span.h"

namespace wovenline {

// Turns feedback into consecutive spans. Feedback without a newer datagram has no timing and joins the next span.
class SpanBuilder {
 public:
  std::optional<DeliverySpan> add_feedback(const LinkFeedback& feedback) {
    pending_.delivered_count += feedback.delivered_datagrams;
    pending_.lost_count += feedback.lost_datagrams;
    pending_.delivered_bytes += feedback.delivered_bytes;
    pending_.lost_bytes += feedback.lost_bytes;
    pending_.squared_bytes += static_cast<double>(feedback.squared_bytes);
    if (feedback.delivered_datagrams == 0 || feedback.send_time < send_time_) return std::nullopt;
    pending_.feedback_count = 1;
    pending_.lost_by_lost = pending_.lost_count * pending_.lost_count;
    pending_.lost_by_delivered = pending_.lost_count * pending_.delivered_count;
    pending_.delivered_by_delivered = pending_.delivered_count * pending_.delivered_count;
    if (send_time_ != kDistantPast) {
      pending_.send_duration = feedback.send_time - send_time_;
      pending_.arrival_duration = std::max(feedback.peer_arrival_time - arrival_time_, 0us);
    }
    send_time_ = feedback.send_time;
    arrival_time_ = feedback.peer_arrival_time;
    return std::exchange(pending_, {});
  }

 private:
  Instant send_time_ = kDistantPast;
  Duration arrival_time_{};
  DeliverySpan pending_;
};

}  // namespace wovenline

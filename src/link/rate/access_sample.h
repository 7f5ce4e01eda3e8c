#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// The progress of an access link up to one acknowledged datagram. Sizes are totals in IP bytes.
struct AccessSample {
  Instant send_time = kDistantPast;
  // On the peer's clock.
  Duration arrival_time{};
  uint64_t delivered_bytes = 0;
  uint64_t lost_bytes = 0;
  uint64_t index = 0;

  // The one-way delay plus the unknown offset between the two clocks.
  Duration get_delay() const { return arrival_time - send_time.time_since_epoch(); }
};

// The datagrams after one sample, up to a later one.
struct AccessSpan {
  AccessSpan(const AccessSample& first, const AccessSample& last)
      : send_duration(std::max(last.send_time - first.send_time, 1us)),
        arrival_duration(std::max(last.arrival_time - first.arrival_time, 1us)),
        delivered_bytes(static_cast<double>(last.delivered_bytes - first.delivered_bytes)),
        sent_bytes(delivered_bytes + static_cast<double>(last.lost_bytes - first.lost_bytes)),
        sample_count(last.index - first.index) {}

  double get_loss_fraction() const { return sent_bytes > 0 ? 1 - delivered_bytes / sent_bytes : 0; }
  Duration get_delay_growth() const { return arrival_duration - send_duration; }
  DataRate get_send_rate() const { return DataRate::from_bytes(sent_bytes, send_duration); }
  // The rate that passed the bottleneck, if random_loss_fraction of it was lost for other reasons.
  DataRate get_throughput(double random_loss_fraction) const {
    return DataRate::from_bytes(std::min(sent_bytes, delivered_bytes / (1 - random_loss_fraction)),
                                std::max(arrival_duration, send_duration));
  }

  Duration send_duration;
  Duration arrival_duration;
  double delivered_bytes;
  double sent_bytes;
  uint64_t sample_count;
};

}  // namespace wovenline

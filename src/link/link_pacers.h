#pragma once

#include "link/link_policy.h"
#include "link/pacer.h"
#include "link/path_mtu.h"
#include "link/send_queue.h"

namespace wovenline {

// Enforces the three rates of a RateDecision.
class LinkPacers {
 public:
  // Call before sending, and after each change of decision.
  void refill_pacers(Instant now, RateDecision& decision, bool allows_padding) {
    total_.set_rate(now, decision.rate, decision.burst_bytes);
    total_.record_sent_bytes(std::exchange(decision.external_bytes, 0));
    total_.limit_debt(decision.max_debt_bytes);
    if (DataRate rate = decision.optional_traffic_rate; rate > DataRate() || optional_.is_active()) {
      optional_.set_rate(now, rate, std::max(rate.get_bytes_in(kMaxBurst), decision.optional_burst_bytes));
      optional_.limit_debt(2 * PathMtu::kMaxPacketSize + rate.get_bytes_in(kMaxOptionalDebt));
    }
    if (const DataRate rate = decision.padding_rate; rate > DataRate() || padding_.is_active()) {
      padding_.set_rate(now, allows_padding ? rate : DataRate(), rate.get_bytes_in(kMaxBurst));
    }
  }

  void record_sent_bytes(size_t size) {
    total_.record_sent_bytes(size);
    optional_.record_sent_bytes(size);
    padding_.record_sent_bytes(size);
  }

  // When the first of queues may send. Parity of video and padding are sent like video, as is an empty set.
  Instant get_ready_time(QueueMask queues, const RateDecision& decision) const {
    const bool has_lead = (queues & kControlAndAudioQueues) != 0;
    const Instant ready_time = total_.get_ready_time(has_lead ? decision.audio_lead_bytes : 0);
    return (queues & kEssentialQueues) != 0 ? ready_time : std::max(ready_time, optional_.get_ready_time());
  }

  const Pacer& get_total_pacer() const { return total_; }
  const Pacer& get_optional_pacer() const { return optional_; }
  // Padding fills what other traffic leaves of its rate.
  const Pacer& get_padding_pacer() const { return padding_; }

 private:
  // Absorbs a wake-up that is 2 ms late.
  static constexpr Duration kMaxBurst = 3ms;
  // Audio beyond optional_traffic_rate delays other traffic by at most this long and two datagrams.
  static constexpr Duration kMaxOptionalDebt = 50ms;

  Pacer total_;
  Pacer optional_;
  Pacer padding_;
};

}  // namespace wovenline

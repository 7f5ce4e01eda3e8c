// Fits one WebRTC video stream to what its route carries. The sender cannot be told to stop a layer, and would answer
// shedding with retransmissions, but it follows delay. So the admitted rate is divided into bands, each with a rank of
// its own. A congested trunk sheds the upper bands, and the video waits here for the rate of the others.
#pragma once

#include <list>
#include <optional>

#include "common/bytes.h"
#include "common/units.h"
#include "wire/priority.h"

namespace wovenline {

class VideoShaper {
 public:
  struct QueuedVideo {
    Instant arrival_time;
    ByteVector payload;
  };

  // receiver_rate is the limit of the peer's downlink. No packet waits for longer than max_delay.
  void set_limits(DataRate admitted_rate, Priority priority_limit, std::optional<DataRate> receiver_rate,
                  Duration max_delay);
  bool has_backlog() const { return !queue_.empty(); }
  // If so, the next packet needs no push_packet.
  bool can_send(Instant now) const { return queue_.empty() && (!rate_ || (*rate_ > DataRate() && idle_time_ <= now)); }
  // Returns the number of packets that it has dropped.
  size_t push_packet(Instant arrival_time, Bytes payload);
  // Drops the packets that have waited for too long, and returns their number. The rest of their frames stays, since
  // the sender retransmits whatever is missing.
  size_t drop_expired(Instant now);
  std::optional<QueuedVideo> pop_packet(Instant now);
  // Called for each packet that is sent. Returns its rank.
  uint8_t record_sent_packet(Instant now, size_t size);
  Instant get_next_timeout() const { return queue_.empty() ? kNever : idle_time_; }

 private:
  QueuedVideo pop_front();

  DataRate admitted_rate_;
  // nullopt without a limit.
  std::optional<DataRate> rate_;
  int rank_limit_ = kRanksPerLayer;
  Duration max_delay_{};
  // When the packets so far have left, at rate_.
  Instant idle_time_ = kDistantPast;
  // The recent bytes, which decay from meter_time_ on.
  double recent_bytes_ = 0;
  Instant meter_time_ = kDistantPast;
  // When the sender was last seen to exceed rate_.
  Instant overload_time_ = kDistantPast;
  uint16_t phase_ = 0;
  size_t queued_bytes_ = 0;
  std::list<QueuedVideo> queue_;
};

}  // namespace wovenline

// Counts the missed audio of a TURN client by the RTP sequence numbers. Unlike those of the mesh, they also show what
// was lost before that client's relay, or between two of its instances.
#pragma once

#include <array>

#include "common/bytes.h"
#include "wire/reception_counts.h"

namespace wovenline {

struct RtpDelivery {
  uint32_t ssrc = 0;
  uint16_t sequence = 0;
  // Of the instance that has delivered the packet.
  uint32_t uptime_ms = 0;

  auto tie_fields() { return std::tuple(field<1>(ssrc), field<2>(sequence), field<3>(uptime_ms)); }
};

class RtpLossMeter {
 public:
  struct Gap {
    uint32_t missed_count = 0;
    Duration duration{};
  };

  // packet is RTP with audio.
  void record_delivery(Instant now, Bytes packet);
  // Such a packet has reached the relay too late for the client's link.
  void record_discard(Instant now);
  // The other relay may be delivering the next packets, so the gap before each stream's next one is no loss.
  void excuse_next_gaps() {
    for (RtpStream& stream : streams_) stream.is_gap_excused = true;
  }
  // The first delivery, for an instance that has started at start_time.
  std::optional<RtpDelivery> get_first_delivery(Instant start_time) const;
  // From the last delivery of that stream to one of another instance, which has started at start_time.
  Gap measure_gap(const RtpDelivery& delivery, Instant start_time) const;
  // Raises the figures of counts that are below those of this meter.
  void raise_counts(ReceptionCounts& counts) const;

 private:
  struct RtpStream {
    uint32_t ssrc = 0;
    uint16_t sequence = 0;
    uint16_t successive_count = 0;
    bool is_gap_excused = false;
    // It has had packets with only padding.
    bool has_padding = false;
    uint32_t missed_count = 0;
    uint32_t timestamp = 0;
    // The least between two successive packets, if any has advanced it.
    uint32_t timestamp_step = UINT32_MAX;
    // Bit i is set if the packet i before sequence may be one of missed_count.
    uint64_t missing_mask = 0;
    Instant advance_time = kDistantPast;

    // nullopt unless a packet with next_sequence at time continues this stream.
    std::optional<Gap> find_gap(Instant time, uint16_t next_sequence) const;
    // packet is the newest. Returns the audio that is missing before it.
    Gap advance_to(Instant now, Bytes packet);
  };

  RtpStream& find_or_add_stream(uint32_t ssrc);
  // Spreads gap, which ends at now, over its windows.
  void advance_windows(Instant now, Gap gap);
  bool is_window_bad() const;

  // A further stream replaces the one that has been silent for longest.
  std::array<RtpStream, 4> streams_;
  RtpDelivery first_delivery_;
  Instant first_delivery_time_ = kNever;
  uint32_t missed_count_ = 0;
  Duration longest_gap_{};
  // Of the first discard since the last delivery.
  Instant discard_time_ = kNever;
  Instant window_end_time_ = kNever;
  uint32_t window_delivered_count_ = 0;
  uint32_t window_missed_count_ = 0;
  uint32_t bad_window_count_ = 0;
};

}  // namespace wovenline

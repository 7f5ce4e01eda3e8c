// Counts what the peer sent against what was delivered, and tells when too much audio is missing.
#pragma once

#include <optional>
#include <vector>

#include "common/units.h"
#include "wire/reception_counts.h"

namespace wovenline {

class ReceptionMonitor {
 public:
  explicit ReceptionMonitor(Instant start_time) : start_time_(start_time) {}

  // The peer has restarted, so its sequence numbers start anew, or its mesh time has stepped back, and they continue.
  void start_epoch() { is_epoch_new_.fill(true); }
  // The peer has used every sequence number of layer up to this one, by send_time on this caller's clock.
  void record_sent(Instant now, Instant send_time, Layer layer, uint16_t sequence);
  // uptime is PeerReport::uptime of a report of send_time. The losses during a late peer's set-up are not counted.
  void record_peer_uptime(Instant send_time, uint8_t uptime);
  void record_delivered(Instant now, Layer layer, uint16_t sequence);

  bool is_audio_degraded(Instant now);
  ReceptionCounts get_counts() const;

 private:
  struct MissingPacket {
    uint16_t sequence;
    Instant latest_send_time;
  };

  void record_first_contact(Instant now, Instant send_time, uint16_t sequence);
  void estimate_unheard_packets(Instant now);

  Instant start_time_;
  // The peer's audio between these times is not expected to arrive.
  Instant peer_start_time_ = kDistantPast;
  Instant set_up_end_time_ = kDistantPast;
  // The peer's first process had started by this time.
  Instant latest_peer_start_time_ = kNever;
  Instant first_contact_time_ = kNever;
  bool has_estimated_ = false;
  std::array<std::optional<uint16_t>, kLayerCount> highest_sequences_;
  std::array<bool, kLayerCount> is_epoch_new_{};
  // Oldest first.
  std::vector<MissingPacket> missing_audio_;
  ReceptionCounts counts_;
  std::optional<Instant> last_audio_time_;
};

}  // namespace wovenline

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
  // The peer started at about start_time, or later. Its losses during its own set-up are not counted either.
  void record_peer_start(Instant start_time);
  void record_delivered(Instant now, Layer layer, uint16_t sequence);

  bool is_audio_degraded(Instant now);
  ReceptionCounts get_counts() const;

 private:
  struct MissingPacket {
    uint16_t sequence;
    Instant latest_send_time;
  };

  Instant start_time_;
  Instant peer_start_time_ = kDistantPast;
  std::array<std::optional<uint16_t>, kLayerCount> highest_sequences_;
  std::array<bool, kLayerCount> is_epoch_new_{};
  // Oldest first.
  std::vector<MissingPacket> missing_audio_;
  ReceptionCounts counts_;
  std::optional<Instant> last_audio_time_;
};

}  // namespace wovenline

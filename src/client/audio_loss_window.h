// The peer's recent audio packets that were not delivered, which decide the status `degraded`.
#pragma once

#include <vector>

#include "flow/reception_counters.h"

namespace wovenline {

inline constexpr Duration kLossWindowDuration = 5s;
// A loss counts until the last packet of any window that contains it has been judged.
inline constexpr Duration kLossLifetime = 6s;
// A missing packet that may be this old counts as lost, even if it may also be young enough to arrive. The packets
// that a loss is compared with are older than this too, so they all lie within the window that is being judged.
inline constexpr Duration kMaxUndecidedAge = 850ms;

struct MissingPacket {
  // Empty for the estimated packets of an instance that has disappeared.
  std::optional<PacketIndex> index;
  Instant earliest_send_time;
  Instant latest_send_time;
  // When a sequence number showed the packet, or when an assumed one would have arrived. It was sent before this.
  Instant detection_time = kNever;
};

class AudioLossWindow {
 public:
  // Above a deadline's worth of packets that may still arrive, plus those that decide the status.
  static constexpr int64_t kCapacity = 128;

  // packet is the newest. A full window drops its oldest.
  void add_packet(const MissingPacket& packet) {
    if (packets_.size() == kCapacity) packets_.erase(packets_.begin());
    packets_.push_back(packet);
  }

  // For a packet that was removed too early.
  void restore_packet(const MissingPacket& packet) {
    add_packet(packet);
    const auto is_later = [&](const MissingPacket& other) { return other.latest_send_time > packet.latest_send_time; };
    std::rotate(std::find_if(packets_.begin(), packets_.end() - 1, is_later), packets_.end() - 1, packets_.end());
  }

  void remove_packets(const auto& predicate) { std::erase_if(packets_, predicate); }

  // The next indexes are those of another instance.
  void forget_indexes() {
    for (MissingPacket& packet : packets_) packet.index.reset();
  }

  bool is_empty() const { return packets_.empty(); }

  // Of the window that starts at start_time.
  int64_t count_losses(Instant start_time) const {
    return std::ranges::count_if(packets_, [&](const MissingPacket& packet) {
      return packet.latest_send_time >= start_time && packet.latest_send_time < start_time + kLossWindowDuration;
    });
  }

  // Whether any window has over max_loss_count packets that can no longer arrive.
  bool exceeds_loss_count(Instant now, double max_loss_count) const {
    // Allows for the variation of the clock bounds from which send times are derived.
    constexpr Duration kMaxSpan = kLossWindowDuration + 200ms;
    auto first = packets_.begin();
    for (auto last = first; last != packets_.end(); ++last) {
      if (now - last->latest_send_time < kDeliveryDeadline && now - last->earliest_send_time < kMaxUndecidedAge) break;
      while (first != last && last->earliest_send_time - first->latest_send_time > kMaxSpan) ++first;
      if (static_cast<double>(last - first + 1) > max_loss_count) return true;
    }
    return false;
  }

 private:
  // Oldest first.
  std::vector<MissingPacket> packets_;
};

}  // namespace wovenline

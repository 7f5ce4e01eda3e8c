#pragma once

#include "common/units.h"

namespace wovenline {

// Finds the largest IP packet that the path carries, without ICMP. It starts at 1,500 bytes, falls to 576 when only
// large packets vanish, and probes upward from there. A false alarm therefore costs one round trip of small packets.
class PathMtu {
 public:
  static constexpr size_t kMinPacketSize = 576;
  static constexpr size_t kMaxPacketSize = 1500;

  size_t get_packet_size() const { return packet_size_; }

  // Call these two in sending order for every packet but probes.
  void record_delivered_packet(Instant now, size_t size, double loss_fraction) {
    // It was in flight at a fall, which it corrects.
    if (size > packet_size_) record_delivered_probe(size);
    if (missing_count_ > 0) record_delivery_after_loss(now, size, loss_fraction);
  }
  void record_missing_packet(size_t size);
  void record_delivered_probe(size_t size);

  // When a probe is due. The caller sends it only along with other traffic, so an idle link never probes.
  Instant get_probe_time() const { return probe_time_; }
  // Returns the size of the probe to send now.
  size_t take_probe_size(Instant now);
  void restart_search(Instant now);
  // Continues from the packet_size that another link has found on the same path.
  void inherit_packet_size(Instant now, size_t packet_size) {
    packet_size_ = packet_size;
    restart_search(now);
  }

 private:
  void record_delivery_after_loss(Instant now, size_t size, double loss_fraction);
  void clear_evidence();

  Instant probe_time_ = kNever;
  Duration search_interval_{};
  uint16_t packet_size_ = kMaxPacketSize;
  uint8_t candidate_index_ = 0;
  // Evidence since a packet as large as a missing one was last delivered. An episode is a loss of large
  // packets followed by the delivery of a smaller one.
  uint16_t smallest_missing_size_ = UINT16_MAX;
  uint16_t largest_delivered_size_ = 0;
  uint32_t missing_count_ = 0;
  uint32_t episode_count_ = 0;
  // The packets since then that fit any MTU, and the missing ones among them.
  uint32_t small_count_ = 0;
  uint32_t missing_small_count_ = 0;
  bool is_in_episode_ = false;
};

}  // namespace wovenline

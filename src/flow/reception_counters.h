// Counts what one sending instance has sent and what was delivered of it. Nothing is estimated, and evidence may repeat
// or arrive in any order, because each count is the maximum that any of it proves.
#pragma once

#include <optional>

#include "common/units.h"
#include "wire/reception_counts.h"

namespace wovenline {

// A sequence number that is extended so that it does not wrap.
using PacketIndex = int64_t;

class ReceptionCounters {
 public:
  // The sender had used every sequence number of layer up to this one at send_time.
  void record_packet(Instant send_time, Layer layer, uint16_t sequence);
  // It had numbered sent_count packets of layer since its start. The low bits are the last sequence number.
  void record_sender_report(Instant send_time, Layer layer, uint32_t sent_count);
  PacketIndex record_delivery(Layer layer, uint16_t sequence);
  // The last delivery of layer has missed its deadline after all.
  void revoke_delivery(Layer layer) { --tracks_[to_index(layer)].on_time_count; }

  // nullopt before any evidence.
  std::optional<PacketIndex> get_highest_index(Layer layer) const { return tracks_[to_index(layer)].highest_index; }
  // The packets that were sent before the count began. Before the first report, it lacks wraps of the sequence number.
  uint32_t get_uncounted_count(Layer layer) const;
  void add_packet_counts(ReceptionCounts& total) const;

 private:
  struct Track {
    // The count begins after this packet.
    PacketIndex baseline_index = 0;
    std::optional<PacketIndex> highest_index;
    // The send time of the newest evidence.
    Instant update_time = kDistantPast;
    // The sender's count minus the index: the wraps before the first contact.
    std::optional<int64_t> count_offset;
    uint32_t on_time_count = 0;

    PacketIndex find_nearest_index(uint16_t sequence) const;
    // The first evidence starts the count after first_baseline_index.
    void raise_highest_index(PacketIndex index, PacketIndex first_baseline_index);
  };

  std::array<Track, kLayerCount> tracks_;
};

}  // namespace wovenline

#include "flow/reception_counters.h"

namespace wovenline {
namespace {

// No packet is reordered by this much, so a sequence number that appears older after such an outage has wrapped.
constexpr Duration kMaxReorderTime = 2s;
constexpr int64_t kSequenceRange = 1 << 16;

}  // namespace

PacketIndex ReceptionCounters::Track::find_nearest_index(uint16_t sequence) const {
  const PacketIndex reference = highest_index.value_or(sequence);
  return reference + static_cast<int16_t>(sequence - reference);
}

void ReceptionCounters::Track::raise_highest_index(PacketIndex index, PacketIndex first_baseline_index) {
  if (!highest_index) baseline_index = first_baseline_index;
  highest_index = std::max(highest_index.value_or(index), index);
}

void ReceptionCounters::record_packet(Instant send_time, Layer layer, uint16_t sequence) {
  Track& track = tracks_[to_index(layer)];
  PacketIndex index = track.find_nearest_index(sequence);
  // The next report adds any further wraps.
  if (index < track.highest_index && send_time - track.update_time > kMaxReorderTime) index += kSequenceRange;
  track.raise_highest_index(index, index - 1);
  track.update_time = std::max(track.update_time, send_time);
}

void ReceptionCounters::record_sender_report(Instant send_time, Layer layer, uint32_t sent_count) {
  Track& track = tracks_[to_index(layer)];
  if (!track.count_offset) {
    if (track.highest_index) record_packet(send_time, layer, sent_count);
    track.count_offset = sent_count - track.find_nearest_index(sent_count);
  }
  const PacketIndex index = sent_count - *track.count_offset;
  // The sender's count wraps too, after 2^32 packets.
  const PacketIndex reference = track.highest_index.value_or(index);
  track.raise_highest_index(reference + static_cast<int32_t>(index - reference), index);
  track.update_time = std::max(track.update_time, send_time);
}

PacketIndex ReceptionCounters::record_delivery(Layer layer, uint16_t sequence) {
  Track& track = tracks_[to_index(layer)];
  const PacketIndex index = track.find_nearest_index(sequence);
  track.raise_highest_index(index, index - 1);
  track.baseline_index = std::min(track.baseline_index, index - 1);
  ++track.on_time_count;
  return index;
}

uint32_t ReceptionCounters::get_uncounted_count(Layer layer) const {
  const Track& track = tracks_[to_index(layer)];
  return std::max<int64_t>(track.baseline_index + track.count_offset.value_or(0), 0);
}

void ReceptionCounters::add_packet_counts(ReceptionCounts& total) const {
  for (size_t index = 0; index < kLayerCount; ++index) {
    const Track& track = tracks_[index];
    total.expected_packets[index] += track.highest_index.value_or(0) - track.baseline_index;
    total.on_time_packets[index] += track.on_time_count;
  }
}

}  // namespace wovenline

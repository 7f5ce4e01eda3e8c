// The longest time without delivered audio, less the time for which the sender paused in it.
#pragma once

#include "flow/reception_counters.h"

namespace wovenline {

// The usual interval of audio packets, assumed until the peer's is measured.
inline constexpr Duration kAssumedAudioInterval = 20ms;
// Above the longest audio frame, 120 ms.
inline constexpr Duration kMaxAudioInterval = 150ms;

class AudioGapMeter {
 public:
  // The first contact with a sending instance, whose newest packet is index.
  void start_instance(Instant now, Instant send_time, PacketIndex index) { last_ = {now, send_time, index, true}; }

  void record_delivery(Instant now, Instant send_time, PacketIndex index) {
    if (!last_) last_ = {now, send_time, index};
    const Duration send_span = send_time - last_->send_time;
    const int64_t packet_count = index - last_->index;
    record_gap(now - last_->time - (packet_count > 0 ? get_pause(send_span, packet_count) : 0us));
    if (sample_count_ < kIntervalSampleCount && packet_count > std::max<int64_t>(early_loss_.packet_count, 1))
      early_loss_ = {now - last_->time, send_span, packet_count};
    packet_count == 1 && !last_->is_contact ? record_successive_packet(send_span) : discard_batch();
    last_ = packet_count > 0 ? Delivery{now, send_time, index} : Delivery{now, last_->send_time, last_->index};
  }

  bool has_seen_pause() const { return has_seen_pause_; }
  void record_reported_pause() { has_seen_pause_ = true; }
  // Of a sender that does not pause in duration, with a quarter's error of its interval.
  int64_t get_min_packet_count(Duration duration) const { return duration / (interval_ * 5 / 4); }

  void record_gap(Duration gap) { longest_gap_ = std::max(longest_gap_, gap); }

  // Includes the gap that lasts at end_time, by when the sender has sent the packets up to last_index.
  Duration get_longest_gap(Instant end_time, PacketIndex last_index) const {
    // Until their deadline, the packets since the last delivery may be under way.
    if (!last_ || last_index <= last_->index || end_time - last_->time <= kDeliveryDeadline) return longest_gap_;
    const Duration span = end_time - last_->time;
    return std::max(longest_gap_, span - get_pause(span, last_index - last_->index));
  }

 private:
  struct Delivery {
    Instant time;
    Instant send_time;
    PacketIndex index;
    // It is no packet, so the time until the first one is no pause.
    bool is_contact = false;
  };

  static constexpr int kIntervalSampleCount = 16;

  // The time between two deliveries, between their sends, and the difference of their indexes.
  struct Loss {
    Duration duration{};
    Duration send_span{};
    int64_t packet_count = 0;
  };

  // Half of the shortest interval that relays allow.
  static constexpr Duration kMaxIntervalInBatch = 4ms;

  // The packets that a sender hands over at once share the time until its next batch.
  void record_successive_packet(Duration send_span) {
    batch_span_ += send_span;
    ++batch_size_;
    if (send_span < kMaxIntervalInBatch) return;
    const Duration interval = std::max(batch_span_ / batch_size_, kMaxIntervalInBatch);
    has_seen_pause_ |= interval > kMaxAudioInterval;
    for (int index = 0; interval <= kMaxAudioInterval && index < std::min<int64_t>(batch_size_, kIntervalSampleCount);
         ++index)
      record_interval(interval);
    discard_batch();
  }

  void discard_batch() {
    batch_span_ = {};
    batch_size_ = 0;
  }

  void record_interval(Duration send_span) {
    interval_ += (send_span - interval_) / kIntervalSampleCount;
    if (sample_count_ == kIntervalSampleCount) return;
    // The first samples replace the assumed interval at once, but do not shorten it, because they may be one burst.
    first_sample_sum_ += send_span;
    const Duration mean = first_sample_sum_ / ++sample_count_;
    if (mean > kAssumedAudioInterval) interval_ = mean;
    if (sample_count_ == kIntervalSampleCount)
      record_gap(early_loss_.duration - get_pause(early_loss_.send_span, early_loss_.packet_count));
  }

  // The part of span that packet_count packets do not fill, if it exceeds a quarter's error of interval_.
  Duration get_pause(Duration span, int64_t packet_count) const {
    const Duration audio_duration = packet_count * interval_;
    return span > (audio_duration - interval_) * 5 / 4 + kMaxAudioInterval ? span - audio_duration : 0us;
  }

  std::optional<Delivery> last_;
  Duration interval_ = kAssumedAudioInterval;
  int sample_count_ = 0;
  Duration first_sample_sum_{};
  // The largest before the first samples are complete, which is measured again with their interval.
  Loss early_loss_;
  Duration batch_span_{};
  int64_t batch_size_ = 0;
  bool has_seen_pause_ = false;
  Duration longest_gap_{};
};

}  // namespace wovenline

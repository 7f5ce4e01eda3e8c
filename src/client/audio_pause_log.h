// The long pauses in the audio that the application offers, which a peer that was cut off takes for loss.
#pragma once

#include "client/audio_gap_meter.h"
#include "client/audio_loss_window.h"
#include "wire/peer_report.h"

namespace wovenline {

class AudioPauseLog {
 public:
  void record_offer(Instant now) {
    if (is_pausing(now)) {
      add_pause(now, spans_);
    } else if (offer_time_ != kDistantPast && now - offer_time_ > kMaxAudioInterval) {
      first_short_pause_time_ = std::min(first_short_pause_time_, offer_time_);
    }
    offer_time_ = now;
  }

  // kDistantPast before the first.
  Instant get_offer_time() const { return offer_time_; }
  // The start of the first pause that is too short for list_pauses; kNever before it.
  Instant get_first_short_pause_time() const { return first_short_pause_time_; }

  // Includes the pause that lasts at now.
  AudioPauseList list_pauses(Instant now) const {
    SpanList spans = spans_;
    if (is_pausing(now)) add_pause(now, spans);
    AudioPauseList pauses;
    for (const auto& [start_time, end_time] : spans) {
      if (end_time != kDistantPast)
        pauses.push_back(
            {static_cast<uint32_t>((now - start_time) / 1ms), static_cast<uint32_t>((now - end_time) / 1ms)});
    }
    return pauses;
  }

 private:
  struct Span {
    Instant start_time = kDistantPast;
    Instant end_time = kDistantPast;
  };
  // The newest is last.
  using SpanList = std::array<Span, AudioPauseList::kCapacity>;

  // The peer estimates no audio before the first packet, and a shorter pause contains no window.
  bool is_pausing(Instant now) const { return offer_time_ != kDistantPast && now - offer_time_ >= kLossWindowDuration; }

  void add_pause(Instant end_time, SpanList& spans) const {
    std::shift_left(spans.begin(), spans.end(), 1);
    spans.back() = {offer_time_, end_time};
  }

  Instant offer_time_ = kDistantPast;
  Instant first_short_pause_time_ = kNever;
  SpanList spans_;
};

}  // namespace wovenline

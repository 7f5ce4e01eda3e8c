#pragma once

#include "link/congestion/audio_overload_detector.h"

namespace wovenline {

// Chooses one limit for the audio of all trunks from one region to another while that audio exceeds their bottleneck,
// so that the oldest calls stay whole whichever trunk carries them. See journal/audio-shedding.md.
class AudioLimiter {
 public:
  // Called every kAudioReportInterval with the sum of the trunks' latest reports.
  void update_allowance(Instant now, const AudioReport& report);
  // Continues from the decision of another relay's limiter.
  void adopt_allowance(Instant now, const AudioAllowance& allowance);

  const AudioAllowance& get_allowance() const { return allowance_; }

 private:
  enum class Phase : uint8_t {
    kUnlimited,
    // The limit has fallen, or a probe has ended, and feedback still describes the earlier rate.
    kSettling,
    // Lasting loss or a queue lowers the limit, until that has no effect on them.
    kHolding,
    // Padding raises the rate, and the limit follows what arrives.
    kProbing,
  };

  void enter_phase(Instant now, Phase phase);
  // Also sets the send rate that holds it.
  void set_capacity(DataRate capacity);
  DataRate get_capacity() const { return DataRate::from_kbit_s(allowance_.capacity_kbit_s); }
  // On a slow link the period lasts longer, to reach min_datagram_count.
  std::optional<AudioSample> take_period(Duration min_duration, double min_datagram_count);
  // Only copies and video have been shed, and no period of holding has passed.
  bool is_trying_all_audio() const;
  // Beyond the path's own.
  bool has_queue(const AudioSample& period) const;
  bool has_loss(const AudioSample& period) const;
  void detect_overload(Instant now, const AudioReport& report);
  void shed_audio(Instant now, const AudioSample& overload, const AudioReport& report);
  void continue_settling();
  void continue_holding(Instant now, const AudioReport& report);
  void learn_path(const AudioSample& period);
  void continue_probing(Instant now, const AudioReport& report);
  void raise_probe_rate(Instant now);
  void check_severe_loss(Instant now, const AudioReport& report);
  void shed_excess(Instant now, const AudioReport& report);

  AudioAllowance allowance_;
  Phase phase_ = Phase::kUnlimited;
  Instant phase_start_time_ = kDistantPast;
  AudioOverloadDetector detector_;
  // The reports that have not been evaluated yet, and the last that were.
  AudioSample period_;
  AudioSample previous_period_;
  // What the limit last fell for, until the congestion has ended.
  std::optional<AudioSample> overload_;
  // The recent periods without padding or congestion.
  AudioSample baseline_;
  // The loss and queue delay that sending less does not remove.
  double path_loss_fraction_ = 0;
  Duration path_delay_{};
  // The bytes that arrive per byte of audio.
  double cost_factor_ = 1;
  // The highest that was measured recently.
  DataRate former_capacity_;
  DataRate probe_start_capacity_;
  int failed_probe_count_ = 0;
  int congested_period_count_ = 0;
  // Decaying sums over the last reports, in any phase.
  AudioSample recent_;
  Instant severe_loss_start_time_ = kDistantPast;
  Instant next_trial_time_ = kDistantPast;
  Instant excess_start_time_ = kNever;
};

}  // namespace wovenline

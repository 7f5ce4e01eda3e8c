#pragma once

#include <memory>

#include "link/parity_encoder.h"

namespace wovenline {

// The parity encoders of a link, each of which exists only while it has sources. Audio has blocks of its own,
// whose symbols are small and precede video.
class ParityStreams {
 public:
  ParityStreams(const LinkConfig& config, uint64_t first_symbol_number)
      : next_symbol_number_(first_symbol_number), kind_(config.kind), mode_(config.tuning.parity_mode) {}

  // Returns the encoder for a new source symbol.
  ParityEncoder& open_encoder(Instant now, bool is_audio, RepairBudget& budget) {
    std::unique_ptr<ParityEncoder>& encoder = is_audio ? audio_ : video_;
    if (!encoder) {
      encoder = std::make_unique<ParityEncoder>(kind_, mode_, is_audio ? TrafficClass::kAudio : TrafficClass::kVideo0,
                                                next_symbol_number_, budget);
    }
    last_source_time_ = now;
    return *encoder;
  }
  void schedule_parity(Instant now, const RepairDecision& decision) {
    if (video_) schedule_encoder(now, video_, decision.video_parity);
    if (audio_) schedule_encoder(now, audio_, decision.audio_parity);
  }

  ParityEncoder& get_encoder(bool is_audio) const { return is_audio ? *audio_ : *video_; }
  bool has_video_parity() const { return video_ && video_->has_parity(); }
  bool has_audio_parity() const { return audio_ && audio_->has_parity(); }
  bool has_parity() const { return has_video_parity() || has_audio_parity(); }
  ParityMode get_mode() const { return mode_; }
  // See ParityEncoder.
  Instant get_due_time() const {
    return std::min(video_ ? video_->get_due_time() : kNever, audio_ ? audio_->get_due_time() : kNever);
  }
  uint64_t get_settled_number() const {
    return std::min(video_ ? video_->get_settled_number() : UINT64_MAX,
                    audio_ ? audio_->get_settled_number() : UINT64_MAX);
  }

 private:
  // An encoder keeps its interleaving depth across a pause of this length.
  static constexpr Duration kEncoderLifetime = 2s;

  void schedule_encoder(Instant now, std::unique_ptr<ParityEncoder>& encoder, const ParityDecision& decision) const {
    encoder->schedule_parity(now, decision);
    if (encoder->empty() && (!decision.is_enabled || now - last_source_time_ > kEncoderLifetime)) encoder.reset();
  }

  std::unique_ptr<ParityEncoder> video_;
  std::unique_ptr<ParityEncoder> audio_;
  uint64_t next_symbol_number_;
  Instant last_source_time_;
  LinkKind kind_;
  ParityMode mode_;
};

}  // namespace wovenline

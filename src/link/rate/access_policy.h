#pragma once

#include "link/rate/access_rate_controller.h"
#include "link/rate/access_window.h"
#include "link/rate/layer_shedder.h"
#include "link/rate/speech_rate_meter.h"
#include "link/rate/stream_policy.h"
#include "link/repair/repair_policy.h"

namespace wovenline {

enum class AccessRole : uint8_t { kUnknown, kPrimary, kStandby };

// The policy of a link between a caller and a relay, at either end. It divides the controller's rate in this order:
// original audio, the first copies of audio, video, further copies. A standby's link plans no redundancy at all.
class AccessPolicy final : public LinkPolicy {
 public:
  AccessPolicy(const LinkConfig& config, Instant now, uint64_t seed);

  void record_offered_bytes(Priority priority, size_t size, bool is_duplicate) override;
  void record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) override;
  void record_local_stall(Instant now, Duration duration) override;
  void update_decision(const LinkSummary& summary, LinkDecision& decision) override;
  RepairPlan plan_repair(const RepairRequest& request) override;

  void set_role(AccessRole role);
  // The payload rate of the video that the flow's sender has, whether or not it sends all of it.
  void set_video_demand(DataRate payload_rate) { video_demand_ = payload_rate; }
  // For what the caller's other links sent through the same last mile.
  void charge_external_bytes(Instant now, size_t size);
  void adopt_capacity(Instant now, DataRate capacity);

  std::optional<DataRate> get_capacity() const { return controller_.get_capacity(); }
  // The payload rate that is left for video, or nullopt without a limit. It ignores small changes.
  std::optional<DataRate> get_video_payload_rate() const { return video_payload_rate_; }
  // Without queues, over about the time for which a caller keeps its best clock sample.
  Duration get_base_round_trip_time() const { return base_round_trip_time_.get_minimum(); }
  // A safe estimate for a link whose measurements have failed.
  DataRate get_audio_only_capacity() const;
  // Whether the link is known to have little room beside original audio.
  bool is_narrow() const;
  // Whether it is known not to hold the audio twice, so that only repairs of known losses are worth their bytes.
  bool is_minimal() const;
  StreamPolicy& get_stream_policy() { return stream_; }
  // What the link is known to carry beside original audio.
  DataRate get_spare_rate() const {
    return std::max(controller_.get_proven_rate() - demand_.essential_rate, DataRate());
  }

 private:
  // A mean over about a second.
  struct RateAverage {
    double pending_bytes = 0;
    DataRate rate;
    Duration averaged_time{};
    void finish_interval(Duration elapsed);
  };

  void update_demand(const LinkSummary& summary);
  double get_video_repair_factor() const;
  std::optional<DataRate> get_video_rate() const;
  void update_video_payload_rate();
  bool is_standby() const { return role_ == AccessRole::kStandby; }
  bool has_spare_repair_rate() const;
  void decide_rate(const LinkSummary& summary, const AccessRate& rate, RateDecision& decision);
  void refill_copy_credit(Instant now, const AccessRate& rate);
  double get_max_copy_credit() const;
  void decide_repair(const LinkSummary& summary, LinkDecision& decision);

  uint64_t seed_;
  AccessRateController controller_;
  AccessWindow window_;
  LayerShedder shedder_;
  RepairPolicy repair_;
  StreamPolicy stream_;
  LinkTuning tuning_;
  AccessDemand demand_;
  DataRate video_demand_;
  std::optional<DataRate> video_payload_rate_;
  RateAverage offered_audio_;
  DataRate peak_audio_rate_;
  SpeechRateMeter speech_;
  RateAverage offered_video_;
  RateAverage carried_video_;
  RateAverage requested_copies_;
  Instant interval_start_time_;
  Instant update_time_;
  Instant audio_start_time_ = update_time_;
  // A token bucket for speculative copies, which fills at the rate that other traffic leaves.
  DataRate copy_rate_;
  double copy_credit_bytes_ = 0;
  size_t external_bytes_ = 0;
  RecentMinimum base_round_trip_time_;
  // What queues add to the round trip. The latest departures of messages do not allow for it.
  Duration queue_delay_{};
  AccessRole role_ = AccessRole::kUnknown;
};

}  // namespace wovenline

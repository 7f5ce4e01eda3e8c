#pragma once

#include <memory>

#include "link/rate/access/access_repair.h"
#include "link/rate/access/access_window.h"
#include "link/rate/access/last_mile.h"
#include "link/rate/access/layer_shedder.h"
#include "link/rate/access/stream_policy.h"

namespace wovenline {

enum class AccessRole : uint8_t { kUnknown, kPrimary, kStandby };

// The policy of a link between a caller and a relay, at either end. It divides the last mile's rate in this order:
// original audio, the first redundancy of audio, video, further redundancy. A standby's link neither measures that
// rate nor is paced, and plans no redundancy.
class AccessPolicy final : public LinkPolicy {
 public:
  // The links of one network pass the same last_mile.
  AccessPolicy(const LinkConfig& config, Instant now, uint64_t seed,
               std::shared_ptr<LastMile> last_mile = std::make_shared<LastMile>());

  void record_offered_bytes(Priority priority, size_t size, bool is_duplicate) override;
  void record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) override;
  void record_local_stall(Instant now, Duration duration) override;
  void update_decision(const LinkSummary& summary, LinkDecision& decision) override;
  RepairPlan plan_repair(const RepairRequest& request) override;

  void set_role(AccessRole role);
  // The payload rate of the video that the flow's sender has, whether or not it sends all of it.
  void set_video_demand(DataRate payload_rate) { video_demand_ = payload_rate; }
  // Whether its encoder follows the target, so that a lower rate reduces a layer instead of stopping it.
  void set_adaptive_encoder(bool is_adaptive) { demand_meter_.set_adaptive_encoder(is_adaptive); }
  // The admitted payload rate of its audio.
  void set_audio_demand(DataRate payload_rate) { audio_demand_ = payload_rate; }
  void set_relay_busy(bool is_busy) { repair_.set_relay_busy(is_busy); }
  // Takes over what another relay has measured of the same last mile.
  void adopt_capacity(Instant now, DataRate capacity);

  std::optional<DataRate> get_capacity() const { return last_mile_->get_capacity(); }
  // The payload rate that is left for video, or nullopt without a limit. It ignores small changes.
  std::optional<DataRate> get_video_payload_rate() const { return video_payload_rate_; }
  // The payload rate to which audio should be reduced, or nullopt if its admitted rate fits.
  std::optional<DataRate> get_audio_payload_rate() const { return audio_payload_rate_; }
  // Without queues, over about the time for which a caller keeps its best clock sample.
  Duration get_base_round_trip_time() const { return base_round_trip_time_.get_minimum(); }
  // A safe estimate for a link whose measurements have failed.
  DataRate get_audio_only_capacity() const;
  const AccessRateController& get_rate_controller() const { return get_controller(); }
  StreamPolicy& get_stream_policy() { return stream_; }

 private:
  bool is_standby() const { return role_ == AccessRole::kStandby; }
  AccessRateController& get_controller() const { return last_mile_->controller_; }
  const AccessDemand& get_demand() const { return demand_meter_.get_demand(); }
  bool adapts_to_fades(Instant now) const {
    return get_demand().has_adaptive_video() && window_.expects_stalls(now) && !stream_.is_active();
  }
  void decide_rate(const LinkSummary& summary, RateDecision& decision);
  DataRate get_window_rate() const;
  DataRate get_video_share(DataRate media_rate) const;
  void update_encoder_rates(Instant now, Duration queue_delay, size_t backlog_bytes);
  void update_video_payload_rate(Instant now, DataRate payload_rate);

  std::shared_ptr<LastMile> last_mile_;
  DeliveryHistory history_;
  AccessDemandMeter demand_meter_;
  AccessWindow window_;
  LayerShedder shedder_;
  AccessRepair repair_;
  StreamPolicy stream_;
  DataRate audio_demand_;
  DataRate video_demand_;
  std::optional<DataRate> audio_payload_rate_;
  std::optional<DataRate> video_payload_rate_;
  Instant video_rate_change_time_ = kDistantPast;
  // When the media rate last had room for video.
  Instant video_room_time_ = kDistantPast;
  Instant audio_start_time_;
  RecentMinimum base_round_trip_time_;
  AccessRole role_ = AccessRole::kUnknown;
  bool has_offered_video_ = false;
};

}  // namespace wovenline

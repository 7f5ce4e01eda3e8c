// Decides which of the application's frames are sent, and what the application should send.
#pragma once

#include "client/audio_pause_log.h"
#include "client/flow_sender.h"
#include "client/pending_events.h"
#include "client/status_monitor.h"
#include "client/video_allocator.h"
#include "wire/policer.h"

namespace wovenline {

inline ServiceState get_primary_service(const AttachmentSet& attachments) {
  const RelayConnection* primary = attachments.get_primary();
  return primary != nullptr ? primary->get_state().service : ServiceState{};
}

class MediaSender {
 public:
  MediaSender(CallContext& context, const AttachmentSet& attachments, const PeerTracker& peer, FlowSender& sender,
              const StatusMonitor& status, PendingEvents& events, ClientStatistics& statistics)
      : context_(context),
        attachments_(attachments),
        peer_(peer),
        sender_(sender),
        status_(status),
        events_(events),
        statistics_(statistics) {
    target_ = compute_target();
  }

  SendResult send_frame(Instant offer_time, Layer layer, std::span<const Bytes> payloads);
  void update_target();
  // Continues the bursts of the previous instances. Accepted frames wait until the relay's policer has room.
  void adopt_policer_state(const PredecessorState& state);
  void set_layer_paused(Layer layer, bool paused) {
    paused_[to_index(layer)] = paused;
    update_target();
  }
  // Whether a packet has been sent since the last call.
  bool take_send_activity() { return std::exchange(has_sent_since_poll_, false); }

  const SendTarget& get_target() const { return target_; }
  Policer& get_policer() { return policer_; }
  Instant get_last_audio_time() const { return last_audio_time_; }
  // Unlike that, it includes dropped packets.
  Instant get_audio_offer_time() const { return audio_pauses_.get_offer_time(); }
  const AudioPauseLog& get_audio_pauses() const { return audio_pauses_; }
  LayerRates get_enabled_rates() const;
  bool has_adaptive_encoder() const { return allocator_.has_adaptive_encoder(); }
  bool is_audio_stopped() const;

 private:
  SendResult skip_frame(Layer layer, size_t packet_count);
  bool admit_video_frame(Layer layer, std::span<const Bytes> payloads);
  void poll_first_notice();
  bool is_enabled(Layer layer) const;
  bool is_active(Layer layer) const;
  bool fits_uplink(size_t frame_size) const;
  SendTarget compute_target();
  void detect_video_expiry();

  CallContext& context_;
  const AttachmentSet& attachments_;
  const PeerTracker& peer_;
  FlowSender& sender_;
  const StatusMonitor& status_;
  PendingEvents& events_;
  ClientStatistics& statistics_;
  SendTarget target_;
  std::array<bool, kLayerCount> paused_{};
  Policer policer_;
  // Also charged for frames that are not sent. It bounds the demand that the allocator sees.
  Policer offer_policer_;
  // A relay sends PredecessorState before its first notice. Until then, video is limited by reserve_buckets_ too.
  bool has_received_notice_ = false;
  std::array<TokenBucket, kLayerCount> reserve_buckets_;
  // The layers of which those have refused a frame.
  unsigned refused_layer_mask_ = 0;
  VideoAllocator allocator_;
  // Of the primary link, as of the last update_target.
  uint8_t video_expiry_counter_ = 0;
  bool has_sent_since_poll_ = false;
  Instant last_audio_time_ = kDistantPast;
  AudioPauseLog audio_pauses_;
};

}  // namespace wovenline

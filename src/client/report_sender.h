// Builds this caller's reports to its peer, and decides when they are due.
#pragma once

#include <bitset>

#include "client/media_sender.h"

namespace wovenline {

// Maintenance follows the first packet sent after this interval, so that what it sends shares that datagram. Without
// packets it runs after twice the interval.
inline constexpr Duration kMaintenanceInterval = 25ms;

class ReportSender {
 public:
  ReportSender(const CallContext& context, const AttachmentSet& attachments, const PeerTracker& peer,
               const PacketRouter& router, FlowSender& sender, FlowReceiver& receiver, const StatusMonitor& status,
               const MediaSender& media)
      : context_(context),
        attachments_(attachments),
        peer_(peer),
        router_(router),
        sender_(sender),
        receiver_(receiver),
        status_(status),
        media_(media) {}

  // Called every few tens of milliseconds.
  void run_maintenance();
  void send_report(Instant send_time, Duration close_age = {});
  void request_key_frame(Layer layer);
  void set_layer_subscribed(Layer layer, bool is_subscribed) { declined_layers_[to_index(layer)] = !is_subscribed; }
  Instant get_last_report_time() const { return last_report_time_; }

 private:
  void track_missed_changes();
  // nullopt unless change_time is in an outage that lasts or has just ended.
  std::optional<uint32_t> get_missed_change_age_ms(Instant change_time) const;
  ServiceState get_downlink_service() const;
  PeerReport build_report() const;
  bool is_report_due() const;

  const CallContext& context_;
  const AttachmentSet& attachments_;
  const PeerTracker& peer_;
  const PacketRouter& router_;
  FlowSender& sender_;
  FlowReceiver& receiver_;
  const StatusMonitor& status_;
  const MediaSender& media_;
  std::array<uint8_t, kLayerCount> key_frame_counters_{};
  // As last announced by the receiving relay.
  uint8_t video_expiry_counter_ = 0;
  std::bitset<kLayerCount> declined_layers_;
  PeerReport last_report_;
  // When either caller last heard nothing of the other.
  Instant outage_time_ = kDistantPast;
  // The last span in which the peer may not have heard this caller.
  Instant unheard_start_time_ = kNever;
  Instant unheard_end_time_ = kDistantPast;
  // PeerReport::has_video at the last maintenance, and when that last changed to false and to true.
  std::optional<bool> had_video_;
  Instant video_stop_time_ = kDistantPast;
  Instant video_start_time_ = kDistantPast;
  Instant last_report_time_ = kDistantPast;
};

}  // namespace wovenline

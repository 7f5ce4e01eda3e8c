// Follows a decoder of the delivered video: it counts freezes, and finds the layers that need a key frame. A frame is
// decodable if it and all since the last key frame of its layer were delivered whole.
#pragma once

#include <vector>

#include "flow/reception_counters.h"
#include "wire/peer_report.h"

namespace wovenline {

struct FrameFlags {
  bool starts_key_frame = false;
  bool ends_frame = true;
};

// Except for now, all times are send times on the local clock.
class DecoderModel {
 public:
  void record_delivery(Instant send_time, Layer layer, PacketIndex index, FrameFlags flags);
  // The packet of the last record_delivery has missed its deadline after all.
  void revoke_delivery(Instant send_time, Layer layer, PacketIndex index);
  // counters include report.
  void record_sender_report(Instant send_time, const PeerReport& report, const ReceptionCounters& counters);
  // The sender had video from start_time to the first contact at end_time.
  void record_outage_before_contact(Instant start_time, Instant end_time);
  // Precedes the final counts. Until then, video of which no packet has arrived is in no freeze, whose fields would
  // enlarge each heartbeat on the link that sheds it.
  void count_undelivered_video();
  // No video was due after end_time.
  void stop_video(Instant end_time);
  // The next packets have the indexes of another sending instance.
  void restart_layers() {
    layers_ = {};
    first_report_time_ = kNever;
  }
  // The key frame that a sender makes for a new receiver may have gone to this receiver's predecessor.
  void record_predecessor() { has_predecessor_ = true; }
  // Gives up the missing packets whose deadline has passed. Returns a bit for each layer that needs a key frame now.
  unsigned expire_gaps(Instant now);
  // A key frame that is requested at now repairs all earlier gaps.
  void record_key_frame_request(Instant now, Layer layer);

  // Includes the freeze that lasts at end_time. With is_in_outage, the sender is taken to have sent video until then.
  void add_freeze_counts(Instant end_time, bool is_in_outage, ReceptionCounts& counts) const;

 private:
  struct DeliveredPacket {
    PacketIndex index = 0;
    Instant send_time;
    FrameFlags flags;
  };
  struct LayerState {
    // Unset until the first key frame or the first gap.
    std::optional<PacketIndex> next_index;
    // Those after a missing packet, by index. They leave within a deadline, in which DuplicateFilter bounds them.
    std::vector<DeliveredPacket> waiting_packets;
    // The last packet that was sent before the sender heard this receiver, within a second of the first report.
    std::optional<PacketIndex> contact_index;
    // The last packet that a report has counted, and the send time of the first such report.
    std::optional<PacketIndex> reported_index;
    Instant report_time = kNever;
    // The layer is enabled, and a later report has counted no more. So no packet would reveal a loss.
    bool is_idle = false;
    // The reports since the last decodable frame of any layer that have counted more of this layer, but not of the
    // shown.
    int unshown_report_count = 0;
    bool is_decodable = false;
    // No packet was lost since the last decodable frame.
    bool is_continuous = false;
    Instant request_time = kDistantPast;
    // Set by a gap that the last request may not repair, or by a packet that shows it to be unanswered.
    Instant next_request_time = kNever;
  };

  void decode_packet(size_t layer_index, const DeliveredPacket& packet);
  void decode_waiting_packets(size_t layer_index);
  // Gives up the packets before next_index, which were sent by send_time.
  void skip_gap(LayerState& state, PacketIndex next_index, Instant send_time);
  void expire_layer_gaps(Instant now, size_t layer_index);
  // Whether the shown layer has stopped, and only layers without a decodable frame are still being sent.
  bool is_picture_outdated() const;
  // Starts the time of a picture that has no frame yet, at send_time or after the time for the call's first key frame.
  void start_picture(Instant send_time);
  // Zero unless the picture has stood still for long enough at time.
  Duration get_freeze_duration(Instant time) const;
  void finish_freeze(Instant time);

  std::array<LayerState, kLayerCount> layers_;
  KeyFrameSource key_frame_source_ = KeyFrameSource::kNone;
  // The layer of the last decodable frame.
  size_t shown_layer_index_ = 0;
  // The picture was up to date until this time. kNever while there is no video.
  Instant picture_time_ = kNever;
  // The last time at which the sender is known to have had video, and its count of video packets then.
  Instant activity_time_ = kDistantPast;
  Instant first_report_time_ = kNever;
  // Since when the sender has offered video that count_undelivered_video has not counted.
  Instant offer_time_ = kNever;
  bool has_delivery_ = false;
  uint32_t reported_packet_count_ = 0;
  uint32_t freeze_count_ = 0;
  Duration freeze_duration_{};
  // picture_time_ is from start_picture, and can be in the future.
  bool awaits_first_frame_ = false;
  // Video was lost whose key frames are not marked, or whose send times are unknown.
  bool has_estimated_loss_ = false;
  bool has_predecessor_ = false;
};

}  // namespace wovenline

// The application above one SDK instance: it offers the planned media and records what it is handed.
#pragma once

#include <span>

#include "lab/checker/key_frame_requester.h"
#include "lab/workload/media_source.h"
#include "lab/workload/payload.h"

namespace wovenline {

class TestCaller {
 public:
  // start_time is when the admission was acknowledged. plan and record outlive the caller.
  // With a null record the caller records nothing and never stops sending.
  TestCaller(const CallPlan& plan, CallerIndex caller_index, Duration start_time, CallerRecord* record);

  // Returns nullopt once the sender has stopped.
  std::optional<Duration> get_next_frame_time() const;

  // Calls send_packet(Layer, Bytes) for each packet of the frame that is due at get_next_frame_time().
  template <typename SendPacket>
  void send_next_frame(Duration now, SendPacket&& send_packet) {
    const MediaFrame frame = pop_frame(now);
    std::array<uint8_t, kMaxVideoPacketSize> buffer;
    for (uint32_t index = 0; index < frame.packet_count && !frame.is_stopped; ++index) {
      const MutableBytes payload(buffer.data(), frame.get_packet_size(index));
      fill_payload(seed_, {caller_index_, frame.layer, frame.first_sequence + index, frame.is_key_frame && index == 0},
                   payload);
      send_packet(frame.layer, Bytes(payload));
    }
  }

  // route holds the relays that the packet crossed, from its header.
  void record_delivery(Duration now, Layer layer, Bytes payload, std::span<const RelayId> route);
  // For ClientConfig::observe_discarded_packet.
  void record_discard(Duration now, Layer layer, Bytes payload);
  // A call that repeats the last status is ignored.
  void record_status(Duration now, CallStatus status, StatusReason reason);
  // status, reason and target are the SDK's state at event.
  void handle_event(Duration now, const ClientEvent& event, CallStatus status, StatusReason reason,
                    const SendTarget& target);
  // Returns a layer for which the driver must request a key frame from the SDK.
  std::optional<Layer> pop_key_frame_request();

 private:
  MediaFrame pop_frame(Duration now);
  size_t get_route_index(std::span<const RelayId> route);

  uint64_t seed_;
  CallerIndex caller_index_;
  Duration stop_time_;
  MediaSource source_;
  CallerRecord* record_;
  size_t last_route_index_ = 0;
  // Per video layer; empty without key_frames_on_demand.
  std::vector<KeyFrameRequester> key_frame_requesters_;
  uint32_t requested_layer_mask_ = 0;
};

}  // namespace wovenline

// A TestCaller on real time, as a MediaWorker drives it.
#pragma once

#include "lab/checker/test_caller.h"
#include "lab/load/load_context.h"

namespace wovenline {

// The state that the callers of one thread share.
struct CallerThreadState {
  ToolHealth health;
  uint64_t offered_audio_count = 0;
  uint64_t delivered_audio_count = 0;
};

class LoadCaller {
 public:
  LoadCaller(const LoadCaller&) = delete;
  LoadCaller& operator=(const LoadCaller&) = delete;
  virtual ~LoadCaller() = default;

  // Hands over the frames that are due, runs the SDK if it has work, and returns when to call again.
  virtual Duration process_events(bool is_readable) = 0;

 protected:
  LoadCaller(const LoadContext& context, CallerThreadState& thread_state, CallerIndex caller_index)
      : context_(context),
        thread_state_(thread_state),
        clock_(context.plan.get_caller(caller_index).clock),
        application_(context.plan, caller_index, context.read_time(),
                     context.config.endless ? nullptr : &context.record.callers[caller_index]) {}

  // Calls send_packet(Layer, Bytes) for each packet that is due, and end_frame(Layer) after each frame.
  // Returns when the next frame is due.
  template <typename SendPacket, typename EndFrame>
  Duration send_due_frames(SendPacket&& send_packet, EndFrame&& end_frame) {
    for (;;) {
      const Duration due_time = application_.get_next_frame_time().value_or(Duration::max());
      const Duration now = context_.read_time();
      if (due_time > now) return due_time;
      Layer frame_layer = Layer::kAudio;
      size_t packet_count = 0;
      application_.send_next_frame(now, [&](Layer layer, Bytes payload) {
        frame_layer = layer;
        ++packet_count;
        send_packet(layer, payload);
      });
      end_frame(frame_layer);
      thread_state_.offered_audio_count += frame_layer == Layer::kAudio;
      thread_state_.health.packet_count += packet_count;
      if (due_time >= 0s) thread_state_.health.record_lateness(now - due_time, packet_count);
    }
  }

  void record_delivery(Duration now, Layer layer, Bytes payload, std::span<const RelayId> route) {
    application_.record_delivery(now, layer, payload, route);
    thread_state_.delivered_audio_count += layer == Layer::kAudio;
  }

  Instant read_local_time() const { return clock_.to_local_time(context_.read_time()); }

  const LoadContext& context_;
  CallerThreadState& thread_state_;
  const SkewedClock clock_;
  TestCaller application_;
};

}  // namespace wovenline

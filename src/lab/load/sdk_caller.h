// A TestCaller on the SDK's C API, with a socket and a skewed clock of its own.
#pragma once

#include <wovenline/wovenline.h>

#include "lab/checker/test_caller.h"
#include "lab/load/load_context.h"

namespace wovenline {

// The state that the callers of one thread share.
struct CallerThreadState {
  ToolHealth health;
  uint64_t offered_audio_count = 0;
  uint64_t delivered_audio_count = 0;
  // The frame being handed over.
  ByteVector frame_bytes;
  std::vector<wovenline_buffer> frame_packets;
};

class SdkCaller {
 public:
  // Throws std::runtime_error if the SDK refuses the ticket or the address.
  SdkCaller(const LoadContext& context, CallerThreadState& thread_state, CallerIndex caller_index,
            const std::string& ticket);
  SdkCaller(const SdkCaller&) = delete;
  SdkCaller& operator=(const SdkCaller&) = delete;
  ~SdkCaller();

  int get_fd() const { return wovenline_get_fd(call_); }
  // Hands over the frames that are due, runs the SDK if it has work, and returns when to call again.
  Duration process_events(bool is_readable);

 private:
  void send_next_frame(Duration due_time);
  void handle_packet(const wovenline_packet& packet);
  void handle_state(const wovenline_state& state);

  const LoadContext& context_;
  CallerThreadState& thread_state_;
  const SkewedClock& clock_;
  TestCaller application_;
  wovenline_call* call_ = nullptr;
};

}  // namespace wovenline

// A caller on the SDK's C API, with a socket of its own.
#pragma once

#include <wovenline/wovenline.h>

#include "lab/load/load_caller.h"

namespace wovenline {

class SdkCaller final : public LoadCaller {
 public:
  // Throws std::runtime_error if the SDK refuses the ticket or the address.
  SdkCaller(const LoadContext& context, CallerThreadState& thread_state, CallerIndex caller_index,
            const std::string& ticket);
  ~SdkCaller() override;

  int get_fd() const { return wovenline_get_fd(call_); }
  Duration process_events(bool is_readable) override;

 private:
  void handle_packet(const wovenline_packet& packet);
  void handle_event(const wovenline_event& event);

  wovenline_call* call_ = nullptr;
};

}  // namespace wovenline

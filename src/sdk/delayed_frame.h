// For programs of this project whose media waits in a socket before it reaches the SDK. It is not exported.
#pragma once

#include <span>

#include "common/units.h"
#include "wovenline/wovenline.h"

namespace wovenline {

// As wovenline_send_frame, but the deadline started age ago. The peer counts an expired frame as lost.
wovenline_result send_delayed_frame(wovenline_call* call, wovenline_layer layer,
                                    std::span<const wovenline_buffer> packets, Duration age);

}  // namespace wovenline

#pragma once

#include "runtime/relay/relay_process_config.h"

namespace wovenline {

// Runs a relay until SIGTERM or SIGINT and the drain that follows. Call it before any other thread has started.
void run_relay(RelayProcessConfig config);

}  // namespace wovenline

// The relay's side of the clock exchange with a caller.
#include "relay/callers/caller_session.h"
#include "relay/worker_context.h"

namespace wovenline {

void CallerSession::add_clock_reading(RelayNotice& state, uint32_t heartbeat_sequence) const {
  if (!worker_.clock) return;
  state.heartbeat_sequence = heartbeat_sequence;
  state.clock = worker_.clock->create_caller_reading(worker_.now);
}

}  // namespace wovenline

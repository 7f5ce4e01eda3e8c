// Serves callers of another protocol on the relay's ports. Each worker has one; src/turn/ implements it.
#pragma once

#include <functional>
#include <memory>

#include "common/datagram.h"

namespace wovenline {

struct Worker;

class Front {
 public:
  virtual ~Front() = default;

  // For a datagram without the header of the wire protocol. Returns false unless it belongs to the front's protocol.
  virtual bool receive_datagram(const NetworkPath& source, Bytes datagram, Duration socket_delay) = 0;
  // For a datagram that the front of another worker has passed to WorkerContext::hand_off_datagram.
  virtual void receive_handoff(const NetworkPath& source, Bytes datagram) = 0;
  // Returns the next timeout.
  virtual Instant poll(DatagramSink& sink) = 0;
};

using FrontFactory = std::function<std::unique_ptr<Front>(Worker& worker)>;

}  // namespace wovenline

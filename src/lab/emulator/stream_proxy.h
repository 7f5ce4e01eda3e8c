// The emulator's TCP path. A caller's connection to a relay meets all link conditions. Others meet only delay, cuts and
// partitions.
#pragma once

#include <sys/types.h>

#include "lab/emulator/emulator_context.h"

namespace wovenline {

class StreamProxy {
 public:
  // Listens on the advertised addresses and starts its threads. context outlives the proxy.
  explicit StreamProxy(EmulatorContext& context);
  ~StreamProxy();

  // A connection from 127.0.0.1 belongs to the node if process pid, or one of its descendants, holds it. Any other
  // such connection is the backend's, which reaches every node.
  void set_node_process(LabNodeIndex node_index, pid_t pid);
  WireCounters copy_wire_counters();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline

// The emulator's TCP path. It applies delay, cuts and partitions; loss, jitter and caps apply to datagrams only.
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

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline

#pragma once

#include "common/units.h"

namespace wovenline {

enum class LinkKind : uint8_t { kAccess, kTrunk };

enum class ParityMode : uint8_t { kOff, kBlock, kSlidingWindow };

// Link options that an operator or an experiment may set.
struct LinkTuning {
  // How long a partly filled trunk datagram waits for more messages.
  Duration trunk_batch_delay = 1ms;
  // The repair mechanisms, which journal/link-repair.md compares alone and together.
  bool uses_retransmission = true;
  bool uses_copies = true;
  // From this loss on, two probes follow each burst, so that the loss estimates of a thin link have enough samples. At
  // lower loss they repair 10 to 15 ms sooner but up to triple the datagrams; lower it if latency matters more than
  // CPU.
  double min_tail_probe_loss_fraction = 0.18;
  // kSlidingWindow misses less video where parity is the only repair. It is off because it is not interleaved, and so
  // misses up to ten times as much under bursts; turn it on for long hops with independent loss
  // (journal/link-repair.md).
  ParityMode parity_mode = ParityMode::kBlock;
  // Below this loss, messages are split so that all datagrams are full and a batch is one GSO message. A split message
  // is exposed to loss twice, so above it they are kept whole.
  double max_splitting_loss_fraction = 0.03;
  // Above this CPU load, a relay's worker lets video for a caller wait for the caller's next audio packet, about 10 ms,
  // so that both leave in one kernel message. 1 turns it off (journal/packet-path.md).
  double video_deferral_cpu_load = 0.15;
};

struct LinkConfig {
  LinkKind kind = LinkKind::kAccess;
  // A link that has sent nothing for this long sends a probe.
  Duration idle_probe_interval = 1s;
  LinkTuning tuning;
};

}  // namespace wovenline

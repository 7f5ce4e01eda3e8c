#pragma once

#include "common/units.h"

namespace wovenline {

enum class LinkKind : uint8_t { kAccess, kTrunk };

// Link options that an operator or an experiment may set.
struct LinkTuning {
  // How long a partly filled trunk datagram waits for more messages.
  Duration trunk_batch_delay = 1ms;
};

struct LinkConfig {
  LinkKind kind = LinkKind::kAccess;
  // A link that has sent nothing for this long sends a probe.
  Duration idle_probe_interval = 1s;
  LinkTuning tuning;
};

}  // namespace wovenline

#include "runtime/support/tuning.h"

namespace wovenline {

void read_tuning(const TomlTable& table, LinkTuning& link, PathSelectorConfig& paths) {
  link.trunk_batch_delay = table.get_milliseconds("trunk_batch_delay_ms", 0ms, 50ms, link.trunk_batch_delay);
  paths.always_best_path = table.get_boolean("always_best_path", paths.always_best_path);
}

}  // namespace wovenline

// The [tuning] table, which relay configurations and scenarios share.
#pragma once

#include "link/link_config.h"
#include "routing/path_choice.h"
#include "runtime/support/toml_table.h"

namespace wovenline {

// Overwrites the options that table names and keeps the others.
void read_tuning(const TomlTable& table, LinkTuning& link, PathSelectorConfig& paths);

}  // namespace wovenline

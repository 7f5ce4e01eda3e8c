#pragma once

#include "cli/command.h"

namespace wovenline {

// Calls register_<name>_command(root) of each src/cli/<name>_command.cc. CMakeLists.txt generates the definition.
void register_commands(Command root);

}  // namespace wovenline

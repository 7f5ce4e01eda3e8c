#pragma once

#include <filesystem>

namespace wovenline {

// Runs a control node until SIGINT or SIGTERM. SIGHUP reloads the keys, the tokens and the list of nodes.
// Throws InputError for a bad configuration.
void run_control_process(const std::filesystem::path& config_file);

}  // namespace wovenline

// Reads scenario files. Every function throws InputError, naming the file, line and key, for bad input.
#pragma once

#include <filesystem>

#include "lab/scenario/scenario.h"

namespace wovenline {

// seed_override replaces the file's seed.
Scenario load_scenario(const std::filesystem::path& path, std::optional<uint64_t> seed_override = std::nullopt);

// path names the text in errors, and its directory is the base of rtt_matrix.
Scenario parse_scenario(std::string_view text, const std::filesystem::path& path,
                        std::optional<uint64_t> seed_override = std::nullopt);

// Parses a file that holds only [[events]], for `inject`. Names refer to scenario; times may exceed its duration.
std::vector<Event> parse_event_file(std::string_view text, const std::string& source_name, const Scenario& scenario);

}  // namespace wovenline

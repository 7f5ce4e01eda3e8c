// Records as files, to pass them between processes and machines.
#pragma once

#include <filesystem>

#include "lab/checker/run_record.h"

namespace wovenline {

// A file appears under its name only when complete. Throws std::runtime_error if it cannot be written.
void write_record_file(const std::filesystem::path& path, const RunRecord& record);

// Throws InputError for a missing or truncated file, or one of another kind or version.
RunRecord read_run_record(const std::filesystem::path& path);

}  // namespace wovenline

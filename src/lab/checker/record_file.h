// Records as files, to pass them between processes and machines.
#pragma once

#include <filesystem>

#include "lab/checker/wire_record.h"

namespace wovenline {

// A file appears under its name only when complete. Throws std::runtime_error if it cannot be written.
void write_record_file(const std::filesystem::path& path, const RunRecord& record);
void write_record_file(const std::filesystem::path& path, const WireRecord& record);

// Throw InputError for a missing or truncated file, or one of another kind or version.
RunRecord read_run_record(const std::filesystem::path& path);
WireRecord read_wire_record(const std::filesystem::path& path);

}  // namespace wovenline

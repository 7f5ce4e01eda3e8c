// Reads etcd's database file, which has the format of bbolt.
#pragma once

#include <cstdint>
#include <filesystem>

namespace wovenline {

// The index of the last Raft entry that the database has applied. etcd skips all entries up to it, whatever its log
// holds. Returns 0 if the file or the value is missing or unreadable; etcd then replays its log, or fails.
uint64_t read_database_index(const std::filesystem::path& database_file);

}  // namespace wovenline

// Reads etcd's database file, which has the format of bbolt.
#pragma once

#include <cstdint>
#include <filesystem>

namespace wovenline {

struct DatabasePosition {
  // The last Raft entry that the database has applied. etcd skips all entries up to it, whatever its log holds.
  uint64_t index = 0;
  // The number of entries that have changed a key.
  uint64_t revision = 0;
  // The key that changed last, and its value, which is empty after a deletion.
  std::string last_key;
  std::string last_value;
};

// A value that is missing or unreadable is 0 or empty; etcd then replays its log, or fails. No value has a checksum.
DatabasePosition read_database_position(const std::filesystem::path& database_file);

}  // namespace wovenline

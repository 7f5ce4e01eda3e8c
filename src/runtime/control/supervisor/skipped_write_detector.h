// Checks the index of etcd's database, which has no checksum, against the log. If it is too high, etcd skips entries.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "runtime/control/supervisor/etcd_database.h"

namespace wovenline {

class SkippedWriteDetector {
 public:
  explicit SkippedWriteDetector(DatabasePosition database) : database_(std::move(database)) {}

  // Replaces all entries from index on. request is an InternalRaftRequest, or empty. Throws protozero::exception.
  void add_entry(uint64_t index, std::string_view request);
  // An entry up to the database's index that follows its last write, but took effect: that write meets its conditions,
  // or a later transaction requires a value that only this entry has put.
  std::optional<uint64_t> find_skipped_entry() const;

 private:
  // Each hash is that of a key and its value.
  struct Entry {
    bool has_last_write = false;
    std::vector<uint64_t> put_hashes;
    std::vector<uint64_t> required_hashes;
    bool is_alarm = false;

    // Whether it requires a value that previous has put, and otherwise only what previous required.
    bool succeeds_after(const Entry& previous) const;
  };

  DatabasePosition database_;
  // Those near the database's index.
  std::map<uint64_t, Entry> entries_;
};

}  // namespace wovenline

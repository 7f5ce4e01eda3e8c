// Whole-file reads and writes.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace wovenline {

// Far above any configuration: a members file of 1,000 relays has about 100 KiB.
inline constexpr size_t kDefaultMaxFileSize = 4 << 20;

// Throws InputError if path is unreadable or holds more than max_size bytes. Pipes such as /dev/stdin work too.
std::string read_file(const std::filesystem::path& path, size_t max_size = kDefaultMaxFileSize);

// As read_file, without a byte order mark or surrounding whitespace: for tickets and tokens.
std::string read_trimmed_file(const std::filesystem::path& path, size_t max_size = kDefaultMaxFileSize);

// Throws InputError if users other than the owner may access path. Root may let one group read a file that
// this process cannot change, as Kubernetes does with a mounted secret.
void require_private_file(const std::filesystem::path& path);

// Creates path and its parents where they are missing. Throws InputError if that fails.
void create_output_directory(const std::filesystem::path& path);

struct WriteOptions {
  // Mode 0600 instead of 0644.
  bool is_private = false;
  // The file and its directory entry are synced, so they survive a power loss.
  bool is_durable = false;
};

// A reader sees the old contents or the new, never a part. As root, it keeps the owner of an existing file.
// Throws std::system_error.
void write_file_atomically(const std::filesystem::path& path, std::string_view contents, WriteOptions options = {});

}  // namespace wovenline

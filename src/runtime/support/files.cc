#include "runtime/support/files.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "common/input_error.h"
#include "net/file_descriptor.h"

namespace wovenline {
namespace {

[[noreturn]] void throw_read_error(const std::filesystem::path& path) {
  const int error = errno;
  throw InputError(fmt::format("cannot read {}: {}", path.string(), std::strerror(error)));
}

}  // namespace

std::string read_file(const std::filesystem::path& path, size_t max_size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) throw_read_error(path);
  std::string contents;
  std::array<char, 16384> buffer;
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()))) {
    if (size < 0) throw_read_error(path);
    contents.append(buffer.data(), size);
    if (contents.size() > max_size) {
      throw InputError(fmt::format("{} is larger than the limit of {} bytes", path.string(), max_size));
    }
  }
  return contents;
}

std::string read_trimmed_file(const std::filesystem::path& path, size_t max_size) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  std::string contents = read_file(path, max_size);
  if (contents.starts_with(kByteOrderMark)) contents.erase(0, kByteOrderMark.size());
  absl::StripAsciiWhitespace(&contents);
  return contents;
}

void require_private_file(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw_read_error(path);
  const bool is_provided_by_root = status.st_uid == 0 && (geteuid() != 0 || (status.st_mode & S_IWUSR) == 0);
  if ((status.st_mode & (S_IRWXG | S_IRWXO) & ~(is_provided_by_root ? S_IRGRP : 0)) != 0) {
    throw InputError(fmt::format("{0} holds a secret but has mode {1:04o}; run: chmod 600 {0} (or 440 if root owns it)",
                                 path.string(), status.st_mode & 07777));
  }
}

void create_output_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) throw InputError("cannot create the directory '" + path.string() + "': " + error.message());
}

void write_file_atomically(const std::filesystem::path& path, std::string_view contents, WriteOptions options) {
  const std::string operation = "cannot write " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(check_system_call(mkostemp(temporary_path.data(), O_CLOEXEC), operation));
  try {
    if (!options.is_private) check_system_call(fchmod(file.get(), 0644), operation);
    // Otherwise a command run with sudo would make a service's private file unreadable to the service.
    if (struct stat status{}; geteuid() == 0 && lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
      check_system_call(fchown(file.get(), status.st_uid, status.st_gid), operation);
      if (options.is_private && status.st_uid == 0 && (status.st_mode & 0777) == 0440)
        check_system_call(fchmod(file.get(), 0440), operation);
    }
    while (!contents.empty()) {
      const ssize_t size = TEMP_FAILURE_RETRY(write(file.get(), contents.data(), contents.size()));
      contents.remove_prefix(check_system_call(size, operation));
    }
    if (options.is_durable) check_system_call(fsync(file.get()), operation);
    check_system_call(rename(temporary_path.c_str(), path.c_str()), operation);
  } catch (const std::system_error&) {
    unlink(temporary_path.c_str());
    throw;
  }
  if (options.is_durable) {
    const FileDescriptor directory(open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    check_system_call(fsync(directory.get()), operation);
  }
}

}  // namespace wovenline

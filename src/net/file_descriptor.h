#pragma once

#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "net/platform/system_api.h"

namespace wovenline {

// Owns a file descriptor and closes it. On Windows it must be a socket.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int fd) : fd_(fd) {}
  FileDescriptor(FileDescriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) close_descriptor(fd_);
  }

  int get() const { return fd_; }
  bool is_open() const { return fd_ >= 0; }
  // The caller becomes the owner.
  int release_fd() { return std::exchange(fd_, -1); }

 private:
  int fd_ = -1;
};

// Returns result, or throws std::system_error with errno and operation if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result < 0) {
    const std::error_code error = get_system_error();
    throw std::system_error(error, std::string(operation));
  }
  return result;
}

}  // namespace wovenline

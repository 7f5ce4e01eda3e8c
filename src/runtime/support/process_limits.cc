#include "runtime/support/process_limits.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

#include "net/file_descriptor.h"

namespace wovenline {

void raise_open_file_limit() {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void reserve_file_descriptors() {
  // 1 MiB of kernel memory, and more callers than one machine carries.
  constexpr long kReservedCount = 128 << 10;
  const FileDescriptor highest(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(sysconf(_SC_OPEN_MAX), kReservedCount) - 1));
}

}  // namespace wovenline

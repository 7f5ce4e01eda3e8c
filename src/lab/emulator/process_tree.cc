#include "lab/emulator/process_tree.h"

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "net/clocks.h"

namespace wovenline {
namespace {

std::vector<std::filesystem::path> list_process_directory(pid_t pid, const char* name) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  std::filesystem::directory_iterator entry(std::filesystem::path("/proc") / std::to_string(pid) / name, error);
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

}  // namespace

std::vector<pid_t> list_process_tree(pid_t pid) {
  std::vector<pid_t> pids{pid};
  for (size_t index = 0; index < pids.size(); ++index) {
    for (const auto& thread : list_process_directory(pids[index], "task")) {
      std::ifstream children(thread / "children");
      for (pid_t child = 0; children >> child;) pids.push_back(child);
    }
  }
  return pids;
}

bool has_open_socket(pid_t pid, ino_t inode) {
  const std::string link_target = "socket:[" + std::to_string(inode) + "]";
  const std::vector<std::filesystem::path> descriptors = list_process_directory(pid, "fd");
  // A new socket usually has one of the highest numbers.
  return std::any_of(descriptors.rbegin(), descriptors.rend(), [&](const std::filesystem::path& descriptor) {
    std::error_code error;
    return std::filesystem::read_symlink(descriptor, error) == link_target;
  });
}

Duration read_process_cpu_time(pid_t pid) {
  clockid_t clock_id{};
  return clock_getcpuclockid(pid, &clock_id) == 0 ? read_clock(clock_id) : 0us;
}

}  // namespace wovenline

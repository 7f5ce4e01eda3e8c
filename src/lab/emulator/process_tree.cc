#include "lab/emulator/process_tree.h"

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

std::vector<ino_t> list_socket_inodes(pid_t pid) {
  constexpr std::string_view kPrefix = "socket:[";
  std::vector<ino_t> inodes;
  for (const std::filesystem::path& descriptor : list_process_directory(pid, "fd")) {
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(descriptor, error);
    if (target.starts_with(kPrefix)) inodes.push_back(std::stoull(target.substr(kPrefix.size())));
  }
  return inodes;
}

Duration read_process_cpu_time(pid_t pid) {
  clockid_t clock_id{};
  return clock_getcpuclockid(pid, &clock_id) == 0 ? read_clock(clock_id) : 0us;
}

}  // namespace wovenline

#include "lab/simulator/huge_pages.h"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <vector>

namespace wovenline {

void restart_with_huge_pages() {
  // glibc requests huge pages for a thread's heap only when it creates it, so top_pad is the heap's whole 64 MiB.
  constexpr const char* kTunables = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864";
  if (const char* tunables = std::getenv("GLIBC_TUNABLES")) {
    // Child processes, such as relays, keep their own allocation.
    if (std::string_view(tunables) == kTunables) unsetenv("GLIBC_TUNABLES");
    return;
  }
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (arguments.empty() || error || setenv("GLIBC_TUNABLES", kTunables, 1) != 0) return;
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  execv(program.c_str(), pointers.data());
}

}  // namespace wovenline

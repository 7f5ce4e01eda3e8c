// What /proc tells of a process and its descendants. Entries that vanish while they are read are left out.
#pragma once

#include <sys/types.h>

#include <vector>

namespace wovenline {

// pid, then its descendants.
std::vector<pid_t> list_process_tree(pid_t pid);

bool has_open_socket(pid_t pid, ino_t inode);

}  // namespace wovenline

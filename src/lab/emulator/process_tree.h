// What /proc tells of a process and its descendants. Entries that vanish while they are read are left out.
#pragma once

#include <sys/types.h>

#include <vector>

#include "common/units.h"

namespace wovenline {

// pid, then its descendants.
std::vector<pid_t> list_process_tree(pid_t pid);

std::vector<ino_t> list_socket_inodes(pid_t pid);
// User and system time; zero once the process has been reaped.
Duration read_process_cpu_time(pid_t pid);

}  // namespace wovenline

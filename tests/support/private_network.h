// Namespaces for tests that change routes, firewall rules or the resolver's files.
#pragma once

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <cstdlib>
#include <functional>
#include <thread>

#include "support/temporary_directory.h"

namespace wovenline {

// ChildProcess would start the shell from a shared thread, which may be in the namespaces of the host.
inline void run_shell_script(const std::string& script) {
  ASSERT_EQ(std::system(("set -e; " + script).c_str()), 0) << script;
}

// Only for use inside run_in_private_network.
inline void replace_system_file(const TemporaryDirectory& directory, const std::string& name, const std::string& text) {
  ASSERT_EQ(mount(directory.write_file(name, text).c_str(), ("/etc/" + name).c_str(), nullptr, MS_BIND, nullptr), 0);
}

// Runs test on a thread that has its own mounts, and a network with only loopback.
inline void run_in_private_network(const std::function<void()>& test) {
  std::thread([&] {
    if (unshare(CLONE_NEWNET | CLONE_NEWNS) != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    run_shell_script("ip link set lo up");
    test();
  }).join();
}

}  // namespace wovenline

#include "runtime/support/child_process.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "net/poller.h"
#include "runtime/support/files.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

TEST(ChildProcess, ReportsExitStatusOutputAndEnvironment) {
  const TemporaryDirectory directory;
  const auto log_file = directory.get_path() / "log";
  ChildProcess child({{"sh", "-c", "echo $HOME; echo error >&2; exit 7"}, log_file, {"HOME=/override"}});
  EXPECT_EQ(child.wait_for_exit(20s), 7);
  EXPECT_EQ(read_file(log_file), "/override\nerror\n");
}

TEST(ChildProcess, NamesAMissingProgram) {
  EXPECT_THAT([] { ChildProcess({{"/absent/program"}}); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("/absent/program: No such file")));
}

TEST(ChildProcess, OutlivesTheThreadThatStartedIt) {
  std::optional<ChildProcess> child;
  std::thread([&] { child.emplace(ChildProcessOptions{{"sleep", "60"}}); }).join();
  EXPECT_EQ(child->wait_for_exit(200ms), std::nullopt);
  EXPECT_EQ(child->stop_process(20s), 128 + SIGTERM);
}

TEST(ChildProcess, IsKilledIfItIgnoresSigterm) {
  const TemporaryDirectory directory;
  const auto log_file = directory.get_path() / "log";
  ChildProcess child({{"sh", "-c", "trap '' TERM; echo ready; exec sleep 60"}, log_file});
  ASSERT_TRUE(wait_until([&] { return !read_file(log_file).empty(); }));
  EXPECT_EQ(child.stop_process(50ms), 128 + SIGKILL);
}

// The role of the parent in the next test, which runs it in a process of its own.
TEST(ChildProcessParent, DISABLED_StartsAChildAndWaits) {
  ChildProcess child({{"sleep", "60"}});
  write_file_atomically(std::getenv("PID_FILE"), std::to_string(child.get_pid()));
  EXPECT_EQ(child.wait_for_exit(60s), 0);
}

TEST(ChildProcess, DiesWhenItsParentGetsSigkill) {
  const TemporaryDirectory directory;
  const auto pid_file = directory.get_path() / "pid";
  ChildProcess parent(
      {{get_executable_path(), "--gtest_also_run_disabled_tests", "--gtest_filter=ChildProcessParent.*"},
       directory.get_path() / "log",
       {"PID_FILE=" + pid_file.string()}});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(pid_file); }));
  const FileDescriptor child(static_cast<int>(syscall(SYS_pidfd_open, std::stoi(read_file(pid_file)), 0)));
  ASSERT_TRUE(child.is_open());
  ASSERT_FALSE(wait_until_readable(child.get(), 0ms));
  parent.send_signal(SIGKILL);
  EXPECT_TRUE(wait_until_readable(child.get(), 20s));
}

}  // namespace
}  // namespace wovenline

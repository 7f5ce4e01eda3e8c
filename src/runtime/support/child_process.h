#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/units.h"
#include "net/file_descriptor.h"

namespace wovenline {

struct ChildProcessOptions {
  // The first is the program, which is searched on PATH if it has no slash.
  std::vector<std::string> arguments;
  // Standard output and error are appended to this file.
  std::filesystem::path log_file;
  // NAME=VALUE entries that take precedence over the parent's environment.
  std::vector<std::string> environment;
  // In a group of its own, the child does not get a terminal's Ctrl-C or other signals sent to the parent's group.
  bool has_own_process_group = true;
  // Without log_file, standard output and error go to this descriptor. -1 inherits the parent's.
  int output_fd = -1;
  // Empty inherits the parent's.
  std::filesystem::path working_directory;
};

// A process that never outlives this object, nor its parent process, even if that gets SIGKILL. Any thread may start
// one. Its standard input is /dev/null.
class ChildProcess {
 public:
  // Throws std::system_error if the program cannot be started.
  explicit ChildProcess(const ChildProcessOptions& options);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  // Sends SIGKILL and reaps the process.
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  // Readable once the process has exited.
  int get_fd() const { return process_file_.get(); }
  // Does nothing once the process has been reaped.
  void send_signal(int signal_number) const;
  // Returns the exit status (128 + N after signal N), or nullopt if the process still runs after timeout.
  std::optional<int> wait_for_exit(Duration timeout);
  bool is_running() { return !wait_for_exit(Duration::zero()); }
  // Sends SIGTERM, then SIGKILL after timeout. Returns the exit status.
  int stop_process(Duration timeout);

 private:
  int reap_process();

  pid_t pid_ = -1;
  FileDescriptor process_file_;
  std::optional<int> exit_status_;
};

// The path of the running program.
std::filesystem::path get_executable_path();

}  // namespace wovenline

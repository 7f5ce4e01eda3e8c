#include "runtime/support/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <future>
#include <mutex>
#include <thread>

#include "net/poller.h"

namespace wovenline {
namespace {

// PR_SET_PDEATHSIG fires when the parent thread exits, so every child is started by one thread that never does.
class SpawnThread {
 public:
  static pid_t run_task(std::packaged_task<pid_t()> task) {
    static auto* const instance = new SpawnThread;
    const std::scoped_lock caller_lock(instance->caller_mutex_);
    std::future<pid_t> result = task.get_future();
    {
      const std::scoped_lock lock(instance->mutex_);
      instance->task_ = std::move(task);
    }
    instance->has_task_.notify_one();
    return result.get();
  }

 private:
  SpawnThread() { std::thread(&SpawnThread::run_loop, this).detach(); }

  [[noreturn]] void run_loop() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
    std::unique_lock lock(mutex_);
    for (;;) {
      has_task_.wait(lock, [this] { return task_.valid(); });
      std::exchange(task_, {})();
    }
  }

  std::mutex caller_mutex_;
  std::mutex mutex_;
  std::condition_variable has_task_;
  std::packaged_task<pid_t()> task_;
};

struct Launch {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  int input_fd = -1;
  int output_fd = -1;
  bool has_own_process_group = true;
  const char* working_directory = "";
  pid_t parent_pid = getpid();
  // Written by the child, which shares this memory until it calls exec.
  volatile int error = 0;
};

[[noreturn]] void execute_child(Launch& launch) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != launch.parent_pid) _exit(EXIT_FAILURE);
  if (launch.has_own_process_group) setpgid(0, 0);
  dup2(launch.input_fd, STDIN_FILENO);
  if (launch.output_fd >= 0) {
    dup2(launch.output_fd, STDOUT_FILENO);
    dup2(launch.output_fd, STDERR_FILENO);
  }
  // Boost.Asio opens sockets without O_CLOEXEC; a child that inherited a listener would keep its port bound.
  closefrom(STDERR_FILENO + 1);
  for (int signal_number = 1; signal_number < SIGRTMIN; ++signal_number) std::signal(signal_number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (*launch.working_directory == '\0' || chdir(launch.working_directory) == 0)
    execvpe(launch.arguments[0], launch.arguments.data(), launch.environment.data());
  launch.error = errno;
  _exit(EXIT_FAILURE);
}

// vfork, because fork would copy the page tables of a parent that may hold gigabytes.
pid_t spawn_child(Launch& launch) {
  const pid_t pid = vfork();            // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (pid == 0) execute_child(launch);  // NOLINT(clang-analyzer-unix.Vfork)
  return check_system_call(pid, "vfork");
}

std::vector<char*> build_environment(const std::vector<std::string>& overrides) {
  std::vector<char*> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const auto has_same_name = [&](const std::string& other) {
      return other.starts_with(text.substr(0, text.find('=') + 1));
    };
    if (std::none_of(overrides.begin(), overrides.end(), has_same_name)) entries.push_back(*entry);
  }
  for (const std::string& entry : overrides) entries.push_back(const_cast<char*>(entry.c_str()));
  entries.push_back(nullptr);
  return entries;
}

}  // namespace

ChildProcess::ChildProcess(const ChildProcessOptions& options) {
  const std::string operation = "cannot start " + options.arguments.at(0);
  const FileDescriptor input(check_system_call(open("/dev/null", O_RDONLY | O_CLOEXEC), operation));
  FileDescriptor output;
  if (!options.log_file.empty()) {
    const int fd = open(options.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    output = FileDescriptor(check_system_call(fd, "cannot open the log file of " + options.arguments[0]));
  }
  Launch launch{.environment = build_environment(options.environment),
                .input_fd = input.get(),
                .output_fd = output.is_open() ? output.get() : options.output_fd,
                .has_own_process_group = options.has_own_process_group,
                .working_directory = options.working_directory.c_str()};
  for (const std::string& argument : options.arguments) launch.arguments.push_back(const_cast<char*>(argument.c_str()));
  launch.arguments.push_back(nullptr);

  pid_ = SpawnThread::run_task(std::packaged_task<pid_t()>([&] { return spawn_child(launch); }));
  process_file_ = FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)));
  if (const int error = process_file_.is_open() ? launch.error : errno; error != 0) {
    send_signal(SIGKILL);
    reap_process();
    throw std::system_error(error, std::generic_category(), operation);
  }
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  reap_process();
}

void ChildProcess::send_signal(int signal_number) const {
  if (!exit_status_) kill(pid_, signal_number);
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  if (!exit_status_ && wait_until_readable(process_file_.get(), timeout)) reap_process();
  return exit_status_;
}

int ChildProcess::stop_process(Duration timeout) {
  send_signal(SIGTERM);
  send_signal(SIGCONT);
  if (!wait_for_exit(timeout)) send_signal(SIGKILL);
  return reap_process();
}

int ChildProcess::reap_process() {
  if (!exit_status_) {
    int status = 0;
    TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0));
    exit_status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
  }
  return *exit_status_;
}

std::filesystem::path get_executable_path() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace wovenline

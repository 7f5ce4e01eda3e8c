#include "lab/cluster/node_process.h"

#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "lab/emulator/process_tree.h"
#include "net/clocks.h"
#include "net/poller.h"
#include "runtime/relay/clock_reading.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

// After a signal, time for each thread to finish the system call that it is in.
constexpr Duration kSignalSettleTime = 20ms;
constexpr Duration kCopyTimeout = 60s;
constexpr size_t kLogTailLineCount = 5;

// cp skips the unwritten parts of etcd's preallocated 64 MiB files, which std::filesystem::copy would read and write.
void copy_directory(const std::filesystem::path& source, const std::filesystem::path& destination) {
  std::filesystem::remove_all(destination);
  ChildProcess copy({.arguments = {"cp", "--archive", "--sparse=always", "--", source, destination}});
  if (copy.wait_for_exit(kCopyTimeout) != 0) {
    throw std::runtime_error("cannot copy " + source.string() + " to " + destination.string());
  }
}

}  // namespace

std::optional<int> NodeProcess::reconcile_process() {
  std::optional<int> unexpected_status;
  if (process_ && wait_until_readable(process_->get_fd(), 0us)) {
    // The CPU time is readable only until the process is reaped.
    ended_cpu_time_ = read_cpu_time();
    throttle_.set_process(0);
    const std::optional<int> status = process_->wait_for_exit(0us);
    has_crashed_ = !is_draining_;
    if (!is_draining_ || status != 0) unexpected_status = status;
    release_process();
  }
  write_clock_offset();
  cpu_usage_.record_cpu_time(read_clock(CLOCK_MONOTONIC), read_cpu_time());
  start_if_due();
  return unexpected_status;
}

void NodeProcess::start_if_due() {
  if (process_ || stop_count_ > 0 || has_crashed_) return;
  replace_disk();
  process_ = std::make_unique<ChildProcess>(ChildProcessOptions{
      .arguments = {"nice", "-n", std::to_string(config_.niceness), get_executable_path(),
                    config_.is_relay ? "relay" : "control", "--config", directory_.get_config_file(config_.index)},
      .log_file = directory_.get_log_file(config_.index)});
  if (pause_count_ > 0) signal_processes(SIGSTOP);
  throttle_.set_process(process_->get_pid());
  config_.observe_start(process_->get_pid());
}

void NodeProcess::apply_event(const Event& event, bool is_undo, double busiest_use) {
  throttle_.apply_event(event, is_undo, busiest_use);
  if (event.is_cpu_event()) return;
  const int change = is_undo ? -1 : 1;
  if (event.action == EventAction::kPause) {
    pause_count_ += change;
    signal_processes(pause_count_ > 0 ? SIGSTOP : SIGCONT);
  } else if (event.action == EventAction::kStepClock || event.action == EventAction::kSlewClock) {
    clock_faults_.apply_event(read_clock(CLOCK_MONOTONIC), event, is_undo);
    write_clock_offset();
  } else if (event.action == EventAction::kBlackHole) {
    black_hole_count_ += change;
  } else if (stop_count_ += change; is_undo) {
    has_crashed_ = false;
    if (event.disk != DiskState::kKeep) next_disk_ = event.disk;
  } else if (event.action == EventAction::kKill) {
    kill_processes();
  } else if (process_ && !is_draining_) {
    read_peak_memory_mib();
    is_draining_ = true;
    process_->send_signal(SIGTERM);
  }
}

void NodeProcess::set_machine_clock_offset(Duration offset) {
  machine_clock_offset_ = offset;
  write_clock_offset();
}

void NodeProcess::write_clock_offset() {
  ClockFaults::State state = clock_faults_.get_state(read_clock(CLOCK_MONOTONIC));
  state.offset += machine_clock_offset_;
  if (!config_.is_relay || std::exchange(written_clock_state_, state) == state) return;
  // A relay without the file assumes the state that no event has changed.
  static_assert(kLabKernelErrorBound == kDefaultOffsetFileErrorBound);
  std::string text = std::to_string(to_milliseconds(state.offset));
  if (state.error_bound != kDefaultOffsetFileErrorBound) {
    text += ' ' + (state.error_bound ? std::to_string(to_milliseconds(*state.error_bound)) : "unsynchronized");
  }
  write_file_atomically(directory_.get_clock_offset_file(config_.index), text + '\n');
}

void NodeProcess::signal_processes(int signal_number) const {
  if (!process_) return;
  for (const pid_t pid : list_process_tree(process_->get_pid())) kill(pid, signal_number);
}

void NodeProcess::kill_processes() {
  if (!process_) return;
  read_peak_memory_mib();
  ended_cpu_time_ = read_cpu_time();
  signal_processes(SIGKILL);
  release_process();
}

void NodeProcess::release_process() {
  throttle_.set_process(0);
  process_.reset();
  is_draining_ = false;
}

void NodeProcess::save_old_disk() {
  signal_processes(SIGSTOP);
  std::this_thread::sleep_for(kSignalSettleTime);
  copy_directory(directory_.get_disk(config_.index), directory_.get_old_disk(config_.index));
  signal_processes(SIGCONT);
}

void NodeProcess::replace_disk() {
  const DiskState disk = std::exchange(next_disk_, DiskState::kKeep);
  if (disk == DiskState::kKeep) return;
  if (config_.is_relay) {
    // Another disk implies a reboot, after which no saved clock state is valid.
    std::filesystem::remove(directory_.get_clock_state_file(config_.index));
    return;
  }
  std::filesystem::remove_all(directory_.get_disk(config_.index));
  if (disk == DiskState::kOld)
    copy_directory(directory_.get_old_disk(config_.index), directory_.get_disk(config_.index));
}

std::optional<pid_t> NodeProcess::get_pid() const {
  return process_ ? std::optional(process_->get_pid()) : std::nullopt;
}

Duration NodeProcess::read_cpu_time() {
  return ended_cpu_time_ + (process_ ? read_process_cpu_time(process_->get_pid()) : 0us);
}

double NodeProcess::read_peak_memory_mib() {
  if (!process_) return peak_memory_mib_;
  std::ifstream status("/proc/" + std::to_string(process_->get_pid()) + "/status");
  for (std::string word; status >> word;) {
    if (double kib = 0; word == "VmHWM:" && status >> kib) peak_memory_mib_ = std::max(peak_memory_mib_, kib / 1024);
  }
  return peak_memory_mib_;
}

std::string read_log_tail(const std::filesystem::path& log_file) {
  std::ifstream log(log_file);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  std::string tail = "; see " + log_file.string();
  for (const std::string& line : lines) tail += "\n  " + line;
  return tail;
}

}  // namespace wovenline

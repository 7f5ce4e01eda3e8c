#include "runtime/relay/clock_state_file.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "clock/mesh_clock.h"
#include "runtime/support/files.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

constexpr int kFormatVersion = 4;
// Holds the baselines of 1,800 neighbours.
constexpr size_t kMaxFileSize = 128 << 10;

// Throws InputError if the kernel has no boot ID. A time namespace shifts the monotonic clock within one boot.
std::string read_monotonic_clock_id() {
  const std::filesystem::path offsets_file = "/proc/self/timens_offsets";
  std::error_code error;
  return read_trimmed_file("/proc/sys/kernel/random/boot_id") + ' ' +
         (std::filesystem::exists(offsets_file, error) ? read_trimmed_file(offsets_file) : "");
}

}  // namespace

ByteVector ClockStateFile::load_state() const {
  std::error_code error;
  if (!std::filesystem::exists(path_, error)) return {};
  try {
    const nlohmann::json file = nlohmann::json::parse(read_file(path_, kMaxFileSize));
    std::string state;
    if (file.at("version") == kFormatVersion && file.at("monotonic_clock") == read_monotonic_clock_id() &&
        absl::Base64Unescape(file.at("state").get<std::string>(), &state)) {
      return {state.begin(), state.end()};
    }
    log_info("the clock state is from another boot or version, so it is ignored", {{"path", path_.string()}});
  } catch (const std::exception& failure) {
    log_warning("cannot read the clock state, so it is ignored", {{"path", path_.string()}, {"error", failure.what()}});
  }
  return {};
}

void ClockStateFile::save_state_if_due(Instant now, Relay& relay) {
  std::unique_lock lock(mutex_);
  const ByteVector state = std::exchange(pending_state_, {});
  lock.unlock();
  if (!state.empty()) {
    write_state(state);
    next_save_time_ = now + kClockStateInterval;
  }
  if (now < next_save_time_) return;
  relay.export_clock_state([this](ByteVector new_state) {
    const std::lock_guard guard(mutex_);
    pending_state_ = std::move(new_state);
  });
}

void ClockStateFile::write_state(Bytes state) {
  try {
    const nlohmann::json file{{"version", kFormatVersion},
                              {"monotonic_clock", read_monotonic_clock_id()},
                              {"state", absl::Base64Escape(std::string(to_text(state)))}};
    write_file_atomically(path_, file.dump() + '\n');
    has_failed_ = false;
  } catch (const std::exception& failure) {
    if (std::exchange(has_failed_, true)) return;
    log_warning("cannot save the clock state; set clock_state_file to a writable path",
                {{"path", path_.string()}, {"error", failure.what()}});
  }
}

}  // namespace wovenline

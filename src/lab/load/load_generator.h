// Plays a call plan through the real control API and the SDK's C API. Each caller binds to get_planned_caller_ip.
#pragma once

#include <atomic>
#include <chrono>

#include "common/address.h"
#include "lab/checker/run_record.h"

namespace wovenline {

struct LoadConfig {
  // Such as "http://127.0.0.1:7401". A request that gets no decision is retried at the next one.
  std::vector<std::string> control_urls;
  std::string api_token;
  // The source address of the requests, by which the emulator recognises them.
  std::optional<IpAddress> backend_ip;
  // With this name of a Unix socket of the emulator, callers are multiplexed instead of having sockets.
  std::optional<std::string> caller_stream_name;
  // When measured time starts. Calls start at this plus their request_time, so it lies warmup_s or more ahead.
  std::chrono::steady_clock::time_point start_time;
  // 0 chooses by the plan's packet rate.
  size_t thread_count = 0;
  // The share of the cores that the chosen count may reach. The emulator and the nodes need the rest.
  double max_core_share = 0.5;
  // For `up`: nothing is recorded, and calls that last to the end of the plan go on until the stop request.
  bool endless = false;
  // For a run on several machines: this process requests the calls with call_index % share_count == share_index, which
  // are none if share_index is share_count.
  size_t share_index = 0;
  size_t share_count = 1;
  // By relay: the URL of another machine that plays the calls attached to it, or empty. The list may be empty too.
  std::vector<std::string> handover_urls;
  // Where this process takes such calls.
  std::optional<SocketAddress> handover_address;
  // The number of machines that play most of the calls.
  size_t player_count = 1;
};

// Counts since the start, which another thread may read for a progress line.
struct LoadProgress {
  std::atomic<uint64_t> admitted_calls = 0;
  std::atomic<uint64_t> refused_calls = 0;
  std::atomic<uint64_t> offered_audio = 0;
  std::atomic<uint64_t> delivered_audio = 0;
};

// Blocks until the plan has ended and its admissions are checked, or until stop_requested is set. The control nodes
// and the emulator must run until it returns. Throws std::runtime_error if a caller cannot be started.
RunRecord run_load(const CallPlan& plan, const LoadConfig& config, const std::atomic<bool>& stop_requested,
                   LoadProgress& progress);

}  // namespace wovenline

#include "lab/cluster/machine_group.h"

#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "lab/addressing/http_endpoints.h"

namespace wovenline {
namespace {

// How far apart the commands may be started on the machines.
constexpr Duration kJoinTimeout = 5min;
// A machine that misses its heartbeats for this long is lost.
constexpr Duration kHeartbeatTimeout = 15s;
constexpr Duration kClockInterval = 1s;
// The exchange with the shortest round trip of this many is used.
constexpr int kClockSampleCount = 8;
constexpr Duration kRequestTimeout = 2s;
// Short, because the other machines learn the target of a control-leader event this way.
constexpr Duration kValuePollInterval = 5ms;
// A machine's record has 8 bytes per frame and per packet.
constexpr size_t kMaxValueSize = size_t{4} << 30;
constexpr Duration kUploadTimeout = 10min;
// Waits of this length end only through their own check for lost machines.
constexpr Duration kUnlimitedTimeout = std::chrono::years{1};

}  // namespace

MachineGroup::MachineGroup(const MachineLayout& layout, InterruptibleWaiter& waiter)
    : layout_(layout),
      waiter_(waiter),
      contact_times_(layout.get_machine_count(), read_monotonic_clock() + kJoinTimeout) {
  if (!layout.is_distributed()) return;
  const SocketAddress address = layout.get_address(0, MachinePort::kCoordination);
  if (is_coordinator()) {
    server_.emplace(
        HttpServerConfig{
            .address = address, .thread_count = 4, .max_body_size = kMaxValueSize, .io_timeout = kUploadTimeout},
        [this](HttpRequest request, const HttpResponder& respond) { respond(handle_request(request)); });
    return;
  }
  coordinator_url_ = format_http_url(address.ip, address.port);
  if (!waiter.wait_until([this] { return update_clock_offsets(); }, kJoinTimeout, 200ms)) {
    throw std::runtime_error("machine 0 does not answer at " + address.to_string());
  }
  clock_thread_ = std::thread([this] {
    while (!wait_until_readable(stop_event_.get_fd(), kClockInterval)) update_clock_offsets();
  });
}

MachineGroup::~MachineGroup() {
  stop_event_.set_event();
  if (clock_thread_.joinable()) clock_thread_.join();
}

HttpResponse MachineGroup::handle_request(HttpRequest& request) {
  const std::string path(request.get_path());
  const std::lock_guard lock(mutex_);
  MachineIndex machine = 0;
  if (!absl::SimpleAtoi(request.find_query_parameter("machine").value_or(""), &machine) ||
      machine >= contact_times_.size()) {
    return make_error_response(400, "bad_machine", "the machine index is not in machine 0's --machines");
  }
  contact_times_[machine] = read_monotonic_clock();
  if (path == "/clock") {
    return {.body = nlohmann::json{read_clock(CLOCK_MONOTONIC).count(), read_clock(CLOCK_REALTIME).count()}.dump()};
  }
  if (request.method == "PUT") {
    values_[path + "/" + std::to_string(machine)] = std::move(request.body);
    return {};
  }
  const auto entry = values_.find(path);
  return entry != values_.end() ? HttpResponse{.body = entry->second} : HttpResponse{.status = 404};
}

std::optional<ClockOffsets> MachineGroup::measure_clock_offsets() {
  const Duration send_time = read_clock(CLOCK_MONOTONIC);
  const Duration wall_minus_monotonic = read_clock(CLOCK_REALTIME) - send_time;
  const HttpResult result = client_.fetch_response(
      coordinator_url_, {.target = "/clock?machine=" + std::to_string(layout_.get_local_index())}, kRequestTimeout);
  const Duration half_round_trip = (read_clock(CLOCK_MONOTONIC) - send_time) / 2;
  if (!result.has_status(200)) return std::nullopt;
  const auto readings = nlohmann::json::parse(result.response->body).get<std::array<int64_t, 2>>();
  const Duration middle_time = send_time + half_round_trip;
  return ClockOffsets{Duration{readings[0]} - middle_time, Duration{readings[1]} - middle_time - wall_minus_monotonic,
                      half_round_trip};
}

bool MachineGroup::update_clock_offsets() {
  std::optional<ClockOffsets> best;
  for (int index = 0; index < kClockSampleCount; ++index) {
    const std::optional<ClockOffsets> sample = measure_clock_offsets();
    if (!sample) return false;
    if (!best || sample->error_bound < best->error_bound) best = sample;
  }
  const std::lock_guard lock(mutex_);
  contact_times_[0] = read_monotonic_clock();
  const Duration change = clock_offsets_ ? std::chrono::abs(best->monotonic - clock_offsets_->monotonic) : 0us;
  max_clock_error_ = std::max(max_clock_error_, best->error_bound + change);
  clock_offsets_ = best;
  return true;
}

ClockOffsets MachineGroup::get_clock_offsets() const {
  const std::lock_guard lock(mutex_);
  return clock_offsets_.value_or(ClockOffsets{});
}

Duration MachineGroup::get_max_clock_error() const {
  const std::lock_guard lock(mutex_);
  return max_clock_error_;
}

bool MachineGroup::is_lost(MachineIndex machine) const {
  const std::lock_guard lock(mutex_);
  return read_monotonic_clock() > contact_times_[machine] + kHeartbeatTimeout;
}

std::string MachineGroup::fetch_from_coordinator(const HttpRequest& request, Duration timeout) {
  HttpResult result;
  const auto has_reply = [&] {
    if (is_lost(0)) throw std::runtime_error("machine 0 has stopped answering; its output names the cause");
    result = client_.fetch_response(coordinator_url_, request, timeout);
    return result.has_status(200);
  };
  waiter_.wait_until(has_reply, kUnlimitedTimeout, kValuePollInterval);
  return result.response->body;
}

std::string MachineGroup::broadcast_value(const std::string& key, const std::string& value) {
  if (!is_coordinator()) {
    return fetch_from_coordinator(
        {.target = "/broadcast/" + key + "?machine=" + std::to_string(layout_.get_local_index())}, kRequestTimeout);
  }
  const std::lock_guard lock(mutex_);
  if (layout_.is_distributed()) values_["/broadcast/" + key] = value;
  return value;
}

std::vector<std::optional<std::string>> MachineGroup::gather_values(const std::string& key, std::string value) {
  if (!is_coordinator()) {
    const std::string target = "/gather/" + key + "?machine=" + std::to_string(layout_.get_local_index());
    fetch_from_coordinator({.method = "PUT", .target = target, .body = std::move(value)}, kUploadTimeout);
    return {};
  }
  std::vector<std::optional<std::string>> values(layout_.get_machine_count());
  values[0] = std::move(value);
  for (MachineIndex machine = 1; machine < values.size(); ++machine) {
    const auto take_value = [&] {
      const std::lock_guard lock(mutex_);
      auto entry = values_.extract("/gather/" + key + "/" + std::to_string(machine));
      if (entry) values[machine] = std::move(entry.mapped());
      return values[machine].has_value();
    };
    waiter_.wait_until([&] { return take_value() || is_lost(machine); }, kUnlimitedTimeout, kValuePollInterval);
  }
  return values;
}

void MachineGroup::wait_at_barrier(const std::string& key) {
  const std::vector<std::optional<std::string>> values = gather_values(key, "");
  for (MachineIndex machine = 0; machine < values.size(); ++machine) {
    if (!values[machine]) {
      throw std::runtime_error("machine " + std::to_string(machine) + " (" + layout_.get_descriptions()[machine] +
                               ") did not join or has stopped; its output names the cause");
    }
  }
  broadcast_value(key, "");
}

}  // namespace wovenline

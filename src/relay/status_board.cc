#include "relay/status_board.h"

#include <algorithm>

#include "relay/report_log.h"

namespace wovenline {
namespace {

// Per report. A new call past the limit is still listed with its slice.
constexpr size_t kMaxPendingEntries = 4096;

template <typename Array>
void add_elements(Array& total, const Array& part) {
  std::transform(total.begin(), total.end(), part.begin(), total.begin(), std::plus{});
}

std::vector<RouteUsage> merge_equal_routes(std::vector<RouteUsage> routes) {
  std::sort(routes.begin(), routes.end(), [](const RouteUsage& first, const RouteUsage& second) {
    return std::lexicographical_compare(first.route.begin(), first.route.end(), second.route.begin(),
                                        second.route.end());
  });
  std::vector<RouteUsage> merged;
  for (const RouteUsage& usage : routes) {
    if (merged.empty() || merged.back().route != usage.route) merged.push_back({usage.route, 0});
    merged.back().flow_count += usage.flow_count;
  }
  return merged;
}

}  // namespace

void StatusBoard::publish_status(size_t worker_index, WorkerStatus status) {
  const std::lock_guard lock(mutex_);
  std::swap(workers_[worker_index], status);
}

void StatusBoard::add_new_call(const ActiveCall& call) {
  const std::lock_guard lock(mutex_);
  if (next_report_.active_calls.size() < kMaxPendingEntries) next_report_.active_calls.push_back(call);
}

void StatusBoard::add_quality_record(const CallQuality& record) {
  const std::lock_guard lock(mutex_);
  if (next_report_.ended_calls.size() < kMaxPendingRecordCount) next_report_.ended_calls.push_back(record);
}

void StatusBoard::set_membership_version(uint64_t version) {
  const std::lock_guard lock(mutex_);
  next_report_.membership_version = version;
}

RelayStatus StatusBoard::merge_statuses() const {
  RelayStatus total = workers_.front().status;
  for (size_t index = 1; index < workers_.size(); ++index) {
    const RelayStatus& part = workers_[index].status;
    total.primary_caller_count += part.primary_caller_count;
    total.standby_caller_count += part.standby_caller_count;
    total.degraded_caller_count += part.degraded_caller_count;
    total.cpu_limit = std::min(total.cpu_limit, part.cpu_limit);
    add_elements(total.counters, part.counters);
    add_elements(total.expected_packets, part.expected_packets);
    add_elements(total.on_time_packets, part.on_time_packets);
    add_elements(total.access_bytes, part.access_bytes);
    for (const auto& [region, bytes] : part.trunk_bytes) add_elements(total.trunk_bytes[region], bytes);
    total.routes.insert(total.routes.end(), part.routes.begin(), part.routes.end());
  }
  total.routes = merge_equal_routes(std::move(total.routes));
  return total;
}

RelayStatus StatusBoard::get_status() const {
  const std::lock_guard lock(mutex_);
  return merge_statuses();
}

bool StatusBoard::is_drained() const {
  const std::lock_guard lock(mutex_);
  return std::all_of(workers_.begin(), workers_.end(), [](const WorkerStatus& worker) { return worker.drained; });
}

double StatusBoard::get_cpu_load() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::max_element(workers_, {}, &WorkerStatus::cpu_load)->cpu_load;
}

LoadReport StatusBoard::take_load_report() {
  const double cpu_load = get_cpu_load();
  const std::lock_guard lock(mutex_);
  LoadReport report = std::move(next_report_);
  next_report_ = {.slice_index = static_cast<uint8_t>((report.slice_index + 1) % kCallSliceCount),
                  .membership_version = report.membership_version};
  RelayStatus status = merge_statuses();
  report.cpu_load = cpu_load;
  report.ticket_time = workers_.front().ticket_time;
  report.ready = status.ready;
  report.draining = status.draining;
  report.primary_caller_count = status.primary_caller_count;
  report.degraded_caller_count = status.degraded_caller_count;
  report.expected_packets = status.expected_packets;
  report.on_time_packets = status.on_time_packets;
  for (const auto& [region, bytes] : status.trunk_bytes) report.linked_regions.push_back(region);
  report.links = std::move(status.links);
  report.routes = std::move(status.routes);
  for (const LinkMeasurement& link : report.links) {
    if (link.usable) neighbour_delays_[link.neighbour] = link.delay;
  }
  for (const auto& [relay, delay] : neighbour_delays_) {
    const auto link = std::ranges::find(report.links, relay, &LinkMeasurement::neighbour);
    if (link == report.links.end() || !link->usable) report.former_neighbours.push_back({relay, delay});
  }
  report.dialled_neighbours = std::move(status.dialled_neighbours);
  for (const WorkerStatus& worker : workers_) {
    report.moved_caller_count += worker.moved_caller_count;
    report.silent_caller_count += worker.silent_caller_count;
    std::copy_if(worker.active_calls.begin(), worker.active_calls.end(), std::back_inserter(report.active_calls),
                 [&](const ActiveCall& call) { return call.call_id % kCallSliceCount == report.slice_index; });
  }
  auto& calls = report.active_calls;
  std::ranges::sort(calls);
  calls.erase(std::unique(calls.begin(), calls.end()), calls.end());
  return report;
}

}  // namespace wovenline

#include "relay/status_board.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "relay/report_log.h"
#include "wire/caller_cost.h"

namespace wovenline {
namespace {

// Per report: three times the callers of a full relay. A new call past the limit is still listed with its slice.
constexpr size_t kMaxNewCallCount = 32'768;
const LimitCounter kNewCallLimit("new_calls_per_report", "the control nodes hear of attached calls up to 8 s later");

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

// The scheduler favours a thread that sleeps, so on a contended core a worker with a low load measures more supply than
// it gets once it is saturated.
double estimate_saturated_supply(double supply_cores, double load) {
  constexpr double kMinSaturatedShare = 0.5;
  return supply_cores * std::lerp(kMinSaturatedShare, 1.0, std::min(std::max(supply_cores, load), 1.0));
}

}  // namespace

void StatusBoard::publish_status(size_t thread_index, WorkerStatus status) {
  const std::lock_guard lock(mutex_);
  std::swap(workers_[thread_index], status);
}

void StatusBoard::add_new_call(const ActiveCall& call) {
  const std::lock_guard lock(mutex_);
  if (kNewCallLimit.check_capacity(next_report_.active_calls.size(), kMaxNewCallCount))
    next_report_.active_calls.push_back(call);
}

void StatusBoard::add_quality_record(Instant now, const CallQuality& record) {
  const std::lock_guard lock(mutex_);
  if (!kPendingRecordLimit.check_capacity(next_report_.ended_calls.size(), kMaxPendingRecordCount)) return;
  next_report_.ended_calls.push_back(record);
  quality_record_times_.push_back(now);
}

void StatusBoard::add_status_change(Instant now, const CallerStatusChange& change) {
  const std::lock_guard lock(mutex_);
  // ReportLog has a lower limit, and reports the loss.
  if (next_report_.status_changes.size() == kMaxPendingRecordCount) return;
  next_report_.status_changes.push_back(change);
  status_change_times_.push_back(now);
}

void StatusBoard::set_policy_version(uint64_t version) {
  const std::lock_guard lock(mutex_);
  next_report_.policy_version = version;
}

void StatusBoard::set_membership(uint64_t version, const std::vector<RelayContact>& members) {
  const std::lock_guard lock(mutex_);
  next_report_.membership_version = version;
  std::erase_if(neighbour_delays_,
                [&](const auto& entry) { return std::ranges::count(members, entry.first, &RelayContact::id) == 0; });
}

RelayStatus StatusBoard::merge_statuses() const {
  RelayStatus total = workers_.front().status;
  for (size_t index = 1; index < workers_.size(); ++index) {
    const RelayStatus& part = workers_[index].status;
    total.draining |= part.draining;
    total.primary_caller_count += part.primary_caller_count;
    total.standby_caller_count += part.standby_caller_count;
    total.degraded_caller_count += part.degraded_caller_count;
    total.cpu_limit = std::min(total.cpu_limit, part.cpu_limit);
    add_elements(total.counters, part.counters);
    add_elements(total.expected_packets, part.expected_packets);
    add_elements(total.on_time_packets, part.on_time_packets);
    add_elements(total.access_bytes, part.access_bytes);
    for (const auto& [region, bytes] : part.trunk_bytes) add_elements(total.trunk_bytes[region], bytes);
    std::ranges::copy(part.cpu_estimates, std::back_inserter(total.cpu_estimates));
    std::ranges::copy(part.routes, std::back_inserter(total.routes));
    for (const Route& group : part.suspect_groups) {
      if (std::ranges::count(total.suspect_groups, group) == 0) total.suspect_groups.push_back(group);
    }
    std::ranges::copy(part.links, std::back_inserter(total.links));
    std::ranges::copy(part.dialled_neighbours, std::back_inserter(total.dialled_neighbours));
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
  return std::ranges::all_of(workers_.begin(), workers_.end() - 1, &WorkerStatus::drained) ||
         std::ranges::any_of(workers_, &WorkerStatus::has_drain_timed_out);
}

double StatusBoard::get_cpu_load() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::max_element(workers_, {}, &WorkerStatus::cpu_load)->cpu_load;
}

// Reservations must fit twice: beside the measured demand, and if every caller sent at the rates of its ticket.
std::optional<uint64_t> StatusBoard::estimate_cpu_capacity() const {
  const std::span workers(workers_.begin(), workers_.end() - 1);
  double reservable_cost = 0;
  double assigned_cost = 0;
  double spare_cost = 0;
  // New calls spread evenly, so the busiest worker fills first.
  double min_worker_spare_cost = std::numeric_limits<double>::infinity();
  for (const WorkerStatus& worker : workers) {
    if (worker.status.cpu_estimates.empty() || worker.status.cpu_estimates[0].supply_cores == 0) return std::nullopt;
    const CpuEstimate& cpu = worker.status.cpu_estimates[0];
    const double cost_per_core = CpuTime(1s).count() / cpu.cost_factor;
    const double usable_cores =
        kSaturatedCpuLoad * std::min({estimate_saturated_supply(cpu.supply_cores, worker.cpu_load),
                                      cpu.recurring_supply_cores, cpu.allowed_cores});
    reservable_cost += usable_cores * cost_per_core - worker.moved_caller_cost;
    assigned_cost += worker.assigned_caller_cost;
    spare_cost += (usable_cores - cpu.demand_cores) * cost_per_core;
    min_worker_spare_cost =
        std::min(min_worker_spare_cost, (kSaturatedCpuLoad * cpu.supply_cores - cpu.demand_cores) * cost_per_core);
  }
  spare_cost = std::min(spare_cost, min_worker_spare_cost * workers.size());
  return static_cast<uint64_t>(std::max(std::min(reservable_cost, assigned_cost + spare_cost), 0.0));
}

void StatusBoard::publish_cpu_estimate(size_t worker_index, const CpuEstimate& estimate) {
  const std::lock_guard lock(mutex_);
  workers_[worker_index].status.cpu_estimates = {estimate};
}

Priority StatusBoard::publish_host_sample(Instant now, size_t worker_index, const HostSample& sample) {
  const std::lock_guard lock(mutex_);
  host_samples_[worker_index] = sample;
  if (worker_index == 0) {
    HostSample total;
    for (const HostSample& part : host_samples_) total.add_sample(part);
    packet_rate_.record_sample(now, total);
  }
  return packet_rate_.get_limit();
}

bool StatusBoard::has_capacity_dropped() const {
  const std::lock_guard lock(mutex_);
  return is_capacity_drop(reported_cpu_capacity_, estimate_cpu_capacity());
}

LoadReport StatusBoard::take_load_report(Instant now) {
  const double cpu_load = get_cpu_load();
  const std::lock_guard lock(mutex_);
  LoadReport report = std::move(next_report_);
  next_report_ = {.slice_index = static_cast<uint8_t>((report.slice_index + 1) % kCallSliceCount),
                  .membership_version = report.membership_version,
                  .policy_version = report.policy_version};
  for (size_t index = 0; const Instant time : std::exchange(quality_record_times_, {}))
    report.ended_calls[index++].session.age_ms += (std::max(now, time) - time) / 1ms;
  for (size_t index = 0; const Instant time : std::exchange(status_change_times_, {}))
    report.status_changes[index++].age_ms += (std::max(now, time) - time) / 1ms;
  RelayStatus status = merge_statuses();
  report.cpu_load = cpu_load;
  report.cpu_capacity = reported_cpu_capacity_ = estimate_cpu_capacity();
  report.ticket_time = workers_.front().ticket_time;
  report.ready = status.ready;
  report.clock_condition = status.clock_condition;
  report.draining = status.draining;
  report.primary_caller_count = status.primary_caller_count;
  report.degraded_caller_count = status.degraded_caller_count;
  report.expected_packets = status.expected_packets;
  report.on_time_packets = status.on_time_packets;
  for (const auto& [region, bytes] : status.trunk_bytes) report.linked_regions.push_back(region);
  report.links = std::move(status.links);
  report.routes = std::move(status.routes);
  report.suspect_groups = std::move(status.suspect_groups);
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

#include "lab/scenario/cpu_faults.h"

#include <cmath>

namespace wovenline {
namespace {

constexpr Duration kUsageWindow = 3s;
constexpr Duration kQuotaPeriod = 5ms;

}  // namespace

void CpuUsageHistory::record_cpu_time(Duration now, Duration total_cpu_time) {
  readings_.emplace_back(now, total_cpu_time);
  while (now - readings_.front().first > kUsageWindow) readings_.pop_front();
}

double CpuUsageHistory::get_mean_use() const {
  if (readings_.empty() || readings_.back().first == readings_.front().first) return 0;
  return to_seconds(readings_.back().second - readings_.front().second) /
         to_seconds(readings_.back().first - readings_.front().first);
}

void CpuFaults::apply_event(Duration now, const Event& event, bool is_undo, double busiest_use) {
  if (is_undo) {
    const auto fault = std::ranges::find_if(faults_, [&](const Fault& active) {
      return active.event.description == event.description && active.event.start_time == event.start_time &&
             active.event.end_time == event.end_time;
    });
    if (fault != faults_.end()) faults_.erase(fault);
  } else if (event.action == EventAction::kPause) {
    faults_.push_back({event});
  } else if (event.action == EventAction::kStall) {
    faults_.push_back({.event = event, .start_time = now + draw_stall_gap(event)});
  } else if (event.action == EventAction::kLimitCpu) {
    const Duration quota = from_seconds(to_seconds(kQuotaPeriod) * busiest_use / event.cpu_load);
    faults_.push_back({.event = event, .start_time = now + event.cpu_limit_delay, .quota = std::max(quota, 1us)});
  }
}

Duration CpuFaults::draw_stall_gap(const Event& event) {
  const double mean_seconds = to_seconds(event.stall_duration) * (1 / event.stall_fraction - 1);
  return from_seconds(-mean_seconds * std::log(1 - random_.draw_fraction()));
}

CpuFaults::Permission CpuFaults::get_permission(Duration now) {
  Permission permission;
  std::optional<Duration> quota;
  for (Fault& fault : faults_) {
    if (fault.event.action == EventAction::kPause) return {.may_run = false};
    if (fault.event.action == EventAction::kLimitCpu) {
      if (now >= fault.start_time) quota = std::min(quota.value_or(fault.quota), fault.quota);
      if (now < fault.start_time) permission.end_time = std::min(permission.end_time, fault.start_time);
      continue;
    }
    const Duration length = fault.event.stall_duration;
    while (fault.start_time + length <= now) fault.start_time += length + draw_stall_gap(fault.event);
    if (fault.start_time <= now) return {false, fault.start_time + length};
    permission.end_time = std::min(permission.end_time, fault.start_time);
  }
  if (!quota) {
    period_end_time_.reset();
    return permission;
  }
  if (!period_end_time_) {
    credit_ = *quota;
    period_end_time_ = now + random_.draw_duration(1us, kQuotaPeriod);
  }
  if (now >= *period_end_time_) {
    const int64_t period_count = (now - *period_end_time_) / kQuotaPeriod + 1;
    credit_ = std::min(credit_ + period_count * *quota, *quota);
    *period_end_time_ += period_count * kQuotaPeriod;
  }
  if (credit_ <= 0us) return {false, *period_end_time_};
  permission.end_time = std::min(permission.end_time, now + credit_);
  return permission;
}

}  // namespace wovenline

#pragma once

#include "clock/offset_interval.h"

namespace wovenline {

// Turns the readings of a host's wall clock into bounds on UTC minus the local clock.
class KernelClock {
 public:
  // error_bound is the kernel's maxerror, and is absent unless the wall clock is synchronized. The result claims at
  // least min_error.
  void add_reading(Instant now, MeshTime wall_time, std::optional<Duration> error_bound, Duration min_error);

  Duration get_wall_offset() const { return wall_offset_; }
  // The narrowest report that no later one has contradicted. It outlasts a loss of NTP.
  const std::optional<UtcInterval>& get_report() const { return report_; }
  void set_report(const UtcInterval& report) { report_ = report; }

  auto tie_fields() { return std::tuple(field<1>(report_), field<2>(update_)); }

 private:
  Duration remove_kernel_growth(Instant now, Duration error_bound);

  Duration wall_offset_{};
  std::optional<UtcInterval> report_;
  // The first reading after the NTP daemon last set maxerror.
  std::optional<UtcInterval> update_;
};

}  // namespace wovenline

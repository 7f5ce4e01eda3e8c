#include "clock/kernel_clock.h"

namespace wovenline {
namespace {

// Linux adds MAXFREQ, the largest frequency correction that it accepts, to maxerror each second (second_overflow).
constexpr int64_t kKernelGrowthPpm = 500;
// The frequency tolerance of a clock whose rate NTP has measured and corrected (PHI in RFC 5905).
constexpr int64_t kDisciplinedDriftPpm = 15;
// Two of the kernel's increments, and the duration of two readings.
constexpr Duration kGrowthTolerance = 1200us;
constexpr Duration kReadingTolerance = 200us;

Duration scale_by_ppm(Duration elapsed, int64_t ppm) { return Duration{elapsed / 1ms * ppm / 1000}; }

}  // namespace

void KernelClock::add_reading(Instant now, MeshTime wall_time, std::optional<Duration> error_bound,
                              Duration min_error) {
  wall_offset_ = wall_time.time_since_epoch() - now.time_since_epoch();
  if (!error_bound) return;
  const Duration error = std::max(remove_kernel_growth(now, *error_bound), min_error);
  const OffsetInterval offset = OffsetInterval::from_point(wall_offset_).widen_by(error);
  if (!report_ || !report_->supersedes(offset, now)) report_ = {offset, now};
}

// Between two updates, which chrony makes up to 1,024 s apart, maxerror grows by 512 ms whatever the clock does. The
// bound of the last update still applies if that growth is the only change, and the wall clock has run steadily.
Duration KernelClock::remove_kernel_growth(Instant now, Duration error_bound) {
  if (update_) {
    const Duration age = now - update_->time;
    const Duration update_error = update_->offset.get_width() / 2;
    const Duration other_growth = error_bound - update_error - scale_by_ppm(age, kKernelGrowthPpm);
    const Duration movement = wall_offset_ - update_->offset.get_midpoint();
    if (std::chrono::abs(other_growth) <= kGrowthTolerance &&
        std::chrono::abs(movement) <= get_max_drift(age) + kReadingTolerance) {
      return std::min(error_bound, update_error + scale_by_ppm(age, kDisciplinedDriftPpm));
    }
  }
  update_ = {OffsetInterval::from_point(wall_offset_).widen_by(error_bound), now};
  return error_bound;
}

}  // namespace wovenline

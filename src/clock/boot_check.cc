#include "clock/boot_check.h"

namespace wovenline {
namespace {

// The wait for neighbours: a handshake on the longest path, and longer while a probe exchange is under way.
constexpr Duration kMinStartupDuration = 900ms;
constexpr Duration kMaxStartupDuration = 2s;
// In a longer interval the process was paused, and its neighbours had no chance to answer.
constexpr Duration kMaxObservationInterval = 400ms;
// All routes may have changed for good, so the kernel is believed after this. An operator has had the alert by then.
constexpr Duration kCheckTimeout = 1h;
// Jitter explains this change of a round trip, and this much of an apparent error of the wall clock.
constexpr Duration kRoundTripTolerance = 10ms;
constexpr Duration kErrorTolerance = 2500us;
// Opposite changes of the two routes can hide up to half of an error.
constexpr int kErrorFactor = 2;

}  // namespace

BootCheck::BootCheck(bool expects_neighbours, bool expects_other_regions) : has_passed_(!expects_neighbours) {
  if (!expects_other_regions) join_duration_ = 0us;
}

void BootCheck::add_running_time(Duration elapsed) { running_duration_ += std::min(elapsed, kMaxObservationInterval); }

void BootCheck::record_join(bool is_neighbour_ready) {
  // The first relay of a running mesh to answer may never have been a neighbour, so the wait starts again.
  if (!join_duration_) join_duration_ = is_neighbour_ready ? running_duration_ : 0us;
}

std::optional<OffsetInterval> BootCheck::compare_report(const OffsetInterval& report,
                                                        std::span<const BaselineComparison> comparisons,
                                                        size_t pending_link_count) {
  size_t confirmation_count = 0;
  size_t contradiction_count = 0;
  size_t one_way_confirmation_count = 0;
  std::optional<Duration> max_error;
  for (const BaselineComparison& comparison : comparisons) {
    const auto is_within_bound = [&](Duration error) {
      const Duration tolerance = report.get_width() / 2 + kErrorTolerance;
      return std::chrono::abs(error) <= tolerance || comparison.baseline_error.widen_by(tolerance).contains(error);
    };
    const Duration error = (comparison.incoming_error + comparison.outgoing_error) / 2;
    if (std::chrono::abs(comparison.incoming_error - comparison.outgoing_error) > kRoundTripTolerance) {
      one_way_confirmation_count += comparison.is_stable && (is_within_bound(comparison.incoming_error) ||
                                                             is_within_bound(comparison.outgoing_error));
    } else if (is_within_bound(error)) {
      confirmation_count += comparison.is_repeated;
    } else {
      ++contradiction_count;
      if (comparison.is_repeated) max_error = std::max(max_error.value_or(0us), std::chrono::abs(error));
    }
  }
  // Among many changed routes, one can match the error by chance.
  const size_t link_count = comparisons.size() + (is_starting() ? pending_link_count : 0);
  const auto is_half_of_links = [&](size_t count) { return count > 0 && 2 * count >= link_count; };
  has_passed_ = has_passed_ || confirmation_count > contradiction_count ||
                (contradiction_count == 0 && !has_stepped_ && is_half_of_links(one_way_confirmation_count));
  if (has_passed_ || !max_error || !is_half_of_links(confirmation_count + contradiction_count)) return std::nullopt;
  return report.widen_by(kErrorFactor * *max_error);
}

void BootCheck::check_timeouts(bool is_exchange_pending) {
  const Duration wait_duration = is_exchange_pending ? kMaxStartupDuration : kMinStartupDuration;
  has_passed_ = has_passed_ || running_duration_ >= kCheckTimeout ||
                (!has_baseline_ && join_duration_ && running_duration_ - *join_duration_ >= wait_duration);
}

bool BootCheck::is_starting() const { return running_duration_ < 2 * kMaxStartupDuration; }

bool BootCheck::has_startup_timed_out() const { return running_duration_ >= kMaxStartupDuration; }

}  // namespace wovenline

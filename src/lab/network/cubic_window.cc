#include "lab/network/cubic_window.h"

#include <algorithm>
#include <cmath>

namespace wovenline {
namespace {

// C, beta and alpha of RFC 9438.
constexpr double kCubicFactor = 0.4;
constexpr double kDecreaseFactor = 0.7;
constexpr double kRenoIncrease = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor);
constexpr double kMaxGrowthPerRoundTrip = 1.5;
constexpr double kMinWindow = 2;
// Linux's default limit of a receive buffer, 6 MiB.
constexpr double kMaxWindow = 4200;

}  // namespace

void CubicWindow::handle_acknowledgement(Duration now, Duration send_time) {
  if (send_time < recovery_start_time_ || window_ >= kMaxWindow) return;
  if (max_window_ == 0) {
    ++window_;
    return;
  }
  if (!epoch_) epoch_ = {now, std::cbrt((max_window_ - window_) / kCubicFactor), window_};
  Epoch& epoch = *epoch_;
  const auto compute_cubic_window = [&](Duration time) {
    const double seconds = to_seconds(time - epoch.start_time) - epoch.plateau_seconds;
    return kCubicFactor * seconds * seconds * seconds + max_window_;
  };
  epoch.reno_window += (epoch.reno_window < max_window_ ? kRenoIncrease : 1) / window_;
  if (compute_cubic_window(now) < epoch.reno_window) {
    window_ = std::max(window_, epoch.reno_window);
    return;
  }
  const double target =
      std::clamp(compute_cubic_window(now + (now - send_time)), window_, kMaxGrowthPerRoundTrip * window_);
  window_ += (target - window_) / window_;
}

void CubicWindow::handle_loss(Duration now, Duration send_time) {
  if (send_time < recovery_start_time_) return;
  recovery_start_time_ = now;
  // Fast convergence: a flow whose share falls releases more.
  max_window_ = window_ < max_window_ ? window_ * (1 + kDecreaseFactor) / 2 : window_;
  window_ = std::max(window_ * kDecreaseFactor, kMinWindow);
  epoch_.reset();
}

}  // namespace wovenline

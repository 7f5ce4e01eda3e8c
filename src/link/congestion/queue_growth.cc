#include "link/congestion/queue_growth.h"

#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

// Above the 40 ms of jitter that a path may have before the noise margin shows it.
constexpr Duration kMinQueueDelay = 50ms;
constexpr Duration kMinGrowth = 25ms;

Duration get_growth(const DeliverySpan& span) { return span.arrival_duration - span.send_duration; }

}  // namespace

void QueueGrowth::add_sample(const DeliverySpan& span, const DelayMonitor& delay) {
  // The queue may have been empty for part of this span.
  if (delay.get_queue_delay() - get_growth(span) <= delay.get_jitter_margin() + kQueueOnsetDelay) {
    *this = {};
    max_step_ = get_growth(span);
    return;
  }
  span_ += span;
  // The largest step may be a change of path, unless it was the first, which span_ omits.
  if (get_growth(span) > max_step_) excluded_step_ = max_step_ = get_growth(span);
  const Duration growth = get_growth(span_) - excluded_step_;
  is_growing_ = growth > max_growth_ && growth > kMinGrowth + delay.get_noise_margin() &&
                delay.get_queue_delay() > kMinQueueDelay + delay.get_noise_margin();
  max_growth_ = std::max(max_growth_, growth);
  // The queue is draining.
  if (growth < max_growth_ / 2 - kQueueOnsetDelay) *this = {};
}

}  // namespace wovenline

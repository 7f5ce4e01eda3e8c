#include "control/trunk_totals.h"

namespace wovenline {
namespace {

// A bottleneck belongs to the link between two regions, not to one relay pair, if trunks that carry this share of the
// link's traffic have found it.
constexpr double kBottleneckTrafficShare = 0.6;

}  // namespace

void TrunkTotals::add_trunk(const LinkMeasurement& trunk) {
  if (trunk.usable || trunk.delay > Duration::zero()) delay_ = std::min(delay_.value_or(trunk.delay), trunk.delay);
  if (!trunk.usable) return;
  sum_.is_loss_unknown = trunk.is_loss_unknown && (sum_.is_loss_unknown || !sum_.usable);
  sum_.usable = true;
  sum_.send_rate += trunk.send_rate;
  sum_.audio_rate += trunk.audio_rate;
  sum_.priority_limit = std::min(sum_.priority_limit, trunk.priority_limit);
  // The constant gives idle trunks equal weights.
  const double weight = trunk.send_rate.to_kbit_s() + 1;
  weighted_loss_ += trunk.loss_fraction * weight;
  weighted_displayed_loss_ += trunk.get_displayed_loss_fraction() * weight;
  has_displayed_loss_ |= trunk.displayed_loss_fraction.has_value();
  loss_weight_ += weight;
  if (trunk.capacity) {
    limited_send_rate_ += trunk.send_rate;
    limited_capacity_ += *trunk.capacity;
  }
}

LinkMeasurement TrunkTotals::get_measurement() const {
  LinkMeasurement link = sum_;
  link.delay = delay_.value_or(Duration::zero());
  if (link.usable) link.loss_fraction = weighted_loss_ / loss_weight_;
  if (has_displayed_loss_) link.displayed_loss_fraction = weighted_displayed_loss_ / loss_weight_;
  if (limited_send_rate_ > sum_.send_rate * kBottleneckTrafficShare) {
    link.capacity = limited_capacity_ + (sum_.send_rate - limited_send_rate_);
  }
  return link;
}

}  // namespace wovenline

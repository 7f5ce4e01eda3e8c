#include "link/congestion/load_shedder.h"

#include <algorithm>

#include "link/congestion/delivery_span.h"

namespace wovenline {
namespace {

constexpr double kHeaderFactor = 1.02;  // Offered sizes include the headers of a full datagram, but few are full.
// Repair sends this many bytes per lost byte; parity needs a margin above the expected loss.
constexpr double kRepairFactor = 1.2;

constexpr Duration kOverheadAveragingTime = 1s;
// Overhead is mostly audio's: small datagrams and copies. The bound keeps a stale average from shedding video.
constexpr double kMaxOverheadPerAudioByte = 2;
constexpr double kMaxOverheadPerByte = 0.3;
// Shares of the budget at which media is shed and restored. Audio's are lower, since its cost omits the overhead.
constexpr double kVideoShedUtilization = 0.96;
constexpr double kVideoRestoreUtilization = 0.88;
constexpr double kAudioShedUtilization = 0.92;
constexpr double kAudioRestoreUtilization = 0.8;
// A limit takes about this long to reach the senders, and their traffic to arrive.
constexpr Duration kPushbackDelay = 400ms;
// While a backlog stands, the overhead rises by this share of the pacing rate each second. Waiting leaves less time
// for repair, which then takes more bytes, so a backlog does not drain by itself.
constexpr double kBacklogOverheadRise = 0.35;

}  // namespace

LoadShedder::LoadShedder(LinkKind kind, Instant now)
    : offered_load_(kind, now), period_start_time_(now), update_time_(now) {}

void LoadShedder::record_offered_message(Priority priority, size_t size) {
  offered_load_.add_message(priority, size);
  if (priority < limit_) admitted_bytes_ += size;
}

void LoadShedder::update_rates(Instant now, double random_loss_fraction, bool is_congested, DataRate backlog_rate) {
  if (now - period_start_time_ >= kPushbackDelay) {
    recent_limits_ = {limit_, recent_limits_[0]};
    period_start_time_ = now;
  }
  offered_load_.update_rates(now, std::min(recent_limits_[0], recent_limits_[1]));
  marginal_priority_ = offered_load_.find_marginal_priority(limit_);

  const double loss = std::min(random_loss_fraction, kMaxRandomLoss);
  cost_factor_ = kHeaderFactor * (1 + kRepairFactor * loss / (1 - loss));
  const Duration elapsed = now - update_time_;
  if (backlog_rate > DataRate()) {
    overhead_ += backlog_rate * (kBacklogOverheadRise * to_seconds(elapsed));
  } else if (!is_congested && elapsed > 0us) {
    const DataRate overhead = DataRate::from_bytes(sent_bytes_ - admitted_bytes_ * cost_factor_, elapsed);
    overhead_ += (overhead - overhead_) * std::min(to_seconds(elapsed) / to_seconds(kOverheadAveragingTime), 1.0);
  }
  const DataRate max_overhead =
      offered_load_.get_rate_below(std::min(limit_, kAllAudioLimit)) * kMaxOverheadPerAudioByte +
      offered_load_.get_rate_below(limit_) * kMaxOverheadPerByte;
  overhead_ = std::clamp(overhead_, DataRate(), max_overhead);
  if (elapsed > 0us) admitted_rate_ = DataRate::from_bytes(admitted_bytes_, elapsed);
  admitted_bytes_ = sent_bytes_ = 0;
  update_time_ = now;
}

void LoadShedder::update_limit(Instant now, std::optional<DataRate> budget, Priority min_limit) {
  if (!budget) {
    limit_ = kNoPriorityLimit;
    return;
  }

  const Priority shed_limit =
      std::max(find_affordable_limit(*budget, kVideoShedUtilization, kAudioShedUtilization), min_limit);
  if (shed_limit < limit_) {
    limit_ = shed_limit;
    shed_time_ = now;
  } else if (now - shed_time_ >= kPushbackDelay) {
    limit_ = std::max(limit_, find_affordable_limit(*budget, kVideoRestoreUtilization, kAudioRestoreUtilization));
  }
  limit_ = std::max(limit_, min_limit);
  recent_limits_[0] = std::min(recent_limits_[0], limit_);
  marginal_priority_ = offered_load_.find_marginal_priority(limit_);
}

DataRate LoadShedder::get_cost(Priority limit) const {
  const DataRate rate = offered_load_.get_rate_below(limit);
  const DataRate admitted_rate = offered_load_.get_rate_below(limit_);
  const double share = rate < admitted_rate ? rate / admitted_rate : 1;
  return rate * cost_factor_ + overhead_ * share;
}

void LoadShedder::set_limit(Instant now, Priority limit) {
  limit_ = limit;
  shed_time_ = now;
  recent_limits_[0] = std::min(recent_limits_[0], limit_);
  marginal_priority_ = offered_load_.find_marginal_priority(limit_);
}

DataRate LoadShedder::get_required_budget() const {
  if (limit_ > kAllAudioLimit) return get_cost(limit_) * (1 / kVideoRestoreUtilization);
  return get_offered_rate(limit_) * (cost_factor_ / kAudioRestoreUtilization);
}

// The inverse of get_cost: overhead shrinks in proportion below the present limit and stays constant above it.
Priority LoadShedder::find_affordable_limit(DataRate budget, double video_utilization, double audio_utilization) const {
  const DataRate admitted_rate = offered_load_.get_rate_below(limit_);
  const DataRate admitted_cost = admitted_rate * cost_factor_ + overhead_;
  const DataRate cost = budget * video_utilization;
  const Priority limit = offered_load_.find_limit(cost < admitted_cost ? admitted_rate * (cost / admitted_cost)
                                                                       : (cost - overhead_) * (1 / cost_factor_));
  if (limit >= kAllAudioLimit) return limit;
  return std::min(offered_load_.find_limit(budget * (audio_utilization / cost_factor_)), kAllAudioLimit);
}

}  // namespace wovenline

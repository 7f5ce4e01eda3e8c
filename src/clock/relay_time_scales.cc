#include "clock/relay_time_scales.h"

#include <utility>

namespace wovenline {
namespace {

// Over two of the slowest heartbeat intervals. By then the peer has a sample of the scale that replaced a silent one.
constexpr Duration kReportTimeout = 5s;
// A scale is removed when its newest sample is as old as the others' oldest.
constexpr Duration kScaleLifetime = 2 * OffsetFilter::kWindow;
// Exceeds the round trip between two callers.
constexpr Duration kFollowHoldTime = 1s;

}  // namespace

void RelayTimeScales::add_sample(const ClockSample& sample, bool is_holdover) {
  newest_sample_time_ = sample.reply_time;
  const auto has_scale = [&](const Entry& entry) { return entry.scale == sample.scale; };
  std::erase_if(entries_, [&](const Entry& entry) {
    return !has_scale(entry) && newest_sample_time_ - entry.sample_time > kScaleLifetime;
  });
  auto entry = std::find_if(entries_.begin(), entries_.end(), has_scale);
  if (entry == entries_.end()) {
    if (entries_.size() == kMaxScaleCount) {
      entries_.erase(std::min_element(entries_.begin(), entries_.end(), [](const Entry& first, const Entry& second) {
        return first.sample_time < second.sample_time;
      }));
    }
    entry = entries_.insert(entries_.end(), {.scale = sample.scale});
  }
  entry->sample_time = sample.reply_time;
  entry->is_abandoned = false;
  // A relay of the first release can change its time without a new ID.
  entry->clock.add_sample(sample.request_time, sample.relay_time, sample.reply_time,
                          is_holdover && sample.scale != kUnnamedTimeScale);
  if (sample.is_from_primary || !is_reported(primary_scale_)) set_primary_scale(sample.reply_time, sample.scale);
  select_scale(sample.reply_time);
}

void RelayTimeScales::set_primary_scale(Instant now, TimeScaleId scale) {
  const TimeScaleId old_scale = std::exchange(primary_scale_, scale);
  if (old_scale == scale) return;
  const std::optional<TimeBounds> old_bounds = get_bounds(old_scale, now);
  const std::optional<TimeBounds> bounds = get_bounds(scale, now);
  if (!old_bounds || !bounds || old_bounds->overlaps(*bounds)) return;
  for (Entry& entry : entries_) {
    if (entry.scale == old_scale) entry.is_abandoned = true;
  }
}

void RelayTimeScales::discard_samples(TimeScaleId scale) {
  for (Entry& entry : entries_) {
    if (entry.scale == scale) entry.clock.discard_samples();
  }
}

void RelayTimeScales::record_peer_scale(Instant now, TimeScaleId scale) {
  peer_scale_ = scale;
  if (scale != selected_scale_) select_scale(now);
}

void RelayTimeScales::select_scale(Instant now) {
  if (!peer_scale_ || (*peer_scale_ != kUnnamedTimeScale && !is_reported(*peer_scale_))) {
    selected_scale_ = primary_scale_;
    return;
  }
  // Two callers that follow each other at the same time would swap scales forever, so the higher ID then stays.
  const bool awaits_peer =
      *peer_scale_ < selected_scale_ && now - follow_time_ < kFollowHoldTime && is_reported(selected_scale_);
  if (*peer_scale_ == selected_scale_ || awaits_peer) return;
  selected_scale_ = *peer_scale_;
  follow_time_ = now;
}

std::optional<TimeBounds> RelayTimeScales::get_bounds(TimeScaleId scale, Instant local_time) const {
  const Entry* entry = find_entry(scale);
  if (entry == nullptr && scale == kUnnamedTimeScale) entry = find_entry(primary_scale_);
  return entry != nullptr ? entry->clock.get_bounds(local_time) : std::nullopt;
}

const RelayTimeScales::Entry* RelayTimeScales::find_entry(TimeScaleId scale) const {
  for (const Entry& entry : entries_) {
    if (entry.scale == scale) return &entry;
  }
  return nullptr;
}

bool RelayTimeScales::is_reported(TimeScaleId scale) const {
  const Entry* entry = find_entry(scale);
  return entry != nullptr && !entry->is_abandoned && newest_sample_time_ - entry->sample_time <= kReportTimeout;
}

}  // namespace wovenline

#include "relay/audio_limit_exchange.h"

namespace wovenline {
namespace {

// Longer than a trunk waits for feedback before it reports.
constexpr Duration kReportLifetime = 4 * kAudioReportInterval;
// A limit outlasts a cut of this length, in which no trunk reports.
constexpr Duration kLimitLifetime = 1s;
// A limiter remembers for this long that shedding was useless.
constexpr Duration kRegionLifetime = 60s;

}  // namespace

AudioLimitExchange::FarRegion& AudioLimitExchange::access_region(Instant now, const std::string& name) {
  FarRegion& region = regions_[name];
  if (region.lanes.empty() && region.relays.empty()) timeout_ = region.update_time = now;
  return region;
}

void AudioLimitExchange::add_report(Instant now, const std::string& region_name, LaneKey lane, AudioReport report) {
  FarRegion& region = access_region(now, region_name);
  region.lanes[lane] = {std::move(report), now};
  send_own_report(region);
}

void AudioLimitExchange::receive_message(Instant now, const std::string& region_name, RelayId sender,
                                         const AudioLimitMessage& message) {
  FarRegion& region = access_region(now, region_name);
  region.relays[sender] = {message.report, now};
  if (!is_leader(region, sender)) return;
  const bool is_change = region.limiter.get_allowance() != message.allowance;
  region.limiter.adopt_allowance(now, message.allowance);
  if (is_change) output_.apply_allowance(region_name, message.allowance);
}

Instant AudioLimitExchange::poll(Instant now) {
  if (now < timeout_) return timeout_;
  timeout_ = kNever;
  for (auto entry = regions_.begin(); entry != regions_.end();) {
    FarRegion& region = entry->second;
    if (region.update_time <= now) update_region(now, entry->first, region);
    if (region.update_time <= now) {
      entry = regions_.erase(entry);
      continue;
    }
    timeout_ = std::min(timeout_, region.update_time);
    ++entry;
  }
  return timeout_;
}

void AudioLimitExchange::update_region(Instant now, const std::string& name, FarRegion& region) {
  const auto is_expired = [now](const auto& entry) { return now - entry.second.time > kReportLifetime; };
  std::erase_if(region.lanes, is_expired);
  std::erase_if(region.relays, is_expired);
  AudioReport sum;
  for (const auto& [lane, entry] : region.lanes) sum.merge_with(entry.report);
  for (const auto& [relay, entry] : region.relays) sum.merge_with(entry.report);

  const AudioAllowance previous = region.limiter.get_allowance();
  const bool has_reports = !region.lanes.empty() || !region.relays.empty();
  if (sum.has_deficit || (has_reports && previous.is_limited())) region.active_time = now;
  if (previous.is_limited() && now - region.active_time > kLimitLifetime) region.limiter.adopt_allowance(now, {});
  if (is_leader(region, self_)) region.limiter.update_allowance(now, sum);
  const AudioAllowance& allowance = region.limiter.get_allowance();
  if (allowance != previous) send_own_report(region);
  // An allowance also asks the other trunks for their reports.
  if (sum.has_deficit || previous.is_limited()) output_.apply_allowance(name, allowance);
  region.update_time =
      has_reports || allowance.is_limited() ? now + kAudioReportInterval : region.active_time + kRegionLifetime;
}

void AudioLimitExchange::send_own_report(const FarRegion& region) {
  if (region.lanes.empty()) return;
  AudioLimitMessage message{.far_relay = region.lanes.begin()->first.neighbour,
                            .allowance = region.limiter.get_allowance()};
  for (const auto& [lane, entry] : region.lanes) message.report.merge_with(entry.report);
  output_.send_to_own_region(message);
}

bool AudioLimitExchange::is_leader(const FarRegion& region, RelayId relay) const {
  const bool is_self_leader = !region.lanes.empty() && (region.relays.empty() || self_ < region.relays.begin()->first);
  return is_self_leader ? relay == self_ : !region.relays.empty() && relay == region.relays.begin()->first;
}

}  // namespace wovenline

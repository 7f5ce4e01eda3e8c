#include "link/rate/trunk/priority_rates.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// Audio is regular, and a failover changes its rate at once. Video has key frames.
constexpr Duration kAudioAveragingTime = 130ms;
constexpr Duration kVideoAveragingTime = 700ms;
// A deviation from the average by this share plus these bytes (two key frames) is a change of load, followed at once.
constexpr double kChangeFraction = 0.3;
constexpr double kChangeBytes = 50'000;
// Flows whose video is shed end or move elsewhere.
constexpr Duration kShedVideoMemory = 20s;
// Three flows may fall silent together.
constexpr DataRate kSpeechPauseRate = DataRate::from_kbit_s(200);
constexpr float kMinBytesPerSecond = 200;  // A thirtieth of an audio flow; less counts as none.

constexpr size_t kFirstDuplicateBin = get_priority_bin(kOriginalAudioLimit);
constexpr size_t kFirstVideoBin = get_priority_bin(kAllAudioLimit);

Priority get_first_priority(size_t bin) {
  if (bin <= kEstablishedAudioLimit) return bin;
  if (bin <= kFirstDuplicateBin) return kEstablishedAudioLimit + 4 * (bin - kEstablishedAudioLimit);
  return kOriginalAudioLimit + 8 * (bin - kFirstDuplicateBin);
}

double get_weight(Duration elapsed, Duration averaging_time) {
  return std::min(to_seconds(elapsed) / to_seconds(averaging_time), 1.0);
}

}  // namespace

void PriorityRates::add_rates(const std::vector<BinRate>& rates) {
  for (const auto& [bin, rate] : rates) rates_[std::min<size_t>(bin, kPriorityBinCount - 1)] += rate;
}

DataRate PriorityRates::get_rate_below(Priority limit) const {
  DataRate sum;
  for (size_t bin = 0; bin < get_priority_bin(limit); ++bin) sum += rates_[bin];
  return sum;
}

Priority PriorityRates::find_limit(DataRate rate) const {
  DataRate sum;
  for (size_t bin = 0; bin < kPriorityBinCount; ++bin) {
    if (sum > DataRate() && rates_[bin] > DataRate() && sum + rates_[bin] > rate) return get_first_priority(bin);
    sum += rates_[bin];
  }
  return kNoPriorityLimit;
}

void PriorityRateMeter::add_bytes(Priority priority, size_t size) {
  bins_.resize(kPriorityBinCount);
  bins_[std::min(get_priority_bin(priority), kPriorityBinCount - 1)].byte_count += size;
}

void PriorityRateMeter::update_rates(Duration elapsed, Priority withheld_limit) {
  if (bins_.empty()) return;
  const size_t first_withheld_bin = std::max(get_priority_bin(withheld_limit), kFirstVideoBin);
  double video_bytes = 0;
  double expected_bytes = 0;
  for (size_t index = kFirstVideoBin; index < first_withheld_bin; ++index) {
    video_bytes += bins_[index].byte_count;
    expected_bytes += bins_[index].bytes_per_second * to_seconds(elapsed);
  }
  const bool is_change =
      expected_bytes == 0 || std::abs(video_bytes - expected_bytes) > kChangeFraction * expected_bytes + kChangeBytes;
  video_duration_ = std::min((is_change ? 0us : video_duration_) + elapsed, kVideoAveragingTime);
  for (size_t index = 0; index < bins_.size(); ++index) {
    Bin& bin = bins_[index];
    if (bin.byte_count == 0 && bin.bytes_per_second < kMinBytesPerSecond) {
      bin.bytes_per_second = 0;
      continue;
    }
    const double change = bin.byte_count / to_seconds(elapsed) - bin.bytes_per_second;
    // A withheld bin follows only a large increase, since otherwise every burst would raise it.
    const bool is_remembered = index >= first_withheld_bin && change < 2 * bin.bytes_per_second;
    const Duration averaging_time = index < kFirstVideoBin ? kAudioAveragingTime
                                    : is_remembered        ? kShedVideoMemory
                                                           : video_duration_;
    bin.bytes_per_second += change * get_weight(elapsed, averaging_time);
    bin.byte_count = 0;
  }
  forget_departed_video(first_withheld_bin);
}

// Only its audio shows that a flow with shed video has left.
void PriorityRateMeter::forget_departed_video(size_t first_withheld_bin) {
  const DataRate audio_rate = get_rate_below(kOriginalAudioLimit);
  peak_audio_rate_ = first_withheld_bin < bins_.size() ? std::max(peak_audio_rate_, audio_rate) : audio_rate;
  if (audio_rate * 2 + kSpeechPauseRate >= peak_audio_rate_) return;
  const double remaining_share = audio_rate / std::exchange(peak_audio_rate_, audio_rate);
  for (size_t index = first_withheld_bin; index < bins_.size(); ++index)
    bins_[index].bytes_per_second *= remaining_share;
}

DataRate PriorityRateMeter::get_rate_below(Priority limit) const {
  double sum = 0;
  for (size_t index = 0; index < std::min(get_priority_bin(limit), bins_.size()); ++index) {
    sum += bins_[index].bytes_per_second;
  }
  return DataRate::from_bytes_per_second(sum);
}

std::vector<BinRate> PriorityRateMeter::list_rates() const {
  std::vector<BinRate> rates;
  for (size_t index = 0; index < bins_.size(); ++index) {
    if (bins_[index].bytes_per_second == 0) continue;
    rates.push_back({static_cast<uint8_t>(index), DataRate::from_bytes_per_second(bins_[index].bytes_per_second)});
  }
  if (rates.empty()) rates.emplace_back();
  return rates;
}

}  // namespace wovenline

#include "link/congestion/audio_reporter.h"

#include <algorithm>

#include "link/congestion/audio_sample.h"

namespace wovenline {
namespace {

// A report waits this long for feedback.
constexpr Duration kMaxReportInterval = 3 * kAudioReportInterval;
// An allowance that is not renewed within this time no longer applies.
constexpr Duration kAllowanceLifetime = 600ms;
// How long a trunk reports after its last deficit, and remembers congestion.
constexpr Duration kReportingTime = 500ms;
// recent_span_ decays to this many datagrams, which measure a loss fraction to about 0.1.
constexpr double kRecentDatagramCount = 20;
// Reports begin if less than the audio arrives, although this multiple of that was sent.
constexpr double kMinSendMargin = 1.15;
// Six packets of each flow.
constexpr Duration kAveragingTime = 120ms;
constexpr Duration kUsualAveragingTime = 1s;  // Longer than a burst takes to be detected.
constexpr float kMinBytesPerSecond = 200;     // A fortieth of an audio flow; less counts as none.
// Control messages, and the headers and repair of a few flows in datagrams of one packet each.
constexpr DataRate kMinPacingMargin = DataRate::from_kbit_s(80);
// Up to this share of the link, a trunk may drain its backlog without overloading it.
constexpr double kSmallShare = 0.15;
// A trunk without audio for this long frees its counters.
constexpr Duration kIdleTime = 1s;

}  // namespace

void AudioReporter::start_measuring() {
  ranks_.resize(kAllAudioLimit);
  is_starting_ = true;
}

bool AudioReporter::is_update_due(Instant now) const {
  if (ranks_.empty()) return false;
  return is_starting_ || now - update_time_ >= (span_.feedback_count > 0 ? kAudioReportInterval : kMaxReportInterval);
}

void AudioReporter::update_report(Instant now, const Conditions& conditions) {
  if (now - allowance_time_ > kAllowanceLifetime) allowance_ = {};
  const Duration elapsed = now - std::exchange(update_time_, now);
  const DeliverySpan span = std::exchange(span_, {});
  if (std::exchange(is_starting_, false)) {
    audio_time_ = now;
    recent_span_ = {};
    usual_rate_ = {};
    return;
  }
  const DataRate audio_rate = update_offered_rates(now, elapsed);
  usual_rate_ += (audio_rate - usual_rate_) * std::min(to_seconds(elapsed) / to_seconds(kUsualAveragingTime), 1.0);
  recent_span_.scale_by(std::max(1 - span.get_datagram_count() / kRecentDatagramCount, 0.0));
  recent_span_ += span;
  update_participation(now, conditions, audio_rate);
  if (!is_reporting_) return;
  AudioReport& report = report_.emplace();
  report.offered_rates = list_offered_rates();
  report.burst_kbit_s = std::clamp(sum_rates(0, kOriginalAudioLimit) - usual_rate_, DataRate(),
                                   sum_rates(kEstablishedAudioLimit, kOriginalAudioLimit))
                            .to_kbit_s();
  report.capacity_kbit_s = conditions.capacity.value_or(DataRate()).to_kbit_s();
  report.trunk_count = report.offered_rates.empty() ? 0 : 1;
  report.round_trip_time = conditions.round_trip_time;
  report.has_deficit = now - deficit_time_ <= kReportingTime;
  update_share();
  if (span.feedback_count == 0 || span.send_duration <= 0us) return;
  const double seconds = to_seconds(span.send_duration);
  report.audio_kbit_s = audio_rate.to_kbit_s();
  report.sent_kbit_s = span.get_send_rate().to_kbit_s();
  // Jitter stretches and compresses arrivals without limiting them.
  const bool has_queue = conditions.queue_delay >= kMinReportedQueueDelay;
  report.delivered_kbit_s =
      (has_queue ? span.get_throughput(0) : DataRate::from_bytes(span.delivered_bytes, span.send_duration)).to_kbit_s();
  report.lost_kbit_s = DataRate::from_bytes(span.lost_bytes, span.send_duration).to_kbit_s();
  report.datagrams_per_second = span.get_datagram_count() / seconds;
  report.queue_delay = conditions.queue_delay;
  report.is_congested = conditions.is_congested;
}

void AudioReporter::update_participation(Instant now, const Conditions& conditions, DataRate audio_rate) {
  const bool has_queue = conditions.queue_delay >= kMinReportedQueueDelay;
  const bool is_congested = has_queue || recent_span_.has_more_loss_than(0);
  const DataRate throughput = recent_span_.get_throughput(0);
  if (is_congested && throughput < audio_rate * (has_queue ? kNearlyFullFactor : kAudioHeaderFactor) &&
      recent_span_.get_send_rate() > throughput * kMinSendMargin) {
    deficit_time_ = now;
  }
  if (is_congested) congestion_time_ = now;
  // A trunk without congestion of its own may not cross the bottleneck, which can belong to one pair of relays.
  const bool is_requested = now - allowance_time_ <= kAllowanceLifetime && now - congestion_time_ <= kReportingTime;
  is_reporting_ = is_limited() || now - deficit_time_ <= kReportingTime || is_requested;
  if (now - audio_time_ < kIdleTime) return;
  is_reporting_ = false;
  ranks_ = std::vector<Rank>();
}

DataRate AudioReporter::update_offered_rates(Instant now, Duration elapsed) {
  const double weight = std::min(to_seconds(elapsed) / to_seconds(kAveragingTime), 1.0);
  double carried_bytes = 0;
  for (size_t index = 0; index < ranks_.size(); ++index) {
    Rank& rank = ranks_[index];
    if (rank.byte_count > 0) audio_time_ = now;
    if (index < std::min(get_limit(), kOriginalAudioLimit)) carried_bytes += rank.byte_count;
    rank.bytes_per_second += (std::exchange(rank.byte_count, 0) / to_seconds(elapsed) - rank.bytes_per_second) * weight;
    if (rank.bytes_per_second < kMinBytesPerSecond) rank.bytes_per_second = 0;
  }
  return DataRate::from_bytes(carried_bytes, elapsed);
}

std::vector<RankRate> AudioReporter::list_offered_rates() const {
  std::vector<RankRate> rates;
  for (uint8_t rank = 0; rank < kFirstCopyRank; ++rank) {
    const auto bytes_per_second = static_cast<uint32_t>(ranks_[rank].bytes_per_second);
    if (bytes_per_second > 0) rates.push_back({rank, bytes_per_second});
  }
  return rates;
}

// Control messages precede audio, and on a trunk with few flows they can exceed its share.
DataRate AudioReporter::get_min_pacing_rate(DataRate drain_rate) const {
  const DataRate max_drain_rate = DataRate::from_kbit_s(allowance_.send_kbit_s) * std::max(kSmallShare - share_, 0.0);
  return carried_rate_ * kAudioHeaderFactor + kMinPacingMargin + std::min(drain_rate, max_drain_rate);
}

void AudioReporter::set_allowance(Instant now, const AudioAllowance& allowance) {
  allowance_ = allowance;
  allowance_time_ = now;
  update_share();
}

DataRate AudioReporter::sum_rates(Priority first, Priority limit) const {
  double sum = 0;
  for (size_t index = first; index < std::min<size_t>(ranks_.size(), limit); ++index)
    sum += ranks_[index].bytes_per_second;
  return DataRate::from_bytes_per_second(sum);
}

void AudioReporter::update_share() {
  carried_rate_ = sum_rates(0, std::min(allowance_.limit, kOriginalAudioLimit));
  // An allowance that ends a limit keeps the last share.
  if (allowance_.audio_kbit_s > 0) share_ = std::min(carried_rate_.to_kbit_s() / allowance_.audio_kbit_s, 1.0);
}

}  // namespace wovenline

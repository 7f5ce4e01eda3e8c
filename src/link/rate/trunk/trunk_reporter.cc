#include "link/rate/trunk/trunk_reporter.h"

#include <utility>

namespace wovenline {
namespace {

constexpr Duration kLoadInterval = 100ms;  // Three video frames.
// A limit takes about this long to reach the senders, and their traffic to arrive.
constexpr Duration kPushbackDelay = 600ms;
constexpr Duration kOverheadAveragingTime = 700ms;
// Overhead is mostly audio's: small datagrams and copies. The bound keeps the repair of an overload from counting.
constexpr double kMaxOverheadPerAudioByte = 2;
constexpr double kMaxOverheadPerByte = 0.3;
constexpr Duration kBacklogDrainTime = 200ms;
// Flows that have left a bottleneck return as soon as it is known to have ended.
constexpr Duration kIdleMeasurementTime = 60s;
// Control messages and acknowledgements.
constexpr DataRate kMinDemand = DataRate::from_kbit_s(10);

}  // namespace

void TrunkReporter::record_offered_bytes(Priority priority, size_t size, bool is_admitted) {
  offered_.add_bytes(priority, size);
  if (!is_admitted) return;
  admitted_bytes_ += size;
  if (priority < kOriginalAudioLimit) admitted_audio_bytes_ += size;
}

void TrunkReporter::record_feedback(const LinkSummary& summary, Instant receive_time, const LinkFeedback& feedback) {
  sampler_.record_feedback(receive_time, feedback, summary.send_rate);
  round_trip_rise_ =
      std::max(feedback.round_trip_time - summary.round_trip.get_minimum() - 4 * sampler_.get_jitter(), 0us);
}

std::optional<TrunkReport> TrunkReporter::take_due_report(const LinkSummary& summary, const TrunkAllocation& allocation,
                                                          bool is_overdue) {
  const Instant now = summary.now;
  if (summary.is_suspect) sampler_.skip_next_sample();
  const bool has_changed = is_overdue != was_overdue_;
  if (now < next_interval_time_ && !(has_changed && is_overdue)) return std::nullopt;
  was_overdue_ = is_overdue;
  next_interval_time_ = std::clamp(next_interval_time_, now - kTrunkReportInterval / 2, now) + kTrunkReportInterval;
  const Duration load_age = std::clamp(now - load_time_, 2 * kTrunkReportInterval, kLoadInterval);
  audio_rate_ = std::max(audio_rate_, DataRate::from_bytes(admitted_audio_bytes_, load_age));
  if (now - load_time_ >= kLoadInterval) update_load(summary, allocation);
  if (sampler_.finish_interval()) evidence_time_ = now;

  const bool is_due = allocation.requests_reports || has_changed || evidence_time_ == now ||
                      now - report_time_ >= kSlowTrunkReportInterval;
  if (!is_due || (media_cost_ == DataRate() && !measures_bottleneck(summary, allocation))) return std::nullopt;
  report_time_ = now;
  reported_demand_ = get_demand(summary.backlog_bytes);
  return TrunkReport{
      .samples = sampler_.take_samples(now),
      .round_trip_time = summary.round_trip.get_minimum(),
      .demand = reported_demand_,
      .overhead = overhead_,
      .known_capacity = allocation.capacity,
      .offered_rates = std::exchange(has_unreported_load_, false) ? offered_.list_rates() : std::vector<BinRate>(),
      .is_overdue = is_overdue,
      .round_trip_rise = round_trip_rise_,
      .backlog_bytes =
          allocation.priority_limit < kOriginalAudioLimit ? static_cast<uint32_t>(summary.backlog_bytes) : 0};
}

void TrunkReporter::update_load(const LinkSummary& summary, const TrunkAllocation& allocation) {
  // An idle lane has no updates, and its first media follows at most one interval before the next.
  const Duration elapsed = std::min(summary.now - std::exchange(load_time_, summary.now), 2 * kLoadInterval);
  const Priority limit = allocation.priority_limit;
  if (limit <= withheld_limit_ || summary.now - withheld_time_ >= kPushbackDelay) {
    withheld_limit_ = limit;
    withheld_time_ = summary.now;
  }
  offered_.update_rates(elapsed, withheld_limit_);
  if (summary.now - summary.last_media_time > kSlowTrunkReportInterval) offered_ = {};
  has_unreported_load_ = true;
  audio_rate_ = DataRate::from_bytes(std::exchange(admitted_audio_bytes_, 0), elapsed);

  const double cost_factor = get_repair_cost_factor(allocation.get_path_loss());
  const DataRate media_rate = offered_.get_rate_below(limit);
  media_cost_ = std::max(media_rate * cost_factor, std::min(offered_.get_rate_below(kAllAudioLimit), kMinDemand));
  peak_media_cost_ = std::max(peak_media_cost_, media_cost_);
  const uint64_t total_bytes = summary.counters.sent_bytes - summary.counters.padding_bytes;
  const auto sent_bytes = static_cast<double>(total_bytes - std::exchange(sent_bytes_, total_bytes));
  const DataRate overhead = DataRate::from_bytes(sent_bytes - std::exchange(admitted_bytes_, 0) * cost_factor, elapsed);
  overhead_ += (overhead - overhead_) * (to_seconds(elapsed) / to_seconds(kOverheadAveragingTime));
  overhead_ =
      std::clamp(overhead_, DataRate(), audio_rate_ * kMaxOverheadPerAudioByte + media_rate * kMaxOverheadPerByte);
}

bool TrunkReporter::measures_bottleneck(const LinkSummary& summary, const TrunkAllocation& allocation) {
  return allocation.has_capacity() && summary.now - summary.last_media_time < kIdleMeasurementTime;
}

DataRate TrunkReporter::get_demand(size_t backlog_bytes) const {
  const DataRate cost = std::max(media_cost_, audio_rate_) + overhead_ + kMinDemand;
  return cost + std::min(DataRate::from_bytes(backlog_bytes, kBacklogDrainTime), cost);
}

}  // namespace wovenline

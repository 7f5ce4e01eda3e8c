#include "link/rate/access/delivery_history.h"

#include <cmath>

namespace wovenline {
namespace {

// Longer than a queue of the link's own making, or a fade, lasts. The clocks drift apart by 1 ms in this time.
constexpr Duration kMinimumWindow = 5s;
// A queue stands once all arrivals of three frame intervals have had this much delay beyond the jitter.
constexpr Duration kMinQueueDelay = 7ms;
constexpr Duration kMinSpanDuration = 90ms;
constexpr Duration kMinFadeSpanDuration = 40ms;
// Beyond the jitter.
constexpr Duration kMinDelayGrowth = 8ms;
// Keeps the error from 25 ms of jitter near a twentieth. The count is that of a 15 Mbit/s call.
constexpr Duration kMaxSpanDuration = 400ms;
constexpr size_t kMaxDeliveryCount = 512;
// Longer than a span and its feedback take behind a full queue.
constexpr Duration kExternalSendMemory = 2s;
// Datagrams that are closer wait for each other.
constexpr Duration kMinJitterSpacing = 10ms;
constexpr int kJitterSampleCount = 24;
// Less can pass through the bucket of a policer.
constexpr Duration kMinSustainedDuration = 80ms;
constexpr uint64_t kMinSustainedCount = 5;
// The resolution of arrival times.
constexpr Duration kMinTimingError = 300us;

// Ten and two seconds of audio. The loss is more than that of one datagram.
constexpr int kPeakDelaySampleCount = 500;
constexpr double kUnqueuedLossSampleCount = 100;
constexpr double kMinUnqueuedLoss = 0.015;
// The transmission and the jitter of one datagram on a narrow link.
constexpr Duration kMaxUnqueuedDelay = 35ms;

// Audio alone makes no burst.
constexpr double kMinBurstBytes = 600;
// A radio link delivers about 1,500 bytes at once, so fewer than twice that show no rate.
constexpr double kMinLinkRateBytes = 3000;
constexpr double kBurstMemoryBytes = 20'000;
// Jitter adds this multiple of itself to the mean dispersion of a burst.
constexpr double kDispersionJitterFactor = 0.6;

// The bytes after first up to last that passed the bottleneck, if random_loss_fraction of them was lost behind it.
double count_passed_bytes(const DatagramDelivery& first, const DatagramDelivery& last, double random_loss_fraction) {
  return std::min<double>(last.sent_bytes - first.sent_bytes,
                          (last.delivered_bytes - first.delivered_bytes) / (1 - random_loss_fraction));
}

DataRate compute_rate(double byte_count, Duration duration) {
  return DataRate::from_bytes(byte_count, std::max(duration, 1us));
}

}  // namespace

void DeliveryHistory::add_deliveries(std::span<const DatagramDelivery> deliveries) {
  new_delivery_count_ = deliveries.size();
  if (deliveries.empty()) return;
  for (const DatagramDelivery& delivery : deliveries) {
    base_delay_.add_sample(delivery.send_time, delivery.get_delay(), kMinimumWindow);
    if (!empty()) update_unqueued_loss(delivery);
    if (delivery.send_time != burst_start_.send_time) {
      if (!empty()) finish_burst();
      burst_start_ = delivery;
      update_jitter(delivery);
    }
    while (deliveries_.size() >= kMaxDeliveryCount ||
           (deliveries_.size() > 2 &&
            delivery.arrival_time - deliveries_[deliveries_.get_begin_index() + 1].arrival_time >= kMaxSpanDuration))
      deliveries_.pop_front();
    deliveries_.push_back(delivery);
  }
  update_standing_delay();
}

void DeliveryHistory::update_unqueued_loss(const DatagramDelivery& delivery) {
  const DatagramDelivery& previous = get_newest();
  const Duration delay = std::max(get_queue_delay(previous), get_queue_delay(delivery));
  peak_queue_delay_ = std::max(delay, peak_queue_delay_ - peak_queue_delay_ / kPeakDelaySampleCount);
  if (delay > std::max(peak_queue_delay_ / 2, kMaxUnqueuedDelay)) return;
  const bool follows_loss =
      delivery.delivered_bytes - previous.delivered_bytes < delivery.sent_bytes - previous.sent_bytes;
  unqueued_loss_fraction_ += ((follows_loss ? 1 : 0) - unqueued_loss_fraction_) / kUnqueuedLossSampleCount;
  // Zero avoids subnormal arithmetic on a clean link.
  if (unqueued_loss_fraction_ < 1e-6) unqueued_loss_fraction_ = 0;
}

bool DeliveryHistory::has_unqueued_loss() const { return unqueued_loss_fraction_ >= kMinUnqueuedLoss; }

void DeliveryHistory::record_external_bytes(Instant now, size_t size) {
  if (size == 0) return;
  while (!external_sends_.empty() && now - external_sends_.front().first > kExternalSendMemory)
    external_sends_.pop_front();
  external_sends_.push_back({now, size});
}

double DeliveryHistory::count_external_bytes(Instant start_time, Instant end_time) const {
  size_t byte_count = 0;
  for (uint64_t index = external_sends_.get_begin_index(); external_sends_.contains(index); ++index) {
    const auto& [time, size] = external_sends_[index];
    if (time > start_time && time <= end_time) byte_count += size;
  }
  return static_cast<double>(byte_count);
}

// Only reversals count, so that a queue that grows or drains does not raise the thresholds. Nor does what the size of a
// datagram explains.
void DeliveryHistory::update_jitter(const DatagramDelivery& delivery) {
  if (delivery.send_time - jitter_sample_.send_time < kMinJitterSpacing) return;
  Duration change = empty() ? 0us : delivery.get_delay() - jitter_sample_.get_delay();
  if (link_rate_) {
    const Duration size_change = link_rate_->get_time_for(delivery.size - jitter_sample_.size);
    change -= std::clamp(size_change, std::min(change, 0us), std::max(change, 0us));
  }
  jitter_sample_ = delivery;
  const Duration previous_change = std::exchange(delay_change_, change);
  if ((previous_change > 0us && change > 0us) || (previous_change < 0us && change < 0us)) return;
  jitter_sample_count_ = std::min(jitter_sample_count_ + 1, kJitterSampleCount);
  jitter_ += (std::min(std::chrono::abs(previous_change), std::chrono::abs(change)) - jitter_) / jitter_sample_count_;
  // The factor offsets the noise that a minimum selects.
  if (jitter_sample_count_ == kJitterSampleCount)
    min_jitter_.add_sample(delivery.send_time, jitter_ * 4 / 3, kMinimumWindow);
}

void DeliveryHistory::finish_burst() {
  const DatagramDelivery& last = get_newest();
  const double trailing_bytes = count_passed_bytes(burst_start_, last, 0);
  if (trailing_bytes == 0 || trailing_bytes + burst_start_.size < kMinBurstBytes) return;
  const double former_weight = std::exp(-trailing_bytes / kBurstMemoryBytes);
  const double dispersion_s = to_seconds(std::max(last.arrival_time - burst_start_.arrival_time, 1us));
  burst_bytes_ = burst_bytes_ * former_weight + trailing_bytes;
  burst_duration_s_ =
      burst_duration_s_ * former_weight +
      std::max(dispersion_s - to_seconds(get_lasting_jitter()) * kDispersionJitterFactor, dispersion_s / 2);
  if (burst_bytes_ >= kMinLinkRateBytes) link_rate_ = DataRate::from_bytes_per_second(burst_bytes_ / burst_duration_s_);
}

Duration DeliveryHistory::get_min_span_duration() const {
  return detects_fades_ ? kMinFadeSpanDuration : kMinSpanDuration;
}

void DeliveryHistory::update_standing_delay() {
  standing_delay_ = Duration::max();
  for (uint64_t index = deliveries_.get_end_index() - 1; deliveries_.contains(index); --index) {
    if (const Duration delay = get_queue_delay(deliveries_[index]); delay < standing_delay_) {
      standing_delay_ = delay;
      standing_size_ = deliveries_[index].size;
    }
    if (get_newest().arrival_time - deliveries_[index].arrival_time >= get_min_span_duration()) break;
  }
}

std::optional<QueuedSpan> DeliveryHistory::find_queued_span(Instant min_send_time, double random_loss_fraction) const {
  const Duration threshold = kMinQueueDelay + 2 * get_lasting_jitter();
  if (standing_delay_ <= threshold) return std::nullopt;
  uint64_t index = deliveries_.get_end_index() - 1;
  for (; deliveries_.contains(index - 1); --index) {
    const DatagramDelivery& previous = deliveries_[index - 1];
    if (get_queue_delay(previous) <= threshold || previous.send_time <= min_send_time) break;
  }
  const DatagramDelivery& first = deliveries_[index];
  const DatagramDelivery& last = get_newest();
  const Duration duration = last.arrival_time - first.arrival_time;
  if (duration < get_min_span_duration()) return std::nullopt;

  // So few datagrams may have met this much random loss.
  const auto datagram_count = static_cast<double>(deliveries_.get_end_index() - index);
  const double max_loss = std::min(random_loss_fraction + 1.5 * std::sqrt(random_loss_fraction / datagram_count), 0.5);
  const double sent_bytes = last.sent_bytes - first.sent_bytes;
  // The fate of external bytes is unknown, so they count only up to the link's own.
  const double external_factor = 1 + std::min(count_external_bytes(first.send_time, last.send_time) / sent_bytes, 1.0);
  QueuedSpan span{.throughput = compute_rate(count_passed_bytes(first, last, max_loss) * external_factor, duration),
                  .send_rate = compute_rate(sent_bytes, last.send_time - first.send_time),
                  .loss_fraction = 1 - count_passed_bytes(first, last, 0) / sent_bytes};
  fit_own_share(index, span);
  // The base delay includes part of a datagram's own transmission.
  span.is_busy = standing_delay_ > span.throughput.get_time_for(standing_size_ * 0.7) + 4 * get_lasting_jitter();
  span.is_growing = span.is_busy && last.get_delay() - first.get_delay() > kMinDelayGrowth + jitter_ * 5 / 2;
  return span;
}

// A least-squares fit of each gap between its two predictions.
void DeliveryHistory::fit_own_share(uint64_t first_index, QueuedSpan& span) const {
  const DatagramDelivery& first = deliveries_[first_index];
  const double duration_s = to_seconds(get_newest().arrival_time - first.arrival_time);
  const double send_duration_s = to_seconds(std::max(get_newest().send_time - first.send_time, 1us));
  const double byte_count = count_passed_bytes(first, get_newest(), 0);
  double product_sum = 0;
  double square_sum = 1e-12;
  double gap_square_sum = 0;
  int gap_count = 0;
  for (uint64_t index = first_index + 1; deliveries_.contains(index); ++index) {
    const DatagramDelivery& previous = deliveries_[index - 1];
    const DatagramDelivery& delivery = deliveries_[index];
    // A datagram between the two may have been lost before or behind the bottleneck.
    if (delivery.sent_bytes - previous.sent_bytes != delivery.size) continue;
    const double shared_gap_s = duration_s * to_seconds(delivery.send_time - previous.send_time) / send_duration_s;
    const double difference_s = duration_s * delivery.size / byte_count - shared_gap_s;
    const double gap_s = to_seconds(delivery.arrival_time - previous.arrival_time) - shared_gap_s;
    product_sum += difference_s * gap_s;
    gap_square_sum += gap_s * gap_s;
    ++gap_count;
    square_sum += difference_s * difference_s;
  }
  span.own_share = product_sum / square_sum;
  const double residual_s =
      std::sqrt(std::max(gap_square_sum - span.own_share * product_sum, 0.0) / std::max(gap_count - 1, 1));
  span.own_share_error =
      2 * std::max(to_seconds(jitter_ * 3 / 2 + kMinTimingError), residual_s) / std::sqrt(square_sum);
}

DataRate DeliveryHistory::get_sustained_rate(double random_loss_fraction) const {
  DataRate rate;
  for (size_t offset = 0; offset < std::min(new_delivery_count_, deliveries_.size()); offset += kMinSustainedCount)
    rate = std::max(rate, compute_sustained_rate(deliveries_.get_end_index() - 1 - offset, random_loss_fraction));
  return rate;
}

DataRate DeliveryHistory::compute_sustained_rate(uint64_t last_index, double random_loss_fraction) const {
  const DatagramDelivery& last = deliveries_[last_index];
  Duration min_delay = last.get_delay();
  for (uint64_t count = 1; deliveries_.contains(last_index - count); ++count) {
    const DatagramDelivery& first = deliveries_[last_index - count];
    min_delay = std::min(min_delay, first.get_delay());
    const Duration duration = last.send_time - first.send_time + last.get_delay() - min_delay;
    if (duration >= kMinSustainedDuration && count >= kMinSustainedCount)
      return compute_rate(count_passed_bytes(first, last, random_loss_fraction), duration + jitter_);
  }
  return {};
}

}  // namespace wovenline

#include "lab/network/rate_limiter.h"

#include <cmath>

#include "lab/network/link_loss.h"

namespace wovenline {
namespace {

// These three are defined by the scenario format.
constexpr Duration kPolicerBucket = 5ms;
constexpr int64_t kVariationIntervalNs = std::chrono::nanoseconds(200ms).count();
constexpr Duration kCompetingExtraRoundTrip = 20ms;
// Competing flows advance only when a datagram arrives. After a longer pause they restart, which bounds the work for
// one datagram.
constexpr Duration kMaxCompetingPause = 2s;

int64_t to_nanoseconds(Duration duration) { return std::chrono::nanoseconds(duration).count(); }

// One interval of capacity_variation_percent.
struct RateInterval {
  int64_t end_ns;
  // Of LinkCap::capacity.
  double rate_fraction;
};

// Evaluated without state, so that all threads and machines see the same rate.
RateInterval find_rate_interval(const LinkCap& cap, int64_t time_ns) {
  const auto phase_ns = static_cast<int64_t>(cap.link_seed % kVariationIntervalNs);
  const int64_t offset_ns = ((time_ns + phase_ns) % kVariationIntervalNs + kVariationIntervalNs) % kVariationIntervalNs;
  const int64_t end_ns = time_ns - offset_ns + kVariationIntervalNs;
  const double fraction = Random(combine_hashes(cap.link_seed, end_ns)).draw_fraction();
  return {end_ns, 1 - cap.conditions.capacity_variation_fraction * fraction};
}

// The bytes that the link transmits from start_ns to end_ns, as their transmission time at LinkCap::capacity.
int64_t measure_service_ns(const LinkCap& cap, int64_t start_ns, int64_t end_ns) {
  if (cap.conditions.capacity_variation_fraction == 0) return end_ns - start_ns;
  double service_ns = 0;
  while (start_ns < end_ns) {
    const RateInterval interval = find_rate_interval(cap, start_ns);
    service_ns += static_cast<double>(std::min(interval.end_ns, end_ns) - start_ns) * interval.rate_fraction;
    start_ns = interval.end_ns;
  }
  return std::llround(service_ns);
}

// The inverse of measure_service_ns: returns end_ns.
int64_t find_finish_ns(const LinkCap& cap, int64_t start_ns, double service_ns) {
  if (cap.conditions.capacity_variation_fraction == 0) return start_ns + std::llround(service_ns);
  for (;;) {
    const RateInterval interval = find_rate_interval(cap, start_ns);
    const double available_ns = static_cast<double>(interval.end_ns - start_ns) * interval.rate_fraction;
    if (service_ns <= available_ns) return start_ns + std::llround(service_ns / interval.rate_fraction);
    service_ns -= available_ns;
    start_ns = interval.end_ns;
  }
}

}  // namespace

std::optional<Duration> RateLimiter::admit_packet(Duration now, size_t ip_size, const LinkCap& cap) {
  const std::optional<uint32_t> max_packet_count = cap.conditions.queue_packet_count;
  if (!max_packet_count) return enqueue_packet(now, ip_size, cap);
  const std::lock_guard lock(queue_mutex_);
  if (!departure_times_) departure_times_ = std::make_unique<std::deque<Duration>>();
  while (!departure_times_->empty() && departure_times_->front() <= now) departure_times_->pop_front();
  if (departure_times_->size() >= *max_packet_count) return std::nullopt;
  const std::optional<Duration> delay = enqueue_packet(now, ip_size, cap);
  if (delay) departure_times_->push_back(now + *delay);
  return delay;
}

void RateLimiter::record_capacity_rise(Duration rise_time, Duration departure_time) {
  const std::lock_guard lock(queue_mutex_);
  if (departure_times_ && !departure_times_->empty()) departure_times_->back() = departure_time;
  busy_until_after_rise_ns_ = to_nanoseconds(departure_time);
  rise_time_ns_ = to_nanoseconds(rise_time);
}

// The generic cell rate algorithm. A queue delays a packet by its backlog; a policer forwards it at once.
std::optional<Duration> RateLimiter::enqueue_packet(Duration now, size_t ip_size, const LinkCap& cap) {
  const bool limits_bytes = !cap.conditions.queue_packet_count;
  const bool is_policer = limits_bytes && cap.conditions.queue_duration == 0us;
  const int64_t now_ns = to_nanoseconds(now);
  const int64_t limit_ns = to_nanoseconds(is_policer ? kPolicerBucket : cap.conditions.queue_duration);
  const double transmission_ns = ip_size * 1e9 / cap.capacity.to_bytes_per_second();
  if (now_ns >= rise_time_ns_ && rise_time_ns_.exchange(INT64_MAX) != INT64_MAX)
    busy_until_ns_ = busy_until_after_rise_ns_.load();
  int64_t busy_until_ns = busy_until_ns_.load(std::memory_order_relaxed);
  int64_t finish_ns = 0;
  do {
    finish_ns = find_finish_ns(cap, std::max(busy_until_ns, now_ns), transmission_ns);
    // An idle link takes one packet, even if that alone exceeds the limit.
    if (limits_bytes && busy_until_ns > now_ns && measure_service_ns(cap, now_ns, finish_ns) > limit_ns)
      return std::nullopt;
  } while (!busy_until_ns_.compare_exchange_weak(busy_until_ns, finish_ns, std::memory_order_relaxed));
  return is_policer ? 0us : Duration{(finish_ns - now_ns) / 1000};
}

CompetingBytes RateLimiter::advance_competing_flows(Duration now, const LinkCap& cap, Random& random) {
  const uint32_t flow_count = cap.conditions.competing_flow_count;
  const std::lock_guard lock(competing_flows_mutex_);
  if (!competing_flows_ || competing_flows_->get_flow_count() != flow_count ||
      now - competing_flows_->get_time() > kMaxCompetingPause) {
    competing_flows_ = std::make_unique<CompetingFlows>(flow_count, now);
  }
  const Duration start_time = std::min(competing_flows_->get_time(), now);
  const double capacity_bytes =
      cap.capacity.to_bytes_per_second() / 1e9 *
      static_cast<double>(measure_service_ns(cap, to_nanoseconds(start_time), to_nanoseconds(now)));
  CompetingBytes bytes{.fair_share =
                           static_cast<uint64_t>(std::llround(capacity_bytes * flow_count / (flow_count + 1)))};
  competing_flows_->send_until(now, [&](Duration send_time) {
    const std::optional<Duration> delay = admit_packet(send_time, kCompetingPacketSize, cap);
    const Duration departure_time = send_time + delay.value_or(0us);
    const bool is_lost = !delay || draw_loss(cap.conditions, cap.link_seed, departure_time, random);
    bytes.delivered += is_lost ? 0 : kCompetingPacketSize;
    return CompetingFlows::Feedback{departure_time + cap.round_trip_time + kCompetingExtraRoundTrip, is_lost};
  });
  return bytes;
}

}  // namespace wovenline

#include "link/path_mtu.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace wovenline {
namespace {

// Ethernet, PPPoE, common tunnels and mobile networks, the IPv6 minimum, then steps of at most 20%.
constexpr std::array<uint16_t, 12> kCandidateSizes{1500, 1492, 1460, 1420, 1400, 1340,
                                                   1280, 1200, 1100, 1000, 840,  700};
// One probe per audio packet adds at most 600 kbit/s, for a quarter of a second.
constexpr Duration kProbeSpacing = 20ms;
// Searches repeat quickly at first, since probes are lost at random too, and then cost under 4 kbit/s.
constexpr Duration kFirstSearchInterval = 250ms;
constexpr Duration kMaxSearchInterval = 30s;
// One outage looks like one episode, and two in a row are common on mobile links.
constexpr uint32_t kMinEpisodeCount = 3;
// At 15% random loss this asks for 7 large packets in a row, which happens twice in a million.
constexpr double kMinMissingCount = 4;
constexpr double kMissingCountPerLoss = 20;
// Random loss of the small packets stays within this many standard deviations 9 times in 10.
constexpr double kSmallLossDeviations = 1.5;

}  // namespace

void PathMtu::record_missing_packet(size_t size) {
  if (size <= kMinPacketSize && missing_count_ > 0) {
    ++small_count_;
    ++missing_small_count_;
  }
  if (size <= std::max<size_t>(kMinPacketSize, largest_delivered_size_) || size > packet_size_) return;
  smallest_missing_size_ = std::min<size_t>(smallest_missing_size_, size);
  ++missing_count_;
  is_in_episode_ = true;
}

void PathMtu::record_delivery_after_loss(Instant now, size_t size, double loss_fraction) {
  if (size >= smallest_missing_size_) return clear_evidence();
  largest_delivered_size_ = std::max<size_t>(largest_delivered_size_, size);
  episode_count_ += is_in_episode_ ? 1 : 0;
  is_in_episode_ = false;
  small_count_ += size <= kMinPacketSize ? 1 : 0;
  // A full queue or a policer drops small packets too.
  const double expected_count = small_count_ * loss_fraction;
  if (missing_small_count_ > expected_count + kSmallLossDeviations * std::sqrt(expected_count)) return;
  if (episode_count_ < kMinEpisodeCount || missing_count_ < kMinMissingCount + kMissingCountPerLoss * loss_fraction) {
    return;
  }
  packet_size_ = std::max<size_t>(kMinPacketSize, largest_delivered_size_);
  clear_evidence();
  restart_search(now);
}

void PathMtu::clear_evidence() {
  smallest_missing_size_ = UINT16_MAX;
  largest_delivered_size_ = 0;
  missing_count_ = episode_count_ = small_count_ = missing_small_count_ = 0;
  is_in_episode_ = false;
}

void PathMtu::record_delivered_probe(size_t size) {
  packet_size_ = std::max<size_t>(packet_size_, size);
  if (packet_size_ == kMaxPacketSize) probe_time_ = kNever;
  if (kCandidateSizes[candidate_index_] <= packet_size_) candidate_index_ = 0;
}

void PathMtu::restart_search(Instant now) {
  candidate_index_ = 0;
  search_interval_ = kFirstSearchInterval;
  probe_time_ = packet_size_ < kMaxPacketSize ? now : kNever;
}

size_t PathMtu::take_probe_size(Instant now) {
  const size_t size = kCandidateSizes[candidate_index_++];
  probe_time_ = now + kProbeSpacing;
  if (candidate_index_ == kCandidateSizes.size() || kCandidateSizes[candidate_index_] <= packet_size_) {
    candidate_index_ = 0;
    probe_time_ = now + search_interval_;
    search_interval_ = std::min(2 * search_interval_, kMaxSearchInterval);
  }
  return size;
}

}  // namespace wovenline

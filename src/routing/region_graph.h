// The links between each pair of regions, taken together. They usually share one path and one bottleneck, so what
// traffic has measured on one of them is the best estimate for the idle ones.
#pragma once

#include <cmath>
#include <vector>

#include "routing/advert.h"
#include "routing/directory.h"

namespace wovenline {

inline constexpr float kInfiniteCost = 1e9;

struct RegionPairState {
  // Over the usable links.
  float min_delay_ms = kInfiniteCost;
  float delay_sum_ms = 0;
  uint32_t idle_loss_percent_sum = 0;
  uint16_t usable_link_count = 0;
  // Over the usable links that carry media.
  uint16_t media_link_count = 0;
  uint32_t loss_percent_sum = 0;
  bool has_failed_link = false;
  // With or without media.
  bool has_unusable_link = false;
  // A link with media sheds. Failed links count, because a full queue makes links suspect.
  bool is_full = false;

  // The mean of the links with media, which have far more samples, or else of all.
  float get_loss_percent() const {
    return media_link_count > 0 ? static_cast<float>(loss_percent_sum) / media_link_count
                                : static_cast<float>(idle_loss_percent_sum) / std::max<int>(usable_link_count, 1);
  }
  // The mean delay of the links, unless delay_ms differs from it by more than noise. Otherwise all ingresses would
  // prefer the link whose measurement happens to be lowest.
  float remove_noise(float delay_ms) const {
    if (usable_link_count == 0) return delay_ms;
    const float mean_ms = delay_sum_ms / static_cast<float>(usable_link_count);
    return std::abs(delay_ms - mean_ms) < 3 + mean_ms / 10 ? mean_ms : delay_ms;
  }
};

class RegionGraph {
 public:
  explicit RegionGraph(size_t region_count);
  void add_advert(const Directory& directory, const Advert& advert);

  const RegionPairState& get_link(RegionSlot from, RegionSlot to) const { return links_[from * region_count_ + to]; }
  // For each region, a lower bound on the cost of reaching destination: delay, plus hop_cost per link.
  std::vector<float> compute_distances(RegionSlot destination, float hop_cost) const;

 private:
  size_t region_count_;
  std::vector<RegionPairState> links_;
};

}  // namespace wovenline

// Chooses how to protect each transmission, from the loss and the retransmission rounds that its message has left.
#pragma once

#include <optional>

#include "link/link_config.h"
#include "wire/priority.h"

namespace wovenline {

// In scheduling order. The media classes follow the order of Layer.
enum class TrafficClass : uint8_t { kControl, kAudio, kVideo0, kVideo1, kVideo2 };
inline constexpr size_t kTrafficClassCount = 5;

constexpr TrafficClass get_traffic_class(std::optional<Priority> priority) {
  return priority ? static_cast<TrafficClass>(to_index(get_priority_layer(*priority)) + 1) : TrafficClass::kControl;
}
constexpr bool is_video(TrafficClass traffic_class) { return traffic_class >= TrafficClass::kVideo0; }

struct RepairConditions {
  // The loss that sending less would not remove.
  double loss_fraction = 0;
  Duration burst_duration{};
  // From a transmission to its retransmission.
  Duration round_duration{};
};

struct RepairPlan {
  // Copies that follow the transmission, each copy_spacing after the one before.
  uint8_t copy_count = 0;
  Duration copy_spacing{};
  // How much longer a copy may wait for other traffic to share a datagram with.
  Duration copy_grace{};
  // If positive, parity should cover the transmission within parity_delay, and this is the cost of losing it.
  float parity_penalty = 0;
  Duration parity_delay{};
  // A loss must be detected without waiting for the next message.
  bool needs_tail_probe = false;
};

class RepairPolicy {
 public:
  explicit RepairPolicy(const LinkConfig& config);

  void set_conditions(const RepairConditions& conditions);
  const RepairConditions& get_conditions() const { return conditions_; }
  bool has_loss() const { return loss_level_ > 0; }

  // slack is the time until the message's latest departure.
  RepairPlan plan_transmission(TrafficClass traffic_class, Duration slack, uint8_t hops_ahead, bool is_retransmission,
                               bool allows_parity) const {
    if (loss_level_ == 0 && !is_retransmission) return {};
    return plan_lossy_transmission(traffic_class, slack, hops_ahead, is_retransmission, allows_parity);
  }

 private:
  RepairPlan plan_lossy_transmission(TrafficClass traffic_class, Duration slack, uint8_t hops_ahead,
                                     bool is_retransmission, bool allows_parity) const;

  RepairConditions conditions_;
  uint8_t loss_level_ = 0;
  LinkKind kind_;
  bool uses_copies_;
};

// The number of parity symbols for source_count symbols that minimizes bytes plus mean_penalty per unrecovered symbol.
size_t choose_parity_count(size_t source_count, double loss_fraction, double mean_penalty);

// Bounds repair in proportion to the original traffic, so that loss cannot multiply a link's rate.
class RepairBudget {
 public:
  void record_original(TrafficClass traffic_class, size_t size);
  // Both return false, and charge nothing, if the budget is exhausted. Redundancy leaves a reserve for retransmission.
  bool charge_retransmission(TrafficClass traffic_class, size_t size) { return charge_bytes(traffic_class, size, 0); }
  bool charge_redundancy(TrafficClass traffic_class, size_t size);
  // Call periodically: it lets unused credit expire.
  void expire_credit(Instant now);

 private:
  bool charge_bytes(TrafficClass traffic_class, size_t size, double reserve_fraction);

  struct Account {
    // Both decay over about a second.
    double earned = 0;
    double spent = 0;
  };
  // Control and audio, then video.
  std::array<Account, 2> accounts_;
  Instant last_expiry_time_ = kDistantPast;
};

}  // namespace wovenline

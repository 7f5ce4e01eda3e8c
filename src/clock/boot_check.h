// Decides when a relay that has started without a saved state may believe its kernel.
//
// Its neighbours remember the least one-way delays of their links from before the reboot. A wall clock error lengthens
// one of them and shortens the other, so it shows even if the kernel claims to be synchronized.
#pragma once

#include <optional>
#include <span>

#include "clock/offset_interval.h"

namespace wovenline {

// The local wall clock's error if the incoming delay of a link is unchanged, and if the outgoing one is.
struct BaselineComparison {
  Duration incoming_error{};
  Duration outgoing_error{};
  // The apparent errors that a correct clock can have besides zero. See ClockProbe::baseline_error.
  OffsetInterval baseline_error;
  // The last two probes have had about the same delays. While a route changes, one can match a baseline by chance.
  bool is_repeated = false;
  // Several probes in a row have had about the same delays.
  bool is_stable = false;
};

class BootCheck {
 public:
  BootCheck(bool expects_neighbours, bool expects_other_regions);

  // Counts the time in which neighbours can answer.
  void add_running_time(Duration elapsed);
  // For a claim that connects this relay with the rest of the mesh.
  void record_join(bool is_neighbour_ready);
  void record_baseline() { has_baseline_ = true; }
  // The kernel has contradicted itself, so a link that is unchanged in only one direction no longer confirms it.
  void record_step() { has_stepped_ = true; }
  // Passes the check if the vote of comparisons, one per link, confirms report. Otherwise, if at least half of the
  // round trips are unchanged, returns report widened by a multiple of the largest apparent error.
  // pending_link_count more links have not completed a probe exchange.
  std::optional<OffsetInterval> compare_report(const OffsetInterval& report,
                                               std::span<const BaselineComparison> comparisons,
                                               size_t pending_link_count);
  // Passes the check if no baseline has arrived in time. is_exchange_pending extends that wait.
  void check_timeouts(bool is_exchange_pending);
  void skip_check() { has_passed_ = true; }

  bool has_passed() const { return has_passed_; }
  // Neighbours that started at the same time may not have reported the end of their own checks yet.
  bool is_starting() const;
  // After this, a relay serves callers even without a proof.
  bool has_startup_timed_out() const;

 private:
  Duration running_duration_{};
  // running_duration_ from which the wait for baselines counts.
  std::optional<Duration> join_duration_;
  bool has_baseline_ = false;
  bool has_stepped_ = false;
  bool has_passed_;
};

}  // namespace wovenline

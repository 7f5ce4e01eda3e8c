// The load reports of an imaginary mesh, for tests and benchmarks of the control nodes.
#pragma once

#include <functional>

#include "wire/load_report.h"

namespace wovenline {

class SyntheticMesh {
 public:
  // Relays get the IDs 1, 2, 3 and so on, and a trunk to every other relay of their region.
  void add_region(const std::string& name, size_t relay_count, uint32_t capacity_callers = 10'000);
  // Adds trunks between all relay pairs of the two regions or, with only_planes, between relays of equal index.
  void link_regions(const std::string& first, const std::string& second, Duration delay, bool only_planes = false);
  // Visits the trunks from one region to the other.
  void modify_trunks(const std::string& from, const std::string& to,
                     const std::function<void(LinkMeasurement&)>& modify);
  // The relay stops reporting, and its neighbours report their trunks to it as unusable.
  void set_running(RelayId relay, bool is_running);

  LoadReport& get_report(RelayId relay) { return reports_[relay - 1]; }
  const std::string& get_region(RelayId relay) const { return reports_[relay - 1].contact.region; }
  size_t get_relay_count() const { return reports_.size(); }
  // The relay's next report, with the next slice of its active_calls; nullopt if it does not run.
  std::optional<LoadReport> build_report(RelayId relay);

 private:
  std::vector<RelayId> list_relays(const std::string& region) const;
  void add_trunk(RelayId from, RelayId to, Duration delay);

  std::vector<LoadReport> reports_;
  std::vector<bool> is_running_;
};

}  // namespace wovenline

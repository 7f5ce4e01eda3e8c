#include "control_support/synthetic_mesh.h"

namespace wovenline {

void SyntheticMesh::add_region(const std::string& name, size_t relay_count, uint32_t capacity_callers) {
  for (size_t index = 0; index < relay_count; ++index) {
    const auto id = static_cast<RelayId>(reports_.size() + 1);
    // 198.18.0.0/15 is reserved for benchmarks; nothing is sent there.
    const RelayContact contact{
        id, name + "-" + std::to_string(index), name, {{IpAddress::from_ipv4(0xc6120000 + id), 7000}}};
    reports_.push_back({.contact = contact, .incarnation = 1, .ready = true, .capacity_callers = capacity_callers});
    is_running_.push_back(true);
  }
  link_regions(name, name, 250us);
}

void SyntheticMesh::link_regions(const std::string& first, const std::string& second, Duration delay,
                                 bool only_planes) {
  const std::vector<RelayId> near = list_relays(first);
  const std::vector<RelayId> far = list_relays(second);
  for (size_t near_index = 0; near_index < near.size(); ++near_index) {
    for (size_t far_index = 0; far_index < far.size(); ++far_index) {
      if (first == second ? near_index >= far_index : only_planes && near_index != far_index) continue;
      add_trunk(near[near_index], far[far_index], delay);
      add_trunk(far[far_index], near[near_index], delay);
    }
  }
}

void SyntheticMesh::modify_trunks(const std::string& from, const std::string& to,
                                  const std::function<void(LinkMeasurement&)>& modify) {
  for (RelayId relay : list_relays(from)) {
    for (LinkMeasurement& link : get_report(relay).links) {
      if (get_region(link.neighbour) == to) modify(link);
    }
  }
}

void SyntheticMesh::set_running(RelayId relay, bool is_running) { is_running_[relay - 1] = is_running; }

std::optional<LoadReport> SyntheticMesh::build_report(RelayId relay) {
  if (!is_running_[relay - 1]) return std::nullopt;
  LoadReport& state = get_report(relay);
  LoadReport report = state;
  std::erase_if(report.active_calls,
                [&](const ActiveCall& call) { return call.call_id % kCallSliceCount != report.slice_index; });
  for (LinkMeasurement& link : report.links) link.usable = link.usable && is_running_[link.neighbour - 1];
  state.slice_index = (state.slice_index + 1) % kCallSliceCount;
  state.ended_calls.clear();
  return report;
}

std::vector<RelayId> SyntheticMesh::list_relays(const std::string& region) const {
  std::vector<RelayId> relays;
  for (const LoadReport& report : reports_) {
    if (report.contact.region == region) relays.push_back(report.contact.id);
  }
  return relays;
}

void SyntheticMesh::add_trunk(RelayId from, RelayId to, Duration delay) {
  get_report(from).links.push_back({.neighbour = to, .usable = true, .delay = delay, .round_trip_time = 2 * delay});
}

}  // namespace wovenline

#include "runtime/control/region_json.h"

namespace wovenline {

ProbeList make_probe_list(const AdmissionService& service, Instant now) {
  struct Candidates {
    std::vector<ProbedRelay> ready_relays;
    std::vector<ProbedRelay> other_relays;
  };
  const RelayRegistry& registry = service.get_relay_registry();
  std::map<std::string, Candidates> candidates_by_region;
  // A node that has restarted without a quorum has no directory.
  RelayDirectory relays_by_id = *service.get_ledger().get_directory();
  for (const auto& [id, state] : registry.get_relays()) {
    if (!state.is_silent(now)) relays_by_id[id] = state.report.contact;
  }
  for (const auto& [id, contact] : relays_by_id) {
    if (is_placeholder(contact)) continue;
    const RelayState* state = registry.find_relay(id);
    const bool is_ready = state != nullptr && service.accepts_callers(now, *state);
    Candidates& candidates = candidates_by_region[contact.region];
    (is_ready ? candidates.ready_relays : candidates.other_relays).push_back({contact.addresses});
  }
  // Varies with each request, which spreads the probes over the relays.
  const uint64_t first_index = combine_hashes(0, now.time_since_epoch().count());
  ProbeList list;
  for (const auto& [name, candidates] : candidates_by_region) {
    // Placement gives further regions no callers either.
    if (list.regions.size() == kMaxProbedRegionCount) break;
    const auto& relays = candidates.ready_relays.empty() ? candidates.other_relays : candidates.ready_relays;
    ProbedRegion& region = list.regions.emplace_back(ProbedRegion{name});
    for (size_t offset = 0; offset < std::min(relays.size(), kRegionProbeRoundCount); ++offset)
      region.relays.push_back(relays[(first_index + offset) % relays.size()]);
  }
  return list;
}

nlohmann::json describe_regions(const ProbeList& list) {
  nlohmann::json names = nlohmann::json::array();
  for (const ProbedRegion& region : list.regions) names.push_back(region.name);
  return {{"regions", std::move(names)}, {"probe_list", encode_probe_list(list)}};
}

}  // namespace wovenline

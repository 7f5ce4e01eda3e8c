// Which trunks and region links have ever worked. A relay reports only those since its own start, and a mesh need not
// link all regions, so without this a cut that outlasts its relays' processes would look like no link at all.
#pragma once

#include <set>

#include "runtime/control/mesh_json.h"

namespace wovenline {

class TrunkHistory {
 public:
  // Throws if document is not a result of to_json.
  static TrunkHistory from_json(const nlohmann::json& document);
  nlohmann::json to_json() const;

  // Adds what the relays report. Returns true if anything was new.
  bool record_snapshot(const MeshSnapshot& snapshot);
  // Likewise for what another node has recorded.
  bool merge_history(const TrunkHistory& other);
  // Forgets the relays and regions that snapshot lacks, which must be of a current ledger. Returns true if there were
  // any.
  bool remove_absent_members(const MeshSnapshot& snapshot);
  // Extends linked_regions and former_neighbours of the reports by what earlier processes reported.
  void extend_snapshot(MeshSnapshot& snapshot) const;

 private:
  std::set<std::pair<RelayId, RelayId>> trunks_;
  std::set<std::pair<std::string, std::string>> region_links_;
};

}  // namespace wovenline

// What the ledger stores about the relays, beyond their contacts.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"

namespace wovenline {

struct FleetState {
  // Of the relays in the directory that have their ID from the ledger.
  std::map<RelayId, uint32_t> generations;
  uint32_t last_generation = 0;
  uint64_t expired_relay_count = 0;
  // Regions whose last relay has left the directory, the oldest first. They may have relays again.
  std::vector<std::string> former_regions;

  bool operator==(const FleetState&) const = default;
  // 0 for an ID that the ledger has not assigned.
  uint32_t get_generation(RelayId relay) const { return generations.contains(relay) ? generations.at(relay) : 0; }
};

void write_fleet_state(ByteWriter& writer, const FleetState& state);
FleetState read_fleet_state(ByteReader& reader);

}  // namespace wovenline

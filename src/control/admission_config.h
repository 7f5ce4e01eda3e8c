#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/units.h"
#include "wire/mesh_keys.h"

namespace wovenline {

// What the operator states about the link between two regions. It applies in both directions.
struct ConfiguredLink {
  std::array<std::string, 2> regions;
  // Used instead of the measured capacity when it is lower.
  std::optional<DataRate> capacity;
  // One way. Used while there is no measurement, as for a region that has callers but no relay.
  std::optional<Duration> delay;
};

// One direction of a link with capacity_mbit_s.
struct ConfiguredLinkUsage {
  std::string from;
  std::string to;
  DataRate capacity;
  // It has no room for the audio of one more caller at the default rate.
  bool is_full = false;
};

struct AdmissionConfig {
  MeshKeys keys;
  // Relays renew the grants of live calls, so this only bounds the use of a ticket that is not attached.
  Duration ticket_lifetime = 24h;
  // A call is released once the relays have reported it absent for this long. Phones ring for up to 60 s.
  Duration idle_timeout = 120s;
  // Bounds the ledger's memory, at about 350 bytes a call.
  size_t max_calls = 4'000'000;
  // The ended calls whose quality records are kept, at about 400 bytes each.
  size_t max_quality_records = 250'000;
  std::vector<ConfiguredLink> links;

  // A relay that nothing has reached for this long leaves the directory.
  Duration get_relay_expiry_timeout() const { return 10 * idle_timeout; }
};

}  // namespace wovenline

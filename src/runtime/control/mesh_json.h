// The operator's views of the mesh, from load reports. docs/control-api.md describes the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "control/admission_service.h"

namespace wovenline {

// A copy of what a view needs, so that the JSON is built without holding the service.
struct MeshSnapshot {
  struct Relay {
    RelayContact contact;
    // One of "ready", "starting", "draining", "down" and "unknown".
    std::string_view state = "down";
    uint32_t reserved_caller_count = 0;
    // nullopt if this node has never heard from the relay.
    std::optional<Duration> report_age;
    LoadReport report;
    std::set<RelayId> redialled_neighbours;
    bool is_duplicated = false;
    // See RelayRegistry::is_refused.
    bool is_refused = false;
    AdmissionService::RelayCapacity capacity;
  };

  std::map<RelayId, Relay> relays;
  size_t call_count = 0;
  TrafficPolicy policy;
  bool is_ledger_full = false;
  std::vector<ConfiguredLinkUsage> configured_links;
};

MeshSnapshot take_mesh_snapshot(const AdmissionService& service, Instant now);

// What the node that took a snapshot can vouch for.
struct ViewValidity {
  bool has_current_ledger = false;
  // False if a relay's silence may be due to this node, which is cut off or has just started.
  bool can_detect_failures = false;
};

inline nlohmann::json make_optional_value(bool is_known, nlohmann::json value) {
  return is_known ? std::move(value) : nlohmann::json();
}

// Individual trunks and routes are left out unless include_details is set: 320 relays have 15,000 trunks.
nlohmann::json describe_mesh(const MeshSnapshot& snapshot, ViewValidity validity, bool include_details);

// The relays with a current report that are not in excluded_relays.
size_t count_other_reporting_relays(const MeshSnapshot& snapshot, const std::set<RelayId>& excluded_relays);

// The call's placement, and the routes and trunks between the relays that carry it. pending_answer_count relays have
// yet to say whether they have one of its callers.
nlohmann::json describe_call_diagnostics(const MeshSnapshot& snapshot, const CallRecord& record,
                                         const CallActivity& activity, const nlohmann::json& callers, Instant now,
                                         size_t pending_answer_count = 0);

}  // namespace wovenline

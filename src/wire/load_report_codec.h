// The HTTP bodies that relays and control nodes exchange: versioned, and authenticated with a mesh key.
//
// A relay posts each report to kLoadReportPath on every control node, with at most one request outstanding per node,
// so that a new leader already knows the mesh. The leader answers 200 with a ControlUpdate; the others answer 204.
#pragma once

#include "wire/load_report.h"
#include "wire/relay_assignment.h"

namespace wovenline {

inline constexpr std::string_view kLoadReportPath = "/internal/v1/load-report";
// Up to 23 bytes for each of 100,000 callers that attach within one report interval, and the rest of the report.
inline constexpr size_t kMaxLoadReportSize = 4 << 20;

ByteVector seal_load_report(const LoadReport& report, const MeshKeys& keys);
// Returns nullopt for an unknown version or key ID, or for damaged or malformed bytes.
std::optional<LoadReport> open_load_report(Bytes sealed_report, const MeshKeys& keys);
// The sender of an authentic report of wire version 2, which is otherwise unreadable.
std::optional<RelayId> find_version_2_sender(Bytes sealed_report, const MeshKeys& keys);

ByteVector seal_control_update(const ControlUpdate& update, const MeshKeys& keys);
// Returns nullopt as open_load_report does.
std::optional<ControlUpdate> open_control_update(Bytes sealed_update, const MeshKeys& keys);

ByteVector seal_assignment_request(const AssignmentRequest& request, const MeshKeys& keys);
// Returns nullopt as open_load_report does.
std::optional<AssignmentRequest> open_assignment_request(Bytes sealed_request, const MeshKeys& keys);

}  // namespace wovenline

#pragma once

#include "control/call_history.h"

namespace wovenline {

// One line of JSON, without its newline; docs/call-records.md describes it. wall_time is the wall clock at now.
std::string format_call_record(const CallHistory& history, const RelayDirectory& relays, Instant now,
                               MeshTime wall_time);

std::string format_status_event(const ReportedStatusChange& reported, Instant now, MeshTime wall_time);

}  // namespace wovenline

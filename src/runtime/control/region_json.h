#pragma once

#include <nlohmann/json.hpp>

#include "control/admission_service.h"
#include "wire/region_probe.h"

namespace wovenline {

// Chooses among each region's relays that accept callers. If this node knows none, as when it is cut off, any relay
// serves, because the probes themselves show which ones run.
ProbeList make_probe_list(const AdmissionService& service, Instant now);

// The body of /v1/regions.
nlohmann::json describe_regions(const ProbeList& list);

}  // namespace wovenline

#pragma once

#include "client/region_meter.h"

namespace wovenline {

// Runs a RegionMeter on real sockets, and returns its results.
std::vector<RegionRoundTrip> run_region_meter(ProbeList list, const std::optional<IpAddress>& bind_ip);

}  // namespace wovenline

#pragma once

#include "common/ids.h"
#include "common/inline_vector.h"

namespace wovenline {

inline constexpr size_t kMaxRouteLength = 6;

// The relays that a packet crosses, from ingress to egress. It holds any route that a header can state, so that the
// receiver reports an invalid one as it arrived.
using Route = InlineVector<RelayId, kMaxRouteLength + 1>;

// Whether route has 1 to kMaxRouteLength relays, all distinct. A relay drops a packet with any other route.
bool is_valid_route(const Route& route);

// The relays that a caller is attached to: its primary, then its standbys.
using AttachmentList = InlineVector<RelayId, 3>;

}  // namespace wovenline

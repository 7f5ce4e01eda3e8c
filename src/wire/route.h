#pragma once

#include "common/ids.h"
#include "common/inline_vector.h"

namespace wovenline {

inline constexpr size_t kMaxRouteLength = 6;

// The distinct relays that a packet crosses, from ingress to egress.
using Route = InlineVector<RelayId, kMaxRouteLength>;

// The relays that a caller is attached to: its primary, then its standbys.
using AttachmentList = InlineVector<RelayId, 3>;

}  // namespace wovenline

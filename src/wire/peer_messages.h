// What one caller sends to the other in Stream::kReport, sealed end to end.
#pragma once

#include "wire/peer_report.h"

namespace wovenline {

// The index of an alternative is its type on the wire.
using PeerMessage = std::variant<PeerReport>;

}  // namespace wovenline

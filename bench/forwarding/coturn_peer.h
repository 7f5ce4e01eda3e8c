// Debian's coturn as a contender, with the little of TURN (RFC 8656) that sets up a channel.
#pragma once

#include <filesystem>

#include "plain_caller.h"

namespace wovenline {

// Allocations take ports from here up, below the kernel's ephemeral range.
inline constexpr uint16_t kFirstAllocationPort = 20000;

std::vector<std::string> make_coturn_arguments(const SocketAddress& listen_address, size_t worker_count,
                                               size_t port_count, const std::filesystem::path& directory);

// Two callers with different relays each get an allocation. Two with the same relay share one, so that each packet
// passes through coturn once.
void connect_through_coturn(PlainCallers& callers);

}  // namespace wovenline

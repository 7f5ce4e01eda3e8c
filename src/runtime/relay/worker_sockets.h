// The UDP sockets of a relay's workers.
#pragma once

#include <memory>
#include <vector>

#include "runtime/relay/relay_process_config.h"

namespace wovenline {

using UdpSockets = std::vector<std::unique_ptr<UdpSocket>>;

// Removes IPv6 if the kernel lacks it, so that one config file serves hosts with and without it, and tells the relay
// which families it can send on.
void select_ip_families(RelayProcessConfig& config);
// Returns each worker's sockets. Throws std::system_error if an address is in use.
std::vector<UdpSockets> open_worker_sockets(const RelayProcessConfig& config);

}  // namespace wovenline

// The roofline: a forwarding loop that pays for kernel messages and nothing else. It batches for 1 ms, and uses GSO
// and GRO on the trunk and GSO toward callers, like the relay. It has no authentication, acknowledgements or repair.
#pragma once

#include "plain_caller.h"

namespace wovenline {

// listen_address is on loopback, since the loop forwards to any address that a datagram names.
[[noreturn]] void run_bare_relay(const SocketAddress& listen_address);

void connect_through_bare_relays(PlainCallers& callers);

}  // namespace wovenline

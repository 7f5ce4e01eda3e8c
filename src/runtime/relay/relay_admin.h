// The pages of a relay's admin port.
#pragma once

#include "runtime/http/http_server.h"
#include "runtime/relay/relay_snapshot.h"

namespace wovenline {

void answer_admin_request(const HttpRequest& request, const RelaySnapshot& snapshot, Relay& relay,
                          const HttpResponder& respond);

}  // namespace wovenline

#pragma once

#include "runtime/http/http_server.h"
#include "runtime/http/server_proof.h"

namespace wovenline {

// For a mock of a control node: answers challenges for token, and passes other requests to handler.
template <typename Handler>
auto add_server_proof(const std::string& token, Handler handler) {
  return [token, handler](const HttpRequest& request, const HttpResponder& respond) {
    if (request.get_path() != kServerProofPath) return handler(request, respond);
    const std::string url = "http://" + std::string(get_header(request.headers, "Host"));
    respond({.body = create_server_proofs(request, {token}, {url})});
  };
}

}  // namespace wovenline

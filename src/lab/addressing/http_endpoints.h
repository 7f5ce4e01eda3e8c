// The URLs and the bearer tokens of the lab's HTTP interfaces.
#pragma once

#include <openssl/crypto.h>

#include "common/address.h"
#include "runtime/http/http_message.h"

namespace wovenline {

inline std::string format_http_url(const IpAddress& ip, uint16_t port) {
  return "http://" + SocketAddress{ip, port}.to_string();
}

inline HttpHeaders make_bearer_headers(const std::string& token) { return {{"Authorization", "Bearer " + token}}; }

inline bool has_bearer_token(const HttpRequest& request, const std::string& token) {
  const std::string expected = "Bearer " + token;
  const std::string_view actual = get_header(request.headers, "Authorization");
  return actual.size() == expected.size() && CRYPTO_memcmp(actual.data(), expected.data(), actual.size()) == 0;
}

}  // namespace wovenline

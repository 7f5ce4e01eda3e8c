#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "runtime/http/http_client.h"

namespace wovenline {

std::optional<HttpUrl> HttpUrl::parse_text(std::string_view text) {
  absl::string_view rest(text.data(), text.size());
  HttpUrl url{.uses_tls = absl::ConsumePrefix(&rest, "https://")};
  if (!url.uses_tls && !absl::ConsumePrefix(&rest, "http://")) return std::nullopt;
  if (!std::all_of(rest.begin(), rest.end(), absl::ascii_isgraph)) return std::nullopt;
  absl::string_view host = rest.substr(0, rest.find('/'));
  url.path = std::string(absl::StripSuffix(rest.substr(host.size()), "/"));

  uint32_t port = url.uses_tls ? 443 : 80;
  if (const size_t colon_index = host.rfind(':'); colon_index != absl::string_view::npos && host.back() != ']') {
    if (!absl::SimpleAtoi(host.substr(colon_index + 1), &port) || port == 0 || port > UINT16_MAX) return std::nullopt;
    host = host.substr(0, colon_index);
  }
  url.port = port;
  if (absl::ConsumePrefix(&host, "[")) {
    if (!absl::ConsumeSuffix(&host, "]") || !IpAddress::parse_text(std::string(host))) return std::nullopt;
  } else if (host.empty() || host.find_first_of(":@?#[]") != absl::string_view::npos) {
    return std::nullopt;
  }
  url.host = std::string(host);
  return url;
}

bool HttpUrl::is_loopback() const {
  const std::optional<IpAddress> ip = IpAddress::parse_text(host);
  return ip ? ip->is_loopback() : host == "localhost";
}

}  // namespace wovenline

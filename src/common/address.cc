#include "common/address.h"

#ifdef _WIN32
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#endif

#include <charconv>

namespace wovenline {

IpAddress IpAddress::from_ipv4(uint32_t value) {
  IpAddress address;
  address.bytes[10] = address.bytes[11] = 0xff;
  const uint32_t network_order = htonl(value);
  std::memcpy(&address.bytes[12], &network_order, sizeof network_order);
  return address;
}

std::optional<IpAddress> IpAddress::parse_text(std::string_view text) {
  const std::string terminated(text);
  if (in_addr ipv4{}; inet_pton(AF_INET, terminated.c_str(), &ipv4) == 1) return from_ipv4(ntohl(ipv4.s_addr));
  if (IpAddress ipv6; inet_pton(AF_INET6, terminated.c_str(), ipv6.bytes.data()) == 1) return ipv6;
  return std::nullopt;
}

bool IpAddress::is_unspecified() const { return is_ipv4() ? to_ipv4() == 0 : *this == IpAddress{}; }

bool IpAddress::is_loopback() const {
  return is_ipv4() ? bytes[12] == 127 : std::memcmp(bytes.data(), &in6addr_loopback, bytes.size()) == 0;
}

std::string IpAddress::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(is_ipv4() ? AF_INET : AF_INET6, &bytes[is_ipv4() ? 12 : 0], text.data(), text.size());
}

std::optional<SocketAddress> SocketAddress::parse_text(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return std::nullopt;
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return std::nullopt;
  }
  const std::optional<IpAddress> ip = IpAddress::parse_text(host);
  uint16_t port = 0;
  const char* text_end = text.data() + text.size();
  const auto [port_end, error] = std::from_chars(text.data() + colon_index + 1, text_end, port);
  if (!ip || error != std::errc{} || port_end != text_end) return std::nullopt;
  return SocketAddress{*ip, port};
}

std::string SocketAddress::to_string() const {
  return (ip.is_ipv4() ? ip.to_string() : "[" + ip.to_string() + "]") + ":" + std::to_string(port);
}

}  // namespace wovenline

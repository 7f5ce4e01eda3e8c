// IPv4 and IPv6 addresses as plain values.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "common/random.h"

namespace wovenline {

// An IPv4 address is stored in its IPv4-mapped IPv6 form. The default value is the unspecified address "::".
struct IpAddress {
  std::array<uint8_t, 16> bytes{};

  // value is in host order: 0x7f000001 is 127.0.0.1.
  static IpAddress from_ipv4(uint32_t value);
  static std::optional<IpAddress> parse_text(std::string_view text);

  bool is_ipv4() const {
    constexpr std::array<uint8_t, 12> kPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
    return std::memcmp(bytes.data(), kPrefix.data(), kPrefix.size()) == 0;
  }
  uint32_t to_ipv4() const { return uint32_t{bytes[12]} << 24 | bytes[13] << 16 | bytes[14] << 8 | bytes[15]; }
  bool is_unspecified() const;
  bool is_loopback() const;
  std::string to_string() const;
  // The size of the IP and UDP headers in front of a datagram of this family.
  size_t get_header_size() const { return is_ipv4() ? 28 : 48; }

  bool operator==(const IpAddress&) const = default;
  auto operator<=>(const IpAddress&) const = default;
};

struct SocketAddress {
  IpAddress ip;
  uint16_t port = 0;

  // Accepts "192.0.2.1:7000" and "[2001:db8::1]:7000".
  static std::optional<SocketAddress> parse_text(std::string_view text);
  std::string to_string() const;

  bool operator==(const SocketAddress&) const = default;
  auto operator<=>(const SocketAddress&) const = default;
};

}  // namespace wovenline

template <>
struct std::hash<wovenline::SocketAddress> {
  size_t operator()(const wovenline::SocketAddress& address) const {
    std::array<uint64_t, 2> words{};
    std::memcpy(words.data(), address.ip.bytes.data(), sizeof words);
    return wovenline::combine_hashes(words[0] + address.port, words[1]);
  }
};

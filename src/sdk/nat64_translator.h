// Reaches IPv4 relays from a network that has only IPv6 and a NAT64 gateway. Tickets hold addresses, not names, so the
// network's DNS64 never gets to translate them.
#pragma once

#include <future>
#include <map>
#include <vector>

#include "common/address.h"
#include "common/units.h"

namespace wovenline {

struct Nat64Prefix {
  // By default the well-known 64:ff9b::/96.
  IpAddress address{{0, 0x64, 0xff, 0x9b}};
  size_t byte_count = 12;

  // By RFC 6052.
  IpAddress embed_ipv4(const IpAddress& ipv4) const;
};

// By RFC 7050, from the AAAA records of ipv4only.arpa.
std::optional<Nat64Prefix> find_nat64_prefix(const std::vector<IpAddress>& records);

// Never blocks. One thread at a time uses an instance.
class Nat64Translator {
 public:
  // can_send_ipv4 is false for a socket that is bound to an IPv6 address.
  explicit Nat64Translator(bool can_send_ipv4) : can_send_ipv4_(can_send_ipv4) {}

  // The address to send to: relay itself, unless that is IPv4 and the host has a route only to its IPv6 form.
  SocketAddress translate_destination(Instant now, const SocketAddress& relay);
  // The inverse, for the source of a datagram.
  SocketAddress translate_source(const SocketAddress& source) const;

 private:
  struct Destination {
    Instant check_time = kDistantPast;
    IpAddress ip;
  };

  IpAddress select_destination(Instant now, const SocketAddress& relay);
  void refresh_prefix(Instant now);

  bool can_send_ipv4_;
  // By the relay's IPv4 address.
  std::map<IpAddress, Destination> destinations_;
  Nat64Prefix prefix_;
  std::future<std::optional<Nat64Prefix>> lookup_;
  Instant lookup_time_ = kDistantPast;
};

}  // namespace wovenline

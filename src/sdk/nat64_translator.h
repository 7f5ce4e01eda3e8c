// Reaches IPv4 relays from a network that has only IPv6 and a NAT64 gateway. Tickets hold addresses, not names, so the
// network's DNS64 never gets to translate them.
#pragma once

#include <future>
#include <map>
#include <vector>

#include "common/address.h"
#include "common/units.h"
#include "net/socket_source.h"

namespace wovenline {

struct Nat64Prefix {
  // By default the well-known 64:ff9b::/96.
  IpAddress address{{0, 0x64, 0xff, 0x9b}};
  size_t byte_count = 12;
  // By DNS64.
  bool is_discovered = false;

  // By RFC 6052.
  IpAddress embed_ipv4(const IpAddress& ipv4) const;
};

// By RFC 7050, from the AAAA records of ipv4only.arpa.
std::optional<Nat64Prefix> find_nat64_prefix(const std::vector<IpAddress>& records);

// Never blocks. One thread at a time uses an instance.
class Nat64Translator {
 public:
  // The arguments are those of the call's sockets. socket_source outlives the translator.
  Nat64Translator(const std::optional<IpAddress>& bind_ip, SocketSource& socket_source)
      : bind_ip_(bind_ip), socket_source_(&socket_source) {}

  // The address to send to: relay itself, unless that is IPv4 and the host has a route only to its IPv6 form.
  SocketAddress translate_destination(Instant now, const SocketAddress& relay);
  // The inverse, for the source of a datagram.
  SocketAddress translate_source(const SocketAddress& source) const;

 private:
  struct Destination {
    Instant check_time = kDistantPast;
    IpAddress ip;
    // The host's address toward the IPv6 form, if that has a route. It changes with the network.
    std::optional<IpAddress> ipv6_source;
  };

  std::optional<IpAddress> find_source_ip(const SocketAddress& destination) const;
  void check_destination(Instant now, const SocketAddress& relay, Destination& destination);
  void start_lookup(Instant now);
  void collect_lookups();

  std::optional<IpAddress> bind_ip_;
  SocketSource* socket_source_;
  // By the relay's IPv4 address.
  std::map<IpAddress, Destination> destinations_;
  Nat64Prefix prefix_;
  // Whether a lookup has found a prefix since the host got last_source_. An answer without one is then ignored.
  bool has_dns64_ = false;
  std::optional<IpAddress> last_source_;
  // The oldest first. Each gives nullopt if no name server has answered.
  std::vector<std::future<std::optional<Nat64Prefix>>> lookups_;
  Instant lookup_time_ = kDistantPast;
  Duration lookup_interval_{};
};

}  // namespace wovenline

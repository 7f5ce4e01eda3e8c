#include "sdk/nat64_translator.h"

#include <netdb.h>

#include <algorithm>
#include <span>

#include "net/socket_calls.h"
#include "sdk/background_thread.h"

namespace wovenline {
namespace {

// A device that changes its network is followed well within the second that a failover may take.
constexpr Duration kRouteCheckInterval = 250ms;
// The next network may have another prefix.
constexpr Duration kLookupInterval = 2s;
// Ten times the relays of a ticket.
constexpr size_t kMaxDestinationCount = 64;
// RFC 6052 keeps this byte zero.
constexpr size_t kReservedByteIndex = 8;

// Connecting a UDP socket sends nothing.
bool has_route(const SocketAddress& destination) {
  const int family = get_family(destination.ip);
  const KernelAddress address = to_kernel_address(destination, family);
  return connect(open_socket(family, SOCK_DGRAM).get(), &address.generic, address.get_size()) == 0;
}

std::optional<Nat64Prefix> look_up_prefix() {
  const addrinfo hints{.ai_family = AF_INET6, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (getaddrinfo("ipv4only.arpa", nullptr, &hints, &results) != 0) return std::nullopt;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(results, freeaddrinfo);
  std::vector<IpAddress> records;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next)
    records.push_back(from_kernel_address({.ipv6 = *reinterpret_cast<const sockaddr_in6*>(result->ai_addr)}).ip);
  return find_nat64_prefix(records);
}

}  // namespace

IpAddress Nat64Prefix::embed_ipv4(const IpAddress& ipv4) const {
  IpAddress result;
  std::copy_n(address.bytes.begin(), byte_count, result.bytes.begin());
  size_t index = byte_count;
  for (const uint8_t byte : std::span(ipv4.bytes).last<4>()) {
    if (index == kReservedByteIndex) ++index;
    result.bytes[index++] = byte;
  }
  return result;
}

std::optional<Nat64Prefix> find_nat64_prefix(const std::vector<IpAddress>& records) {
  for (const IpAddress& record : records) {
    for (const size_t byte_count : {12, 8, 7, 6, 5, 4}) {
      // The name's A records are 192.0.0.170 and 192.0.0.171.
      for (const uint32_t ipv4 : {0xc00000aa, 0xc00000ab}) {
        const Nat64Prefix prefix{record, byte_count};
        if (!record.is_ipv4() && prefix.embed_ipv4(IpAddress::from_ipv4(ipv4)) == record) return prefix;
      }
    }
  }
  return std::nullopt;
}

SocketAddress Nat64Translator::translate_destination(Instant now, const SocketAddress& relay) {
  if (!relay.ip.is_ipv4() || relay.ip.is_loopback()) return relay;
  if (destinations_.size() > kMaxDestinationCount) destinations_.clear();
  Destination& destination = destinations_[relay.ip];
  if (now - destination.check_time >= kRouteCheckInterval) destination = {now, select_destination(now, relay)};
  return {destination.ip, relay.port};
}

SocketAddress Nat64Translator::translate_source(const SocketAddress& source) const {
  for (const auto& [relay_ip, destination] : destinations_) {
    if (destination.ip == source.ip) return {relay_ip, source.port};
  }
  return source;
}

IpAddress Nat64Translator::select_destination(Instant now, const SocketAddress& relay) {
  if (can_send_ipv4_ && has_route(relay)) return relay.ip;
  refresh_prefix(now);
  const IpAddress translated = prefix_.embed_ipv4(relay.ip);
  return has_route({translated, relay.port}) ? translated : relay.ip;
}

void Nat64Translator::refresh_prefix(Instant now) {
  if (lookup_.valid() && lookup_.wait_for(0s) == std::future_status::ready) prefix_ = lookup_.get().value_or(prefix_);
  if (lookup_.valid() || now - lookup_time_ < kLookupInterval) return;
  lookup_time_ = now;
  std::packaged_task task(look_up_prefix);
  lookup_ = task.get_future();
  // A lookup cannot be cancelled, and closing a call must not wait for it.
  start_background_thread(std::move(task)).detach();
}

}  // namespace wovenline

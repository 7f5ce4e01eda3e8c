#include "sdk/nat64_translator.h"

#include <algorithm>
#include <span>

#include "common/scope_exit.h"
#include "net/platform/thread.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

// A device that changes its network is followed well within the second that a failover may take.
constexpr Duration kRouteCheckInterval = 250ms;
// The next network may have another prefix. After a change of network, the interval starts at the first value and
// doubles, so that a lost query costs little.
constexpr Duration kMinLookupInterval = 200ms;
constexpr Duration kMaxLookupInterval = 2s;
// The result of an older lookup is ignored.
constexpr size_t kMaxLookupCount = 4;
// Ten times the relays of a ticket.
constexpr size_t kMaxDestinationCount = 64;
// RFC 6052 keeps this byte zero.
constexpr size_t kReservedByteIndex = 8;

std::optional<Nat64Prefix> look_up_prefix() {
  const addrinfo hints{.ai_family = AF_INET6, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  const int error = getaddrinfo("ipv4only.arpa", nullptr, &hints, &results);
  if (error == EAI_NONAME || error == EAI_NODATA) return Nat64Prefix{};
  if (error != 0) return std::nullopt;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(results, freeaddrinfo);
  std::vector<IpAddress> records;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next)
    records.push_back(from_kernel_address({.ipv6 = *reinterpret_cast<const sockaddr_in6*>(result->ai_addr)}).ip);
  return find_nat64_prefix(records).value_or(Nat64Prefix{});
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
        const Nat64Prefix prefix{record, byte_count, /*is_discovered=*/true};
        if (!record.is_ipv4() && prefix.embed_ipv4(IpAddress::from_ipv4(ipv4)) == record) return prefix;
      }
    }
  }
  return std::nullopt;
}

SocketAddress Nat64Translator::translate_destination(Instant now, const SocketAddress& relay) {
  if (!relay.ip.is_ipv4() || relay.ip.is_loopback() || (bind_ip_ && bind_ip_->is_ipv4())) return relay;
  if (destinations_.size() > kMaxDestinationCount) destinations_.clear();
  collect_lookups();
  Destination& destination = destinations_.try_emplace(relay.ip, Destination{.ip = relay.ip}).first->second;
  if (now - destination.check_time >= kRouteCheckInterval) {
    destination.check_time = now;
    try {
      check_destination(now, relay, destination);
    } catch (const std::system_error&) {
      // A lack of descriptors or threads says nothing about the network, so the destination stays until the next check.
    }
  }
  return {destination.ip, relay.port};
}

SocketAddress Nat64Translator::translate_source(const SocketAddress& source) const {
  for (const auto& [relay_ip, destination] : destinations_) {
    if (destination.ip == source.ip) return {relay_ip, source.port};
  }
  return source;
}

// Returns nullopt without a route. Connecting a UDP socket sends nothing. Throws std::system_error if the process is
// out of file descriptors or memory, or the host has lost bind_ip_.
std::optional<IpAddress> Nat64Translator::find_source_ip(const SocketAddress& destination) const {
  const int family = get_family(destination.ip);
  const bool is_bound = bind_ip_ && !bind_ip_->is_unspecified();
  if (is_bound && family != get_family(*bind_ip_)) return std::nullopt;
  FileDescriptor probe = socket_source_->take_socket(family, SOCK_DGRAM);
  if (!probe.is_open() && socket_source_->is_configuring() && has_socket_error(kErrorFamilyUnsupported))
    return std::nullopt;
  check_system_call(probe.get(), "cannot open a socket to look up a route");
  const ScopeExit release_probe([&] { socket_source_->release_socket(std::move(probe)); });
  if (is_bound && !socket_source_->bind_to_ip(probe.get(), *bind_ip_))
    throw std::system_error(get_system_error(), "cannot bind a socket to look up a route");
  const KernelAddress address = to_kernel_address(destination, family);
  if (connect(probe.get(), &address.generic, address.get_size()) != 0) return std::nullopt;
  return get_bound_address(probe.get()).ip;
}

void Nat64Translator::check_destination(Instant now, const SocketAddress& relay, Destination& destination) {
  if (find_source_ip(relay)) {
    destination = {now, relay.ip};
    return;
  }
  const IpAddress translated = prefix_.embed_ipv4(relay.ip);
  const std::optional<IpAddress> source = find_source_ip({translated, relay.port});
  if (source != destination.ipv6_source) lookup_interval_ = {};
  if (source && source != std::exchange(last_source_, source)) has_dns64_ = false;
  destination = {now, source ? translated : relay.ip, source};
  if (now - lookup_time_ >= lookup_interval_) start_lookup(now);
}

void Nat64Translator::start_lookup(Instant now) {
  lookup_time_ = now;
  lookup_interval_ = std::clamp(2 * lookup_interval_, kMinLookupInterval, kMaxLookupInterval);
  std::packaged_task task(look_up_prefix);
  auto result = task.get_future();
  // A lookup cannot be cancelled, and closing a call must not wait for it.
  start_background_thread(std::move(task)).detach();
  if (lookups_.size() == kMaxLookupCount) lookups_.erase(lookups_.begin());
  lookups_.push_back(std::move(result));
}

void Nat64Translator::collect_lookups() {
  for (auto lookup = lookups_.begin(); lookup != lookups_.end();) {
    if (lookup->wait_for(0s) != std::future_status::ready) {
      ++lookup;
    } else if (const std::optional<Nat64Prefix> prefix = lookup->get()) {
      if (prefix->is_discovered || !has_dns64_) prefix_ = *prefix;
      has_dns64_ |= prefix->is_discovered;
      for (auto& [relay_ip, destination] : destinations_) destination.check_time = kDistantPast;
      lookup = lookups_.erase(lookups_.begin(), lookup + 1);
    } else {
      lookup = lookups_.erase(lookup);
    }
  }
}

}  // namespace wovenline

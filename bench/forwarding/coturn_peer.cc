#include "coturn_peer.h"

#include <arpa/inet.h>

namespace wovenline {
namespace {

constexpr uint32_t kMagicCookie = 0x2112a442;
constexpr size_t kTransactionIdSize = 12;
constexpr uint16_t kBindingMethod = 0x001;
constexpr uint16_t kAllocateMethod = 0x003;
constexpr uint16_t kChannelBindMethod = 0x009;
constexpr uint16_t kSuccessClass = 0x100;
constexpr uint16_t kChannelNumberAttribute = 0x0c;
constexpr uint16_t kPeerAddressAttribute = 0x12;
constexpr uint16_t kRelayedAddressAttribute = 0x16;
constexpr uint16_t kRequestedTransportAttribute = 0x19;
constexpr uint16_t kMappedAddressAttribute = 0x20;
constexpr uint16_t kIpv4Family = 1;

constexpr uint32_t join_halves(uint16_t high, uint16_t low) { return uint32_t{high} << 16 | low; }

// Every attribute used here is a whole number of 32-bit words.
ByteVector build_stun_request(uint16_t method, size_t caller_index, const std::vector<uint32_t>& attribute_words) {
  std::vector<uint32_t> words{join_halves(method, 4 * attribute_words.size()), kMagicCookie, method, 0,
                              static_cast<uint32_t>(caller_index)};
  for (const uint32_t word : attribute_words) words.push_back(word);
  ByteVector request(4 * words.size());
  ByteWriter writer(request);
  for (const uint32_t word : words) writer.write<uint32_t>(htonl(word));
  return request;
}

bool is_success(Bytes reply, uint16_t method) {
  return ntohs(ByteReader(reply).read<uint16_t>()) == (method | kSuccessClass);
}

std::optional<SocketAddress> find_address_attribute(Bytes reply, uint16_t attribute) {
  ByteReader reader(reply);
  reader.read_bytes(8 + kTransactionIdSize);
  while (reader.get_remaining_size() > 0) {
    const uint16_t type = ntohs(reader.read<uint16_t>());
    ByteReader value(reader.read_bytes((ntohs(reader.read<uint16_t>()) + 3) / 4 * 4));
    if (type != attribute || ntohs(value.read<uint16_t>()) != kIpv4Family) continue;
    const uint16_t port = ntohs(value.read<uint16_t>()) ^ kMagicCookie >> 16;
    return SocketAddress{IpAddress::from_ipv4(ntohl(value.read<uint32_t>()) ^ kMagicCookie), port};
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> make_coturn_arguments(const SocketAddress& listen_address, size_t worker_count,
                                               size_t port_count, const std::filesystem::path& directory) {
  const std::string ip = listen_address.ip.to_string();
  return {"turnserver",
          "-n",
          "--no-auth",
          "--no-cli",
          "--no-tcp",
          "--no-tls",
          "--no-dtls",
          "--no-rfc5780",
          "--no-tcp-relay",
          "--allow-loopback-peers",
          "--log-file=stdout",
          "--listening-ip=" + ip,
          "--relay-ip=" + ip,
          "--listening-port=" + std::to_string(listen_address.port),
          "--min-port=" + std::to_string(kFirstAllocationPort),
          "--max-port=" + std::to_string(kFirstAllocationPort + port_count - 1),
          "--relay-threads=" + std::to_string(worker_count),
          "--pidfile=" + (directory / (ip + ".pid")).string(),
          "--userdb=" + (directory / (ip + ".sqlite")).string()};
}

void connect_through_coturn(PlainCallers& callers) {
  std::vector<bool> has_allocation;
  for (size_t index = 0; index < callers.size(); ++index) {
    has_allocation.push_back(index % 2 == 0 || callers[index].relay_address != callers[index ^ 1].relay_address);
  }
  // Where the other participant's packets must go to reach each caller.
  std::vector<SocketAddress> public_addresses(callers.size());
  exchange_requests(
      callers,
      [&](size_t index) {
        if (!has_allocation[index]) return build_stun_request(kBindingMethod, index, {});
        return build_stun_request(kAllocateMethod, index,
                                  {join_halves(kRequestedTransportAttribute, 4), IPPROTO_UDP << 24});
      },
      [&](size_t index, Bytes reply) {
        const auto address =
            find_address_attribute(reply, has_allocation[index] ? kRelayedAddressAttribute : kMappedAddressAttribute);
        if (address)
          public_addresses[index] = {has_allocation[index] ? callers[index].relay_address.ip : address->ip,
                                     address->port};
        return address.has_value();
      });
  exchange_requests(
      callers,
      [&](size_t index) {
        const SocketAddress& peer = public_addresses[index ^ 1];
        if (!has_allocation[index]) return ByteVector{};
        return build_stun_request(
            kChannelBindMethod, index,
            {join_halves(kChannelNumberAttribute, 4), join_halves(kPlainChannelNumber, 0),
             join_halves(kPeerAddressAttribute, 8), join_halves(kIpv4Family, peer.port ^ kMagicCookie >> 16),
             peer.ip.to_ipv4() ^ kMagicCookie});
      },
      [](size_t /*index*/, Bytes reply) { return is_success(reply, kChannelBindMethod); });

  for (size_t index = 0; index < callers.size(); ++index) {
    if (!has_allocation[index]) {
      callers[index].relay_address = public_addresses[index ^ 1];
      continue;
    }
    callers[index].write_prefix = write_channel_header;
  }
}

}  // namespace wovenline

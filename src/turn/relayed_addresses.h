// The relayed addresses of one call. They are names and not sockets: no relay listens on them or sends to them.
#pragma once

#include "wire/turn_credential.h"

namespace wovenline {

// For each participant and relay. A browser allocates once per interface, URL and unbundled track.
inline constexpr size_t kMaxAllocationsPerSession = 64;

// Clients give their candidates a priority in this order, the lowest first.
enum class CandidateRank : uint8_t { kStandbyTls, kPrimaryTls, kStandbyTcp, kPrimaryTcp, kOther, kFailover };

class RelayedAddresses {
 public:
  // The ports of a call: for allocations over UDP, for those over TCP or TLS, and twice as many for failover.
  static constexpr uint16_t kPortCount = 1024;

  explicit RelayedAddresses(CallId call_id) : hash_(mix_bits(call_id)) {}

  // In 198.18.0.0/15 (RFC 2544) or 2001:2::/48 (RFC 5180), which are not routed on the internet.
  IpAddress get_ip(ParticipantIndex participant, bool is_ipv4) const {
    const auto host = static_cast<uint32_t>((hash_ & 0x1ff00) + (hash_ >> 17) % 127 * 2 + 1 + participant);
    IpAddress ip = IpAddress::from_ipv4(198U << 24 | 18U << 16 | host);
    if (!is_ipv4) std::ranges::copy(std::array<uint8_t, 4>{0x20, 0x01, 0, 2}, ip.bytes.begin());
    return ip;
  }

  // The stream allocations with an index from this on are those over TLS, unless either half is full.
  static constexpr size_t kFirstTlsIndex = kMaxAllocationsPerSession / 2;

  // It is even, which satisfies EVEN-PORT. relay_index is the relay's index in TurnTerms::relays.
  uint16_t get_allocation_port(bool is_stream, size_t relay_index, size_t allocation_index) const {
    const size_t index = relay_index * kMaxAllocationsPerSession + allocation_index;
    return get_first_port() + (is_stream ? kRangeSize : 0) + 2 * index;
  }
  // No allocation has it.
  uint16_t get_failover_port(uint64_t random) const {
    return get_first_port() + 2 * (kRangeSize + random % kRangeSize);
  }

  bool is_address_of(ParticipantIndex participant, const SocketAddress& address) const {
    return address.port / kPortCount == get_first_port() / kPortCount &&
           address.ip == get_ip(participant, address.ip.is_ipv4());
  }
  CandidateRank get_rank(ParticipantIndex participant, const SocketAddress& address) const {
    // An SDK participant has any address, and a failover keeps its IP address.
    if (address.port / kPortCount != get_first_port() / kPortCount) return CandidateRank::kOther;
    const size_t range_index = address.port % kPortCount / kRangeSize;
    if (range_index > 1) return CandidateRank::kFailover;
    if (range_index == 0 || !is_address_of(participant, address)) return CandidateRank::kOther;
    const size_t index = address.port % kRangeSize / 2;
    const bool is_standby = index >= kMaxAllocationsPerSession;
    if (index % kMaxAllocationsPerSession >= kFirstTlsIndex)
      return is_standby ? CandidateRank::kStandbyTls : CandidateRank::kPrimaryTls;
    return is_standby ? CandidateRank::kStandbyTcp : CandidateRank::kPrimaryTcp;
  }

 private:
  static constexpr uint16_t kRangeSize = 2 * kMaxTurnRelayCount * kMaxAllocationsPerSession;
  static_assert(4 * kRangeSize == kPortCount);

  // From 16,384, above all ports that browsers block.
  uint16_t get_first_port() const { return kPortCount * (16 + (hash_ >> 32) % 48); }

  uint64_t hash_;
};

}  // namespace wovenline

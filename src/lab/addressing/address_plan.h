// The loopback addresses of a lab cluster. Every node listens on one address and advertises another, which belongs to
// the link emulator. A cluster owns the block 127.B.0.0/16, so clusters with different blocks share a machine.
#pragma once

#include <optional>

#include "common/address.h"

namespace wovenline {

// Block 0 holds 127.0.0.1, and the blocks above kLastAddressBlock hold the load generator's callers.
inline constexpr uint8_t kFirstAddressBlock = 1;
inline constexpr uint8_t kLastAddressBlock = 63;

// All ports are below the kernel's ephemeral range and differ from the defaults of an installed mesh and of etcd.
inline constexpr uint16_t kLabRelayPort = 15700;
inline constexpr uint16_t kLabMetricsPort = 15701;
inline constexpr uint16_t kLabControlApiPort = 15702;
inline constexpr uint16_t kLabControlPeerPort = 15703;
inline constexpr uint16_t kLabEtcdPeerPort = 15705;
inline constexpr uint16_t kLabEmulatorPort = 15706;
inline constexpr uint16_t kLabLauncherPort = 15707;

// Nodes are numbered relays first, in scenario order, then control nodes.
class AddressPlan {
 public:
  // The size of each range of addresses: the limit on nodes and on regions.
  static constexpr uint32_t kRangeSize = 4096;
  // The number of addresses at which relays see callers. They are reused with other ports.
  static constexpr uint32_t kTranslatedAddressCount = 32'000;

  explicit AddressPlan(uint8_t block) : block_(block) {}

  uint8_t get_block() const { return block_; }
  // Where the launcher and the emulator take requests, and the address of the load generator's backend.
  IpAddress get_service_ip() const { return make_ip(1); }
  // Of the emulator's abstract Unix socket for multiplexed callers.
  std::string get_caller_stream_name() const { return "wovenline-callers-" + std::to_string(block_); }
  IpAddress get_listen_ip(size_t node_index) const { return make_ip(kListenOffset + node_index); }
  IpAddress get_advertised_ip(size_t node_index) const { return make_ip(kAdvertisedOffset + node_index); }
  // Any socket bound to this address is a caller of the region. All of them share one access link.
  IpAddress get_region_caller_ip(size_t region_index, uint8_t network_index = 0) const {
    return make_ip(kRegionOffset + network_index * kRangeSize + region_index);
  }
  IpAddress get_translated_ip(uint64_t counter) const {
    return make_ip(kTranslatedOffset + counter % kTranslatedAddressCount);
  }

  std::optional<size_t> find_node_by_listen_ip(const IpAddress& ip) const { return find_index(ip, kListenOffset); }
  std::optional<size_t> find_node_by_advertised_ip(const IpAddress& ip) const {
    return find_index(ip, kAdvertisedOffset);
  }
  std::optional<size_t> find_region_by_caller_ip(const IpAddress& ip, uint8_t network_index = 0) const {
    return find_index(ip, kRegionOffset + network_index * kRangeSize);
  }

 private:
  static constexpr uint32_t kListenOffset = 1 * kRangeSize;
  static constexpr uint32_t kAdvertisedOffset = 2 * kRangeSize;
  static constexpr uint32_t kRegionOffset = 3 * kRangeSize;
  static constexpr uint32_t kTranslatedOffset = 8 * kRangeSize;

  uint32_t get_base() const { return 127U << 24 | uint32_t{block_} << 16; }
  IpAddress make_ip(size_t offset) const { return IpAddress::from_ipv4(get_base() + offset); }
  std::optional<size_t> find_index(const IpAddress& ip, uint32_t range_offset) const {
    const uint32_t index = ip.to_ipv4() - get_base() - range_offset;
    return ip.is_ipv4() && index < kRangeSize ? std::optional<size_t>(index) : std::nullopt;
  }

  uint8_t block_;
};

// A caller of the call plan binds to an address that encodes its index, with any port. Clusters share these addresses:
// the destination of a datagram selects the cluster.
inline constexpr uint32_t kFirstPlannedCallerIp = 127U << 24 | (kLastAddressBlock + 1U) << 16;
// The size of the range of each of their networks.
inline constexpr uint32_t kMaxPlannedCallerCount = 6'000'000;

inline IpAddress get_planned_caller_ip(size_t caller_index, uint8_t network_index = 0) {
  return IpAddress::from_ipv4(kFirstPlannedCallerIp + network_index * kMaxPlannedCallerCount + caller_index);
}

inline std::optional<size_t> find_planned_caller(const IpAddress& ip, uint8_t network_index = 0) {
  const uint32_t index = ip.to_ipv4() - get_planned_caller_ip(0, network_index).to_ipv4();
  return ip.is_ipv4() && index < kMaxPlannedCallerCount ? std::optional<size_t>(index) : std::nullopt;
}

}  // namespace wovenline

// How a caller that has no ticket yet measures its round trip to each region.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/bytes.h"
#include "common/inline_vector.h"
#include "wire/message_fields.h"

namespace wovenline {

// Each region gets this many probes, at different relays if it has them.
inline constexpr size_t kRegionProbeRoundCount = 3;
inline constexpr size_t kMaxProbedRegionCount = 256;

struct ProbedRelay {
  InlineVector<SocketAddress, 2> addresses;

  bool operator==(const ProbedRelay&) const = default;
  auto tie_fields() { return std::tuple(field<1>(addresses)); }
};

struct ProbedRegion {
  std::string name;
  InlineVector<ProbedRelay, kRegionProbeRoundCount> relays;

  bool operator==(const ProbedRegion&) const = default;
  bool is_well_formed() const;
  auto tie_fields() { return std::tuple(field<1>(name), field<2>(relays)); }
};

struct ProbeList {
  std::vector<ProbedRegion> regions;

  bool operator==(const ProbeList&) const = default;
  bool is_well_formed() const { return regions.size() <= kMaxProbedRegionCount; }
  auto tie_fields() { return std::tuple(field<1>(regions)); }
};

std::string encode_probe_list(const ProbeList& list);
// Throws InputError.
ProbeList decode_probe_list(std::string_view text);

// token is unpredictable, so that only a host on the path can forge the reply.
ByteVector make_region_probe(uint64_t token);
// Returns nullopt unless datagram is a probe. The reply is shorter than the probe.
std::optional<ByteVector> make_region_probe_reply(Bytes datagram);
// Returns the token, or nullopt unless datagram is a reply.
std::optional<uint64_t> parse_region_probe_reply(Bytes datagram);

}  // namespace wovenline

#pragma once

#include <vector>

#include "wire/relay_contact.h"

namespace wovenline {

// An immutable view of the link-state database. Workers share it between threads.
class Topology {
 public:
  const RelayContact* find_contact(RelayId relay) const;

  // Up to count live relays that are not draining, for a caller in region to attach to: some of that region, then some
  // of the nearest other regions. hash spreads callers evenly over the choices.
  std::vector<RelayContact> list_attachment_candidates(const std::string& region, uint64_t hash, size_t count) const;

  // The count live relays with the highest rendezvous hash for key.
  std::vector<RelayId> list_rendezvous_relays(uint64_t key, size_t count) const;
};

}  // namespace wovenline

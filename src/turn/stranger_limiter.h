// Bounds the work for, and the replies to, requests that belong to no allocation. Its size is fixed.
#pragma once

#include "common/address.h"
#include "common/token_bucket.h"

namespace wovenline {

class StrangerLimiter {
 public:
  // A browser sends two requests for each allocation, and many browsers can share an address.
  static constexpr double kMaxSourceRate = 100;
  // About a twentieth of a core.
  static constexpr double kMaxTotalRate = 4000;

  explicit StrangerLimiter(uint64_t seed) : seed_(seed) {}

  bool admit_request(Instant now, const IpAddress& ip) {
    // One IPv6 host can use all addresses of a /64.
    const uint64_t hash = combine_hashes(seed_, hash_bytes(Bytes(ip.bytes).first(ip.is_ipv4() ? 16 : 8)));
    return source_buckets_[hash % source_buckets_.size()].take_tokens(now, 1, kMaxSourceRate) &&
           total_bucket_.take_tokens(now, 1, kMaxTotalRate);
  }

 private:
  uint64_t seed_;
  std::array<TokenBucket, 1024> source_buckets_;
  TokenBucket total_bucket_;
};

}  // namespace wovenline

// Bounds the handshakes that one recorded hello, or one credential, can cause. It ignores source addresses, which can
// be forged and which the callers behind one NAT share.
#pragma once

#include "common/random.h"
#include "relay/expiring_table.h"
#include "wire/handshake.h"

namespace wovenline {

class HelloLimiter {
 public:
  // An initiator sends the same bytes to each of a relay's addresses, over UDP and TLS.
  static constexpr int kMaxAnswersPerHello = 4;
  // Twice the rate at which an initiator repeats its hello, each time with a new timestamp.
  static constexpr int kMaxHellosPerSecond = 25;

  // Needs no cryptography, so it comes before authentication.
  bool is_over_limit(Instant now, const Hello& hello) {
    answer_counts_.remove_expired(now);
    credential_counts_.remove_expired(now);
    if (const int* count = answer_counts_.find_entry(hash_bytes(hello.datagram))) return *count >= kMaxAnswersPerHello;
    const int* count = credential_counts_.find_entry(hash_bytes(hello.credential));
    return count != nullptr && *count >= kMaxHellosPerSecond;
  }

  // hello is authentic. Neither a forgery nor a replay counts against a credential, so neither locks out its holder.
  void record_answer(Instant now, const Hello& hello) {
    if (increment_count(answer_counts_, now, hello.datagram) == 1) {
      increment_count(credential_counts_, now, hello.credential);
    }
  }

 private:
  using CountTable = ExpiringTable<uint64_t, int>;

  static constexpr size_t kMaxEntryCount = 65'536;
  static constexpr Duration kReplayWindow = 10s;

  static int increment_count(CountTable& counts, Instant now, Bytes bytes) {
    const uint64_t key = hash_bytes(bytes);
    if (int* count = counts.find_entry(key)) return ++*count;
    counts.insert_entry(now, key, 1);
    return 1;
  }

  CountTable answer_counts_{kMaxEntryCount, kReplayWindow};
  CountTable credential_counts_{kMaxEntryCount, 1s};
};

}  // namespace wovenline

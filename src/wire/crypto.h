// Keys, key derivation and authenticated encryption, on OpenSSL and, on x86-64, intel-ipsec-mb.
#pragma once

#include <array>
#include <initializer_list>
#include <memory>
#include <string_view>

#include "common/bytes.h"
#include "common/random.h"

namespace wovenline {

using SecretKey = std::array<uint8_t, 32>;
using AeadNonce = std::array<uint8_t, 12>;

// The operating system's random generator. Thread-safe.
class SystemEntropy final : public EntropySource {
 public:
  void fill_bytes(MutableBytes output) override;
};

// HMAC-SHA256 of label and context under key. Distinct labels give independent results, which serve as keys or MACs.
// Each part is preceded by its length, so moving bytes from one part to the next changes the result. Thread-safe.
SecretKey derive_key(const SecretKey& key, std::string_view label, std::initializer_list<Bytes> context = {});

bool compare_in_constant_time(Bytes first, Bytes second);

// Both backends produce the same bytes.
enum class AeadBackend : uint8_t { kOpenSsl, kIpsecMb };

// kIpsecMb if the build includes that library and the CPU has AES instructions; otherwise kOpenSsl.
AeadBackend get_fastest_aead_backend();

// AES-128-GCM under the first 16 bytes of a key. Tags have 12 to 16 bytes. One thread at a time may use an instance.
class Aead {
 public:
  // A backend that is unavailable falls back to kOpenSsl.
  explicit Aead(const SecretKey& key, AeadBackend backend = get_fastest_aead_backend());
  Aead(Aead&&) noexcept;
  Aead& operator=(Aead&&) noexcept;
  ~Aead();

  // output has the size of input, and is either the same memory or disjoint from it.
  void seal_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, MutableBytes output,
                  MutableBytes tag) const;
  // Returns false, leaving output unspecified, if tag does not match.
  [[nodiscard]] bool open_bytes(const AeadNonce& nonce, Bytes associated_data, Bytes input, MutableBytes output,
                                Bytes tag) const;

  void prefetch_key() const;

  class Cipher;

 private:
  std::unique_ptr<Cipher> cipher_;
};

}  // namespace wovenline

#pragma once

#include <optional>

#include "link/number_format.h"
#include "wire/crypto.h"
#include "wire/datagram_header.h"

namespace wovenline {

// A data datagram is the common header, the low bits of the packet number, the ciphertext and the tag.
inline constexpr size_t kDataTagSize = 12;

// Protects one direction of a link. The packet number is the nonce, and its high bits select a derived key.
class DatagramCipher {
 public:
  // 2^23 datagrams per key is the confidentiality limit that QUIC sets for AES-128-GCM (RFC 9001, section 6.6).
  static constexpr unsigned kKeyEpochShift = 23;

  DatagramCipher(const SecretKey& secret, uint64_t first_number, NumberFormat format);

  NumberFormat get_format() const { return format_; }
  size_t get_header_size() const { return kDatagramHeaderSize + format_.get_size(); }
  size_t get_overhead() const { return get_header_size() + kDataTagSize; }

  // The plaintext is the part of datagram between header and tag. number must exceed all earlier ones.
  void seal_datagram(ConnectionId connection_id, uint64_t number, MutableBytes datagram);
  // Decrypts in place and returns the plaintext. datagram must be longer than header and tag together.
  std::optional<MutableBytes> open_datagram(uint64_t number, MutableBytes datagram);
  void prefetch_key() const { aead_.prefetch_key(); }

 private:
  Aead derive_aead(uint64_t epoch) const;
  MutableBytes get_body(MutableBytes datagram) const {
    return datagram.subspan(get_header_size(), datagram.size() - get_overhead());
  }

  NumberFormat format_;
  SecretKey secret_;
  uint64_t epoch_;
  Aead aead_;
};

}  // namespace wovenline

#include "link/datagram_cipher.h"

namespace wovenline {
namespace {

AeadNonce make_nonce(uint64_t number) {
  AeadNonce nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  return nonce;
}

}  // namespace

DatagramCipher::DatagramCipher(const SecretKey& secret, uint64_t first_number, NumberFormat format)
    : format_(format), secret_(secret), epoch_(first_number >> kKeyEpochShift), aead_(derive_aead(epoch_)) {}

Aead DatagramCipher::derive_aead(uint64_t epoch) const {
  return Aead(derive_key(secret_, "link key epoch", {make_nonce(epoch)}));
}

void DatagramCipher::seal_datagram(ConnectionId connection_id, uint64_t number, MutableBytes datagram) {
  if (number >> kKeyEpochShift != epoch_) {
    epoch_ = number >> kKeyEpochShift;
    aead_ = derive_aead(epoch_);
  }
  ByteWriter writer(datagram);
  write_datagram_header(writer, {DatagramType::kData, connection_id});
  format_.write_number(writer, number);
  const MutableBytes body = get_body(datagram);
  aead_.seal_bytes(make_nonce(number), writer.get_written(), body, body, datagram.last(kDataTagSize));
}

std::optional<MutableBytes> DatagramCipher::open_datagram(uint64_t number, MutableBytes datagram) {
  const MutableBytes body = get_body(datagram);
  const auto open_with = [&](const Aead& aead) {
    return aead.open_bytes(make_nonce(number), datagram.first(get_header_size()), body, body,
                           datagram.last(kDataTagSize));
  };
  const uint64_t epoch = number >> kKeyEpochShift;
  if (epoch == epoch_) return open_with(aead_) ? std::optional(body) : std::nullopt;

  // Only a datagram that crosses an epoch boundary, or a damaged one, pays for a key derivation.
  Aead aead = derive_aead(epoch);
  if (!open_with(aead)) return std::nullopt;
  if (epoch > epoch_) {
    epoch_ = epoch;
    aead_ = std::move(aead);
  }
  return body;
}

}  // namespace wovenline

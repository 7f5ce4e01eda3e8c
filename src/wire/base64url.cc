#include "wire/base64url.h"

#include <openssl/evp.h>

#include <algorithm>

namespace wovenline {

std::string encode_base64url(Bytes bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), bytes.data(), bytes.size());
  text.resize((bytes.size() * 4 + 2) / 3);
  std::replace(text.begin(), text.end(), '+', '-');
  std::replace(text.begin(), text.end(), '/', '_');
  return text;
}

std::optional<ByteVector> decode_base64url(std::string_view text) {
  std::string padded(text);
  std::replace(padded.begin(), padded.end(), '-', '+');
  std::replace(padded.begin(), padded.end(), '_', '/');
  padded.resize((text.size() + 3) / 4 * 4, 'A');
  ByteVector bytes(padded.size() / 4 * 3);
  if (EVP_DecodeBlock(bytes.data(), to_bytes(padded).data(), padded.size()) < 0) return std::nullopt;
  bytes.resize(text.size() * 3 / 4);
  // EVP_DecodeBlock tolerates padding and whitespace.
  if (encode_base64url(bytes) != text) return std::nullopt;
  return bytes;
}

}  // namespace wovenline

#include "wire/opaque_text.h"

#include <algorithm>
#include <optional>

#include "common/input_error.h"
#include "common/random.h"
#include "wire/base64url.h"

namespace wovenline {
namespace {

// Detects a truncated or mistyped text. It is not authentication.
uint32_t compute_checksum(Bytes bytes) { return hash_bytes(bytes); }

}  // namespace

std::string encode_opaque_text(Bytes content) {
  ByteVector bytes(content.size() + sizeof(uint32_t));
  ByteWriter writer(bytes);
  writer.write_bytes(content);
  writer.write<uint32_t>(compute_checksum(content));
  return encode_base64url(bytes);
}

ByteVector decode_opaque_text(std::string_view text, const std::string& name) {
  const std::optional<ByteVector> bytes = decode_base64url(text);
  if (!bytes || bytes->size() < sizeof(uint32_t)) throw InputError(name + " is truncated or is not valid base64url");
  const Bytes content = Bytes(*bytes).first(bytes->size() - sizeof(uint32_t));
  if (ByteReader(Bytes(*bytes).last(sizeof(uint32_t))).read<uint32_t>() != compute_checksum(content))
    throw InputError(name + " checksum does not match: the " + name + " is truncated or modified");
  return {content.begin(), content.end()};
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  constexpr std::string_view kWhitespace = " \t\r\n";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

}  // namespace wovenline

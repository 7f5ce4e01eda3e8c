// Unpadded base64 with the URL-safe alphabet of RFC 4648.
#pragma once

#include <optional>

#include "common/bytes.h"

namespace wovenline {

std::string encode_base64url(Bytes bytes);
// Accepts only the text that encode_base64url produces.
std::optional<ByteVector> decode_base64url(std::string_view text);

}  // namespace wovenline

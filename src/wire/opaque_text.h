// The text form in which a backend passes bytes to its app: base64url, with a checksum.
#pragma once

#include <string>

#include "common/bytes.h"

namespace wovenline {

std::string encode_opaque_text(Bytes content);
// Throws InputError, whose message calls the text name.
ByteVector decode_opaque_text(std::string_view text, const std::string& name);

// Also removes a byte order mark.
std::string_view trim_whitespace(std::string_view text);

}  // namespace wovenline

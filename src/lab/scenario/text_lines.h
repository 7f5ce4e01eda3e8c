#pragma once

#include <absl/strings/str_replace.h>

#include <string>
#include <string_view>

namespace wovenline {

// Removes a UTF-8 byte order mark, and converts CRLF and CR line endings to LF.
inline std::string normalize_text(std::string_view text) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  return absl::StrReplaceAll(absl::string_view(text.data(), text.size()), {{"\r\n", "\n"}, {"\r", "\n"}});
}

}  // namespace wovenline

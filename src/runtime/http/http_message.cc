#include "runtime/http/http_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace wovenline {

std::string_view get_header(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [header_name, value] : headers) {
    if (absl::EqualsIgnoreCase(header_name, {name.data(), name.size()})) return value;
  }
  return {};
}

std::optional<std::string> HttpRequest::find_query_parameter(std::string_view name) const {
  const size_t query_index = target.find('?');
  if (query_index == std::string::npos) return std::nullopt;
  for (const auto parameter : absl::StrSplit(target.substr(query_index + 1), '&')) {
    auto [key, value] = std::pair<std::string, std::string>(absl::StrSplit(parameter, absl::MaxSplits('=', 1)));
    if (key != name) continue;
    std::replace(value.begin(), value.end(), '+', ' ');
    return decode_percent_escapes(value);
  }
  return std::nullopt;
}

HttpResponse make_error_response(int status, std::string_view code, std::string_view message) {
  const nlohmann::json body{{"error", {{"code", code}, {"message", message}}}};
  return {.status = status, .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

std::optional<std::string> decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
    } else if (index + 2 < text.size() && absl::ascii_isxdigit(text[index + 1]) &&
               absl::ascii_isxdigit(text[index + 2])) {
      decoded += absl::HexStringToBytes({&text[index + 1], 2});
      index += 2;
    } else {
      return std::nullopt;
    }
  }
  return decoded;
}

std::string encode_percent_escapes(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || std::string_view("-._~").find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

}  // namespace wovenline

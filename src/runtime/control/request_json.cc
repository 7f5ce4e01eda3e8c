#include "runtime/control/request_json.h"

#include <fmt/format.h>

#include "common/input_error.h"

namespace wovenline {
namespace {

using nlohmann::json;

// A valid body has a depth of 4.
constexpr int kMaxNestingDepth = 8;

}  // namespace

json parse_document(std::string_view body) try {
  // The parser takes NUL for the end of the input.
  if (const size_t index = body.find('\0'); index != std::string_view::npos)
    throw InputError(fmt::format("the body is not valid JSON: NUL at byte {}", index + 1));
  return json::parse(body, [](int depth, json::parse_event_t, const json&) {
    if (depth > kMaxNestingDepth)
      throw InputError(fmt::format("the body is nested deeper than {} levels", kMaxNestingDepth));
    return true;
  });
} catch (const json::parse_error& error) {
  throw InputError(fmt::format("the body is not valid JSON: syntax error at byte {}", error.byte));
} catch (const json::out_of_range&) {
  throw InputError("the body has a number that is too large");
}

void require_object(const json& value, std::string_view field, std::initializer_list<std::string_view> known_keys) {
  if (!value.is_object()) throw InputError(fmt::format("{} must be an object", field));
  for (auto entry = value.begin(); entry != value.end(); ++entry) {
    if (std::find(known_keys.begin(), known_keys.end(), entry.key()) != known_keys.end()) continue;
    throw InputError(
        fmt::format("{} has the unknown field \"{}\"; expected {}", field, entry.key(), fmt::join(known_keys, ", ")));
  }
}

std::string read_text(const json& object, std::string_view field, const char* key) {
  const auto found = object.find(key);
  if (found == object.end() || !found->is_string()) throw InputError(fmt::format("{}.{} must be a string", field, key));
  return *found;
}

}  // namespace wovenline

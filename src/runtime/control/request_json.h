// Reads the JSON of a request's body. Each function throws InputError, which names the field.
#pragma once

#include <nlohmann/json.hpp>

namespace wovenline {

nlohmann::json parse_document(std::string_view body);
void require_object(const nlohmann::json& value, std::string_view field,
                    std::initializer_list<std::string_view> known_keys);
std::string read_text(const nlohmann::json& object, std::string_view field, const char* key);

}  // namespace wovenline

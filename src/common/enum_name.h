#pragma once

#include <array>
#include <cstddef>

namespace wovenline {

// value may come from a peer or an application, and so be out of range.
template <typename Value, size_t Size>
const char* find_enum_name(const std::array<const char*, Size>& names, Value value) {
  return static_cast<size_t>(value) < Size ? names[static_cast<size_t>(value)] : "unknown";
}

}  // namespace wovenline

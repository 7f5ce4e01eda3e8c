// How a message declares its numbered fields, once for both directions:
//
//   auto tie_fields() { return std::tuple(field<1>(sequence), field<2, AsMilliseconds>(delay)); }
//
// A field that has its member's default value is omitted, so the defaults are part of the format, like the numbers. A
// number is never reused. A message with a member `bool is_well_formed() const` is refused if that returns false.
#pragma once

#include <algorithm>
#include <tuple>

#include "common/bytes.h"
#include "common/units.h"

namespace wovenline {

// The representation that follows from a member's type (docs/protocol.md). A Duration is in signed microseconds.
struct AsDeclared {};

// A Duration from 0 to 65,535 ms, rounded down to a millisecond.
struct AsMilliseconds {
  static constexpr uint64_t encode_value(Duration value) { return std::clamp<int64_t>(value / 1ms, 0, UINT16_MAX); }
  static constexpr Duration decode_value(uint64_t code) {
    return std::chrono::milliseconds(std::min<uint64_t>(code, UINT16_MAX));
  }
};

// A double from 0 to 1, in 65,535 steps.
struct AsFraction {
  static constexpr double kStepCount = UINT16_MAX;
  static constexpr uint64_t encode_value(double value) {
    return value > 0 ? static_cast<uint64_t>(std::min(value, 1.0) * 2 * kStepCount + 1) / 2 : 0;
  }
  static constexpr double decode_value(uint64_t code) { return std::min(static_cast<double>(code) / kStepCount, 1.0); }
};

template <uint32_t Number, typename Representation, typename Value>
struct NumberedField {
  static constexpr uint32_t kNumber = Number;
  Value& value;
};

// The tag of a Number up to 15 takes one byte.
template <uint32_t Number, typename Representation = AsDeclared, typename Value>
NumberedField<Number, Representation, Value> field(Value& value) {
  static_assert(Number > 0);
  return {value};
}

// Listed by a message that a node passes on. The fields of later releases are kept in bytes, and written again.
struct UnknownFields {
  static constexpr uint32_t kNumber = 0;
  ByteVector& bytes;
};

}  // namespace wovenline

// The kinds of values that a numbered field can hold, and the varint that stands for each scalar.
#pragma once

#include <cmath>
#include <protozero/varint.hpp>
#include <utility>

#include "wire/message_fields.h"

namespace wovenline::codec {

template <typename Value>
concept Structure = requires(Value value) {
  value.tie_fields();
};

template <typename Value>
concept Optional = requires(Value value) {
  value.has_value();
};

template <typename Value>
concept TimePoint = requires(Value value) {
  value.time_since_epoch();
};

template <typename Value>
concept Scalar = std::is_arithmetic_v<Value> || std::is_enum_v<Value> || std::is_same_v<Value, Duration> ||
    std::is_same_v<Value, DataRate> || TimePoint<Value>;

// Unlike a std::array.
template <typename Value>
concept Resizable = requires(Value value) {
  value.push_back(typename Value::value_type{});
};

template <typename Value>
concept ByteString = requires(Value value) {
  value.data();
}
&&(std::is_same_v<typename Value::value_type, char> || std::is_same_v<typename Value::value_type, uint8_t>);

// A list whose field is written once per element. A list of scalars is packed into one field instead.
template <typename Value>
concept Repeated = Resizable<Value> && !Scalar<typename Value::value_type>;

// A DataRate is a uint32_t in this unit, which divides 1 kbit/s and reaches 858 Gbit/s.
inline constexpr DataRate kRateUnit = DataRate::from_bytes_per_second(25);
// 2^60 microseconds is 36,000 years, and leaves room for arithmetic on times that a peer chose.
inline constexpr int64_t kMaxTimeMagnitude = int64_t{1} << 60;

template <typename Representation, Scalar Value>
uint64_t encode_scalar(Value value) {
  if constexpr (!std::is_same_v<Representation, AsDeclared>) {
    return Representation::encode_value(value);
  } else if constexpr (TimePoint<Value>) {
    return encode_scalar<AsDeclared>(value.time_since_epoch());
  } else if constexpr (std::is_same_v<Value, Duration>) {
    return protozero::encode_zigzag64(value.count());
  } else if constexpr (std::is_same_v<Value, DataRate>) {
    return value > DataRate() ? std::llround(std::min<double>(value / kRateUnit, UINT32_MAX)) : 0;
  } else if constexpr (std::is_signed_v<Value>) {
    static_assert(std::is_integral_v<Value>, "a floating-point field needs a representation, such as AsFraction");
    return protozero::encode_zigzag64(value);
  } else {
    return static_cast<uint64_t>(value);
  }
}

// Returns false if code is outside the range of an integer. An enumeration can get a value of a later release.
template <typename Representation, Scalar Value>
bool decode_scalar(uint64_t code, Value& value) {
  if constexpr (!std::is_same_v<Representation, AsDeclared>) {
    value = Representation::decode_value(code);
  } else if constexpr (TimePoint<Value> || std::is_same_v<Value, Duration>) {
    value = Value{Duration{std::clamp(protozero::decode_zigzag64(code), -kMaxTimeMagnitude, kMaxTimeMagnitude)}};
  } else if constexpr (std::is_same_v<Value, DataRate>) {
    value = kRateUnit * std::min<uint64_t>(code, UINT32_MAX);
  } else {
    value = std::is_signed_v<Value> ? static_cast<Value>(protozero::decode_zigzag64(code)) : static_cast<Value>(code);
    return encode_scalar<AsDeclared>(value) == code;
  }
  return true;
}

}  // namespace wovenline::codec

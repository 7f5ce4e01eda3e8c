// Serialization of small messages. A message lists its fields once, in `auto tie_fields()`, for both directions.
// A variant is one byte with the index of its alternative, then that alternative. A std::optional takes no bytes when
// it is empty, so it can only follow all other fields; that is how a later release appends a field.
// Up to 8 bool fields of a structure share one byte, at the position of the first. A uint32_t takes 1 to 5 bytes
// (LEB128).
#pragma once

#include <optional>
#include <tuple>
#include <variant>

#include "common/bytes.h"
#include "common/inline_vector.h"
#include "common/units.h"
#include "wire/relay_contact.h"

namespace wovenline {
namespace codec {

template <typename Value>
concept Structure = requires(Value value) {
  value.tie_fields();
};

template <typename Value>
concept Sequence = requires(Value value) {
  value.push_back(typename Value::value_type{});
};

template <typename Value>
concept Variant = requires(Value value) {
  value.valueless_by_exception();
};

template <typename Value>
concept Optional = requires(Value value) {
  value.has_value();
};

// A DataRate is a uint32_t in this unit, which reaches 1.7 Tbit/s.
inline constexpr DataRate kRateUnit = DataRate::from_bytes_per_second(50);

inline void write_varint(ByteWriter& writer, uint32_t value) {
  for (; value >= 0x80; value >>= 7) writer.write<uint8_t>(value | 0x80);
  writer.write<uint8_t>(value);
}

inline uint32_t read_varint(ByteReader& reader) {
  uint32_t value = 0;
  for (int shift = 0; shift < 32; shift += 7) {
    const auto byte = reader.read<uint8_t>();
    value |= (byte & 0x7fU) << shift;
    if (byte < 0x80) return value;
  }
  reader.invalidate();
  return 0;
}

template <typename Value>
void write_value(ByteWriter& writer, const Value& value);

template <typename... Fields>
void write_fields(ByteWriter& writer, const Fields&... fields) {
  MutableBytes flags;
  size_t flag_count = 0;
  [[maybe_unused]] const auto write_field = [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, bool>) {
      const size_t bit_index = flag_count++ % 8;
      if (bit_index == 0) flags = writer.reserve_bytes(1);
      if (!flags.empty()) flags[0] = (bit_index == 0 ? 0 : flags[0]) | field << bit_index;
    } else {
      write_value(writer, field);
    }
  };
  (write_field(fields), ...);
}

template <typename Value>
void write_value(ByteWriter& writer, const Value& value) {
  if constexpr (std::is_same_v<Value, RelayContact>) {
    write_contact(writer, value);
  } else if constexpr (std::is_same_v<Value, MeshTime>) {
    writer.write<int64_t>(value.time_since_epoch().count());
  } else if constexpr (std::is_same_v<Value, Duration>) {
    writer.write<uint16_t>(std::clamp<int64_t>(value / 1ms, 0, UINT16_MAX));
  } else if constexpr (std::is_same_v<Value, bool> || std::is_enum_v<Value>) {
    writer.write<uint8_t>(static_cast<uint8_t>(value));
  } else if constexpr (std::is_same_v<Value, DataRate>) {
    write_varint(writer, static_cast<uint32_t>(std::clamp<double>(value / kRateUnit + 0.5, 0, UINT32_MAX)));
  } else if constexpr (std::is_same_v<Value, uint32_t>) {
    write_varint(writer, value);
  } else if constexpr (std::is_integral_v<Value>) {
    writer.write<Value>(value);
  } else if constexpr (Optional<Value>) {
    if (value) write_value(writer, *value);
  } else if constexpr (Variant<Value>) {
    writer.write<uint8_t>(value.index());
    std::visit([&](const auto& alternative) { write_value(writer, alternative); }, value);
  } else if constexpr (Structure<Value>) {
    // tie_fields does not modify the message.
    std::apply([&](const auto&... fields) { write_fields(writer, fields...); }, const_cast<Value&>(value).tie_fields());
  } else {
    if constexpr (Sequence<Value>) writer.write<uint8_t>(value.size());
    for (const auto& element : value) write_value(writer, element);
  }
}

// 2^60 microseconds is 36,000 years, and leaves room for arithmetic on times that a peer chose.
inline constexpr int64_t kMaxTimeMagnitude = int64_t{1} << 60;

template <typename Value>
void read_value(ByteReader& reader, Value& value);

template <typename... Fields>
void read_fields(ByteReader& reader, Fields&... fields) {
  uint8_t flags = 0;
  size_t flag_count = 0;
  [[maybe_unused]] const auto read_field = [&]<typename Field>(Field& field) {
    if constexpr (std::is_same_v<Field, bool>) {
      const size_t bit_index = flag_count++ % 8;
      if (bit_index == 0) flags = reader.read<uint8_t>();
      field = (flags >> bit_index & 1) != 0;
    } else {
      read_value(reader, field);
    }
  };
  (read_field(fields), ...);
}

template <typename Value, size_t... Indexes>
void read_alternative(ByteReader& reader, Value& value, std::index_sequence<Indexes...> /*indexes*/) {
  const size_t index = reader.read<uint8_t>();
  if (index >= sizeof...(Indexes)) reader.invalidate();
  ((index == Indexes ? read_value(reader, value.template emplace<Indexes>()) : void()), ...);
}

template <typename Value>
void read_value(ByteReader& reader, Value& value) {
  if constexpr (std::is_same_v<Value, RelayContact>) {
    value = read_contact(reader);
  } else if constexpr (std::is_same_v<Value, MeshTime>) {
    value = MeshTime{Duration{std::clamp(reader.read<int64_t>(), -kMaxTimeMagnitude, kMaxTimeMagnitude)}};
  } else if constexpr (std::is_same_v<Value, Duration>) {
    value = reader.read<uint16_t>() * 1ms;
  } else if constexpr (std::is_same_v<Value, bool> || std::is_enum_v<Value>) {
    value = static_cast<Value>(reader.read<uint8_t>());
  } else if constexpr (std::is_same_v<Value, DataRate>) {
    value = kRateUnit * read_varint(reader);
  } else if constexpr (std::is_same_v<Value, uint32_t>) {
    value = read_varint(reader);
  } else if constexpr (std::is_integral_v<Value>) {
    value = reader.read<Value>();
  } else if constexpr (Optional<Value>) {
    if (reader.get_remaining_size() > 0) read_value(reader, value.emplace());
  } else if constexpr (Variant<Value>) {
    read_alternative(reader, value, std::make_index_sequence<std::variant_size_v<Value>>{});
  } else if constexpr (Structure<Value>) {
    std::apply([&](auto&... fields) { read_fields(reader, fields...); }, value.tie_fields());
  } else if constexpr (Sequence<Value>) {
    const size_t count = reader.read<uint8_t>();
    for (size_t index = 0; index < count && reader.is_valid(); ++index) {
      typename Value::value_type element{};
      read_value(reader, element);
      value.push_back(element);
    }
    if (value.size() != count) reader.invalidate();
  } else {
    for (auto& element : value) read_value(reader, element);
  }
}

}  // namespace codec

// Holds the largest message, a list of kMaxListedRelays contacts.
using MessageBuffer = std::array<uint8_t, 2048>;

template <typename Message>
Bytes encode_message(const Message& message, MessageBuffer& buffer) {
  ByteWriter writer(buffer);
  codec::write_value(writer, message);
  return writer.get_written();
}

// Bytes after the last known field are ignored, so a later release can append fields.
template <typename Message>
std::optional<Message> decode_message(Bytes bytes) {
  ByteReader reader(bytes);
  Message message{};
  codec::read_value(reader, message);
  if (!reader.is_valid()) return std::nullopt;
  return message;
}

}  // namespace wovenline

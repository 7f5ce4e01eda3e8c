// Encodes the structures of message_fields.h as protocol buffers. A std::variant of them is one byte with the index of
// its alternative, which is the message's type, and then that alternative.
#pragma once

#include <optional>
#include <protozero/basic_pbf_writer.hpp>
#include <protozero/buffer_fixed.hpp>
#include <protozero/buffer_string.hpp>
#include <protozero/pbf_reader.hpp>
#include <variant>

#include "common/address.h"
#include "common/assertion.h"
#include "wire/field_values.h"

namespace wovenline {
namespace codec {

template <typename Value>
concept Variant = requires(Value value) {
  value.valueless_by_exception();
};

template <typename... Fields>
constexpr bool has_distinct_numbers(std::type_identity<std::tuple<Fields...>> /*fields*/) {
  std::array<uint32_t, sizeof...(Fields)> numbers{Fields::kNumber...};
  std::sort(numbers.begin(), numbers.end());
  return std::adjacent_find(numbers.begin(), numbers.end()) == numbers.end();
}

// The 4 or 16 bytes of the IP address, then the port.
std::string encode_address(const SocketAddress& address);
bool decode_address(Bytes bytes, SocketAddress& address);

template <typename Buffer>
class FieldWriter {
 public:
  explicit FieldWriter(Buffer& buffer) : buffer_(buffer), writer_(buffer) {}

  // Writes the fields in which message differs from defaults.
  template <Structure Message>
  void write_fields(const Message& message, const Message& defaults) {
    // tie_fields does not modify the message.
    const auto fields = const_cast<Message&>(message).tie_fields();
    const auto default_fields = const_cast<Message&>(defaults).tie_fields();
    write_each_field(fields, default_fields, std::make_index_sequence<std::tuple_size_v<decltype(fields)>>{});
  }

 private:
  FieldWriter(FieldWriter& parent, uint32_t number) : buffer_(parent.buffer_), writer_(parent.writer_, number) {}

  template <typename Fields, size_t... Indexes>
  void write_each_field(const Fields& fields, const Fields& defaults, std::index_sequence<Indexes...> /*indexes*/) {
    (write_field(std::get<Indexes>(fields), std::get<Indexes>(defaults)), ...);
  }

  void write_field(UnknownFields fields, UnknownFields /*defaults*/) {
    if (!fields.bytes.empty()) buffer_.append(to_text(fields.bytes).data(), fields.bytes.size());
  }

  template <uint32_t Number, typename Representation, typename Value>
  void write_field(NumberedField<Number, Representation, Value> field, decltype(field) defaults) {
    const Value& value = field.value;
    if constexpr (Optional<Value>) {
      if (value) write_value<Representation>(Number, *value);
    } else if constexpr (Structure<Value>) {
      FieldWriter(*this, Number).write_fields(value, defaults.value);
    } else if constexpr (Repeated<Value>) {
      for (const auto& element : value) write_value<Representation>(Number, element);
    } else if (value != defaults.value) {
      write_value<Representation>(Number, value);
    }
  }

  template <typename Representation, typename Value>
  void write_value(uint32_t number, const Value& value) {
    const size_t previous_size = buffer_.size();
    if constexpr (Scalar<Value>) {
      writer_.add_uint64(number, encode_scalar<Representation>(value));
    } else if constexpr (std::is_same_v<Value, SocketAddress>) {
      writer_.add_bytes(number, encode_address(value));
    } else if constexpr (Structure<Value>) {
      FieldWriter(*this, number).write_fields(value, Value{});
    } else if constexpr (ByteString<Value>) {
      if (!value.empty()) writer_.add_bytes(number, reinterpret_cast<const char*>(value.data()), value.size());
    } else {
      const FieldWriter packed_list(*this, number);
      for (const auto& element : value)
        protozero::add_varint_to_buffer(&buffer_, encode_scalar<Representation>(element));
    }
    // protozero removes an empty field, but this value must be present.
    if (buffer_.size() == previous_size) writer_.add_bytes(number, "", 0);
  }

  Buffer& buffer_;
  protozero::basic_pbf_writer<Buffer> writer_;
};

// These functions return false for a value that does not fit its member, and throw protozero::exception for bad
// framing.
template <Structure Message>
bool read_fields(protozero::data_view bytes, Message& message);

template <Resizable List>
bool append_element(List& list, typename List::value_type element) {
  const size_t previous_size = list.size();
  list.push_back(std::move(element));
  return list.size() > previous_size;
}

// A std::array ignores further elements, such as those of layers that a later release adds.
template <typename Representation, typename List>
bool read_packed_list(protozero::pbf_reader& reader, List& list) {
  size_t index = 0;
  for (const uint64_t code : reader.get_packed_uint64()) {
    typename List::value_type element{};
    if (!decode_scalar<Representation>(code, element)) return false;
    if constexpr (Resizable<List>) {
      if (!append_element(list, element)) return false;
    } else if (index < list.size()) {
      list[index++] = element;
    }
  }
  return true;
}

template <typename Representation, typename Value>
bool read_delimited_value(protozero::pbf_reader& reader, Value& value) {
  if constexpr (Structure<Value>) {
    return read_fields(reader.get_view(), value);
  } else if constexpr (std::is_same_v<Value, SocketAddress>) {
    const protozero::data_view bytes = reader.get_view();
    return decode_address(to_bytes({bytes.data(), bytes.size()}), value);
  } else if constexpr (ByteString<Value>) {
    const protozero::data_view bytes = reader.get_view();
    if constexpr (Resizable<Value>) value.resize(bytes.size());
    if (value.size() != bytes.size()) return false;
    std::copy_n(bytes.data(), bytes.size(), value.begin());
    return true;
  } else {
    return read_packed_list<Representation>(reader, value);
  }
}

template <typename Representation, typename Value>
bool read_value(protozero::pbf_reader& reader, Value& value) {
  if constexpr (Optional<Value>) {
    return read_value<Representation>(reader, value.emplace());
  } else if constexpr (Repeated<Value>) {
    typename Value::value_type element{};
    return read_value<Representation>(reader, element) && append_element(value, std::move(element));
  } else if constexpr (Scalar<Value>) {
    return reader.wire_type() == protozero::pbf_wire_type::varint &&
           decode_scalar<Representation>(reader.get_uint64(), value);
  } else {
    return reader.wire_type() == protozero::pbf_wire_type::length_delimited &&
           read_delimited_value<Representation>(reader, value);
  }
}

enum class FieldResult : uint8_t { kOtherNumber, kRead, kMalformed };

template <uint32_t Number, typename Representation, typename Value>
FieldResult read_field(protozero::pbf_reader& reader, NumberedField<Number, Representation, Value> field) {
  if (reader.tag() != Number) return FieldResult::kOtherNumber;
  return read_value<Representation>(reader, field.value) ? FieldResult::kRead : FieldResult::kMalformed;
}

inline FieldResult read_field(protozero::pbf_reader& /*reader*/, UnknownFields /*fields*/) {
  return FieldResult::kOtherNumber;
}

template <typename... Fields>
bool read_tied_fields(protozero::data_view bytes, const std::tuple<Fields...>& fields) {
  static_assert(has_distinct_numbers(std::type_identity<std::tuple<Fields...>>{}));
  protozero::pbf_reader reader(bytes);
  for ([[maybe_unused]] const char* field_start = bytes.data(); reader.next(); field_start = reader.data().data()) {
    FieldResult result = FieldResult::kOtherNumber;
    ((result = result == FieldResult::kOtherNumber ? read_field(reader, std::get<Fields>(fields)) : result), ...);
    if (result == FieldResult::kMalformed) return false;
    if (result == FieldResult::kRead) continue;
    reader.skip();
    if constexpr ((std::is_same_v<Fields, UnknownFields> || ...)) {
      ByteVector& unknown_bytes = std::get<UnknownFields>(fields).bytes;
      unknown_bytes.insert(unknown_bytes.end(), field_start, reader.data().data());
    }
  }
  return true;
}

template <Structure Message>
bool read_fields(protozero::data_view bytes, Message& message) {
  if (!read_tied_fields(bytes, message.tie_fields())) return false;
  if constexpr (requires { message.is_well_formed(); }) return message.is_well_formed();
  return true;
}

template <Variant Message, size_t... Indexes>
bool read_alternative(std::string_view bytes, Message& message, std::index_sequence<Indexes...> /*indexes*/) {
  if (bytes.empty()) return false;
  const protozero::data_view content(bytes.data() + 1, bytes.size() - 1);
  return ((static_cast<uint8_t>(bytes[0]) == Indexes && read_fields(content, message.template emplace<Indexes>())) ||
          ...);
}

template <typename Buffer, typename Message>
void write_message(Buffer& buffer, const Message& message) {
  if constexpr (Variant<Message>) {
    buffer.push_back(static_cast<char>(message.index()));
    std::visit([&](const auto& alternative) { write_message(buffer, alternative); }, message);
  } else {
    FieldWriter<Buffer>(buffer).write_fields(message, Message{});
  }
}

}  // namespace codec

// Holds the largest control message, a list of kMaxListedRelays contacts.
using MessageBuffer = std::array<uint8_t, 2048>;

// Allocates nothing. The limits on a message's lists must make it fit buffer.
template <typename Message>
Bytes encode_message(const Message& message, MutableBytes buffer) {
  protozero::fixed_size_buffer_adaptor adaptor(reinterpret_cast<char*>(buffer.data()), buffer.size());
  try {
    codec::write_message(adaptor, message);
  } catch (const std::length_error&) {
    WOVENLINE_ASSERT(false, "a message fits its buffer");
    return {};
  }
  return buffer.first(adaptor.size());
}

template <typename Message>
ByteVector encode_message(const Message& message) {
  std::string buffer;
  codec::write_message(buffer, message);
  return {buffer.begin(), buffer.end()};
}

// Skips unknown fields. Returns nullopt if bytes are malformed, or if has_unknown_type holds.
template <typename Message>
std::optional<Message> decode_message(Bytes bytes) {
  const std::string_view text = to_text(bytes);
  std::optional<Message> message(std::in_place);
  try {
    if constexpr (codec::Variant<Message>) {
      if (!codec::read_alternative(text, *message, std::make_index_sequence<std::variant_size_v<Message>>{}))
        message.reset();
    } else if (!codec::read_fields({text.data(), text.size()}, *message)) {
      message.reset();
    }
  } catch (const protozero::exception&) {
    message.reset();
  }
  return message;
}

// Whether bytes hold a type that a later release has added to Message. Such a message is ignored, and is no error.
template <codec::Variant Message>
bool has_unknown_type(Bytes bytes) {
  return !bytes.empty() && bytes[0] >= std::variant_size_v<Message>;
}

}  // namespace wovenline

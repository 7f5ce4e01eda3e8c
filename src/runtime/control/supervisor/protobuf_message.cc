#include "runtime/control/supervisor/protobuf_message.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace wovenline {

ProtobufMessage::ProtobufMessage(std::string_view bytes) {
  for (protozero::pbf_reader reader(bytes.data(), bytes.size()); reader.next();) {
    const uint32_t tag = reader.tag();
    if (tag < kFieldCount && reader.wire_type() == protozero::pbf_wire_type::varint) {
      integers_[tag].push_back(reader.get_uint64());
    } else if (tag < kFieldCount && reader.wire_type() == protozero::pbf_wire_type::length_delimited) {
      const protozero::data_view view = reader.get_view();
      bytes_[tag].emplace_back(view.data(), view.size());
    } else {
      reader.skip();
    }
  }
}

std::string encode_protobuf(ProtobufFields fields) {
  std::string message;
  protozero::pbf_writer writer(message);
  protozero::pbf_tag_type tag = 0;
  for (const auto& field : fields) {
    const auto* bytes = std::get_if<std::string_view>(&field);
    bytes != nullptr ? writer.add_bytes(++tag, bytes->data(), bytes->size())
                     : writer.add_uint64(++tag, std::get<uint64_t>(field));
  }
  return message;
}

}  // namespace wovenline

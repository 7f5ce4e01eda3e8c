#include "wire/message_codec.h"

namespace wovenline::codec {
namespace {

constexpr size_t kIpv4Size = 4;
constexpr size_t kIpv6Size = 16;

}  // namespace

std::string encode_address(const SocketAddress& address) {
  std::array<uint8_t, kIpv6Size + sizeof address.port> buffer{};
  ByteWriter writer(buffer);
  writer.write_bytes(Bytes(address.ip.bytes).last(address.ip.is_ipv4() ? kIpv4Size : kIpv6Size));
  writer.write<uint16_t>(address.port);
  return std::string(to_text(writer.get_written()));
}

bool decode_address(Bytes bytes, SocketAddress& address) {
  ByteReader reader(bytes);
  address.ip = bytes.size() == kIpv4Size + sizeof address.port
                   ? IpAddress::from_ipv4(__builtin_bswap32(reader.read<uint32_t>()))
                   : IpAddress{reader.read_array<kIpv6Size>()};
  address.port = reader.read<uint16_t>();
  return reader.is_complete();
}

}  // namespace wovenline::codec

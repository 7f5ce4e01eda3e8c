#include "wire/relay_contact.h"

namespace wovenline {

void write_contact(ByteWriter& writer, const RelayContact& contact) {
  writer.write<RelayId>(contact.id);
  writer.write_string(contact.name);
  writer.write_string(contact.region);
  writer.write<uint8_t>(contact.addresses.size());
  for (const SocketAddress& address : contact.addresses) {
    writer.write<uint8_t>(address.ip.is_ipv4() ? 4 : 6);
    writer.write_bytes(Bytes(address.ip.bytes).last(address.ip.is_ipv4() ? 4 : 16));
    writer.write<uint16_t>(address.port);
  }
}

RelayContact read_contact(ByteReader& reader) {
  RelayContact contact{.id = reader.read<RelayId>(), .name = reader.read_string(), .region = reader.read_string()};
  const size_t address_count = reader.read<uint8_t>();
  if (contact.id == kNoRelay || contact.name.size() > kMaxNameSize || contact.region.size() > kMaxNameSize ||
      address_count > decltype(contact.addresses)::kCapacity) {
    reader.invalidate();
  }
  for (size_t index = 0; index < address_count && reader.is_valid(); ++index) {
    const auto family = reader.read<uint8_t>();
    if (family != 4 && family != 6) reader.invalidate();
    const IpAddress ip = family == 4 ? IpAddress::from_ipv4(__builtin_bswap32(reader.read<uint32_t>()))
                                     : IpAddress{reader.read_array<16>()};
    contact.addresses.push_back({ip, reader.read<uint16_t>()});
  }
  return contact;
}

}  // namespace wovenline

#pragma once

#include <algorithm>
#include <string>

#include "common/address.h"
#include "common/bytes.h"
#include "common/ids.h"
#include "common/inline_vector.h"
#include "wire/message_fields.h"

namespace wovenline {

// The longest relay or region name, in bytes.
inline constexpr size_t kMaxNameSize = 64;

// A relay's identity and its advertised addresses, at most one per IP family.
struct RelayContact {
  RelayId id = kNoRelay;
  std::string name;
  std::string region;
  InlineVector<SocketAddress, 2> addresses;

  bool operator==(const RelayContact&) const = default;
  bool has_family(bool is_ipv4) const {
    return std::ranges::any_of(addresses,
                               [=](const SocketAddress& address) { return address.ip.is_ipv4() == is_ipv4; });
  }
  bool is_well_formed() const { return id != kNoRelay && name.size() <= kMaxNameSize && region.size() <= kMaxNameSize; }
  auto tie_fields() { return std::tuple(field<1>(id), field<2>(name), field<3>(region), field<4>(addresses)); }
};

// The positional form in which the ledger stores a contact.
void write_contact(ByteWriter& writer, const RelayContact& contact);
// Invalidates reader if the contact is malformed.
RelayContact read_contact(ByteReader& reader);

}  // namespace wovenline

#pragma once

#include <string>

#include "common/address.h"
#include "common/bytes.h"
#include "common/ids.h"
#include "common/inline_vector.h"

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
};

void write_contact(ByteWriter& writer, const RelayContact& contact);
// Invalidates reader if the contact is malformed.
RelayContact read_contact(ByteReader& reader);

}  // namespace wovenline

#include "wire/ticket.h"

#include <algorithm>

#include "common/input_error.h"
#include "wire/datagram_header.h"
#include "wire/message_codec.h"
#include "wire/opaque_text.h"

namespace wovenline {
namespace {

constexpr uint8_t kGrantVersion = 2;
constexpr size_t kGrantHeaderSize = 2;
constexpr size_t kGrantTagSize = 16;
constexpr size_t kGrantOverhead = kGrantHeaderSize + sizeof(AeadNonce) + kGrantTagSize;

// The digit is the wire version, so an SDK refuses the ticket of a mesh that it cannot talk to.
constexpr std::string_view kTicketPrefix = "wvl3.";
constexpr size_t kVersionDigitIndex = 3;
static_assert(kTicketPrefix[kVersionDigitIndex] == '0' + kWireVersion);
// Nearly twice the largest ticket, whose contacts all have two IPv6 addresses and names of kMaxNameSize.
constexpr size_t kMaxTicketSize = 3072;
constexpr uint16_t kNoAsymmetryBound = UINT16_MAX;

Aead make_grant_cipher(const MeshKey& key) { return Aead(derive_key(key.secret, "grant seal")); }

void check_ticket_prefix(std::string_view text) {
  if (text.starts_with(kTicketPrefix)) return;
  for (std::string prefix(kTicketPrefix); --prefix[kVersionDigitIndex] > '0';) {
    if (!text.starts_with(prefix)) continue;
    throw InputError(std::string("ticket is for wire version ") + prefix[kVersionDigitIndex] +
                     ", but this SDK needs version " + std::to_string(kWireVersion) +
                     ": upgrade the mesh, then GET the call again");
  }
  throw InputError("ticket does not start with \"" + std::string(kTicketPrefix) +
                   "\": it is not a ticket, or has an unsupported version");
}

}  // namespace

void write_asymmetry_bound(ByteWriter& writer, const AsymmetryBound& bound) {
  writer.write<uint16_t>(bound ? std::chrono::ceil<std::chrono::milliseconds>(*bound).count() : kNoAsymmetryBound);
}

AsymmetryBound read_asymmetry_bound(ByteReader& reader) {
  const auto milliseconds = reader.read<uint16_t>();
  return milliseconds == kNoAsymmetryBound ? AsymmetryBound{} : milliseconds * 1ms;
}

ByteVector seal_grant(const Grant& grant, const MeshKey& key) {
  const ByteVector content = encode_message(grant);
  AeadNonce nonce{};
  std::copy_n(derive_key(key.secret, "grant nonce", {content}).begin(), nonce.size(), nonce.begin());
  ByteVector sealed(kGrantOverhead + content.size());
  ByteWriter writer(sealed);
  writer.write<uint8_t>(kGrantVersion);
  writer.write<KeyId>(key.id);
  const Bytes header = writer.get_written();
  writer.write_bytes(nonce);
  const MutableBytes ciphertext = writer.reserve_bytes(content.size());
  make_grant_cipher(key).seal_bytes(nonce, header, content, ciphertext, writer.reserve_bytes(kGrantTagSize));
  return sealed;
}

std::optional<Grant> open_grant(Bytes sealed_grant, const MeshKeys& keys) {
  if (sealed_grant.size() <= kGrantOverhead || sealed_grant.size() > kMaxSealedGrantSize) return std::nullopt;
  ByteReader reader(sealed_grant);
  const auto version = reader.read<uint8_t>();
  const MeshKey* key = keys.find_key(reader.read<KeyId>());
  const AeadNonce nonce = reader.read_array<sizeof(AeadNonce)>();
  const Bytes ciphertext = reader.read_bytes(sealed_grant.size() - kGrantOverhead);
  const Bytes tag = reader.read_bytes(kGrantTagSize);
  std::array<uint8_t, kMaxSealedGrantSize> buffer{};
  const MutableBytes content = MutableBytes(buffer).first(ciphertext.size());
  if (version != kGrantVersion || key == nullptr ||
      !make_grant_cipher(*key).open_bytes(nonce, sealed_grant.first(kGrantHeaderSize), ciphertext, content, tag)) {
    return std::nullopt;
  }
  return decode_message<Grant>(content);
}

bool Ticket::is_well_formed() const {
  return participant <= 1 && sealed_grant.size() <= kMaxSealedGrantSize && region.size() <= kMaxNameSize &&
         !relays.empty() && relays.size() <= kMaxTicketRelayCount && max_access_asymmetry.value_or(0us) >= 0us;
}

std::string encode_ticket(const Ticket& ticket) {
  return std::string(kTicketPrefix) + encode_opaque_text(encode_message(ticket));
}

Ticket decode_ticket(std::string_view text) {
  text = trim_whitespace(text);
  if (text.empty()) throw InputError("ticket is empty");
  check_ticket_prefix(text);
  text.remove_prefix(kTicketPrefix.size());
  if (text.size() > kMaxTicketSize / 3 * 4) throw InputError("ticket is longer than any valid ticket");
  std::optional<Ticket> ticket = decode_message<Ticket>(decode_opaque_text(text, "ticket"));
  if (!ticket) throw InputError("ticket has a malformed field");
  return std::move(*ticket);
}

}  // namespace wovenline

#include "wire/turn_credential.h"

#include "wire/base64url.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

// 144 bits, of which the MD5 key of RFC 8489 keeps 128.
constexpr size_t kPasswordByteCount = 18;

std::string derive_password(const Grant& grant) {
  const SecretKey secret = derive_key(grant.proof_key, "turn password");
  return encode_base64url(Bytes(secret).first(kPasswordByteCount));
}

}  // namespace

TurnCredential issue_turn_credential(const Ticket& ticket, const PayloadTypeSet& audio_payload_types,
                                     bool peer_uses_turn, const MeshKeys& keys, RelayId serving_relay) {
  TurnTerms terms{ticket.end_to_end_key, {}, ticket.peer_relays, audio_payload_types, peer_uses_turn};
  for (const RelayContact& contact : ticket.relays) terms.relays.push_back(contact.id);
  if (!terms.relays.contains(serving_relay)) terms.former_relay = serving_relay;
  Grant grant = open_grant(ticket.sealed_grant, keys).value();
  grant.unknown_fields = encode_message(terms);
  const KeyId key_id = ticket.sealed_grant[1];
  return {encode_base64url(seal_grant(grant, *keys.find_key(key_id))), derive_password(grant)};
}

std::optional<TurnGrant> open_turn_username(std::string_view username, const MeshKeys& keys) {
  std::optional<ByteVector> sealed_grant = decode_base64url(username);
  if (!sealed_grant) return std::nullopt;
  std::optional<Grant> grant = open_grant(*sealed_grant, keys);
  if (!grant) return std::nullopt;
  const std::optional<TurnTerms> terms = decode_message<TurnTerms>(std::exchange(grant->unknown_fields, {}));
  if (!terms) return std::nullopt;
  return TurnGrant{*grant, std::move(*sealed_grant), *terms, derive_password(*grant)};
}

}  // namespace wovenline

// The long-term credential of a TURN participant (RFC 8489, section 9.2). The username is a sealed grant and the
// password derives from it, so a relay checks both without a control node.
#pragma once

#include "wire/payload_types.h"
#include "wire/ticket.h"

namespace wovenline {

// A TURN participant's primary and standby.
inline constexpr size_t kMaxTurnRelayCount = 2;

// What a relay needs beyond the grant to be the participant's caller.
struct TurnTerms {
  SecretKey end_to_end_key{};
  InlineVector<RelayId, kMaxTurnRelayCount> relays;
  AttachmentList peer_relays;
  PayloadTypeSet audio_payload_types;
  bool peer_uses_turn = false;
  // The relay that served the participant when the credential was issued, if it is not among relays.
  RelayId former_relay = kNoRelay;

  bool is_well_formed() const { return !relays.empty() && !peer_relays.empty(); }
  // They are sealed as further fields of the Grant, which leaves these numbers unused.
  auto tie_fields() {
    return std::tuple(field<32>(end_to_end_key), field<33>(relays), field<34>(peer_relays),
                      field<35>(audio_payload_types.bits), field<36>(peer_uses_turn), field<37>(former_relay));
  }
};

struct TurnCredential {
  std::string username;
  std::string password;
};

// keys opens the grant of ticket. The credential is valid at the first kMaxTurnRelayCount relays of ticket.
TurnCredential issue_turn_credential(const Ticket& ticket, const PayloadTypeSet& audio_payload_types,
                                     bool peer_uses_turn, const MeshKeys& keys, RelayId serving_relay = kNoRelay);

struct TurnGrant {
  Grant grant;
  ByteVector sealed_grant;
  TurnTerms terms;
  std::string password;
};

// Returns nullopt unless issue_turn_credential made username with one of keys. It does not check the expiry time.
std::optional<TurnGrant> open_turn_username(std::string_view username, const MeshKeys& keys);

}  // namespace wovenline

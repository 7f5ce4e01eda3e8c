// Two-part tickets: a grant sealed with a mesh key, which relays check offline, and secrets that stay with the caller.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/units.h"
#include "wire/mesh_keys.h"
#include "wire/relay_contact.h"
#include "wire/route.h"

namespace wovenline {

// The admitted payload rate of each layer, indexed by to_index(layer). 0 means that the layer is not admitted.
using LayerRates = std::array<uint32_t, kLayerCount>;

inline constexpr int kMaxAudioPacketsPerSecond = 100;
// Three times the present size. An SDK never opens its grant, and must carry those of later releases.
inline constexpr size_t kMaxSealedGrantSize = 380;
inline constexpr size_t kMaxTicketRelayCount = 6;

// The backend's bound on the difference between the two one-way delays from a caller to a relay of its region. It is
// stored in whole milliseconds.
using AsymmetryBound = std::optional<Duration>;
// A larger bound saves nothing on a link that can meet the deadline.
inline constexpr Duration kMaxAsymmetryBound = kDeliveryDeadline;

// The positional form in which the ledger stores a bound.
void write_asymmetry_bound(ByteWriter& writer, const AsymmetryBound& bound);
AsymmetryBound read_asymmetry_bound(ByteReader& reader);

// Any time from 1970 on. It needs no limit for arithmetic, because only a control node or a relay can seal a grant.
struct AsExpiryTime {
  static constexpr uint64_t encode_value(MeshTime time) { return time.time_since_epoch().count(); }
  static constexpr MeshTime decode_value(uint64_t code) { return MeshTime{Duration{code}}; }
};

struct Grant {
  CallId call_id = 0;
  ParticipantIndex participant = 0;
  // Counts the changes of the call's rates.
  uint16_t revision = 0;
  LayerRates rates_kbit_s{};
  MeshTime expiry_time;
  // Authenticates the handshake with a relay, which proves that the caller holds the whole ticket.
  SecretKey proof_key{};
  // They survive the renewal of the grant by a relay.
  ByteVector unknown_fields;

  bool operator==(const Grant&) const = default;
  bool is_well_formed() const { return participant <= 1; }
  auto tie_fields() {
    return std::tuple(field<1>(call_id), field<2>(participant), field<3>(revision), field<4>(rates_kbit_s),
                      field<5, AsExpiryTime>(expiry_time), field<6>(proof_key), UnknownFields{unknown_fields});
  }
};

// Deterministic: the nonce is derived from the contents. The result starts with a format version and key.id.
ByteVector seal_grant(const Grant& grant, const MeshKey& key);
// Returns nullopt for an unknown version or key ID, or for damaged bytes. It does not check expiry_time.
std::optional<Grant> open_grant(Bytes sealed_grant, const MeshKeys& keys);

struct Ticket {
  CallId call_id = 0;
  ParticipantIndex participant = 0;
  LayerRates rates_kbit_s{};
  ByteVector sealed_grant;
  SecretKey proof_key{};
  // Shared by both participants. It cannot be derived from the mesh keys or the grant.
  SecretKey end_to_end_key{};
  // The caller's region.
  std::string region;
  // The primary, a standby in its region and one outside it where those exist, then spares; at most 6.
  std::vector<RelayContact> relays;
  // The first entries of the other participant's `relays`.
  AttachmentList peer_relays;
  AsymmetryBound max_access_asymmetry;

  bool operator==(const Ticket&) const = default;
  bool is_well_formed() const;
  auto tie_fields() {
    return std::tuple(field<1>(call_id), field<2>(participant), field<3>(rates_kbit_s), field<4>(sealed_grant),
                      field<5>(proof_key), field<6>(end_to_end_key), field<7>(region), field<8>(relays),
                      field<9>(peer_relays), field<10>(max_access_asymmetry));
  }
};

std::string encode_ticket(const Ticket& ticket);
// Ignores surrounding whitespace. Throws InputError, naming the cause, for any other deviation.
Ticket decode_ticket(std::string_view text);

}  // namespace wovenline

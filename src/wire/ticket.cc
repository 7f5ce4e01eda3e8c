#include "wire/ticket.h"

#include <openssl/evp.h>

#include <algorithm>

#include "common/input_error.h"

namespace wovenline {
namespace {

constexpr uint8_t kGrantVersion = 1;
constexpr size_t kGrantHeaderSize = 2;
constexpr size_t kGrantTagSize = 16;
constexpr size_t kGrantContentSize = sizeof(CallId) + sizeof(ParticipantIndex) + sizeof(uint16_t) + sizeof(LayerRates) +
                                     sizeof(int64_t) + sizeof(SecretKey);
constexpr size_t kSealedGrantSize = kGrantHeaderSize + sizeof(AeadNonce) + kGrantContentSize + kGrantTagSize;
static_assert(kSealedGrantSize <= kMaxSealedGrantSize);

// The digit is the wire version, so an SDK refuses the ticket of a mesh that it cannot talk to.
constexpr std::string_view kTicketPrefix = "wvl2.";
// Above the largest ticket, whose contacts all have two IPv6 addresses and names of kMaxNameSize.
constexpr size_t kMaxTicketSize = 1536;
constexpr uint16_t kNoAsymmetryBound = UINT16_MAX;

Aead make_grant_cipher(const MeshKey& key) { return Aead(derive_key(key.secret, "grant seal")); }

// Detects a truncated or mistyped ticket. It is not authentication: relays authenticate the grant.
uint32_t compute_checksum(Bytes bytes) { return hash_bytes(bytes); }

// Unpadded, with the URL-safe alphabet of RFC 4648.
std::string encode_base64url(Bytes bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), bytes.data(), bytes.size());
  text.resize((bytes.size() * 4 + 2) / 3);
  std::replace(text.begin(), text.end(), '+', '-');
  std::replace(text.begin(), text.end(), '/', '_');
  return text;
}

std::optional<ByteVector> decode_base64url(std::string_view text) {
  std::string padded(text);
  std::replace(padded.begin(), padded.end(), '-', '+');
  std::replace(padded.begin(), padded.end(), '_', '/');
  padded.resize((text.size() + 3) / 4 * 4, 'A');
  ByteVector bytes(padded.size() / 4 * 3);
  if (EVP_DecodeBlock(bytes.data(), to_bytes(padded).data(), padded.size()) < 0) return std::nullopt;
  bytes.resize(text.size() * 3 / 4);
  // EVP_DecodeBlock tolerates padding and whitespace; only the canonical text is a ticket.
  if (encode_base64url(bytes) != text) return std::nullopt;
  return bytes;
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  constexpr std::string_view kWhitespace = " \t\r\n";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

Ticket read_ticket(Bytes content) {
  ByteReader reader(content);
  Ticket ticket;
  ticket.call_id = reader.read<CallId>();
  ticket.participant = reader.read<ParticipantIndex>();
  ticket.rates_kbit_s = read_rates(reader);
  const Bytes sealed_grant = reader.read_bytes(reader.read<uint8_t>());
  ticket.sealed_grant.assign(sealed_grant.begin(), sealed_grant.end());
  ticket.proof_key = reader.read_array<sizeof(SecretKey)>();
  ticket.end_to_end_key = reader.read_array<sizeof(SecretKey)>();
  ticket.region = reader.read_string();
  const size_t relay_count = reader.read<uint8_t>();
  for (size_t index = 0; index < relay_count && reader.is_valid(); ++index) {
    ticket.relays.push_back(read_contact(reader));
  }
  const size_t peer_relay_count = reader.read<uint8_t>();
  for (size_t index = 0; index < peer_relay_count; ++index) ticket.peer_relays.push_back(reader.read<RelayId>());
  if (reader.get_remaining_size() > 0) ticket.max_access_asymmetry = read_asymmetry_bound(reader);
  if (!reader.is_complete() || ticket.participant > 1 || sealed_grant.size() > kMaxSealedGrantSize ||
      ticket.region.size() > kMaxNameSize || relay_count == 0 || relay_count > kMaxTicketRelayCount ||
      peer_relay_count > AttachmentList::kCapacity) {
    throw InputError("ticket has a malformed field");
  }
  return ticket;
}

}  // namespace

void write_rates(ByteWriter& writer, const LayerRates& rates) {
  for (uint32_t rate : rates) writer.write<uint32_t>(rate);
}

LayerRates read_rates(ByteReader& reader) {
  LayerRates rates{};
  for (uint32_t& rate : rates) rate = reader.read<uint32_t>();
  return rates;
}

void write_asymmetry_bound(ByteWriter& writer, const AsymmetryBound& bound) {
  writer.write<uint16_t>(bound ? std::chrono::ceil<std::chrono::milliseconds>(*bound).count() : kNoAsymmetryBound);
}

AsymmetryBound read_asymmetry_bound(ByteReader& reader) {
  const auto milliseconds = reader.read<uint16_t>();
  return milliseconds == kNoAsymmetryBound ? AsymmetryBound{} : milliseconds * 1ms;
}

ByteVector seal_grant(const Grant& grant, const MeshKey& key) {
  std::array<uint8_t, kGrantContentSize> content{};
  ByteWriter content_writer(content);
  content_writer.write<CallId>(grant.call_id);
  content_writer.write<ParticipantIndex>(grant.participant);
  content_writer.write<uint16_t>(grant.revision);
  write_rates(content_writer, grant.rates_kbit_s);
  content_writer.write<int64_t>(grant.expiry_time.time_since_epoch().count());
  content_writer.write_bytes(grant.proof_key);

  AeadNonce nonce{};
  std::copy_n(derive_key(key.secret, "grant nonce", {content}).begin(), nonce.size(), nonce.begin());
  ByteVector sealed(kSealedGrantSize);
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
  ByteReader reader(sealed_grant);
  const auto version = reader.read<uint8_t>();
  const MeshKey* key = keys.find_key(reader.read<KeyId>());
  const AeadNonce nonce = reader.read_array<sizeof(AeadNonce)>();
  const Bytes ciphertext = reader.read_bytes(kGrantContentSize);
  const Bytes tag = reader.read_bytes(kGrantTagSize);
  std::array<uint8_t, kGrantContentSize> content{};
  if (!reader.is_complete() || version != kGrantVersion || key == nullptr ||
      !make_grant_cipher(*key).open_bytes(nonce, sealed_grant.first(kGrantHeaderSize), ciphertext, content, tag)) {
    return std::nullopt;
  }
  ByteReader content_reader(content);
  const Grant grant{.call_id = content_reader.read<CallId>(),
                    .participant = content_reader.read<ParticipantIndex>(),
                    .revision = content_reader.read<uint16_t>(),
                    .rates_kbit_s = read_rates(content_reader),
                    .expiry_time = MeshTime{Duration{content_reader.read<int64_t>()}},
                    .proof_key = content_reader.read_array<sizeof(SecretKey)>()};
  return grant.participant <= 1 ? std::optional(grant) : std::nullopt;
}

std::string encode_ticket(const Ticket& ticket) {
  std::array<uint8_t, kMaxTicketSize> buffer;
  ByteWriter writer(buffer);
  writer.write<CallId>(ticket.call_id);
  writer.write<ParticipantIndex>(ticket.participant);
  write_rates(writer, ticket.rates_kbit_s);
  writer.write_string(to_text(ticket.sealed_grant));
  writer.write_bytes(ticket.proof_key);
  writer.write_bytes(ticket.end_to_end_key);
  writer.write_string(ticket.region);
  writer.write<uint8_t>(ticket.relays.size());
  for (const RelayContact& contact : ticket.relays) write_contact(writer, contact);
  writer.write<uint8_t>(ticket.peer_relays.size());
  for (RelayId relay : ticket.peer_relays) writer.write<RelayId>(relay);
  if (ticket.max_access_asymmetry) write_asymmetry_bound(writer, ticket.max_access_asymmetry);
  writer.write<uint32_t>(compute_checksum(writer.get_written()));
  return std::string(kTicketPrefix) + encode_base64url(writer.get_written());
}

Ticket decode_ticket(std::string_view text) {
  text = trim_whitespace(text);
  if (text.empty()) throw InputError("ticket is empty");
  if (text.starts_with("wvl1.")) {
    throw InputError(
        "ticket is for wire version 1, but this SDK needs version 2: upgrade the mesh, then GET the call again");
  }
  if (!text.starts_with(kTicketPrefix)) {
    throw InputError("ticket does not start with \"" + std::string(kTicketPrefix) +
                     "\": it is not a ticket, or has an unsupported version");
  }
  text.remove_prefix(kTicketPrefix.size());
  if (text.size() > kMaxTicketSize / 3 * 4) throw InputError("ticket is longer than any valid ticket");
  const std::optional<ByteVector> bytes = decode_base64url(text);
  if (!bytes || bytes->size() < sizeof(uint32_t)) throw InputError("ticket is truncated or is not valid base64url");
  const Bytes content = Bytes(*bytes).first(bytes->size() - sizeof(uint32_t));
  if (ByteReader(Bytes(*bytes).last(sizeof(uint32_t))).read<uint32_t>() != compute_checksum(content)) {
    throw InputError("ticket checksum does not match: the ticket is truncated or modified");
  }
  return read_ticket(content);
}

}  // namespace wovenline

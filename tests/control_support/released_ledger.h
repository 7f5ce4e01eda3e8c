// tests/control/ledger_version_1.json, which commit 809b38e wrote with the mesh key of AdmissionFixture. Never
// regenerate it: every later version must load it.
//
// The log is truncated, so the calls named "checkpointed-N" exist only in checkpoints. Later batches add three calls,
// change the rates of "checkpointed-0", delete the call "deleted" and remove relay 5.
#pragma once

#include <absl/strings/escaping.h>

#include <map>
#include <nlohmann/json.hpp>

#include "runtime/support/files.h"
#include "wire/ticket.h"

namespace wovenline {

struct ReleasedLedger {
  uint64_t first_sequence = 0;
  std::vector<std::string> batches;
  // Every call, by name.
  std::map<std::string, std::array<std::string, 2>> tickets;
};

// Opens a grant in the positional form of wire version 1.
inline Grant open_released_grant(Bytes sealed_grant, const MeshKey& key) {
  ByteReader reader(sealed_grant);
  const Bytes header = reader.read_bytes(2);
  const AeadNonce nonce = reader.read_array<sizeof(AeadNonce)>();
  const Bytes ciphertext = reader.read_bytes(reader.get_remaining_size() - 16);
  ByteVector content(ciphertext.size());
  if (!Aead(derive_key(key.secret, "grant seal"))
           .open_bytes(nonce, header, ciphertext, content, reader.read_remaining()))
    throw std::runtime_error("a released grant does not open with the mesh key");
  reader = ByteReader(content);
  Grant grant{
      .call_id = reader.read<uint64_t>(), .participant = reader.read<uint8_t>(), .revision = reader.read<uint16_t>()};
  for (uint32_t& rate : grant.rates_kbit_s) rate = reader.read<uint32_t>();
  grant.expiry_time = MeshTime{Duration{reader.read<int64_t>()}};
  grant.proof_key = reader.read_array<sizeof(SecretKey)>();
  return grant;
}

// Encodes every field of a ticket of wire version 1, and of its grant, in the current form.
inline std::string convert_released_ticket(const std::string& text) {
  const MeshKey key{.id = 1, .secret = {1}};
  std::string content;
  absl::WebSafeBase64Unescape(text.substr(text.find('.') + 1), &content);
  ByteReader reader(to_bytes(content));
  Ticket ticket{.call_id = reader.read<uint64_t>(), .participant = reader.read<uint8_t>()};
  for (uint32_t& rate : ticket.rates_kbit_s) rate = reader.read<uint32_t>();
  ticket.sealed_grant = seal_grant(open_released_grant(to_bytes(reader.read_string()), key), key);
  ticket.proof_key = reader.read_array<sizeof(SecretKey)>();
  ticket.end_to_end_key = reader.read_array<sizeof(SecretKey)>();
  ticket.region = reader.read_string();
  for (auto count = reader.read<uint8_t>(); count > 0; --count) ticket.relays.push_back(read_contact(reader));
  for (auto count = reader.read<uint8_t>(); count > 0; --count) ticket.peer_relays.push_back(reader.read<uint16_t>());
  if (reader.get_remaining_size() != sizeof(uint32_t))
    throw std::runtime_error("a released ticket has further fields before its checksum");
  return encode_ticket(ticket);
}

inline ReleasedLedger load_released_ledger() {
  const auto file = nlohmann::json::parse(read_file(WOVENLINE_SOURCE_DIR "/tests/control/ledger_version_1.json"));
  ReleasedLedger ledger{file.at("first_sequence"), {}, file.at("tickets")};
  for (const std::string text : file.at("batches")) absl::Base64Unescape(text, &ledger.batches.emplace_back());
  // A ticket is issued anew from the ledger, and differs only in its encoding.
  for (auto& [name, tickets] : ledger.tickets) {
    for (std::string& ticket : tickets) ticket = convert_released_ticket(ticket);
  }
  return ledger;
}

}  // namespace wovenline

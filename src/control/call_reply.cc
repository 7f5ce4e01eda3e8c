#include "control/call_reply.h"

#include <algorithm>

#include "wire/turn_credential.h"

namespace wovenline {
namespace {

// Skips the relays that the operator has removed. If none is left, any relay will refresh the caller's list.
std::vector<RelayContact> list_contacts(const RelayList& relays, const RelayDirectory& directory) {
  std::vector<RelayContact> contacts;
  contacts.reserve(relays.size());
  for (RelayId relay : relays) {
    if (auto found = directory.find(relay); found != directory.end() && !is_placeholder(found->second))
      contacts.push_back(found->second);
  }
  if (!contacts.empty()) return contacts;
  for (auto entry = directory.begin(); entry != directory.end() && contacts.size() < kMaxTicketRelayCount; ++entry) {
    if (!is_placeholder(entry->second)) contacts.push_back(entry->second);
  }
  return contacts;
}

}  // namespace

CallReply make_error_reply(CallOutcome outcome, std::string code, std::string message) {
  return {.outcome = outcome, .error = {std::move(code), std::move(message)}};
}

std::array<Ticket, 2> issue_tickets(const CallReply& reply, const MeshKeys& keys) {
  const CallRecord& record = reply.record;
  const MeshKey* recorded_key = keys.find_key(record.key_id);
  const MeshKey& key = recorded_key != nullptr ? *recorded_key : keys.get_active_key();
  SecretKey secret{};
  std::copy(record.secret.begin(), record.secret.end(), secret.begin());
  const SecretKey end_to_end_key = derive_key(secret, "end-to-end key");

  std::array<Ticket, 2> tickets;
  for (size_t index = 0; index < tickets.size(); ++index) {
    const auto participant = static_cast<ParticipantIndex>(index);
    const Grant grant{.call_id = record.call_id,
                      .participant = participant,
                      .revision = record.revision,
                      .rates_kbit_s = record.participants[index].rates_kbit_s,
                      .expiry_time = record.expiry_time,
                      .proof_key = derive_key(secret, "proof key", {Bytes(&participant, 1)})};
    tickets[index] = {.call_id = grant.call_id,
                      .participant = participant,
                      .rates_kbit_s = grant.rates_kbit_s,
                      .sealed_grant = seal_grant(grant, key),
                      .proof_key = grant.proof_key,
                      .end_to_end_key = end_to_end_key,
                      .region = record.participants[index].region,
                      .relays = list_contacts(record.placement[index], *reply.directory),
                      .max_access_asymmetry = record.participants[index].max_access_asymmetry};
  }
  for (size_t index = 0; index < tickets.size(); ++index) {
    for (const RelayContact& contact : tickets[1 - index].relays) tickets[index].peer_relays.push_back(contact.id);
    if (record.participants[1 - index].turn_audio_types) tickets[index].peer_relays.truncate(kMaxTurnRelayCount);
  }
  return tickets;
}

}  // namespace wovenline

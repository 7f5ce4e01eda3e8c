// Messages of a TURN client that has an allocation. The input is a list of messages, each after two bytes: its size,
// and whether the client signs it.
#include "fuzz/targets/fuzz_target.h"
#include "turn/support/turn_mesh.h"

namespace wovenline {
namespace {

constexpr CallId kFuzzedCallId = 5;

bool send_messages(Bytes input) {
  TurnMesh mesh("ab", 2);
  auto [client, peer] = mesh.add_turn_call(kFuzzedCallId);
  auto [third, fourth] = mesh.add_turn_call(kFuzzedCallId + 1);
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const auto size = reader.read<uint8_t>();
    const bool is_signed = reader.read<uint8_t>() % 2 == 1;
    const Bytes bytes = reader.read_bytes(std::min<size_t>(size, reader.get_remaining_size()));
    const std::optional<StunMessage> message = is_signed ? decode_stun(bytes) : std::nullopt;
    client.send_bytes(message ? client.sign_request(*message) : copy_bytes(bytes));
    // The peer's packets take the pair that these messages have selected.
    if (!bytes.empty()) peer.send_channel_data(bytes);
    mesh.run_for(2ms);
  }
  mesh.run_for(150ms);
  require_invariant(third.deliveries.empty() && fourth.deliveries.empty(), "no packet reaches another call");
  require_invariant(mesh.foreign_datagram_count == 0, "a relay sends to no address that a client names");
  return !peer.deliveries.empty();
}

std::vector<ByteVector> make_stun_messages() {
  const SocketAddress peer = TurnMesh("ab").add_turn_call(kFuzzedCallId).second.relayed_address;
  const ByteVector check = encode_stun({.username = "b:a", .has_fingerprint = true});
  const LongTermKey key{};
  return {encode_stun({.method = StunMethod::kSend,
                       .message_class = StunClass::kIndication,
                       .peer_addresses = {peer},
                       .data = check}),
          encode_stun({.username = "a:b"}, &key),
          encode_stun(StunMessage().make_response(StunError::kBadRequest)),
          encode_stun({.method = StunMethod::kCreatePermission, .peer_addresses = {peer}}),
          encode_stun({.method = StunMethod::kRefresh, .lifetime_s = 0}),
          encode_stun({.method = StunMethod::kAllocate,
                       .requested_transport = kUdpProtocolNumber,
                       .requested_family = kStunIpv4Family}),
          encode_stun({.method = StunMethod::kChannelBind, .channel_number = 0x4000, .peer_addresses = {peer}})};
}

std::vector<ByteVector> make_message_lists() {
  std::vector<ByteVector> messages = make_stun_messages();
  messages.push_back({0x40, 0, 0, 2, 0x80, TurnMesh::kVideoType});
  ByteVector input;
  for (const ByteVector& message : messages) {
    input.insert(input.end(), {static_cast<uint8_t>(message.size()), 1});
    input.insert(input.end(), message.begin(), message.end());
  }
  return {input};
}

bool decode_input(Bytes input) {
  require_invariant(!verify_stun_integrity(input, {1}), "no message is authentic under a key that has signed none");
  const std::optional<StunMessage> message = input.size() <= kMaxTurnMessageSize ? decode_stun(input) : std::nullopt;
  if (!message) return false;
  require_invariant(!open_turn_username(message->username.value_or(""), make_fuzz_keys()), "no username is forged");
  const std::optional<StunMessage> copy = decode_stun(encode_stun(*message));
  require_invariant(copy && copy->data == message->data && copy->username == message->username,
                    "a message survives its encoding");
  return true;
}

}  // namespace

std::vector<FuzzTarget> list_turn_targets() {
  return {{"stun_message", decode_input, make_stun_messages, 20'000},
          {"turn_session", send_messages, make_message_lists, 100}};
}

}  // namespace wovenline

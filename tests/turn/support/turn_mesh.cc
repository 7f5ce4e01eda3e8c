#include "turn/support/turn_mesh.h"

#include "turn/request_handler.h"

namespace wovenline {
namespace {

ByteVector make_channel_data(Bytes payload, uint16_t number) {
  ByteVector message(kChannelHeaderSize + payload.size());
  write_channel_data(number, payload, false, message);
  return message;
}

void hand_off_message(const TurnTestClient& client, Instant arrival_time, Bytes message) {
  const NetworkPath path{client.address};
  HandoffBatch messages;
  messages.append_record(&path, encode_time_prefix(arrival_time), message);
  client.mesh.get_server(client.relay).receive_stream_messages(messages);
}

}  // namespace

void TurnTestClient::send_bytes(Bytes bytes) const { mesh.inject_datagram(address, mesh.get_address(relay), bytes); }

std::optional<StunMessage> TurnTestClient::exchange_bytes(Bytes request) {
  responses.clear();
  send_bytes(request);
  for (int step = 0; step < 20 && responses.empty(); ++step) mesh.run_for(1ms);
  return responses.empty() ? std::nullopt : decode_stun(responses.back());
}

ByteVector TurnTestClient::sign_request(StunMessage request) {
  ByteWriter(request.transaction_id).write<uint32_t>(++transaction_count);
  if (!nonce) nonce = exchange_bytes(encode_stun(request)).value().nonce;
  request.username = credential.username;
  request.realm = kTurnRealm;
  request.nonce = nonce;
  const LongTermKey key = derive_long_term_key(credential.username, kTurnRealm, credential.password);
  return encode_stun(request, &key);
}

StunMessage TurnTestClient::send_request(const StunMessage& request) {
  return exchange_bytes(sign_request(request)).value();
}

StunError TurnTestClient::allocate_address(std::optional<uint8_t> family) {
  const StunMessage response = send_request(
      {.method = StunMethod::kAllocate, .requested_transport = kUdpProtocolNumber, .requested_family = family});
  relayed_address = response.relayed_address.value_or(relayed_address);
  return response.error;
}

StunError TurnTestClient::create_permission(const SocketAddress& peer) {
  return send_request({.method = StunMethod::kCreatePermission, .peer_addresses = {peer}}).error;
}

StunError TurnTestClient::bind_channel(const SocketAddress& peer, uint16_t number) {
  channel_peer = peer;
  return send_request({.method = StunMethod::kChannelBind, .channel_number = number, .peer_addresses = {peer}}).error;
}

StunError TurnTestClient::refresh_allocation(std::optional<uint32_t> lifetime_s) {
  return send_request({.method = StunMethod::kRefresh, .lifetime_s = lifetime_s}).error;
}

void TurnTestClient::send_indication(const SocketAddress& peer, const ByteVector& payload) const {
  send_bytes(encode_stun({.method = StunMethod::kSend,
                          .message_class = StunClass::kIndication,
                          .peer_addresses = {peer},
                          .data = payload}));
}

void TurnTestClient::send_channel_data(Bytes payload, uint16_t number) const {
  send_bytes(make_channel_data(payload, number));
}

void TurnTestClient::queue_channel_data(Bytes payload) const {
  hand_off_message(*this, mesh.get_time(), make_channel_data(payload, 0x4000));
}

void TurnTestClient::report_stream_end() const { hand_off_message(*this, kNever, kTurnEndMarker); }

TurnMesh::TurnMesh(std::string_view regions, size_t worker_count)
    : MemoryMesh(make_configs(*this, regions, worker_count)) {
  filter = [this](Datagram& datagram) { return route_datagram(datagram); };
}

std::vector<RelayConfig> TurnMesh::make_configs(TurnServerList& list, std::string_view regions, size_t worker_count) {
  std::vector<RelayConfig> configs;
  for (const char region : regions) {
    configs.push_back({.self = {.region = {region}},
                       .worker_count = worker_count,
                       .make_front = list.servers.emplace_back(list.server_entropy).get_front_factory()});
  }
  return configs;
}

TurnCredential TurnMesh::make_credential(const Ticket& ticket, bool peer_uses_turn, RelayId serving_relay) {
  PayloadTypeSet audio_types;
  audio_types.add_type(kAudioType);
  return issue_turn_credential(ticket, audio_types, peer_uses_turn, MeshKeys{{{1, {7}}}}, serving_relay);
}

TurnTestClient& TurnMesh::add_client(RelayId relay, const TurnCredential& credential) {
  const SocketAddress address{IpAddress::from_ipv4(0xcb007101 + clients_.size()), 5000};
  return clients_.emplace_back(TurnTestClient{*this, address, relay, credential});
}

std::pair<TurnTestClient&, TurnTestClient&> TurnMesh::add_turn_call(CallId call_id, Duration credential_lifetime) {
  TurnTestClient& first =
      add_client(1, make_credential(issue_ticket(call_id, 0, {1}, {2}, credential_lifetime, kTurnRates)));
  TurnTestClient& second =
      add_client(2, make_credential(issue_ticket(call_id, 1, {2}, {1}, credential_lifetime, kTurnRates)));
  first.allocate_address();
  second.allocate_address();
  first.bind_channel(second.relayed_address);
  second.bind_channel(first.relayed_address);
  return {first, second};
}

bool TurnMesh::route_datagram(Datagram& datagram) {
  if (!link_filter(datagram)) return false;
  const auto client = std::ranges::find(clients_, datagram.destination, &TurnTestClient::address);
  if (client == clients_.end()) {
    bool is_for_relay = false;
    for (size_t index = 0; index < servers.size(); ++index)
      is_for_relay |= datagram.destination == get_address(index + 1);
    foreign_datagram_count += is_for_relay ? 0 : 1;
    return true;
  }
  if (is_channel_data(datagram.bytes)) {
    const std::optional<StunMessage> check = decode_stun(Bytes(datagram.bytes).subspan(kChannelHeaderSize));
    if (client->rejects_invalid_checks && check && check->message_class == StunClass::kRequest && !check->username) {
      client->send_channel_data(encode_stun(check->make_response(StunError::kBadRequest)));
      return false;
    }
    client->deliveries.push_back({datagram.arrival_time,
                                  client->channel_peer,
                                  {datagram.bytes.begin() + kChannelHeaderSize, datagram.bytes.end()}});
  } else if (const StunMessage message = decode_stun(datagram.bytes).value();
             message.method == StunMethod::kData && !message.is_response()) {
    client->deliveries.push_back({datagram.arrival_time, message.peer_addresses.at(0), message.data.value()});
  } else {
    client->responses.push_back(datagram.bytes);
  }
  return false;
}

ByteVector make_rtp_packet(uint8_t payload_type, uint32_t number, size_t size) {
  ByteVector packet(size, static_cast<uint8_t>(number));
  ByteWriter writer(packet);
  writer.write_bytes(std::array<uint8_t, 4>{0x80, payload_type});
  writer.write<uint32_t>(number);
  return packet;
}

uint32_t read_rtp_number(Bytes packet) { return ByteReader(packet.subspan(4)).read<uint32_t>(); }

}  // namespace wovenline

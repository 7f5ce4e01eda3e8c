// A MemoryMesh whose relays serve TURN, and clients for them.
#pragma once

#include "mesh/memory_mesh.h"
#include "turn/stun_message.h"
#include "turn/turn_server.h"
#include "wire/turn_credential.h"

namespace wovenline {

class TurnMesh;

struct TurnTestClient {
  struct Delivery {
    Instant time;
    SocketAddress peer;
    ByteVector payload;
  };

  void send_bytes(Bytes bytes) const;
  // Returns the response, or nullopt if none arrives within 20 ms.
  std::optional<StunMessage> exchange_bytes(Bytes request);
  ByteVector sign_request(StunMessage request);
  // Signs request, and repeats it after the first challenge. Throws std::bad_optional_access without a response.
  StunMessage send_request(const StunMessage& request);
  StunError allocate_address(std::optional<uint8_t> family = std::nullopt);
  StunError create_permission(const SocketAddress& peer);
  StunError bind_channel(const SocketAddress& peer, uint16_t number = 0x4000);
  StunError refresh_allocation(std::optional<uint32_t> lifetime_s = std::nullopt);
  void send_indication(const SocketAddress& peer, const ByteVector& payload) const;
  void send_channel_data(Bytes payload, uint16_t number = 0x4000) const;
  // A paused relay reads it later, with the present time as that of its arrival.
  void queue_channel_data(Bytes payload) const;
  // Tells the relay's TurnServer what its driver does when a TCP connection is closed or reset.
  void report_stream_end() const;

  TurnMesh& mesh;
  SocketAddress address;
  RelayId relay = kNoRelay;
  TurnCredential credential;
  std::optional<std::string> nonce;
  SocketAddress relayed_address;
  // Of the last bind_channel.
  SocketAddress channel_peer;
  uint32_t transaction_count = 0;
  // Like an ICE agent, it answers a Binding request without a username with an error.
  bool rejects_invalid_checks = false;
  std::vector<ByteVector> responses;
  std::vector<Delivery> deliveries;
};

struct TurnServerList {
  SeededEntropy server_entropy{3};
  std::deque<TurnServer> servers;
};

class TurnMesh : TurnServerList, public MemoryMesh {
 public:
  static constexpr uint8_t kAudioType = 111;
  static constexpr uint8_t kVideoType = 96;
  static constexpr LayerRates kTurnRates{64, 1000};

  // Relay i + 1 is in the region regions[i].
  explicit TurnMesh(std::string_view regions, size_t worker_count = 1);

  static TurnCredential make_credential(const Ticket& ticket, bool peer_uses_turn = true,
                                        RelayId serving_relay = kNoRelay);
  TurnTestClient& add_client(RelayId relay, const TurnCredential& credential);
  // Clients at relay 1 and relay 2, each with a channel to the other.
  std::pair<TurnTestClient&, TurnTestClient&> add_turn_call(CallId call_id, Duration credential_lifetime = 24h);

  // Replaces MemoryMesh::filter.
  std::function<bool(Datagram&)> link_filter = [](const Datagram&) { return true; };
  // Datagrams of relays to any address but those of relays and TURN clients.
  size_t foreign_datagram_count = 0;

  TurnServer& get_server(RelayId id) { return servers[id - 1]; }

 private:
  static std::vector<RelayConfig> make_configs(TurnServerList& list, std::string_view regions, size_t worker_count);
  bool route_datagram(Datagram& datagram);

  std::deque<TurnTestClient> clients_;
};

// An RTP packet whose timestamp is number.
ByteVector make_rtp_packet(uint8_t payload_type, uint32_t number, size_t size = 100);
uint32_t read_rtp_number(Bytes packet);

}  // namespace wovenline

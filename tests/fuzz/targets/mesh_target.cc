// A call over three relays, with datagrams edited on their way into Relay::receive_datagram and
// Client::receive_datagram.
#include <set>

#include "client/client.h"
#include "fuzz/targets/cipher_bypass.h"
#include "fuzz/targets/editing_network.h"
#include "fuzz/targets/fuzz_target.h"
#include "lab/workload/payload.h"
#include "relay/relay.h"

namespace wovenline {
namespace {

constexpr RelayId kRelayCount = 3;
constexpr MeshTime kWallTime{1'800'000'000s};
// Long enough for the handshakes, clock probes and link state.
constexpr Duration kStartUpDuration = 1500ms;
constexpr Duration kFrameInterval = 20ms;
constexpr uint32_t kFrameCount = 40;
constexpr uint64_t kPayloadSeed = 1;

Ticket make_ticket(ParticipantIndex participant) {
  const Grant grant{.call_id = 7,
                    .participant = participant,
                    .rates_kbit_s = {64, 800},
                    .expiry_time = kWallTime + 1h,
                    .proof_key = {participant, 1}};
  return {.call_id = grant.call_id,
          .participant = participant,
          .rates_kbit_s = grant.rates_kbit_s,
          .sealed_grant = seal_grant(grant, make_fuzz_keys().get_active_key()),
          .proof_key = grant.proof_key,
          .end_to_end_key = {9},
          .region = make_fuzz_contact(1 + participant).region,
          .relays = {make_fuzz_contact(1 + participant), make_fuzz_contact(3)},
          .peer_relays = {static_cast<RelayId>(2 - participant), 3}};
}

class MeshSession {
 public:
  MeshSession(Bytes edits, bool is_authenticated)
      : is_authenticated_(is_authenticated), bypass_(!is_authenticated), network_(edits) {}

  bool run_call() {
    for (RelayId relay = 1; relay <= kRelayCount; ++relay) add_relay(relay);
    network_.run_for(kStartUpDuration);
    for (ParticipantIndex participant : {0, 1}) add_client(participant);
    for (uint32_t sequence = 0; sequence < kFrameCount; ++sequence) {
      for (CallerIndex sender : {0, 1}) {
        send_packet({sender, Layer::kAudio, sequence}, 120);
        send_packet({sender, Layer::kVideo0, sequence}, sequence % 4 == 0 ? kMaxPayloadSize : 500);
      }
      if (sequence == kFrameCount / 2) clients_[0].request_key_frame(network_.get_time(), Layer::kVideo0);
      network_.run_for(kFrameInterval);
    }
    network_.run_for(kDeliveryDeadline);
    for (Relay& relay : relays_) relay.build_load_report();
    return !delivered_packets_.empty();
  }

 private:
  void add_relay(RelayId relay_id) {
    RelayConfig config{.self = make_fuzz_contact(relay_id), .keys = make_fuzz_keys()};
    for (RelayId seed = 1; seed <= kRelayCount; ++seed) config.seeds.push_back(make_fuzz_contact(seed));
    const Instant start_time = network_.get_time();
    Relay* relay = &relays_.emplace_back(config, start_time, kWallTime, entropy_, [](size_t) {});
    network_.add_node({config.self.addresses[0],
                       [this, relay](const NetworkPath& source, MutableBytes datagram) {
                         relay->receive_datagram(0, network_.get_time(), source, datagram);
                       },
                       [this, relay, start_time](DatagramSink& sink) {
                         relay->observe_wall_clock(network_.get_time(), kWallTime + (network_.get_time() - start_time),
                                                   2ms);
                         // The worker runs again for what the coordinator posts.
                         relay->poll(0, network_.get_time(), sink);
                         const Instant timeout = relay->poll_coordinator(network_.get_time());
                         return std::min(timeout, relay->poll(0, network_.get_time(), sink));
                       }});
  }

  void add_client(ParticipantIndex participant) {
    Client* client = &clients_.emplace_back(ClientConfig{}, make_ticket(participant), network_.get_time(), entropy_);
    network_.add_node({make_fuzz_contact(kRelayCount + 1 + participant).addresses[0],
                       [this, client](const NetworkPath& source, MutableBytes datagram) {
                         client->receive_datagram(network_.get_time(), source, datagram);
                       },
                       [this, client, participant](DatagramSink& sink) {
                         while (const auto packet = client->pop_packet(network_.get_time()))
                           check_packet(participant, *packet);
                         while (client->pop_event()) continue;
                         return client->poll(network_.get_time(), sink);
                       }});
  }

  void send_packet(const PacketIdentity& identity, size_t size) {
    ByteVector payload(size);
    fill_payload(kPayloadSeed, identity, payload);
    clients_[identity.sender_index].send_packet(network_.get_time(), identity.layer, payload);
    first_send_time_ = std::min(first_send_time_, network_.get_time());
  }

  void check_packet(CallerIndex receiver_index, const ReceivedPacket& packet) {
    require_invariant(packet.payload.size() <= kMaxPayloadSize && to_index(packet.layer) < kLayerCount,
                      "a delivered packet has a valid size and layer");
    const bool is_new = delivered_packets_.insert(copy_bytes(packet.payload)).second;
    if (!is_authenticated_) return;
    const std::optional<PacketIdentity> identity = verify_payload(kPayloadSeed, packet.payload);
    require_invariant(identity && identity->layer == packet.layer, "no corrupted packet is delivered");
    require_invariant(identity->sender_index == get_peer_index(receiver_index), "no cross-call packet is delivered");
    require_invariant(is_new, "no duplicate is delivered");
    require_invariant(network_.get_time() <= first_send_time_ + identity->sequence * kFrameInterval + kDeliveryDeadline,
                      "no late packet is delivered");
  }

  bool is_authenticated_;
  CipherBypass bypass_;
  EditingNetwork network_;
  SeededEntropy entropy_{1};
  std::deque<Relay> relays_;
  std::deque<Client> clients_;
  Instant first_send_time_ = kNever;
  std::set<ByteVector> delivered_packets_;
};

std::vector<ByteVector> make_edits() { return EditingNetwork::make_seed_inputs(800); }

}  // namespace

std::vector<FuzzTarget> list_mesh_targets() {
  return {{"mesh_datagrams", [](Bytes input) { return MeshSession(input, true).run_call(); }, make_edits, 100},
          {"mesh_messages", [](Bytes input) { return MeshSession(input, false).run_call(); }, make_edits, 100}};
}

}  // namespace wovenline

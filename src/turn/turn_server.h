// A TURN server (RFC 8656) inside the relay, whose allocations reach only the other participant of their call. Each
// worker has a TurnFront, and this is what they share. See docs/turn.md.
#pragma once

#include "relay/front.h"
#include "relay/mailbox.h"
#include "turn/allocation_directory.h"
#include "wire/crypto.h"

namespace wovenline {

struct SharedState;

// In place of a message of a TCP or TLS stream. From the driver: the stream has ended. To it: the allocation has.
inline constexpr std::array<uint8_t, 1> kTurnEndMarker{0};
// Precedes a time and a message in a handoff. It starts no message of TURN or of the wire protocol.
inline constexpr uint8_t kTimePrefixTag = 0xff;
// Likewise precedes the first bytes of a payload that the driver has not sent to the client.
inline constexpr uint8_t kDroppedPayloadTag = 0xfe;

inline std::array<uint8_t, 1 + sizeof(int64_t)> encode_time_prefix(Instant time) {
  std::array<uint8_t, 1 + sizeof(int64_t)> bytes{kTimePrefixTag};
  ByteWriter(MutableBytes(bytes).subspan(1)).write<int64_t>(time.time_since_epoch().count());
  return bytes;
}

// Calls visitor(path, message) for each message to or from a client, and empties messages.
void drain_turn_messages(HandoffBatch& messages, const auto& visitor) {
  messages.drain_records([&](const NetworkPath* path, Bytes message) {
    if (path != nullptr) visitor(*path, message);
  });
}

// It serves one Relay, and outlives it.
class TurnServer {
 public:
  explicit TurnServer(EntropySource& entropy) { entropy.fill_bytes(nonce_key); }

  // For RelayConfig::make_front.
  FrontFactory get_front_factory();
  // Takes the messages of streams, each after its encode_time_prefix, from any thread. Their paths have
  // Transport::kTls. It empties messages.
  void receive_stream_messages(HandoffBatch& messages);
  // The driver has dropped message, which carries a payload of the peer to the client at path. From any thread.
  void record_dropped_message(const NetworkPath& path, Bytes message);

  // The driver sets it before the first stream. Workers call it, and it empties messages. Each has the prefix of the
  // latest time at which it may leave.
  std::function<void(HandoffBatch& messages)> send_stream_messages;
  // The driver sets it before the first poll, unless time stands still during one.
  std::function<Instant()> read_clock;
  // The driver adds the messages that a backlogged stream has dropped.
  std::atomic<uint64_t> uncounted_stream_drops = 0;

  // For the fronts.
  AllocationDirectory directory;
  SecretKey nonce_key{};

 private:
  void post_batch(size_t worker_index, HandoffBatch& batch);

  SharedState* shared_ = nullptr;
};

}  // namespace wovenline

// Keeps the duplicates of a protection route off its last hop. The standby stores each one and sends an offer: its
// header, with a reference in place of the body. The egress requests those whose original it has not received. See
// journal/trunk-bytes.md.
#pragma once

#include "link/link_types.h"
#include "link/ring_buffer.h"
#include "relay/lane_types.h"
#include "wire/packet.h"

namespace wovenline {

struct DuplicateOffer {
  // Shorter than any sealed body.
  using Body = std::array<uint8_t, 3>;

  // Of the standby, and in that worker's DuplicateStore.
  uint8_t worker_index = 0;
  uint16_t packet_index = 0;

  Body encode_body() const {
    return {worker_index, static_cast<uint8_t>(packet_index), static_cast<uint8_t>(packet_index >> 8)};
  }
};

// Returns nullopt for any other packet.
inline std::optional<DuplicateOffer> parse_duplicate_offer(const Packet& packet) {
  if (!packet.header.is_duplicate || packet.body.size() != sizeof(DuplicateOffer::Body)) return std::nullopt;
  ByteReader reader(packet.body);
  return DuplicateOffer{reader.read<uint8_t>(), reader.read<uint16_t>()};
}

// Whether header is that of a duplicate whose original is expected to arrive, and whose next hop is the egress.
inline bool may_offer_duplicate(const PacketHeader& header) {
  return header.is_duplicate && header.has_duplicate && header.stream == Stream::kAudio && header.hop_index > 0 &&
         header.hop_index + 2U == header.route.size();
}

struct OfferedPacket {
  Packet packet;
  // The lane that has sent the offer.
  LaneKey lane_key;
};

// The packets that one worker has offered.
class DuplicateStore {
 public:
  // 300 ms of 2,000 flows.
  static constexpr size_t kMaxPacketCount = 30'000;

  // Returns the packet's index, or nullopt if the store is full. The caller then sends the whole packet.
  std::optional<uint16_t> add_packet(Instant now, const OfferedPacket& offered, Instant expiry_time);
  // The body is valid until the packet expires.
  std::optional<OfferedPacket> find_packet(Instant now, uint16_t packet_index) const;

 private:
  struct Entry {
    // An encoded packet.
    ByteVector message;
    LaneKey lane_key;
    Instant expiry_time;
  };

  RingBuffer<Entry> entries_;
};

// Decides whether a lane sends offers or whole duplicates.
class OfferPolicy {
 public:
  // Call about every 100 ms.
  void update_link_statistics(const LinkStatistics& statistics);
  // slack is the time until the duplicate's latest departure. A result of true counts as an offer.
  bool try_offer(Instant now, Duration slack);
  void record_request(Instant now);

 private:
  Duration min_slack_ = Duration::max();
  // Recent ones, with older ones decayed.
  float offer_count_ = 0;
  float request_count_ = 0;
  Instant next_offer_time_ = kDistantPast;
};

}  // namespace wovenline

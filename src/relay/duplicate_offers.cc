#include "relay/duplicate_offers.h"

namespace wovenline {
namespace {

// A requested packet leaves this much time for jitter and the error of its delay ahead.
constexpr Duration kSlackMargin = 40ms;
// From this loss on, the slack must also cover two retransmissions among the offer, the request and the packet.
constexpr double kMinRetransmissionLoss = 0.025;
constexpr int kLossyRoundTripCount = 3;

// A request delays its packet by a round trip. This many, and this fraction of the offers, show that the original's
// path is failing, and suspend the offers until a failover has ended.
constexpr float kMinRequestCount = 2;
constexpr float kMaxRequestedFraction = 0.04F;
constexpr Duration kSuspensionTime = 2s;
// The counts of a thin lane decay only from here on.
constexpr float kMinOfferCount = 50;

}  // namespace

std::optional<uint16_t> DuplicateStore::add_packet(Instant now, const OfferedPacket& offered, Instant expiry_time) {
  const Packet& packet = offered.packet;
  for (; !entries_.empty() && entries_.front().expiry_time < now; entries_.pop_front())
    entries_.front().message = ByteVector();
  if (entries_.size() >= kMaxPacketCount) return std::nullopt;
  PacketHeaderBuffer buffer;
  const Bytes header = encode_packet_header(packet.header, buffer);
  ByteVector message(header.size() + packet.body.size());
  ByteWriter writer(message);
  writer.write_bytes(header);
  writer.write_bytes(packet.body);
  return static_cast<uint16_t>(entries_.push_back({std::move(message), offered.lane_key, expiry_time}));
}

std::optional<OfferedPacket> DuplicateStore::find_packet(Instant now, uint16_t packet_index) const {
  const uint64_t index = entries_.get_begin_index() + static_cast<uint16_t>(packet_index - entries_.get_begin_index());
  if (!entries_.contains(index) || entries_[index].expiry_time < now) return std::nullopt;
  const std::optional<Packet> packet = parse_packet(entries_[index].message);
  if (!packet) return std::nullopt;
  return OfferedPacket{*packet, entries_[index].lane_key};
}

void OfferPolicy::update_link_statistics(const LinkStatistics& statistics) {
  const int round_trip_count = statistics.recent_loss_fraction < kMinRetransmissionLoss ? 1 : kLossyRoundTripCount;
  min_slack_ = round_trip_count * statistics.round_trip_time + kSlackMargin;
  if (offer_count_ < kMinOfferCount) return;
  offer_count_ /= 2;
  request_count_ /= 2;
}

bool OfferPolicy::try_offer(Instant now, Duration slack) {
  if (slack < min_slack_ || now < next_offer_time_) return false;
  ++offer_count_;
  return true;
}

void OfferPolicy::record_request(Instant now) {
  if (++request_count_ < std::max(kMinRequestCount, kMaxRequestedFraction * offer_count_)) return;
  next_offer_time_ = now + kSuspensionTime;
  request_count_ = 0;
}

}  // namespace wovenline

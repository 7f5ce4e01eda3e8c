#include "flow/incoming_flow.h"

namespace wovenline {
namespace {

// PacketHeader::send_time_ms wraps after 49.7 days.
constexpr Duration kSenderTimeCycle = std::chrono::milliseconds(int64_t{1} << 32);
// A receiver that joins tries each cycle up to this age of the sending instance, which is 8.7 years.
constexpr Duration kMaxSenderAge = 64 * kSenderTimeCycle;

}  // namespace

std::optional<Duration> IncomingFlow::open_packet(const FlowCipher& cipher, const Packet& packet, ByteVector& payload,
                                                  const Recipient& recipient) {
  const PacketHeader& header = packet.header;
  const Bytes body = packet.get_sealed_body();
  if (header.stream > Stream::kData || body.size() <= kSealTagSize) return std::nullopt;
  payload.resize(body.size() - kSealTagSize);
  Duration sender_time = header.send_time_ms * 1ms;
  if (last_sender_time_)
    sender_time = *last_sender_time_ + static_cast<int32_t>(header.send_time_ms - *last_sender_time_ / 1ms) * 1ms;
  while (!cipher.open_payload(header, sender_time, body, payload, recipient)) {
    sender_time += kSenderTimeCycle;
    if (last_sender_time_ || sender_time >= kMaxSenderAge) return std::nullopt;
  }
  return last_sender_time_ = sender_time;
}

}  // namespace wovenline

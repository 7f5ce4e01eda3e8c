#include "link/rate/stream_policy.h"

#include "common/datagram.h"

namespace wovenline {
namespace {

// Longer than one retransmission timeout of TCP.
constexpr Duration kMaxStall = 350ms;
// The uncounted headers and acknowledgements of TCP may take all of a lower rate.
constexpr DataRate kMinVideoRate = DataRate::from_kbit_s(170);

}  // namespace

bool StreamPolicy::detect_stall(const LinkSummary& summary) {
  is_stream_ = !summary.is_repairable;
  // While feedback arrives, the delay is a queue, which the controller measures.
  const Duration silence = summary.now - std::max(summary.oldest_unacknowledged_time, feedback_time_);
  return is_stream_ && summary.bytes_in_flight > 2 * kMaxDatagramSize &&
         silence > summary.round_trip.get_minimum() + kMaxStall;
}

DataRate StreamPolicy::limit_video_rate(DataRate rate) const {
  return is_stream_ && rate < kMinVideoRate ? DataRate() : rate;
}

}  // namespace wovenline

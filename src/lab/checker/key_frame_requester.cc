#include "lab/checker/key_frame_requester.h"

namespace wovenline {
namespace {

// The deadline less a typical latency: a packet that is this far behind its successor will not be delivered.
constexpr Duration kGapTimeout = 300ms;
// Defined by the scenario format.
constexpr Duration kMinRequestInterval = 1s;

}  // namespace

bool KeyFrameRequester::handle_packet(Duration now, const PacketIdentity& packet, std::span<const Arrival> arrivals) {
  const size_t previous_sequence = first_missing_sequence_;
  if (packet.starts_key_frame) first_missing_sequence_ = std::max<size_t>(first_missing_sequence_, packet.sequence);
  while (first_missing_sequence_ < arrivals.size() && arrivals[first_missing_sequence_].size != 0)
    ++first_missing_sequence_;
  if (first_missing_sequence_ != previous_sequence) gap_time_.reset();
  if (first_missing_sequence_ == arrivals.size()) return false;
  if (!gap_time_) gap_time_ = now;
  if (now < std::max(*gap_time_ + kGapTimeout, next_request_time_)) return false;
  next_request_time_ = now + kMinRequestInterval;
  return true;
}

}  // namespace wovenline

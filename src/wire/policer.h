// Holds a caller to the rates of its ticket.
#pragma once

#include <algorithm>

#include "common/token_bucket.h"
#include "wire/flow_cipher.h"
#include "wire/ticket.h"

namespace wovenline {

class Policer {
 public:
  bool admit_packet(Instant now, const Packet& packet, const LayerRates& rates_kbit_s) {
    const Stream stream = packet.header.stream;
    if (stream > Stream::kReport || packet.body.size() <= kSealTagSize) return false;
    const size_t size = packet.body.size() - kSealTagSize;
    TokenBucket& bucket = buckets_[static_cast<size_t>(stream)];
    if (stream == Stream::kReport) return size <= kMaxReportSize && bucket.take_tokens(now, 1, kMaxReportsPerSecond);
    const double rate = DataRate::from_kbit_s(rates_kbit_s[static_cast<size_t>(stream)]).to_bytes_per_second();
    if (size > kMaxPayloadSize || rate == 0) return false;
    // A small packet is charged a minimum, which bounds the packet rate too.
    const double min_charge = stream == Stream::kAudio ? rate / kMaxAudioPacketsPerSecond : kMinVideoCharge;
    return bucket.take_tokens(now, std::max<double>(size, min_charge), rate * kRateTolerance, 2 * kMaxPayloadSize);
  }

 private:
  // Encoders overshoot their target, and RTP headers count as payload.
  static constexpr double kRateTolerance = 1.25;
  // About the bytes that a packet costs on a link besides its payload.
  static constexpr double kMinVideoCharge = 64;
  // The SDK leaves 30 ms between reports.
  static constexpr double kMaxReportsPerSecond = 35;
  static constexpr size_t kMaxReportSize = 64;

  std::array<TokenBucket, kSealedStreamCount> buckets_;
};

}  // namespace wovenline

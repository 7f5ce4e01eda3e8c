// Holds a caller to the rates of its ticket. The SDK applies it to video frames and audio packets, and reports those
// that it refuses. The ingress applies it to packets, with room for all that the SDK's admits.
#pragma once

#include <algorithm>

#include "common/token_bucket.h"
#include "wire/flow_cipher.h"
#include "wire/ticket.h"

namespace wovenline {

class Policer {
 public:
  // Admits all of payloads or none.
  bool admit_frame(Instant now, Layer layer, std::span<const Bytes> payloads, const LayerRates& rates_kbit_s) {
    return charge_payloads(now, layer, payloads, rates_kbit_s, 0s);
  }

  bool admit_packet(Instant now, const Packet& packet, const LayerRates& rates_kbit_s) {
    const Stream stream = packet.header.stream;
    if (stream > Stream::kReport || packet.body.size() <= kSealTagSize) return false;
    const Bytes payload = packet.body.subspan(kSealTagSize);
    if (stream == Stream::kReport) {
      return payload.size() <= kMaxReportSize && buckets_.back().take_tokens(now, 1, kMaxReportsPerSecond);
    }
    // The uplink can bunch the packets of one deadline.
    return payload.size() <= kMaxPayloadSize &&
           charge_payloads(now, get_stream_layer(stream), {&payload, 1}, rates_kbit_s, kDeliveryDeadline);
  }

  // Converts the state to a clock that reads offset more.
  void shift_clock(Duration offset) {
    for (TokenBucket& bucket : buckets_) bucket.shift_clock(offset);
    audio_packet_bucket_.shift_clock(offset);
    offered_audio_bucket_.shift_clock(offset);
  }

 private:
  // Encoders overshoot their target, and RTP headers count as payload.
  static constexpr double kRateTolerance = 1.25;
  // Bursts, as times at the tolerated rate. The key frame of a shared screen holds up to 1.6 s of its layer's rate.
  static constexpr Duration kAudioBurst = 600ms;
  static constexpr Duration kVideoBurst = 1440ms;
  // About the bytes that a packet costs on a link besides its payload.
  static constexpr double kMinVideoCharge = 64;
  // The SDK leaves 30 ms between reports.
  static constexpr double kMaxReportsPerSecond = 35;
  static constexpr size_t kMaxReportSize = 64;

  bool charge_payloads(Instant now, Layer layer, std::span<const Bytes> payloads, const LayerRates& rates_kbit_s,
                       Duration extra_burst) {
    const double rate = DataRate::from_kbit_s(rates_kbit_s[to_index(layer)]).to_bytes_per_second();
    if (rate == 0) return false;
    const bool is_audio = layer == Layer::kAudio;
    // A small video packet is charged a minimum, which bounds the packet rate too.
    const double min_charge = is_audio ? 0 : kMinVideoCharge;
    double charge = 0;
    for (const Bytes payload : payloads) charge += std::max<double>(payload.size(), min_charge);
    const double tolerated_rate = rate * kRateTolerance;
    const double burst_size =
        std::max<double>(tolerated_rate * to_seconds(is_audio ? kAudioBurst : kVideoBurst), 2 * kMaxPayloadSize);
    const double depth = burst_size + tolerated_rate * to_seconds(extra_burst);
    TokenBucket& bucket = buckets_[to_index(layer)];
    if (!is_audio) return bucket.take_tokens_with_depth(now, charge, tolerated_rate, depth);
    const double packet_charge = static_cast<double>(payloads.size()) * rate / kMaxAudioPacketsPerSecond;
    // Audio within the admitted rate may use the ingress's whole burst. A lasting excess keeps the buckets empty, so
    // it leaves the ingress a reserve for packets that the uplink bunches.
    const double ingress_depth = burst_size + tolerated_rate * to_seconds(kDeliveryDeadline);
    const bool is_within_rate =
        offered_audio_bucket_.take_tokens_with_depth(now, std::max(charge, packet_charge), rate, ingress_depth);
    if (!is_within_rate) offered_audio_bucket_.clear_tokens();
    const double reserve = is_within_rate ? 0 : ingress_depth - depth;
    TokenBucket packet_bucket = audio_packet_bucket_;
    if (!packet_bucket.take_tokens_with_depth(now, packet_charge, tolerated_rate, ingress_depth, reserve)) return false;
    if (!bucket.take_tokens_with_depth(now, charge, tolerated_rate, ingress_depth, reserve)) return false;
    audio_packet_bucket_ = packet_bucket;
    return true;
  }

  std::array<TokenBucket, kSealedStreamCount> buckets_;
  // Charges each packet the same share of the rate, whatever its size.
  TokenBucket audio_packet_bucket_;
  // Refills at the admitted rate, without tolerance.
  TokenBucket offered_audio_bucket_;
};

}  // namespace wovenline

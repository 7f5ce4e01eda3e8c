#include "client/rtp_loss_meter.h"

#include <algorithm>
#include <utility>

#include "client/audio_loss_window.h"
#include "wire/ticket.h"
#include "wire/turn_framing.h"

namespace wovenline {
namespace {

constexpr size_t kRtpHeaderSize = 12;
// Other payloads can have the first byte of RTP, but not this many successive sequence numbers.
constexpr uint16_t kMinSuccessiveCount = 8;
constexpr int kMaskSize = 64;
// The longest audio frame. A sender that pauses has missed no more than this for each packet.
constexpr Duration kMaxAudioInterval = 120ms;
constexpr Duration kMinAudioInterval = Duration{1s} / kMaxAudioPacketsPerSecond;
constexpr uint32_t kMaxLossPercent = 2;

}  // namespace

RtpLossMeter::RtpStream& RtpLossMeter::find_or_add_stream(uint32_t ssrc) {
  if (const auto stream = std::ranges::find(streams_, ssrc, &RtpStream::ssrc); stream != streams_.end()) return *stream;
  return *std::ranges::min_element(streams_, {}, &RtpStream::advance_time) = {ssrc};
}

void RtpLossMeter::record_delivery(Instant now, Bytes packet) {
  discard_time_ = kNever;
  if (packet.size() < kRtpHeaderSize) return;
  if (now - window_start_time_ >= kLossWindowDuration) finish_window(now);
  ++window_delivered_count_;
  RtpStream& stream = find_or_add_stream(ByteReader(packet.subspan(8)).read<uint32_t>());
  const uint16_t sequence = read_big_endian_16(packet, 2);
  if (first_delivery_time_ == kNever) {
    first_delivery_ = {stream.ssrc, sequence};
    first_delivery_time_ = now;
  }
  const int advance = static_cast<int16_t>(sequence - stream.sequence);
  if (advance <= 0 && advance > -kMaskSize) {
    const uint64_t bit = uint64_t{1} << -advance;
    if ((stream.missing_mask & bit) == 0) return;
    stream.missing_mask &= ~bit;
    --missed_count_;
    if (window_missed_count_ > 0) --window_missed_count_;
    return;
  }
  const std::optional<Gap> gap = stream.find_gap(now, sequence);
  stream.advance_time = now;
  stream.sequence = sequence;
  if (std::exchange(stream.is_gap_excused, false) && gap) {
    stream.missing_mask = 0;
    return;
  }
  if (!gap) {
    stream.successive_count = advance == 1 ? stream.successive_count + 1 : 0;
    stream.missing_mask = 0;
    return;
  }
  stream.missing_mask =
      advance < kMaskSize ? stream.missing_mask << advance | ((uint64_t{1} << advance) - 2) : ~uint64_t{1};
  missed_count_ += gap->missed_count;
  window_missed_count_ += gap->missed_count;
  longest_gap_ = std::max(longest_gap_, gap->duration);
}

std::optional<RtpLossMeter::Gap> RtpLossMeter::RtpStream::find_gap(Instant time, uint16_t next_sequence) const {
  const int advance = static_cast<int16_t>(next_sequence - sequence);
  const Duration duration = time - advance_time;
  // A jump that no sender could have filled is the start of another stream.
  if (successive_count < kMinSuccessiveCount || advance <= 0 ||
      advance * kMinAudioInterval > duration + kDeliveryDeadline)
    return std::nullopt;
  if (advance == 1) return Gap{};
  return Gap{static_cast<uint32_t>(advance - 1), std::clamp(duration, Duration{}, advance * kMaxAudioInterval)};
}

std::optional<RtpDelivery> RtpLossMeter::get_first_delivery(Instant start_time) const {
  if (first_delivery_time_ == kNever) return std::nullopt;
  RtpDelivery delivery = first_delivery_;
  delivery.uptime_ms = (first_delivery_time_ - start_time) / 1ms;
  return delivery;
}

RtpLossMeter::Gap RtpLossMeter::measure_gap(const RtpDelivery& delivery, Instant start_time) const {
  const auto stream = std::ranges::find(streams_, delivery.ssrc, &RtpStream::ssrc);
  if (stream == streams_.end()) return {};
  return stream->find_gap(start_time + delivery.uptime_ms * 1ms, delivery.sequence).value_or(Gap{});
}

void RtpLossMeter::record_discard(Instant now) {
  discard_time_ = std::min(discard_time_, now);
  longest_gap_ = std::max(longest_gap_, now - discard_time_);
}

bool RtpLossMeter::is_window_bad() const {
  return 100 * window_missed_count_ > kMaxLossPercent * (window_delivered_count_ + window_missed_count_);
}

void RtpLossMeter::finish_window(Instant now) {
  bad_window_count_ += is_window_bad() ? 1 : 0;
  window_start_time_ = now;
  window_delivered_count_ = window_missed_count_ = 0;
}

void RtpLossMeter::raise_counts(ReceptionCounts& counts) const {
  const uint32_t confirmed_count =
      std::max(counts.expected_packets[0] - counts.estimated_packets[0], counts.on_time_packets[0] + missed_count_);
  counts.expected_packets[0] = std::max(counts.expected_packets[0], confirmed_count);
  counts.estimated_packets[0] = counts.expected_packets[0] - confirmed_count;
  counts.longest_audio_gap_ms = std::max<uint32_t>(counts.longest_audio_gap_ms, longest_gap_ / 1ms);
  counts.bad_window_count = std::max(counts.bad_window_count, bad_window_count_);
}

}  // namespace wovenline

#include "client/rtp_loss_meter.h"

#include <algorithm>
#include <utility>

#include "client/audio_loss_window.h"
#include "flow/rtp_stream_table.h"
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

uint32_t read_timestamp(Bytes packet) { return __builtin_bswap32(ByteReader(packet.subspan(4)).read<uint32_t>()); }

}  // namespace

RtpLossMeter::RtpStream& RtpLossMeter::find_or_add_stream(uint32_t ssrc) {
  if (const auto stream = std::ranges::find(streams_, ssrc, &RtpStream::ssrc); stream != streams_.end()) return *stream;
  return *std::ranges::min_element(streams_, {}, &RtpStream::advance_time) = {ssrc};
}

void RtpLossMeter::record_delivery(Instant now, Bytes packet) {
  discard_time_ = kNever;
  if (packet.size() < kRtpHeaderSize) return;
  RtpStream& stream = find_or_add_stream(ByteReader(packet.subspan(8)).read<uint32_t>());
  const uint16_t sequence = read_big_endian_16(packet, 2);
  if (first_delivery_time_ == kNever) {
    first_delivery_ = {stream.ssrc, sequence};
    first_delivery_time_ = now;
    window_end_time_ = now + kLossWindowDuration;
  }
  const int advance = static_cast<int16_t>(sequence - stream.sequence);
  const bool is_reordered = advance <= 0 && advance > -kMaskSize;
  Gap gap;
  if (!is_reordered) {
    gap = stream.advance_to(now, packet);
  } else if (const uint64_t bit = uint64_t{1} << -advance; (stream.missing_mask & bit) != 0 &&
                                                           stream.missed_count > 0 &&
                                                           !(stream.has_padding && has_rtp_padding(packet))) {
    stream.missing_mask &= ~bit;
    --stream.missed_count;
    --missed_count_;
    if (window_missed_count_ > 0) --window_missed_count_;
  }
  missed_count_ += gap.missed_count;
  longest_gap_ = std::max(longest_gap_, gap.duration);
  advance_windows(now, gap);
  ++window_delivered_count_;
}

RtpLossMeter::Gap RtpLossMeter::RtpStream::advance_to(Instant now, Bytes packet) {
  const uint16_t next_sequence = read_big_endian_16(packet, 2);
  std::optional<Gap> gap = find_gap(now, next_sequence);
  const int advance = static_cast<int16_t>(next_sequence - std::exchange(sequence, next_sequence));
  const uint32_t step = read_timestamp(packet) - std::exchange(timestamp, read_timestamp(packet));
  advance_time = now;
  if (advance == 1 && step > 0) timestamp_step = std::min(timestamp_step, step);
  has_padding |= step == 0 && has_rtp_padding(packet);
  if (!gap) successive_count = advance == 1 ? successive_count + 1 : 0;
  if (std::exchange(is_gap_excused, false) || !gap) {
    missing_mask = 0;
    return {};
  }
  // Padding has sequence numbers too, and repeats the timestamp of the last audio.
  if (has_padding && timestamp_step != UINT32_MAX) {
    const uint32_t frame_count = step / timestamp_step;
    gap->missed_count =
        std::min(gap->missed_count, frame_count - (frame_count > 0 && !has_rtp_padding(packet) ? 1 : 0));
  }
  missing_mask = advance < kMaskSize ? missing_mask << advance : 0;
  if (gap->missed_count == 0) return {};
  missing_mask |= advance < kMaskSize ? (uint64_t{1} << advance) - 2 : ~uint64_t{1};
  missed_count += gap->missed_count;
  return *gap;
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

void RtpLossMeter::advance_windows(Instant now, Gap gap) {
  while (window_end_time_ <= now) {
    const Duration overlap = std::max(gap.duration - (now - window_end_time_), Duration{});
    const auto missed_count = static_cast<uint32_t>(overlap > 0us ? gap.missed_count * overlap / gap.duration : 0);
    gap = {gap.missed_count - missed_count, gap.duration - overlap};
    window_missed_count_ += missed_count;
    bad_window_count_ += is_window_bad() ? 1 : 0;
    window_delivered_count_ = window_missed_count_ = 0;
    // The windows of a pause before the gap are empty.
    const int64_t empty_count = (now - gap.duration - window_end_time_) / kLossWindowDuration;
    window_end_time_ += (1 + empty_count) * kLossWindowDuration;
  }
  window_missed_count_ += gap.missed_count;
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

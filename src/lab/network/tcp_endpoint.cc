#include "lab/network/tcp_endpoint.h"

#include <algorithm>

namespace wovenline {
namespace {

using Kind = TcpHeader::Kind;

// Linux's values.
constexpr Duration kAcknowledgementDelay = 40ms;
constexpr Duration kMinTimeoutMargin = 200ms;
// The SDK dials again after this long without an answer.
constexpr Duration kInitialTimeout = 400ms;
constexpr uint64_t kMaskBitCount = 64;

}  // namespace

void TcpEndpoint::receive_segment(Duration now, const TcpHeader& header, Bytes payload) {
  if (header.received_mask != 0) process_acknowledgement(now, header);
  if (header.kind == Kind::kAcknowledgement) return;
  const bool may_delay = header.kind == Kind::kData && header.index == expected_index_ &&
                         out_of_order_segments_.empty() && acknowledgement_time_ == Duration::max();
  acknowledgement_time_ = may_delay ? now + kAcknowledgementDelay : now;
  last_received_header_ = header;
  if (header.index >= expected_index_)
    out_of_order_segments_.try_emplace(header.index, Segment{header.kind, {payload.begin(), payload.end()}});
  while (const auto node = out_of_order_segments_.extract(expected_index_)) {
    const Segment& segment = node.mapped();
    received_bytes_.insert(received_bytes_.end(), segment.payload.begin(), segment.payload.end());
    has_received_fin_ = segment.kind == Kind::kFin;
    ++expected_index_;
  }
}

void TcpEndpoint::process_acknowledgement(Duration now, const TcpHeader& header) {
  if (const std::pair delivered(header.echo_time, header.echo_index); delivered > last_delivered_) {
    last_delivered_ = delivered;
    record_round_trip(now - header.echo_time);
  }
  // As in Linux, a window that is less than half used does not grow.
  const bool is_window_limited = 2.0 * static_cast<double>(in_flight_count_) >= window_.get_packet_count();
  for (size_t offset = 0; offset < segments_.size(); ++offset) {
    Segment& segment = segments_[offset];
    const uint64_t bit = header.echo_index - (first_index_ + offset);
    const bool has_arrived = first_index_ + offset < header.expected_index ||
                             (bit < kMaskBitCount && (header.received_mask >> bit & 1) != 0);
    if (!has_arrived || segment.state == Segment::State::kAcknowledged) continue;
    if (segment.state == Segment::State::kInFlight) --in_flight_count_;
    segment.state = Segment::State::kAcknowledged;
    if (is_window_limited) window_.handle_acknowledgement(now, segment.send_time);
    timeout_time_ = Duration::max();
    has_timed_out_ = false;
  }
  for (; !segments_.empty() && segments_.front().state == Segment::State::kAcknowledged; ++first_index_)
    segments_.pop_front();
}

// RFC 6298.
void TcpEndpoint::record_round_trip(Duration sample) {
  if (!round_trip_) {
    round_trip_ = {sample, sample, sample, sample / 2};
    return;
  }
  round_trip_ = {sample, std::min(round_trip_->minimum, sample), (7 * round_trip_->smoothed + sample) / 8,
                 (3 * round_trip_->variation + std::chrono::abs(round_trip_->smoothed - sample)) / 4};
}

Duration TcpEndpoint::detect_losses(Duration now) {
  Duration next_loss_time = Duration::max();
  for (size_t offset = 0; round_trip_ && offset < segments_.size(); ++offset) {
    Segment& segment = segments_[offset];
    if (segment.state != Segment::State::kInFlight ||
        std::pair(segment.send_time, first_index_ + offset) >= last_delivered_)
      continue;
    const Duration loss_time = segment.send_time + round_trip_->latest + round_trip_->minimum / 4;
    if (loss_time > now) {
      next_loss_time = std::min(next_loss_time, loss_time);
      continue;
    }
    segment.state = Segment::State::kQueued;
    --in_flight_count_;
    window_.handle_loss(now, segment.send_time);
  }
  return next_loss_time;
}

// A timeout repeats only the oldest segment. Its acknowledgement then tells a stall from a loss of the others.
Duration TcpEndpoint::send_segments(Duration now, SendSegment send_segment) {
  const Duration next_loss_time = detect_losses(now);
  if (now >= timeout_time_) {
    timeout_time_ = Duration::max();
    has_timed_out_ = true;
    transmit_segment(now, 0, send_segment);
  }
  for (size_t offset = 0; static_cast<double>(in_flight_count_ + 1) <= window_.get_packet_count(); ++offset) {
    if (offset == segments_.size() && !append_segment()) break;
    if (segments_[offset].state == Segment::State::kQueued) transmit_segment(now, offset, send_segment);
  }
  if (now >= acknowledgement_time_) send_segment(take_acknowledgement(), {});
  if (!segments_.empty()) timeout_time_ = std::min(timeout_time_, now + compute_timeout());
  return std::min({next_loss_time, timeout_time_, acknowledgement_time_});
}

bool TcpEndpoint::append_segment() {
  if (!segments_.empty() && segments_.front().kind == Kind::kSyn) return false;
  if (unsent_bytes_.empty() && !std::exchange(needs_fin_, false)) return false;
  const auto end = unsent_bytes_.begin() + static_cast<ptrdiff_t>(std::min(unsent_bytes_.size(), kTcpSegmentSize));
  segments_.push_back({unsent_bytes_.empty() ? Kind::kFin : Kind::kData, {unsent_bytes_.begin(), end}});
  unsent_bytes_.erase(unsent_bytes_.begin(), end);
  return true;
}

void TcpEndpoint::transmit_segment(Duration now, size_t offset, SendSegment send_segment) {
  Segment& segment = segments_[offset];
  if (std::exchange(segment.state, Segment::State::kInFlight) == Segment::State::kQueued) ++in_flight_count_;
  TcpHeader header = take_acknowledgement();
  header.kind = segment.kind;
  header.index = first_index_ + offset;
  header.send_time = segment.send_time = now;
  send_segment(header, segment.payload);
}

TcpHeader TcpEndpoint::take_acknowledgement() {
  acknowledgement_time_ = Duration::max();
  if (!last_received_header_) return {};
  TcpHeader header{.expected_index = expected_index_,
                   .echo_index = last_received_header_->index,
                   .echo_time = last_received_header_->send_time};
  for (uint64_t bit = 0; bit < kMaskBitCount && bit <= header.echo_index; ++bit) {
    const uint64_t index = header.echo_index - bit;
    if (index < expected_index_ || out_of_order_segments_.contains(index)) header.received_mask |= uint64_t{1} << bit;
  }
  return header;
}

// The first timeout is the tail loss probe's.
Duration TcpEndpoint::compute_timeout() const {
  if (!round_trip_) return kInitialTimeout;
  const Duration timeout = round_trip_->smoothed + std::max(4 * round_trip_->variation, kMinTimeoutMargin);
  return has_timed_out_ ? timeout : std::min(timeout, 2 * round_trip_->smoothed + kAcknowledgementDelay);
}

}  // namespace wovenline

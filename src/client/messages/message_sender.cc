#include "client/messages/message_sender.h"

namespace wovenline {
namespace {

// Links repair a segment for one deadline, and its acknowledgement for another.
constexpr Duration kRepeatTimeout = 2 * kDeliveryDeadline;
// Jitter and random loss lower the rate to the first of these. A link that audio nearly fills needs the second.
constexpr DataRate kMinRate = kMaxDataRate * 0.125;
constexpr DataRate kMinYieldingRate = DataRate::from_kbit_s(1);
// The estimate of a link that audio nearly fills rarely lapses for this long.
constexpr Duration kNarrowPathHoldTime = 2s;
// Jitter rarely delays this many round trips in a row.
constexpr int kStandingQueueSampleCount = 4;
constexpr DataRate kMinRateIncrease = kMinYieldingRate * 0.25;
// After this long without a segment, the rate says nothing about the path.
constexpr Duration kRateLifetime = 10s;
// A segment that is repeated this often has met an outage.
constexpr int kOutageRepeatCount = 2;
// The rate doubles in 7 segments, or in 35 once it has met a queue or a loss.
constexpr double kInitialRateFactor = 1.1;
constexpr double kLaterRateFactor = 1.02;
// A longer queue would take too much of the deadline of the audio that shares it.
constexpr Duration kMaxQueueDelay = 40ms;
// Each sample raises the least round trip by this, so that it follows a longer route.
constexpr Duration kMinRoundTripIncrease = 1ms;

}  // namespace

std::optional<DataMessageId> MessageSender::queue_message(Bytes bytes) {
  if (messages_.size() + results_.size() >= kMaxPendingMessageCount ||
      pending_size_ + bytes.size() > kMaxPendingMessageBytes) {
    return std::nullopt;
  }
  pending_size_ += bytes.size();
  messages_.push_back({++last_message_id_, {bytes.begin(), bytes.end()}});
  return last_message_id_;
}

// An outage or a short dip also makes a link look narrow. At kMinYieldingRate, the increases would take minutes.
void MessageSender::set_path_narrow(Instant now, bool is_narrow) {
  is_path_narrow_ = is_narrow;
  if (is_narrow) narrow_time_ = now;
  if (rate_ >= kMinRate || now - narrow_time_ < kNarrowPathHoldTime) return;
  rate_ = kMinRate;
  next_send_time_ = std::min(next_send_time_, now);
}

// The first segment is repeated even if it has arrived, because its final acknowledgement may be lost.
Instant MessageSender::get_repeat_time(const SentSegment& sent) const {
  return sent.is_received && &sent != &window_.front() ? kNever : sent.send_time + kRepeatTimeout;
}

bool MessageSender::can_start_segment() const {
  return window_.size() < kDataWindowSize && !messages_.empty() &&
         messages_.back().sent_size < messages_.back().bytes.size();
}

Instant MessageSender::get_next_timeout() const {
  Instant timeout = can_start_segment() ? kDistantPast : kNever;
  for (const SentSegment& sent : window_) timeout = std::min(timeout, get_repeat_time(sent));
  return std::max(timeout, next_send_time_);
}

std::optional<DataSegment> MessageSender::poll_segment(Instant now) {
  if (now < get_next_timeout()) return std::nullopt;
  auto sent = std::ranges::find_if(window_, [&](const SentSegment& other) { return get_repeat_time(other) <= now; });
  if (sent != window_.end()) {
    reduce_rate(now, sent->send_time);
    sent->send_time = now;
    ++sent->repeat_count;
  } else {
    if (has_reduced_rate_ && window_.empty() && now - next_send_time_ > kRateLifetime) restart_rate(now);
    start_segment(now);
    sent = window_.end() - 1;
  }
  next_send_time_ = now + rate_.get_time_for(static_cast<double>(sent->segment.bytes.size() + kDataPacketOverhead));
  return sent->segment;
}

void MessageSender::start_segment(Instant now) {
  PendingMessage& message = *std::ranges::find_if(
      messages_, [](const PendingMessage& other) { return other.sent_size < other.bytes.size(); });
  const Bytes rest = Bytes(message.bytes).subspan(message.sent_size);
  const Bytes bytes = rest.first(std::min(rest.size(), kMaxDataSegmentSize));
  message.sent_size += bytes.size();
  window_.push_back({{next_number_++, start_number_, bytes.size() == rest.size(), {bytes.begin(), bytes.end()}}, now});
}

void MessageSender::record_acknowledgement(Instant now, const DataAcknowledgement& acknowledgement) {
  if (acknowledgement.next_number > next_number_) return;
  for (SentSegment& sent : window_) {
    const uint32_t bit_index = sent.segment.number - acknowledgement.next_number;
    const bool is_received = sent.segment.number < acknowledgement.next_number ||
                             (bit_index < kDataWindowSize && (acknowledgement.received_mask >> bit_index & 1) != 0);
    if (!is_received || sent.is_received) continue;
    sent.is_received = true;
    if (sent.repeat_count == 0) record_round_trip(now, sent.send_time);
    if (sent.repeat_count >= kOutageRepeatCount && !is_path_narrow_) restart_rate(now);
  }
  for (; !window_.empty() && window_.front().segment.number < acknowledgement.next_number; window_.pop_front()) {
    if (window_.front().segment.ends_message)
      finish_first_message(acknowledgement.is_refusal ? MessageOutcome::kNotDelivered : MessageOutcome::kDelivered);
  }
}

void MessageSender::record_round_trip(Instant now, Instant send_time) {
  const Duration round_trip_time = now - send_time;
  min_round_trip_time_ = std::min(min_round_trip_time_ + kMinRoundTripIncrease, round_trip_time);
  if (round_trip_time <= min_round_trip_time_ + kMaxQueueDelay) {
    delayed_sample_count_ = 0;
    const DataRate increased_rate =
        rate_ * (has_reduced_rate_ || is_path_narrow_ ? kLaterRateFactor : kInitialRateFactor);
    rate_ = std::min(std::max(increased_rate, rate_ + kMinRateIncrease), kMaxDataRate);
    return;
  }
  if (++delayed_sample_count_ >= kStandingQueueSampleCount || is_path_narrow_) reduce_rate(now, send_time);
}

// A segment from before the last reduction does not show its effect.
void MessageSender::reduce_rate(Instant now, Instant send_time) {
  if (send_time < reduction_time_) return;
  const DataRate min_rate = is_path_narrow_ ? kMinYieldingRate : std::min(rate_, kMinRate);
  if (is_path_narrow_ && !has_reduced_rate_) rate_ = std::min(rate_, kMinRate);
  rate_ = std::max(rate_ * 0.5, min_rate);
  has_reduced_rate_ = true;
  reduction_time_ = now;
}

void MessageSender::restart_rate(Instant now) {
  rate_ = is_path_narrow_ ? std::min(rate_, kInitialMessageRate) : kInitialMessageRate;
  has_reduced_rate_ = false;
  delayed_sample_count_ = 0;
  reduction_time_ = now;
}

void MessageSender::finish_first_message(MessageOutcome outcome) {
  results_.push_back({messages_.front().id, outcome});
  pending_size_ -= messages_.front().bytes.size();
  messages_.pop_front();
}

void MessageSender::abandon_started_messages() {
  while (!messages_.empty() && messages_.front().sent_size > 0) {
    const bool is_sent_whole = messages_.front().sent_size == messages_.front().bytes.size();
    finish_first_message(is_sent_whole ? MessageOutcome::kUnknown : MessageOutcome::kNotDelivered);
  }
  window_.clear();
  start_number_ = next_number_;
}

void MessageSender::abandon_all_messages() {
  abandon_started_messages();
  while (!messages_.empty()) finish_first_message(MessageOutcome::kNotDelivered);
}

std::optional<MessageResult> MessageSender::pop_result() {
  if (results_.empty()) return std::nullopt;
  const MessageResult result = results_.front();
  results_.pop_front();
  return result;
}

}  // namespace wovenline

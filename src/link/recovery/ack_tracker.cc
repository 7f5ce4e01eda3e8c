#include "link/recovery/ack_tracker.h"

#include <algorithm>

namespace wovenline {
namespace {

// Over a second of a 40 Mbit/s call, and of the busiest trunk.
constexpr size_t kAccessWindowCapacity = 1 << 13;
constexpr size_t kTrunkWindowCapacity = 1 << 18;
// A trunk's next batch usually leaves within this time and carries the acknowledgement for free.
constexpr Duration kTrunkPromptDelay = 1ms;
// After this many datagrams an acknowledgement costs little in proportion, and frees the sender's buffers.
constexpr uint32_t kBulkDatagramCount = 32;
constexpr Duration kBulkAckDelay = 5ms;
// While deferring. The acknowledgement of a few datagrams leaves with the next report of a shed call.
constexpr Duration kDeferredAckDelay = 150ms;
constexpr Duration kSparseAckDelay = 420ms;
constexpr uint32_t kSparseDatagramCount = 5;
// Bounds the scan of the window.
constexpr uint64_t kMaxAckDepth = 32'767;
// Old ranges cost two bytes each, and let the sender learn the past after an outage of the reverse direction.
// They reach back one to two checkpoint intervals; older media has expired.
constexpr size_t kMinRangeCount = 4;
constexpr Duration kCheckpointInterval = kDeliveryDeadline;
// From this loss on, the report of a gap is repeated after these delays, since a lost report delays the repair of
// media.
constexpr double kRepeatLossFraction = 0.03;
constexpr std::array<Duration, 2> kRepeatDelays{10ms, 3ms};
// A silence is reported only this long after a gap, which keeps the reports off clean links, and only for as long as
// a retransmission can still be in time.
constexpr Duration kGapMemory = 2s;
constexpr Duration kMaxReportedSilence = 250ms;
// A link with longer silences carries no media, whose audio comes every 20 ms.
constexpr Duration kMaxMeanSilence = 60ms;
// A trunk's batches are 1 ms apart, and somewhat more after a late wake-up.
constexpr Duration kMinSilenceReportInterval = 4ms;

// Lists window from its end down to required_floor, and on to floor while there are few ranges.
void collect_ranges(const SequenceWindow& window, uint64_t required_floor, uint64_t floor, RangeList& ranges) {
  uint64_t end = window.get_end();
  floor = std::max(std::min({floor, required_floor, end - 1}), end - std::min(end - window.get_begin(), kMaxAckDepth));
  while (true) {
    const uint64_t begin = window.find_run_begin(end, floor, true);
    ranges.push_back({begin, end});
    const bool is_sufficient = begin <= required_floor && ranges.size() >= kMinRangeCount;
    if (begin == floor || is_sufficient || ranges.size() == RangeList::kCapacity) return;
    end = window.find_run_begin(begin, floor, false);
  }
}

}  // namespace

AckTracker::AckTracker(LinkKind kind, uint64_t first_number)
    : format_(kind),
      received_(first_number, kind == LinkKind::kTrunk ? kTrunkWindowCapacity : kAccessWindowCapacity),
      prompt_delay_(kind == LinkKind::kTrunk ? kTrunkPromptDelay : Duration::zero()),
      reported_end_(first_number),
      reports_arrivals_(kind == LinkKind::kAccess) {
  lowest_reported_.fill(first_number);
  checkpoint_numbers_.fill(first_number);
}

void AckTracker::record_datagram(Instant now, uint64_t number, uint8_t flags) {
  const uint64_t expected_number = received_.get_end();
  received_.insert_number(now, number);
  lowest_reported_[ack_index_] = std::min(lowest_reported_[ack_index_], number);
  if (number > expected_number) last_gap_time_ = now;
  if (number >= expected_number) {
    if (now - last_gap_time_ < kGapMemory) record_silence(now);
    largest_arrival_time_ = now;
    schedule_silence_report(now);
  }
  if (reports_arrivals_ && number + kMaxArrivalCount >= received_.get_end())
    arrival_timestamps_[number % kMaxArrivalCount] = static_cast<uint16_t>(now.time_since_epoch() / kHoldTimeUnit);
  ++unreported_count_;
  if ((flags & kAckEliciting) == 0) return;

  const bool is_urgent = number != expected_number || (flags & kAckImmediately) != 0;
  if (is_deferring_) {
    const bool is_sparse = !is_urgent && unreported_count_ <= kSparseDatagramCount;
    ack_time_ =
        std::min(ack_time_, now + std::max(socket_backlog_ + kDeferredAckDelay, is_sparse ? kSparseAckDelay : 0us));
    return;
  }
  if (is_urgent) schedule_prompt_ack(now);
  ack_time_ = std::min(ack_time_, now + (unreported_count_ >= kBulkDatagramCount ? kBulkAckDelay : kMaxAckDelay));
  if (number != expected_number && carries_media()) repeat_count_ = kRepeatDelays.size() + 1;
}

void AckTracker::record_recovered_datagram(Instant now, uint64_t number) {
  if (!recovered_) recovered_.emplace(received_.get_begin(), received_.get_max_capacity());
  if (number >= received_.get_end() || !recovered_->is_new(number)) return;
  recovered_->insert_number(now, number);
  lowest_reported_[ack_index_] = std::min(lowest_reported_[ack_index_], number);
  schedule_prompt_ack(now);
}

void AckTracker::schedule_prompt_ack(Instant now) { ack_time_ = std::min(ack_time_, now + prompt_delay_); }

bool AckTracker::carries_media() const { return receives_media_ && mean_silence_ < kMaxMeanSilence; }

void AckTracker::record_silence(Instant now) {
  const Duration silence = std::min(now - largest_arrival_time_, kMaxReportedSilence);
  mean_silence_ += (silence - mean_silence_) * silence.count() / (2 * kMaxReportedSilence).count();
  if (carries_media()) silence_report_end_time_ = now + kMaxReportedSilence;
}

void AckTracker::schedule_silence_report(Instant now) {
  const Instant time = now + std::max(2 * mean_silence_, kMinSilenceReportInterval);
  silence_report_time_ = time < silence_report_end_time_ ? time : kNever;
}

// A datagram that the largest has overtaken has a negative age, which wraps to an unknown one.
Bytes AckTracker::list_arrival_ages(MutableBytes ages) {
  const uint64_t largest = received_.get_end() - 1;
  const uint64_t first = std::min(std::exchange(reported_end_, received_.get_end()), largest);
  ages = ages.first(std::min<uint64_t>(largest - first, ages.size()));
  for (size_t index = 0; index < ages.size(); ++index) {
    const uint64_t number = largest - 1 - index;
    const uint16_t age =
        arrival_timestamps_[largest % kMaxArrivalCount] - arrival_timestamps_[number % kMaxArrivalCount];
    ages[index] = received_.is_new(number) ? kUnknownArrivalAge : std::min<uint16_t>(age, kUnknownArrivalAge);
  }
  return ages;
}

uint8_t AckTracker::write_ack(Instant now, const LossEstimator& loss, ByteWriter& writer) {
  AckFrame frame;
  frame.arrival_timestamp = static_cast<uint16_t>(largest_arrival_time_.time_since_epoch() / kArrivalTimeUnit);
  frame.hold_time = now - largest_arrival_time_;
  std::array<uint8_t, kMaxArrivalCount - 1> ages;
  if (reports_arrivals_) frame.arrival_ages = list_arrival_ages(ages);
  const uint64_t required_floor = *std::min_element(lowest_reported_.begin(), lowest_reported_.end());
  if (now - checkpoint_time_ >= kCheckpointInterval) {
    checkpoint_numbers_ = {checkpoint_numbers_[1], received_.get_end()};
    checkpoint_time_ = now;
  }
  collect_ranges(received_, required_floor, checkpoint_numbers_[0], frame.received);
  if (recovered_ && recovered_->get_end() > required_floor) {
    collect_ranges(*recovered_, required_floor, required_floor, frame.recovered);
  }

  ack_index_ = (ack_index_ + 1) % lowest_reported_.size();
  lowest_reported_[ack_index_] = received_.get_end();
  unreported_count_ = 0;
  repeat_count_ = repeat_count_ > 0 && loss.get_recent_loss_fraction() >= kRepeatLossFraction ? repeat_count_ - 1 : 0;
  ack_time_ = kNever;
  repeat_time_ = repeat_count_ > 0 ? now + kRepeatDelays[repeat_count_ - 1] : kNever;
  schedule_silence_report(now);
  return write_ack_frame(writer, format_, frame);
}

}  // namespace wovenline

#include "link/parity_encoder.h"

#include <algorithm>
#include <cmath>

#include "link/parity_code.h"
#include "link/repair/redundancy_table.h"

namespace wovenline {
namespace {

// Parity that the pacer has held for this long would arrive too late, and only add to the congestion.
constexpr Duration kMaxParityQueueDelay = 30ms;
// The share of an interleaved block's time in which it takes sources. Its parity, about as many symbols, gets the rest.
constexpr double kSourceTimeShare = 0.6;
// The mean size of an interleaved block, which leaves room for key frames. Outages, not symbols, limit its efficiency.
constexpr double kInterleavedBlockSize = 24;

}  // namespace

ParityEncoder::ParityEncoder(LinkKind kind, ParityMode mode, TrafficClass traffic_class, uint64_t& next_symbol_number,
                             RepairBudget& budget)
    : mode_(mode),
      traffic_class_(traffic_class),
      max_depth_(get_max_interleaving_depth(kind)),
      next_symbol_number_(next_symbol_number),
      budget_(budget) {}

uint64_t ParityEncoder::add_symbol(Instant now, uint64_t packet_number, Bytes chunks, double penalty,
                                   Instant due_time) {
  if (mode_ == ParityMode::kSlidingWindow && source_count_ == kMaxParitySpan) advance_window();
  if (source_count_ == 0) open_window(now);
  const uint64_t number = window_begin_ + source_count_ % depth_ * kMaxParitySpan + source_count_ / depth_;
  while (!symbols_.contains(number)) symbols_.push_back({});
  symbols_[number] = {make_source_symbol(packet_number, chunks), packet_number, due_time, penalty};
  ++source_count_;
  ++added_count_;
  penalty_sum_ += penalty;
  due_time_ = std::min(due_time_, due_time);
  return number + number_offset_;
}

Instant ParityEncoder::get_closing_time() const {
  if (!is_interleaved_ || due_time_ == kNever) return due_time_;
  return opening_time_ + from_seconds(to_seconds(due_time_ - opening_time_) * kSourceTimeShare);
}

Instant ParityEncoder::get_due_time() const {
  const uint64_t index = jobs_.get_begin_index() + released_job_count_;
  return std::min(get_closing_time(), jobs_.contains(index) ? jobs_[index].release_time : kNever);
}

void ParityEncoder::schedule_parity(Instant now, const ParityDecision& decision) {
  if (source_count_ > 0) {
    mode_ == ParityMode::kBlock ? schedule_blocks(now, decision) : schedule_sliding_window(now, decision.loss_fraction);
  }
  if (source_count_ == 0) {
    is_interleaved_ = mode_ == ParityMode::kBlock && is_video(traffic_class_) && decision.burst_duration > 0us;
    if (!is_interleaved_) depth_ = 1;
  }
  while (released_job_count_ < jobs_.size() &&
         jobs_[jobs_.get_begin_index() + released_job_count_].release_time <= now) {
    ++released_job_count_;
  }
  while (has_parity() && jobs_.front().release_time + kMaxParityQueueDelay < now) discard_parity();
  free_symbols();
}

void ParityEncoder::schedule_blocks(Instant now, const ParityDecision& decision) {
  const Instant closing_time = get_closing_time();
  if (now < closing_time && source_count_ < depth_ * kMaxParitySpan) return;
  const auto source_count = static_cast<double>(source_count_);
  if (!is_interleaved_) {
    const bool is_audio = traffic_class_ == TrafficClass::kAudio;
    add_jobs(now, choose_parity_count(source_count_, decision.loss_fraction, penalty_sum_ / source_count),
             is_audio ? kAudioParitySpread : 0us);
    return close_window();
  }

  // The loss within a span of time varies as that of one independent symbol per two bursts.
  const Duration source_time = std::max<Duration>(now - opening_time_, 1ms);
  const size_t block_size = (source_count_ + depth_ - 1) / depth_;
  const size_t independent_count =
      std::clamp<size_t>(source_time / std::max<Duration>(2 * decision.burst_duration, 1ms), 1, block_size);
  const size_t parity_count =
      choose_parity_count(independent_count, decision.loss_fraction, penalty_sum_ / source_count);
  add_jobs(now, source_count_ * parity_count / independent_count, std::clamp(due_time_ - now, 0us, source_time));

  const double planned_share = to_seconds(closing_time - opening_time_) / to_seconds(source_time);
  close_window();
  depth_ = static_cast<size_t>(
      std::clamp<double>(std::ceil(source_count * planned_share / kInterleavedBlockSize), 1, max_depth_));
}

// Each symbol earns the parity rate of a block as large as the window. When the newest symbol falls due, the tail of
// the stream has had less parity than the rest, so it gets that of a short block.
void ParityEncoder::schedule_sliding_window(Instant now, double loss_fraction) {
  constexpr size_t kTailSymbolCount = 2;
  const Instant tail_time = symbols_[symbols_.get_end_index() - 1].due_time;
  const auto choose_count = [&](size_t symbol_count) {
    return choose_parity_count(symbol_count, loss_fraction, penalty_sum_ / static_cast<double>(source_count_));
  };
  if (added_count_ > 0) {
    while (source_count_ > 1 && symbols_[window_begin_].due_time < now) advance_window();
    credit_ += static_cast<double>(std::exchange(added_count_, 0) * choose_count(source_count_)) /
               static_cast<double>(source_count_);
    const auto whole_credit = static_cast<size_t>(credit_);
    credit_ -= static_cast<double>(whole_credit);
    add_jobs(now, whole_credit, 0us);
  }
  due_time_ = tail_time;
  if (now < tail_time) return;
  add_jobs(now, choose_count(std::min(source_count_, kTailSymbolCount)), 0us);
  close_window();
}

void ParityEncoder::open_window(Instant now) {
  opening_time_ = now;
  number_offset_ = next_symbol_number_ - window_begin_;
  reserved_end_number_ = next_symbol_number_ += depth_ * kMaxParitySpan;
}

void ParityEncoder::advance_window() {
  penalty_sum_ -= symbols_[window_begin_++].penalty;
  --source_count_;
}

void ParityEncoder::close_window() {
  window_begin_ = symbols_.get_end_index();
  // Unless another block has opened meanwhile, the next one follows without a gap.
  if (next_symbol_number_ == reserved_end_number_) next_symbol_number_ = window_begin_ + number_offset_;
  source_count_ = 0;
  penalty_sum_ = 0;
  due_time_ = kNever;
}

void ParityEncoder::add_jobs(Instant now, size_t job_count, Duration spread) {
  const size_t block_count = std::min(depth_, source_count_);
  const uint64_t first_index = jobs_.get_end_index();
  for (size_t index = 0; index < job_count; ++index) {
    Job job = index < block_count ? make_job(index) : jobs_[first_index + index - block_count];
    if (!budget_.charge_parity(traffic_class_, job.symbol_size)) break;
    if (index % block_count == 0) next_row_ = (next_row_ + 1) % kParityRowCount;
    job.row = next_row_;
    jobs_.push_back(job);
  }
  const auto added_count = static_cast<int64_t>(jobs_.get_end_index() - first_index);
  for (int64_t index = 0; index < added_count; ++index) {
    jobs_[first_index + index].release_time = now + spread * (index + 1) / added_count;
  }
}

ParityEncoder::Job ParityEncoder::make_job(size_t block_index) const {
  Job job{.first_symbol = window_begin_ + block_index * kMaxParitySpan,
          .window_begin = window_begin_,
          .number_offset = number_offset_,
          .symbol_count = static_cast<uint8_t>((source_count_ - block_index + depth_ - 1) / depth_)};
  for (uint64_t number = job.first_symbol; number < job.first_symbol + job.symbol_count; ++number) {
    job.symbol_size = std::max<size_t>(job.symbol_size, symbols_[number].bytes.size());
  }
  return job;
}

void ParityEncoder::write_parity(ByteWriter& writer) {
  const Job& job = jobs_.front();
  write_parity_header(writer,
                      {static_cast<uint16_t>(job.first_symbol + job.number_offset), job.symbol_count, job.row, {}});
  const MutableBytes parity = writer.reserve_bytes(job.symbol_size);
  std::fill(parity.begin(), parity.end(), 0);
  for (uint64_t number = job.first_symbol; number < job.first_symbol + job.symbol_count; ++number) {
    add_scaled_bytes(parity, symbols_[number].bytes.get_bytes(),
                     get_parity_coefficient(job.row, number + job.number_offset));
  }
  discard_parity();
}

void ParityEncoder::discard_parity() {
  jobs_.pop_front();
  --released_job_count_;
  free_symbols();
}

void ParityEncoder::free_symbols() {
  const uint64_t needed_begin = jobs_.empty() ? window_begin_ : jobs_.front().window_begin;
  for (; symbols_.get_begin_index() < needed_begin; symbols_.pop_front()) symbols_.front().bytes.reset();
}

}  // namespace wovenline

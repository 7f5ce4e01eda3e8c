#include "link/parity_encoder.h"

#include <algorithm>

#include "link/parity_code.h"
#include "link/redundancy_table.h"

namespace wovenline {
namespace {

// Parity that the pacer has held for this long would arrive too late, and only add to the congestion.
constexpr Duration kMaxParityQueueDelay = 30ms;

}  // namespace

ParityEncoder::ParityEncoder(ParityMode mode, uint64_t first_symbol_number, RepairBudget& budget)
    : mode_(mode), budget_(budget), symbols_(first_symbol_number), window_begin_(first_symbol_number) {}

void ParityEncoder::add_symbol(uint64_t packet_number, Bytes chunks, double penalty, Instant due_time) {
  if (get_window_size() == kMaxParitySpan) advance_window();
  penalty_sum_ += penalty;
  ++added_count_;
  due_time_ = std::min(due_time_, due_time);
  symbols_.push_back({make_source_symbol(packet_number, chunks), packet_number, due_time, penalty});
}

void ParityEncoder::schedule_parity(Instant now, double loss_fraction) {
  if (get_window_size() > 0) {
    mode_ == ParityMode::kBlock ? schedule_block(now, loss_fraction) : schedule_sliding_window(now, loss_fraction);
  }
  while (!jobs_.empty() && jobs_.front().expiry_time < now) jobs_.pop_front();
  free_symbols();
}

void ParityEncoder::schedule_block(Instant now, double loss_fraction) {
  if (now < due_time_ && get_window_size() < kMaxParitySpan) return;
  add_job(now, choose_parity_count(get_window_size(), loss_fraction, get_mean_penalty()));
  while (get_window_size() > 0) advance_window();
  due_time_ = kNever;
}

// Each symbol earns the parity rate of a block as large as the window. When the newest symbol falls due, the tail of
// the stream has had less parity than the rest, so it gets that of a short block.
void ParityEncoder::schedule_sliding_window(Instant now, double loss_fraction) {
  constexpr size_t kTailSymbolCount = 2;
  const Instant tail_time = symbols_[symbols_.get_end_index() - 1].due_time;
  if (added_count_ > 0) {
    while (get_window_size() > 1 && symbols_[window_begin_].due_time < now) advance_window();
    const size_t window_size = get_window_size();
    const size_t parity_count = choose_parity_count(window_size, loss_fraction, get_mean_penalty());
    credit_ += static_cast<double>(std::exchange(added_count_, 0) * parity_count) / static_cast<double>(window_size);
    const auto whole_credit = static_cast<size_t>(credit_);
    credit_ -= static_cast<double>(whole_credit);
    add_job(now, whole_credit);
  }
  due_time_ = tail_time;
  if (now < tail_time) return;
  add_job(now, choose_parity_count(std::min(get_window_size(), kTailSymbolCount), loss_fraction, get_mean_penalty()));
  while (get_window_size() > 0) advance_window();
  due_time_ = kNever;
}

void ParityEncoder::advance_window() {
  penalty_sum_ -= symbols_[window_begin_++].penalty;
  if (get_window_size() == 0) penalty_sum_ = 0;
}

void ParityEncoder::add_job(Instant now, size_t parity_count) {
  if (parity_count == 0) return;
  Job job{window_begin_, now + kMaxParityQueueDelay, 0, static_cast<uint8_t>(get_window_size()), 0};
  for (uint64_t index = window_begin_; index < symbols_.get_end_index(); ++index) {
    job.symbol_size = std::max<size_t>(job.symbol_size, symbols_[index].bytes.size());
  }
  while (job.parity_count < parity_count && budget_.charge_parity(job.symbol_size)) {
    ++job.parity_count;
  }
  if (job.parity_count > 0) jobs_.push_back(job);
}

void ParityEncoder::write_parity(ByteWriter& writer) {
  const Job& job = jobs_.front();
  const uint8_t row = next_row_++ % kParityRowCount;
  write_parity_header(writer, {static_cast<uint16_t>(job.first_symbol), job.symbol_count, row, {}});
  const MutableBytes parity = writer.reserve_bytes(job.symbol_size);
  std::fill(parity.begin(), parity.end(), 0);
  for (uint64_t number = job.first_symbol; number < job.first_symbol + job.symbol_count; ++number) {
    add_scaled_bytes(parity, symbols_[number].bytes.get_bytes(), get_parity_coefficient(row, number));
  }
  discard_parity();
}

void ParityEncoder::discard_parity() {
  if (--jobs_.front().parity_count == 0) jobs_.pop_front();
  free_symbols();
}

void ParityEncoder::free_symbols() {
  const uint64_t needed_begin = jobs_.empty() ? window_begin_ : jobs_.front().first_symbol;
  for (; symbols_.get_begin_index() < needed_begin; symbols_.pop_front()) symbols_.front().bytes.reset();
}

}  // namespace wovenline

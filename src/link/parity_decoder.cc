#include "link/parity_decoder.h"

#include <algorithm>

#include "link/parity_code.h"

namespace wovenline {
namespace {

// The encoder's longest delay, plus its queue and the path's jitter.
constexpr Duration kSymbolLifetime = kMaxInterleavedParityDelay + 80ms;
// The parity of a block arrives while the next two sets of interleaved blocks are filled.
constexpr size_t kStoredBlockSetCount = 4;
// Only the low 16 bits of a symbol number matter. This offset keeps numbers before the first one positive.
constexpr uint64_t kSymbolNumberOffset = 1 << 16;

}  // namespace

ParityDecoder::ParityDecoder(size_t interleaving_depth, size_t max_symbol_size, uint16_t first_symbol_number)
    : symbols_(kSymbolNumberOffset + first_symbol_number - kMaxParitySpan),
      max_capacity_(kStoredBlockSetCount * interleaving_depth * kMaxParitySpan),
      max_symbol_size_(max_symbol_size) {}

void ParityDecoder::Equation::eliminate_pivot_of(Equation& other) {
  if (!has_term(other.pivot) || data.empty() || other.data.empty()) return;
  end_number = std::max(end_number, other.end_number);
  if (end_number - pivot > kMaxEquationSpan) return data.reset();
  const uint8_t factor = divide_elements(get_coefficient(other.pivot), other.get_coefficient(other.pivot));
  add_scaled_bytes(coefficients, other.coefficients, factor);
  add_scaled_bytes(data.get_bytes(), other.data.get_bytes(), factor);
  is_changed = true;
}

uint64_t ParityDecoder::expand_symbol_number(uint16_t symbol_number) {
  const uint64_t end_number = symbols_.get_end_index();
  const uint64_t number = expand_number(symbol_number, end_number);
  if (number < end_number) capacity_ = std::clamp<uint64_t>(2 * (end_number - number), capacity_, max_capacity_);
  return number;
}

void ParityDecoder::add_source(Instant now, uint16_t symbol_number, PooledBuffer bytes) {
  const uint64_t number = expand_symbol_number(symbol_number);
  const bool is_reordered = number < symbols_.get_end_index();
  extend_symbols(now, number + 1);
  if (!symbols_.contains(number) || !symbols_[number].bytes.empty()) return;
  const PooledBuffer& symbol = symbols_[number].bytes = std::move(bytes);
  if (!is_reordered) return;

  for (Equation& equation : equations_) {
    if (!equation.has_term(number)) continue;
    add_scaled_bytes(equation.data.get_bytes(), symbol.get_bytes(), std::exchange(equation.get_coefficient(number), 0));
    equation.is_changed = true;
  }
  const auto without_pivot = std::find_if(equations_.begin(), equations_.end(),
                                          [&](const Equation& equation) { return equation.pivot == number; });
  if (without_pivot != equations_.end()) {
    Equation equation = std::move(*without_pivot);
    equations_.erase(without_pivot);
    insert_equation(std::move(equation));
  }
  collect_solutions();
}

void ParityDecoder::add_parity(Instant now, const ParityFrame& frame) {
  const uint64_t begin = expand_symbol_number(frame.first_symbol);
  const uint64_t end = begin + frame.symbol_count;
  extend_symbols(now, end);
  if (!symbols_.contains(begin)) return;
  uint64_t first_missing = begin;
  while (first_missing < end && !symbols_[first_missing].bytes.empty()) ++first_missing;
  if (first_missing == end) return;

  Equation equation{.pivot = first_missing, .end_number = end, .data = PooledBuffer(max_symbol_size_)};
  const MutableBytes data = equation.data.get_bytes();
  std::fill(std::copy(frame.data.begin(), frame.data.end(), data.begin()), data.end(), 0);
  for (uint64_t number = begin; number < end; ++number) {
    const uint8_t coefficient = get_parity_coefficient(frame.row, number);
    if (symbols_[number].bytes.empty()) {
      equation.get_coefficient(number) = coefficient;
    } else {
      add_scaled_bytes(data, symbols_[number].bytes.get_bytes(), coefficient);
    }
  }
  insert_equation(std::move(equation));
  collect_solutions();
}

void ParityDecoder::insert_equation(Equation equation) {
  for (Equation& other : equations_) equation.eliminate_pivot_of(other);
  while (equation.pivot < equation.end_number && !equation.has_term(equation.pivot)) ++equation.pivot;
  if (equation.pivot == equation.end_number || equation.data.empty()) return;
  for (Equation& other : equations_) other.eliminate_pivot_of(equation);
  equations_.push_back(std::move(equation));
}

void ParityDecoder::collect_solutions() {
  for (Equation& equation : equations_) {
    if (!std::exchange(equation.is_changed, false) || equation.data.empty() ||
        std::count(equation.coefficients.begin(), equation.coefficients.end(), 0) != kMaxEquationSpan - 1) {
      continue;
    }
    PooledBuffer& symbol = symbols_[equation.pivot].bytes = PooledBuffer(max_symbol_size_);
    std::fill_n(symbol.data(), symbol.size(), 0);
    add_scaled_bytes(symbol.get_bytes(), equation.data.get_bytes(),
                     divide_elements(1, equation.get_coefficient(equation.pivot)));
    recovered_numbers_.push_back(equation.pivot);
    equation.data.reset();
  }
  std::erase_if(equations_, [](const Equation& equation) { return equation.data.empty(); });
}

std::optional<Bytes> ParityDecoder::take_recovered_symbol() {
  while (!recovered_numbers_.empty()) {
    const uint64_t number = recovered_numbers_.back();
    recovered_numbers_.pop_back();
    // A later source of the same datagram may have displaced it.
    if (symbols_.contains(number)) return symbols_[number].bytes.get_bytes();
  }
  return std::nullopt;
}

void ParityDecoder::extend_symbols(Instant now, uint64_t end_number) {
  if (end_number > symbols_.get_end_index() + max_capacity_) {
    equations_.clear();
    symbols_ = RingBuffer<Symbol>(end_number - capacity_);
  }
  remove_symbols_below(std::min(end_number - capacity_, symbols_.get_end_index()));
  while (symbols_.get_end_index() < end_number) symbols_.push_back({{}, now});
}

void ParityDecoder::remove_symbols_below(uint64_t begin_number) {
  bool has_missing_symbol = false;
  for (; symbols_.get_begin_index() < begin_number; symbols_.pop_front()) {
    has_missing_symbol |= symbols_.front().bytes.empty();
    symbols_.front().bytes.reset();
  }
  if (!has_missing_symbol) return;
  std::erase_if(equations_, [&](const Equation& equation) { return equation.pivot < begin_number; });
}

void ParityDecoder::remove_stale_symbols(Instant now) {
  uint64_t number = symbols_.get_begin_index();
  while (symbols_.contains(number) && now - symbols_[number].insertion_time > kSymbolLifetime) ++number;
  remove_symbols_below(number);
}

}  // namespace wovenline

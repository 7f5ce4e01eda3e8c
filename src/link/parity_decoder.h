#pragma once

#include <vector>

#include "link/frames.h"
#include "link/pooled_buffer.h"
#include "link/ring_buffer.h"

namespace wovenline {

// Recovers lost source symbols by incremental Gauss-Jordan elimination. It serves block, interleaved and sliding-window
// encoders.
class ParityDecoder {
 public:
  ParityDecoder(size_t interleaving_depth, size_t max_symbol_size, uint16_t first_symbol_number);

  void add_source(Instant now, uint16_t symbol_number, PooledBuffer bytes);
  void add_parity(Instant now, const ParityFrame& frame);
  // Returns a symbol that the calls above recovered, valid until their next call.
  std::optional<Bytes> take_recovered_symbol();

  // Frees the symbols that no parity can still refer to.
  void remove_stale_symbols(Instant now);
  bool empty() const { return symbols_.empty(); }

 private:
  // Two windows, so that a sliding window's equation can wait for the next ones.
  static constexpr size_t kMaxEquationSpan = 2 * kMaxParitySpan;

  struct Symbol {
    // Empty while the symbol is missing.
    PooledBuffer bytes;
    Instant insertion_time;
  };
  // data is the sum of missing symbols times their coefficients. No other equation has a term for pivot.
  struct Equation {
    // The terms are those of the symbols from pivot up to, not including, end_number.
    uint64_t pivot = 0;
    uint64_t end_number = 0;
    // Empty once the equation is solved or discarded.
    PooledBuffer data;
    bool is_changed = true;
    std::array<uint8_t, kMaxEquationSpan> coefficients{};

    uint8_t& get_coefficient(uint64_t number) { return coefficients[number % kMaxEquationSpan]; }
    bool has_term(uint64_t number) { return number >= pivot && number < end_number && get_coefficient(number) != 0; }
    void eliminate_pivot_of(Equation& other);
  };

  uint64_t expand_symbol_number(uint16_t symbol_number);
  void extend_symbols(Instant now, uint64_t end_number);
  void remove_symbols_below(uint64_t begin_number);
  void insert_equation(Equation equation);
  void collect_solutions();

  RingBuffer<Symbol> symbols_;
  // symbols_ holds this many numbers. It grows with the encoder's interleaving, up to max_capacity_.
  size_t capacity_ = kMaxEquationSpan;
  size_t max_capacity_;
  size_t max_symbol_size_;
  std::vector<Equation> equations_;
  std::vector<uint64_t> recovered_numbers_;
};

}  // namespace wovenline

#pragma once

#include <vector>

#include "link/frames.h"
#include "link/pooled_buffer.h"
#include "link/ring_buffer.h"

namespace wovenline {

// Recovers lost source symbols by incremental Gauss-Jordan elimination. It serves block and sliding-window encoders.
class ParityDecoder {
 public:
  explicit ParityDecoder(uint16_t first_symbol_number);

  void add_source(Instant now, uint16_t symbol_number, uint64_t packet_number, Bytes chunks);
  void add_parity(Instant now, const ParityFrame& frame);
  // Returns a symbol that the calls above recovered, valid until their next call.
  std::optional<Bytes> take_recovered_symbol();

  // Frees the symbols that no parity can still refer to.
  void remove_stale_symbols(Instant now);
  bool empty() const { return symbols_.empty(); }

 private:
  // Two windows, so that parity still decodes after being reordered behind the next block.
  static constexpr size_t kCapacity = 2 * kMaxParitySpan;

  struct Symbol {
    // Empty while the symbol is missing.
    PooledBuffer bytes;
    Instant insertion_time;
  };
  // data is the sum of missing symbols times their coefficients, which are indexed by symbol number modulo kCapacity.
  // No other equation has a term for pivot, which is this one's oldest symbol.
  struct Equation {
    std::array<uint8_t, kCapacity> coefficients{};
    uint64_t pivot = 0;
    PooledBuffer data;

    uint8_t& get_coefficient(uint64_t number) { return coefficients[number % kCapacity]; }
    void eliminate_pivot_of(Equation& other);
  };

  void extend_symbols(Instant now, uint64_t end_number);
  void remove_oldest_symbol();
  void insert_equation(Equation equation);
  void collect_solutions();

  RingBuffer<Symbol> symbols_;
  std::vector<Equation> equations_;
  std::vector<uint64_t> recovered_numbers_;
};

}  // namespace wovenline

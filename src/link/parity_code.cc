#include "link/parity_code.h"

#ifdef WOVENLINE_HAS_ISAL
#include <isa-l/erasure_code.h>
#endif

#include <algorithm>

#include "link/frames.h"
#include "link/galois_field.h"

namespace wovenline {

uint8_t get_parity_coefficient(uint8_t row, uint64_t symbol_number) {
  static_assert(kMaxParitySpan <= kParityRowCount && 2 * kParityRowCount == 256);
  return invert_element((kParityRowCount + row) ^ (symbol_number % kParityRowCount));
}

uint8_t divide_elements(uint8_t first, uint8_t second) { return multiply_elements(first, invert_element(second)); }

void add_scaled_bytes(MutableBytes target, Bytes source, uint8_t factor) {
#ifdef WOVENLINE_HAS_ISAL
  // ISA-L expands each factor to 32 bytes of look-up tables.
  using FactorTables = std::array<std::array<uint8_t, 32>, 256>;
  static const FactorTables kTables = [] {
    FactorTables tables{};
    for (size_t index = 0; index < tables.size(); ++index) gf_vect_mul_init(index, tables[index].data());
    return tables;
  }();
  uint8_t* output = target.data();
  ec_encode_data_update(static_cast<int>(std::min(target.size(), source.size())), 1, 1, 0,
                        const_cast<uint8_t*>(kTables[factor].data()), const_cast<uint8_t*>(source.data()), &output);
#else
  add_scaled_bytes_portably(target, source, factor);
#endif
}

PooledBuffer make_source_symbol(uint64_t packet_number, Bytes chunks) {
  PooledBuffer symbol(kSymbolPrefixSize + chunks.size());
  ByteWriter writer(symbol.get_bytes());
  writer.write<uint32_t>(packet_number);
  writer.write_bytes(chunks);
  return symbol;
}

}  // namespace wovenline

#include "link/galois_field.h"

#include <algorithm>
#include <array>

namespace wovenline {
namespace {

// x^8 + x^4 + x^3 + x^2 + 1, for which 2 generates all nonzero elements.
constexpr unsigned kPolynomial = 0x11d;
constexpr size_t kGroupOrder = 255;
// Above any sum of two true logarithms, so that a product with 0 needs no branch.
constexpr size_t kLogarithmOfZero = 2 * kGroupOrder;

struct FieldTables {
  std::array<uint16_t, 256> logarithms{kLogarithmOfZero};
  std::array<uint8_t, 2 * kLogarithmOfZero + 1> powers{};
};

constexpr FieldTables kTables = [] {
  FieldTables tables;
  unsigned element = 1;
  for (size_t exponent = 0; exponent < kGroupOrder; ++exponent) {
    tables.logarithms[element] = exponent;
    tables.powers[exponent] = tables.powers[exponent + kGroupOrder] = element;
    element = element << 1 ^ (element >= 0x80 ? kPolynomial : 0);
  }
  return tables;
}();

}  // namespace

uint8_t multiply_elements(uint8_t first, uint8_t second) {
  return kTables.powers[kTables.logarithms[first] + kTables.logarithms[second]];
}

uint8_t invert_element(uint8_t element) {
  return element == 0 ? 0 : kTables.powers[kGroupOrder - kTables.logarithms[element]];
}

void add_scaled_bytes_portably(MutableBytes target, Bytes source, uint8_t factor) {
  for (size_t index = 0; index < std::min(target.size(), source.size()); ++index)
    target[index] ^= multiply_elements(factor, source[index]);
}

}  // namespace wovenline

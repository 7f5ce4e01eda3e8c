// Arithmetic in GF(256), with ISA-L's polynomial.
#pragma once

#include "common/bytes.h"

namespace wovenline {

uint8_t multiply_elements(uint8_t first, uint8_t second);
// The result for 0 is 0.
uint8_t invert_element(uint8_t element);

// As add_scaled_bytes, but without ISA-L's vector instructions. That is fast enough for a caller.
void add_scaled_bytes_portably(MutableBytes target, Bytes source, uint8_t factor);

}  // namespace wovenline

// Linear combinations of symbols over GF(256), on ISA-L.
#pragma once

#include "common/bytes.h"
#include "link/pooled_buffer.h"

namespace wovenline {

// An element of a Cauchy matrix, so any n distinct rows recover any n symbols of a block.
uint8_t get_parity_coefficient(uint8_t row, uint64_t symbol_number);

// second must not be zero.
uint8_t divide_elements(uint8_t first, uint8_t second);

// target += factor * source, over the length of the shorter one.
void add_scaled_bytes(MutableBytes target, Bytes source, uint8_t factor);

// The source symbol of a datagram.
PooledBuffer make_source_symbol(uint64_t packet_number, Bytes chunks);

}  // namespace wovenline

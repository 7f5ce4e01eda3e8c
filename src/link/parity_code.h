// Linear combinations of symbols over GF(256), on ISA-L.
#pragma once

#include "common/bytes.h"
#include "link/link_config.h"
#include "link/pooled_buffer.h"

namespace wovenline {

// From the first source symbol of an interleaved block to its last parity symbol: the slack of a hop of 100 ms.
inline constexpr Duration kMaxInterleavedParityDelay = 200ms;

// The parity of a block of audio leaves over this time, since a short queue would drop a burst.
inline constexpr Duration kAudioParitySpread = 40ms;

// The most blocks that are filled at once. Full ones last for 100 ms at 450 Mbit/s on a trunk, and 14 Mbit/s on an
// access link. It bounds the symbols that a decoder stores, to 24 MiB and 768 KiB.
constexpr size_t get_max_interleaving_depth(LinkKind kind) { return kind == LinkKind::kTrunk ? 64 : 2; }

// An element of a Cauchy matrix, so any n distinct rows recover any n symbols of a block.
uint8_t get_parity_coefficient(uint8_t row, uint64_t symbol_number);

// second must not be zero.
uint8_t divide_elements(uint8_t first, uint8_t second);

// target += factor * source, over the length of the shorter one.
void add_scaled_bytes(MutableBytes target, Bytes source, uint8_t factor);

// The source symbol of a datagram.
PooledBuffer make_source_symbol(uint64_t packet_number, Bytes chunks);

}  // namespace wovenline

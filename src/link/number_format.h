#pragma once

#include "common/bytes.h"
#include "link/link_config.h"

namespace wovenline {

// The 64-bit number closest to reference whose low bits are truncated.
template <std::unsigned_integral Truncated>
constexpr uint64_t expand_number(Truncated truncated, uint64_t reference) {
  return reference + static_cast<std::make_signed_t<Truncated>>(truncated - static_cast<Truncated>(reference));
}

// The low bits of packet and message numbers that a link transmits: 32 on a trunk, and 16 on an access link, where
// half of that range is over 8 s of a 40 Mbit/s call. A caller dials again long before so much is lost in a row.
class NumberFormat {
 public:
  explicit constexpr NumberFormat(LinkKind kind) : is_short_(kind == LinkKind::kAccess) {}

  constexpr size_t get_size() const { return is_short_ ? sizeof(uint16_t) : sizeof(uint32_t); }
  void write_number(ByteWriter& writer, uint64_t number) const {
    is_short_ ? writer.write<uint16_t>(number) : writer.write<uint32_t>(number);
  }
  uint32_t read_number(ByteReader& reader) const {
    return is_short_ ? reader.read<uint16_t>() : reader.read<uint32_t>();
  }
  uint64_t restore_number(uint32_t truncated, uint64_t reference) const {
    return is_short_ ? expand_number<uint16_t>(truncated, reference) : expand_number(truncated, reference);
  }

 private:
  bool is_short_;
};

}  // namespace wovenline

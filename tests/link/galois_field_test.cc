#include "link/galois_field.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <numeric>

#include "link/parity_code.h"

namespace wovenline {
namespace {

TEST(GaloisField, AgreesWithIsalOnEveryProductAndInverse) {
  ByteVector source(256);
  std::iota(source.begin(), source.end(), 0);
  for (const uint8_t factor : source) {
    ASSERT_EQ(invert_element(factor), gf_inv(factor));
    for (const uint8_t element : source) ASSERT_EQ(multiply_elements(factor, element), gf_mul(factor, element));
    for (const size_t target_size : {100, 300}) {
      ByteVector expected(target_size, 0x5a);
      ByteVector actual = expected;
      add_scaled_bytes(expected, source, factor);
      add_scaled_bytes_portably(actual, source, factor);
      ASSERT_EQ(actual, expected);
    }
  }
}

}  // namespace
}  // namespace wovenline

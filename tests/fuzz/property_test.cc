// Runs each fuzz target on its seed inputs and on seeded mutations of them, so that `make test` needs no libFuzzer.
#include <gtest/gtest.h>

#include "common/random.h"
#include "fuzz/targets/fuzz_target.h"

namespace wovenline {
namespace {

ByteVector mutate_input(ByteVector input, Random& random) {
  for (uint64_t count = 1 + random.draw_below(4); count > 0 && !input.empty(); --count) {
    const auto position = input.begin() + random.draw_below(input.size());
    switch (random.draw_below(6)) {
      case 0:
        input.erase(position, input.end());
        break;
      case 1:
        input.erase(position);
        break;
      case 2:
        input.insert(position, static_cast<uint8_t>(random()));
        break;
      case 3:
        *position = random.draw_chance(0.5) ? 0 : UINT8_MAX;
        break;
      default:
        *position ^= 1 << random.draw_below(8);
    }
  }
  return input;
}

class ParserPropertyTest : public testing::TestWithParam<FuzzTarget> {};

TEST_P(ParserPropertyTest, AcceptsSeedInputs) {
  const std::vector<ByteVector> inputs = GetParam().make_seed_inputs();
  ASSERT_FALSE(inputs.empty());
  for (const ByteVector& input : inputs) EXPECT_TRUE(GetParam().run_input(input));
}

TEST_P(ParserPropertyTest, KeepsItsInvariantsOnMutatedInputs) {
  const std::vector<ByteVector> inputs = GetParam().make_seed_inputs();
  for (size_t seed = 0; seed < GetParam().mutation_count; ++seed) {
    Random random(seed);
    const ByteVector input = mutate_input(inputs[seed % inputs.size()], random);
    ASSERT_NO_THROW(GetParam().run_input(input)) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, ParserPropertyTest, testing::ValuesIn(list_fuzz_targets()));

}  // namespace
}  // namespace wovenline

#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"

namespace wovenline {
namespace {

// K268. Both seeds fail if the loss test of the callers' links keeps the size of their datagrams.
TEST(PolicedDetour, CallersThatHaveLostTheirRegionKeepTheirAudio) {
  for (const uint64_t seed : {864012, 864027}) {
    for (const BrokenPromise& breach : check_scenario(
             load_scenario(WOVENLINE_SOURCE_DIR "/tests/independent/reproductions/cut_onto_policed_detour.toml", seed)))
      ADD_FAILURE() << "seed " << seed << ", " << breach.kind << ": " << breach.details;
  }
}

}  // namespace
}  // namespace wovenline

// The libFuzzer entry points. WOVENLINE_FUZZ_TARGET selects the target; without it, the program lists their names.
// The target's seed inputs are written into the directory WOVENLINE_FUZZ_CORPUS, if that is set.
#include <cstdlib>
#include <iostream>

#include "common/assertion.h"
#include "fuzz/targets/fuzz_target.h"
#include "runtime/support/files.h"

namespace {

wovenline::FuzzTarget selected_target;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  wovenline::enable_assertions();
  const char* name = std::getenv("WOVENLINE_FUZZ_TARGET");
  for (const wovenline::FuzzTarget& target : wovenline::list_fuzz_targets()) {
    if (name == nullptr) std::cout << target.name << '\n';
    if (name != nullptr && target.name == name) selected_target = target;
  }
  if (name == nullptr) std::exit(0);
  if (selected_target.run_input == nullptr) {
    std::cerr << "WOVENLINE_FUZZ_TARGET=" << name << " names no target\n";
    std::exit(2);
  }
  if (const char* directory = std::getenv("WOVENLINE_FUZZ_CORPUS")) {
    size_t index = 0;
    for (const wovenline::ByteVector& input : selected_target.make_seed_inputs()) {
      wovenline::write_file_atomically(std::filesystem::path(directory) / ("seed-" + std::to_string(index++)),
                                       wovenline::to_text(input));
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target.run_input({data, size});
  return 0;
}

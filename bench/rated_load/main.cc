// Usage: rated_load_driver leaves|light|sdk PLAN_FILE
// light and sdk print their results as one line of JSON. See docs/performance.md.
#include <iostream>

#include "drivers.h"
#include "net/clocks.h"
#include "runtime/support/process_limits.h"

int main(int argument_count, char** arguments) try {
  using namespace wovenline::rated_load;
  const std::string role = argument_count == 3 ? arguments[1] : "";
  if (role != "leaves" && role != "light" && role != "sdk")
    throw std::invalid_argument("usage: rated_load_driver leaves|light|sdk PLAN_FILE");
  wovenline::raise_open_file_limit();
  const LoadPlan plan(arguments[2]);
  if (role == "leaves") {
    run_leaves(plan);
  } else {
    std::cout << (role == "light" ? play_light_calls : play_sdk_calls)(plan, wovenline::read_monotonic_clock()) << '\n';
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

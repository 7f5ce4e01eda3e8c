// The result of a test that shows one of the README's known issues.
#pragma once

#include <iostream>
#include <string_view>

namespace wovenline {

// Fails no test, so the test asserts its set-up before.
inline void report_expected_failure(bool has_failed, std::string_view description) {
  std::cout << (has_failed ? "EXPECTED FAILURE: " : "UNEXPECTED PASS: ") << description << '\n';
}

}  // namespace wovenline

#include "common/assertion.h"

#include <stdexcept>
#include <string>

namespace wovenline {

void fail_assertion(const char* invariant, const char* file, int line) {
  throw std::logic_error(std::string(file) + ":" + std::to_string(line) + ": broken invariant: " + invariant);
}

}  // namespace wovenline

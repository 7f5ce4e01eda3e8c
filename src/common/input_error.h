#pragma once

#include <stdexcept>

namespace wovenline {

// A bad file, argument, ticket or request. The message names the cause; the command line exits with status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace wovenline

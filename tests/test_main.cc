#include <gmock/gmock.h>

#include "common/assertion.h"

int main(int argument_count, char** arguments) {
  wovenline::enable_assertions();
  testing::InitGoogleMock(&argument_count, arguments);
  return RUN_ALL_TESTS();
}

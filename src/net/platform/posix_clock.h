#pragma once

#include <ctime>

#include "common/units.h"

namespace wovenline {

inline Duration read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return Duration{int64_t{time.tv_sec} * 1'000'000 + time.tv_nsec / 1000};
}

}  // namespace wovenline

#include "common/limit_counter.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// It changes only during static initialization.
constinit const LimitCounter* first_counter = nullptr;

}  // namespace

LimitCounter::LimitCounter(const char* name, const char* effect) noexcept
    : name_(name), effect_(effect), next_(std::exchange(first_counter, this)) {}

std::vector<const LimitCounter*> LimitCounter::list_counters() {
  std::vector<const LimitCounter*> counters;
  for (const LimitCounter* counter = first_counter; counter != nullptr; counter = counter->next_)
    counters.push_back(counter);
  std::ranges::sort(counters, {}, &LimitCounter::get_name);
  return counters;
}

}  // namespace wovenline

// Which of its addresses a caller has, as a function of scenario time.
#pragma once

#include "lab/network/endpoint.h"

namespace wovenline {

class RebindSchedule {
 public:
  // Adds the rebind events of events, whose times count from time_offset.
  void add_events(const std::vector<Event>& events, Duration time_offset);
  // Numbers the address of caller at time: 0 for its first, else that of the active rebind that started last.
  uint32_t get_generation(const Endpoint& caller, Duration time) const;

 private:
  struct Rebind {
    Duration start_time{};
    Duration end_time{};
    CallerSelection callers;
  };

  std::vector<Rebind> rebinds_;
};

}  // namespace wovenline

#pragma once

#include <array>
#include <optional>

#include "clock/time_bounds.h"

namespace wovenline {

// One two-way exchange. Only causality is assumed: a message arrives after it was sent.
struct TimestampExchange {
  Instant request_time;
  // The remote clock read at most this at request_time.
  Duration remote_upper_bound{};
  // The remote clock read at least this at reply_time.
  Duration remote_lower_bound{};
  Instant reply_time;

  OffsetInterval get_offset() const {
    return {remote_lower_bound - reply_time.time_since_epoch(), remote_upper_bound - request_time.time_since_epoch()};
  }
};

inline TimestampExchange to_exchange(Instant request_time, const TimeBounds& remote_time, Instant reply_time) {
  return {request_time, remote_time.latest.time_since_epoch(), remote_time.earliest.time_since_epoch(), reply_time};
}

// Bounds the offset of a remote clock by the fastest recent request and the fastest recent reply.
class OffsetFilter {
 public:
  // An exchange is used for one to two windows, unless no newer one arrives. A window spans enough exchanges to remove
  // jitter and outlasts a standing queue.
  static constexpr Duration kWindow = 10s;

  // An exchange that contradicts the earlier ones replaces them, since one of the clocks has been set. With
  // is_holdover, the earlier ones do not expire.
  void add_exchange(const TimestampExchange& exchange, bool is_holdover = false);
  // local_time may be before the exchanges. nullopt before the first one.
  std::optional<OffsetInterval> get_interval(Instant local_time) const;

 private:
  struct Window {
    Instant start_time;
    Instant min_time;
    Instant max_time;
    OffsetInterval offset;

    OffsetInterval get_interval(Instant local_time) const;
  };

  // The current window, then the previous one.
  std::optional<std::array<Window, 2>> windows_;
};

}  // namespace wovenline

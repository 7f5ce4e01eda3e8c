// The fields of a clock probe or a saved clock state. A value that is out of range invalidates the reader.
#pragma once

#include "clock/offset_interval.h"
#include "common/bytes.h"

namespace wovenline {

inline void write_duration(ByteWriter& writer, Duration duration) { writer.write<int64_t>(duration.count()); }

inline Duration read_duration(ByteReader& reader) {
  const Duration duration{reader.read<int64_t>()};
  if (is_in_clock_range(duration)) return duration;
  reader.invalidate();
  return {};
}

}  // namespace wovenline

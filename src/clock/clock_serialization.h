// The fields of a saved clock state. A value that is out of range invalidates the reader.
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

inline void write_interval(ByteWriter& writer, const OffsetInterval& interval) {
  write_duration(writer, interval.min);
  write_duration(writer, interval.max);
}

inline OffsetInterval read_interval(ByteReader& reader) { return {read_duration(reader), read_duration(reader)}; }

}  // namespace wovenline

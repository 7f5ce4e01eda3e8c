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

inline constexpr size_t kDriftingIntervalSize = 3 * sizeof(int64_t);

inline void write_interval(ByteWriter& writer, const DriftingInterval& interval) {
  write_duration(writer, interval.offset.min);
  write_duration(writer, interval.offset.max);
  write_duration(writer, interval.time.time_since_epoch());
}

inline DriftingInterval read_interval(ByteReader& reader, Instant now) {
  const DriftingInterval interval{{read_duration(reader), read_duration(reader)}, Instant{read_duration(reader)}};
  if (interval.offset.get_width() < 0us || interval.time > now) reader.invalidate();
  return interval;
}

}  // namespace wovenline

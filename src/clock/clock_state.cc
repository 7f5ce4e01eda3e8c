#include "clock/clock_state.h"

#include "wire/message_codec.h"

namespace wovenline {
namespace {

Duration read_duration(ByteReader& reader) {
  const Duration duration{reader.read<int64_t>()};
  if (is_in_clock_range(duration)) return duration;
  reader.invalidate();
  return {};
}

UtcInterval read_interval(ByteReader& reader) {
  const UtcInterval interval{{read_duration(reader), read_duration(reader)}, Instant{read_duration(reader)}};
  if (!interval.offset.is_well_formed()) reader.invalidate();
  return interval;
}

}  // namespace

ByteVector encode_clock_state(const ClockState& state) { return encode_message(state); }

ClockState decode_clock_state(Bytes bytes, Instant now) {
  std::optional<ClockState> state = decode_message<ClockState>(bytes);
  return state && state->save_time <= now ? std::move(*state) : ClockState{};
}

// The format: the kernel's report; a flag, and if it is set the report before a step, the step and its time; then pairs
// of a relay ID and an interval.
ByteVector convert_released_clock_state(Bytes bytes) {
  ByteReader reader(bytes);
  const UtcInterval kernel_report = read_interval(reader);
  ClockState state{.save_time = kernel_report.time};
  state.host.access_kernel().set_report(kernel_report);
  state.host.restore_report(kernel_report);
  if (reader.read<uint8_t>() != 0) {
    // HostClock finds the step again in its first selection.
    state.host.restore_report(read_interval(reader));
    reader.read_bytes(2 * sizeof(int64_t));
  }
  LinkBaseline baseline;
  while (reader.get_remaining_size() > 0) {
    const auto neighbour = reader.read<RelayId>();
    const auto [offset, time] = read_interval(reader);
    if (neighbour != kNoRelay) {
      baseline = {{.incoming = -offset.min, .outgoing = offset.max}, time + kWallClockDistrustTime};
      state.trunks.push_back({.neighbour = neighbour, .receive_time = time});
    } else {
      // The error of the preceding baseline.
      baseline.delays.excess_error = std::max(-offset.min, offset.max);
    }
    if (state.trunks.empty()) return {};
    state.trunks.back().clock.set_baseline(baseline);
  }
  return reader.is_valid() ? encode_clock_state(state) : ByteVector{};
}

}  // namespace wovenline

#include "clock/clock_probe.h"

namespace wovenline {
namespace {

enum Flag : uint8_t {
  kHasEcho = 1,
  kHasClaim = 2,
  kRequestsReply = 4,
  // All that a relay which sends no scale age states, or reads, about it.
  kIsEstablished = 8,
  kIsPrecise = 16,
  kHasScaleAge = 32,
  kHasBaseline = 64,
  kIsSynchronized = 128,
};

// The scale age from which such relays set kIsEstablished.
constexpr Duration kEstablishedAge = 3s;

// 16 bits of this unit reach 3.2 s, far past the widest interval with which a packet can be delivered.
using MarginUnits = std::chrono::duration<int64_t, std::ratio<50, 1'000'000>>;
using AgeUnits = std::chrono::duration<int64_t, std::deci>;

// Saturates at 35 minutes, where a baseline confirms nothing.
void write_distance(ByteWriter& writer, Duration distance) {
  writer.write<int32_t>(std::clamp<int64_t>(distance.count(), INT32_MIN, INT32_MAX));
}

}  // namespace

void write_clock_probe(ByteWriter& writer, const ClockProbe& probe) {
  const ClockProbe::Echo echo = probe.echo.value_or(ClockProbe::Echo{});
  const ClockClaim claim = probe.claim.value_or(ClockClaim{});
  const int64_t lower_margin = std::chrono::ceil<MarginUnits>(claim.estimate - claim.interval.min).count();
  const int64_t upper_margin = std::chrono::ceil<MarginUnits>(claim.interval.max - claim.estimate).count();
  const int64_t deviation_ms = std::chrono::round<std::chrono::milliseconds>(claim.wall_clock_deviation).count();
  const bool has_echo = probe.echo && echo.hold_time.count() <= UINT32_MAX;
  const bool has_claim = probe.claim && std::max(lower_margin, upper_margin) <= UINT16_MAX;

  writer.write<uint8_t>(
      (has_echo ? kHasEcho : 0) | (has_claim ? kHasClaim : 0) | (probe.requests_reply ? kRequestsReply : 0) |
      (claim.scale_age >= kEstablishedAge ? kIsEstablished : 0) | (claim.is_precise ? kIsPrecise : 0) | kHasScaleAge |
      (probe.baseline ? kHasBaseline : 0) | (claim.is_synchronized ? kIsSynchronized : 0));
  writer.write<int64_t>(probe.send_time.time_since_epoch().count());
  writer.write<int64_t>(echo.send_time.time_since_epoch().count());
  writer.write<uint32_t>(echo.hold_time.count());
  writer.write<int64_t>(claim.estimate.count());
  writer.write<uint16_t>(lower_margin);
  writer.write<uint16_t>(upper_margin);
  writer.write<int32_t>(std::clamp<int64_t>(deviation_ms, INT32_MIN, INT32_MAX));
  writer.write<uint16_t>(claim.generation);
  writer.write<uint8_t>(claim.support_percent);
  writer.write<uint16_t>(std::chrono::floor<AgeUnits>(std::min(claim.scale_age, kMaxScaleAge)).count());
  if (probe.baseline) {
    write_distance(writer, probe.baseline->window.min - claim.estimate);
    write_distance(writer, probe.baseline->window.max - claim.estimate);
    write_distance(writer, probe.baseline->error);
  }
  writer.write<TimeScaleId>(claim.scale);
}

std::optional<ClockProbe> read_clock_probe(Bytes bytes) {
  ByteReader reader(bytes);
  const auto flags = reader.read<uint8_t>();
  const Duration send_time{reader.read<int64_t>()};
  const ClockProbe::Echo echo{Instant{Duration{reader.read<int64_t>()}}, Duration{reader.read<uint32_t>()}};
  ClockClaim claim{.estimate = Duration{reader.read<int64_t>()},
                   .is_precise = (flags & kIsPrecise) != 0,
                   .is_synchronized = (flags & kIsSynchronized) != 0};
  if (!is_in_clock_range(send_time) || !is_in_clock_range(claim.estimate)) return std::nullopt;
  claim.interval.min = claim.estimate - MarginUnits{reader.read<uint16_t>()};
  claim.interval.max = claim.estimate + MarginUnits{reader.read<uint16_t>()};
  claim.wall_clock_deviation = std::chrono::milliseconds{reader.read<int32_t>()};
  claim.generation = reader.read<uint16_t>();
  claim.support_percent = reader.read<uint8_t>();
  if (flags & kIsEstablished) claim.scale_age = kMaxScaleAge;
  if (flags & kHasScaleAge) claim.scale_age = AgeUnits{reader.read<uint16_t>()};

  ClockProbe probe{.send_time = Instant{send_time}, .requests_reply = (flags & kRequestsReply) != 0};
  if (flags & kHasBaseline) {
    const OffsetInterval distances{Duration{reader.read<int32_t>()}, Duration{reader.read<int32_t>()}};
    probe.baseline = {distances.shift_by(claim.estimate), Duration{reader.read<uint32_t>()}};
  }
  if (reader.get_remaining_size() > 0) claim.scale = reader.read<TimeScaleId>();
  if (!reader.is_valid()) return std::nullopt;
  if (flags & kHasEcho) probe.echo = echo;
  if (flags & kHasClaim) probe.claim = claim;
  return probe;
}

}  // namespace wovenline

#include "clock/clock_probe.h"

#include "clock/clock_serialization.h"

namespace wovenline {
namespace {

enum Flag : uint8_t {
  kHasEcho = 1,
  kHasInterval = 2,
  kRequestsReply = 4,
  kIsDerived = 8,
  kIsReady = 16,
  kIsOutvoted = 32,
  kIsStepDue = 64,
  kIsStepAnnounced = 128
};

}  // namespace

void write_clock_probe(ByteWriter& writer, const ClockProbe& probe) {
  const ClockClaim& claim = probe.claim;
  const ClockProbe::Echo echo = probe.echo.value_or(ClockProbe::Echo{});
  const OffsetInterval interval = claim.interval.value_or(OffsetInterval{});
  const bool has_echo = probe.echo && echo.hold_time.count() <= UINT32_MAX;
  const bool has_interval = claim.interval && interval.get_width() <= kMaxProvenWidth;

  writer.write<uint8_t>((has_echo ? kHasEcho : 0) | (has_interval ? kHasInterval : 0) |
                        (probe.requests_reply ? kRequestsReply : 0) | (claim.is_derived ? kIsDerived : 0) |
                        (claim.is_ready ? kIsReady : 0) | (claim.is_outvoted ? kIsOutvoted : 0) |
                        (claim.is_step_due ? kIsStepDue : 0) | (claim.is_step_announced ? kIsStepAnnounced : 0));
  write_duration(writer, probe.send_time.time_since_epoch());
  write_duration(writer, echo.send_time.time_since_epoch());
  writer.write<uint32_t>(echo.hold_time.count());
  write_duration(writer, claim.estimate);
  write_duration(writer, interval.min);
  writer.write<uint32_t>(interval.get_width().count());
  writer.write<int32_t>(std::clamp(claim.step_distance, -kMaxClaimedStep, kMaxClaimedStep) / 1ms);
  writer.write<uint8_t>(probe.dispute_duration / 1s);
  if (probe.baseline) {
    write_duration(writer, probe.baseline->min);
    write_duration(writer, probe.baseline->max);
    if (probe.baseline_error.get_width() == 0us) return;
    writer.write<int32_t>(probe.baseline_error.min.count());
    writer.write<int32_t>(probe.baseline_error.max.count());
  }
}

std::optional<ClockProbe> read_clock_probe(Bytes bytes) {
  ByteReader reader(bytes);
  const auto flags = reader.read<uint8_t>();
  ClockProbe probe{.send_time = Instant{read_duration(reader)}, .requests_reply = (flags & kRequestsReply) != 0};
  const ClockProbe::Echo echo{Instant{read_duration(reader)}, Duration{reader.read<uint32_t>()}};
  probe.claim = {.estimate = read_duration(reader),
                 .is_derived = (flags & kIsDerived) != 0,
                 .is_ready = (flags & kIsReady) != 0,
                 .is_outvoted = (flags & kIsOutvoted) != 0,
                 .is_step_due = (flags & kIsStepDue) != 0,
                 .is_step_announced = (flags & kIsStepAnnounced) != 0};
  const Duration min_offset = read_duration(reader);
  const Duration width{reader.read<uint32_t>()};
  probe.claim.step_distance = reader.read<int32_t>() * 1ms;
  probe.dispute_duration = reader.read<uint8_t>() * 1s;
  if (reader.get_remaining_size() > 0) probe.baseline = {read_duration(reader), read_duration(reader)};
  if (reader.get_remaining_size() > 0)
    probe.baseline_error = {Duration{reader.read<int32_t>()}, Duration{reader.read<int32_t>()}};
  if (!reader.is_valid()) return std::nullopt;
  if (flags & kHasEcho) probe.echo = echo;
  if (flags & kHasInterval) probe.claim.interval = {min_offset, min_offset + width};
  return probe;
}

}  // namespace wovenline

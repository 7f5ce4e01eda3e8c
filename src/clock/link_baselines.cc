#include "clock/link_baselines.h"

#include "clock/clock_serialization.h"

namespace wovenline {
namespace {

// Outlasts a reboot. A relay that is absent for longer may be another machine, with other routes.
constexpr Duration kBaselineLifetime = 1h;
// Five times the neighbours of a relay in the largest mesh.
constexpr size_t kMaxEntryCount = 256;
// Jitter moves the least delays of the two directions independently, so it can mimic a clock error of its own size. A
// wall clock may be about this wrong anyway.
constexpr Duration kHarmlessJitter = 5ms;
// The measured jitter is about half the range of the delays.
constexpr int kJitterFactor = 2;
constexpr size_t kEntryStateSize = sizeof(RelayId) + 1 + 9 * sizeof(int64_t);

}  // namespace

void LinkBaselines::record_claim(Instant now, RelayId neighbour, const NeighbourClaim& claim,
                                 std::optional<Duration> local_estimate) {
  const OffsetInterval& window = claim.estimate_window;
  const OffsetInterval& recent_window = claim.recent_estimate_window;
  Entry& entry =
      entries_[neighbour] = {.baseline = {window},
                             .recent_changes = {recent_window.min - window.min, recent_window.max - window.max},
                             .jitter = claim.jitter,
                             .contact_time = now};
  if (local_estimate) entry.delays = window.shift_by(-*local_estimate);
  if (entries_.size() <= kMaxEntryCount) return;
  entries_.erase(std::min_element(entries_.begin(), entries_.end(), [](const auto& first, const auto& second) {
    return first.second.contact_time < second.second.contact_time;
  }));
}

void LinkBaselines::follow_local_clock(Duration elapsed, std::optional<Duration> trusted_estimate) {
  add_drift(get_max_drift(elapsed));
  if (!trusted_estimate) return;
  for (auto& [neighbour, entry] : entries_) {
    if (entry.delays) entry.baseline = {entry.delays->shift_by(*trusted_estimate)};
  }
}

void LinkBaselines::add_drift(Duration distance) {
  // The limit prevents an overflow; a baseline confirms nothing long before it.
  for (auto& [neighbour, entry] : entries_) {
    entry.baseline.error = std::min<Duration>(entry.baseline.error + distance, 1h);
  }
}

std::optional<LinkBaseline> LinkBaselines::find_baseline(Instant now, RelayId neighbour, Duration round_trip_time) {
  const auto entry = entries_.find(neighbour);
  if (entry == entries_.end()) return std::nullopt;
  if (now - entry->second.contact_time > kBaselineLifetime) {
    entries_.erase(entry);
    return std::nullopt;
  }
  entry->second.contact_time = now;
  LinkBaseline baseline = entry->second.baseline;
  const OffsetInterval recent_window = baseline.window + entry->second.recent_changes;
  if (std::chrono::abs(recent_window.get_width() - round_trip_time) <
      std::chrono::abs(baseline.window.get_width() - round_trip_time)) {
    baseline.window = recent_window;
  }
  baseline.error += kJitterFactor * std::max(entry->second.jitter - kHarmlessJitter, 0us);
  return baseline;
}

size_t LinkBaselines::get_state_size() const { return sizeof(uint16_t) + entries_.size() * kEntryStateSize; }

void LinkBaselines::write_state(ByteWriter& writer) const {
  writer.write<uint16_t>(entries_.size());
  for (const auto& [neighbour, entry] : entries_) {
    writer.write<RelayId>(neighbour);
    write_interval(writer, entry.baseline.window);
    write_duration(writer, entry.baseline.error);
    write_interval(writer, entry.recent_changes);
    write_duration(writer, entry.jitter);
    write_duration(writer, entry.contact_time.time_since_epoch());
    writer.write<uint8_t>(entry.delays ? 1 : 0);
    write_interval(writer, entry.delays.value_or(OffsetInterval{}));
  }
}

void LinkBaselines::read_state(ByteReader& reader) {
  const size_t entry_count = reader.read<uint16_t>();
  if (entry_count > kMaxEntryCount) return reader.invalidate();
  for (size_t index = 0; index < entry_count; ++index) {
    Entry& entry = entries_[reader.read<RelayId>()];
    entry.baseline = {read_interval(reader), read_duration(reader)};
    entry.recent_changes = read_interval(reader);
    entry.jitter = read_duration(reader);
    entry.contact_time = Instant{read_duration(reader)};
    const bool has_delays = reader.read<uint8_t>() != 0;
    const OffsetInterval delays = read_interval(reader);
    if (has_delays) entry.delays = delays;
  }
}

}  // namespace wovenline

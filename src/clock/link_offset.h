#pragma once

#include "clock/offset_interval.h"
#include "wire/packet.h"

namespace wovenline {

// A snapshot of a link's offset, the remote clock minus the local one, that translates packets until expiry_time.
struct LinkOffset {
  // Depends on no wall clock.
  OffsetInterval proven;
  // The part of proven that contains the offset if wall clocks are true, or if the link's delays are equal.
  OffsetInterval trusted;
  // For an access link, the bounds of its last exchanges alone, which a standing queue widens. They prove nothing.
  std::optional<OffsetInterval> recent;
  // How much better a receiver's bound from earlier packets may be. See ClockTranslation::margin.
  Duration margin{};
  // See ClockRateMonitor::get_rate_error.
  double rate_error = 0;
  // When the intervals held.
  Instant time;
  Instant expiry_time = kDistantPast;

  bool is_valid_at(Instant now) const { return now < expiry_time; }
  void remove_credit() {
    trusted = proven;
    margin = proven.get_width();
  }
  // The offset may have changed by any value in move, which contains zero.
  void cover_move(const OffsetInterval& move) {
    proven = proven + move;
    trusted = trusted + move;
    margin += move.get_width();
  }

  // Changes the target of the header's translation from the remote clock to the local one. Returns false for media that
  // must be dropped: with its translation, it would lose the notice that its receiver's retained bounds are false.
  [[nodiscard]] bool translate_to_local(Instant now, PacketHeader& header) const {
    const bool has_notice = header.translation && header.translation->has_rate_error;
    add_to_translation(now, -proven.max, proven.max - trusted.max, header.translation);
    return header.translation || !has_notice || header.stream >= Stream::kReport;
  }
  // Changes the target of translation from the local clock to the remote one.
  void translate_to_remote(Instant now, std::optional<ClockTranslation>& translation) const {
    add_to_translation(now, proven.min, trusted.min - proven.min, translation);
  }

 private:
  void add_to_translation(Instant now, Duration min_offset, Duration credit,
                          std::optional<ClockTranslation>& translation) const {
    if (!is_valid_at(now)) translation.reset();
    if (!translation) return;
    Duration drift = get_max_relative_drift(now - time);
    if (rate_error > 0) {
      drift += from_seconds(rate_error * to_seconds(std::chrono::abs(now - time)));
      translation->has_rate_error = true;
    }
    translation->add_link(min_offset - drift, credit, margin);
  }
};

}  // namespace wovenline

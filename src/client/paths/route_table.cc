#include "client/paths/route_table.h"

namespace wovenline {
namespace {

// A suspect route with losses is valid again after this many packets without one.
constexpr int kRecoveryPacketCount = 10;

}  // namespace

void RouteRow::record_sent_audio(Instant now, uint16_t sequence, bool is_refusable) {
  audio_time = now;
  if (sent_mask.none()) newest_sequence = sequence;
  const int advance = static_cast<int16_t>(sequence - newest_sequence);
  if (advance > 0) {
    sent_mask <<= advance;
    refusable_mask <<= advance;
    newest_sequence = sequence;
  }
  const std::bitset<128> bit = std::bitset<128>(1) << std::max(-advance, 0);
  sent_mask |= bit;
  if (is_refusable) refusable_mask |= bit;
}

bool RouteRow::is_confirmed_by(const PairReceipt& receipt) const {
  const int age = static_cast<int16_t>(newest_sequence - receipt.window.newest_sequence);
  const auto align_mask = [age](const std::bitset<128>& mask) -> uint32_t {
    return ((age >= 0 ? mask >> age : mask << -age) & std::bitset<128>(UINT32_MAX)).to_ulong();
  };
  // A full trunk refuses every duplicate and passes reports, whereas a lossy route delivers some duplicates.
  const uint32_t refused_mask =
      (align_mask(refusable_mask) & ~receipt.window.missing_mask) == 0 ? align_mask(refusable_mask) : 0;
  const uint32_t expected_mask = align_mask(sent_mask) & ~refused_mask;
  const uint32_t missing_mask = receipt.window.missing_mask & expected_mask;
  const bool has_recovered = std::countr_zero(missing_mask) >= kRecoveryPacketCount || std::popcount(missing_mask) <= 2;
  return receipt.delay <= kDeliveryDeadline && !receipt.window.is_lossy(expected_mask) &&
         (has_recovered || validator.get_state() != PathState::kSuspect);
}

void RouteTable::advance_time(Instant now) {
  for (RouteRow& row : rows_) {
    row.validator.advance_time(now);
    if (now - row.audio_time > kPairTimeouts.evidence_lifetime) row.sent_mask = row.refusable_mask = 0;
  }
  std::erase_if(rows_, [&](const RouteRow& row) {
    return !row.validator.is_valid() && row.validator.get_backoff() == 0s &&
           now - std::max(row.audio_time, row.validator.get_probe_time()) > kPairTimeouts.failure_timeout / 2;
  });
}

RouteRow& RouteTable::find_or_add_row(RelayId ingress, RelayId egress) {
  const auto row = std::ranges::find_if(
      rows_, [&](const RouteRow& known) { return known.ingress == ingress && known.egress == egress; });
  return row != rows_.end() ? *row : rows_.emplace_back(RouteRow{ingress, egress});
}

void RouteTable::record_receiver_report(Instant now, const ReceiptList& receipts) {
  for (const PairReceipt& receipt : receipts) find_or_add_row(receipt.ingress, receipt.egress);
  for (RouteRow& row : rows_) {
    const PairReceipt* receipt = std::ranges::find_if(
        receipts, [&](const PairReceipt& entry) { return entry.ingress == row.ingress && entry.egress == row.egress; });
    row.has_receipt = receipt != receipts.end();
    if (row.has_receipt && row.is_confirmed_by(*receipt)) {
      const double audio_count = std::popcount(~receipt->window.missing_mask);
      row.validator.record_delivery(now, {.delay = receipt->delay, .sample_count = audio_count});
      row.min_delay = std::min(row.min_delay, receipt->delay);
      std::shift_right(row.recent_delays.begin(), row.recent_delays.end(), 1);
      row.recent_delays.front() = receipt->delay;
    } else if (now - row.audio_time <= kDeliveryDeadline || now - row.validator.get_probe_time() <= kDeliveryDeadline) {
      row.validator.record_doubt(now);
    }
  }
}

void RouteTable::record_reverse_receipts(const ReceiptList& receipts) {
  for (RouteRow& row : rows_) row.is_reverse_valid = false;
  for (const PairReceipt& receipt : receipts) {
    RouteRow& row = find_or_add_row(receipt.egress, receipt.ingress);
    row.is_reverse_valid = true;
    row.reverse_delay = receipt.delay;
  }
}

}  // namespace wovenline

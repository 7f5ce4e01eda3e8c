#include "client/paths/receipt_table.h"

#include <bit>

namespace wovenline {
namespace {

// Several egresses for each relay of a search. Further pairs get no receipt until an entry has expired.
constexpr size_t kMaxEntryCount = 32;
// Covers one lost report of a muted peer.
constexpr Duration kReceiptLifetime = 560ms;
// A pair that has been silent for this long has lost what the others have delivered, and is not merely slower.
constexpr Duration kMaxPairLag = 150ms;

}  // namespace

void ReceiptTable::record_arrival(Instant now, const PacketHeader& header, uint16_t audio_sequence,
                                  std::optional<Duration> delay) {
  const Route& route = header.route;
  const bool is_audio = header.stream == Stream::kAudio;
  if (route.empty()) return;
  auto entry = std::ranges::find_if(entries_, [&](const Entry& known) {
    return known.receipt.ingress == route.front() && known.receipt.egress == route.back();
  });
  if (entry == entries_.end()) {
    if (!delay) return;
    std::erase_if(entries_, [&](const Entry& known) { return now - known.timely_arrival_time > kReceiptLifetime; });
    if (entries_.size() == kMaxEntryCount) return;
    entry =
        entries_.insert(entries_.end(), Entry{PairReceipt{route.front(), route.back(), {audio_sequence, UINT32_MAX}}});
  }
  PairReceipt& receipt = entry->receipt;
  receipt.window.advance_to(audio_sequence);
  // A replay or a retransmission overstates the delay.
  if (delay && (!is_audio || audio_sequence == receipt.window.newest_sequence)) receipt.delay = *delay;
  if (delay.value_or(receipt.delay) > kDeliveryDeadline) return;
  entry->timely_arrival_time = now;
  entry->has_audio = is_audio;
  if (is_audio) receipt.window.mark_received(audio_sequence);
}

ReceiptList ReceiptTable::list_receipts(Instant now, uint16_t newest_sequence, RelayId peer_primary) const {
  InlineVector<PairReceipt, kMaxEntryCount> receipts;
  for (auto [receipt, arrival_time, has_audio] : entries_) {
    if (now - arrival_time > kMaxPairLag) receipt.window.advance_to(newest_sequence);
    // A pair that carried audio when it fell silent has failed or is no longer used.
    if (now - arrival_time <= (has_audio ? kReportInterval : kReceiptLifetime)) receipts.push_back(receipt);
  }
  std::ranges::sort(receipts, {}, [&](const PairReceipt& receipt) {
    return std::tuple(receipt.ingress != peer_primary, std::popcount(receipt.window.missing_mask), receipt.delay,
                      receipt.ingress, receipt.egress);
  });
  ReceiptList best_receipts;
  std::ranges::copy(receipts, std::back_inserter(best_receipts));
  return best_receipts;
}

}  // namespace wovenline

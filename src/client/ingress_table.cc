#include "client/ingress_table.h"

#include <tuple>

namespace wovenline {
namespace {

// The most relays that a caller is attached to during a search.
constexpr size_t kMaxEntryCount = 9;
// A primary that is slower than another relay by more than this has lost the report, or most of the deadline.
constexpr Duration kMaxPrimaryLag = 150ms;
// Copies of one packet get send times that differ by the corrections of this caller's clock between their arrivals.
constexpr Duration kSendTimeTolerance = 5ms;

}  // namespace

void IngressTable::record_arrival(Instant now, RelayId ingress, Instant send_time, bool is_report) {
  auto entry =
      std::find_if(entries_.begin(), entries_.end(), [&](const Entry& known) { return known.relay == ingress; });
  if (entry == entries_.end()) {
    std::erase_if(entries_, [&](const Entry& known) { return now - known.arrival_time > kEvidenceWindow; });
    if (entries_.size() == kMaxEntryCount) return;
    entry = entries_.insert(entries_.end(), {.relay = ingress});
  }
  entry->arrival_time = now;
  const bool is_newest = send_time > entry->newest_send_time + kSendTimeTolerance;
  entry->newest_send_time = std::max(entry->newest_send_time, send_time);
  if (send_time + kSendTimeTolerance >= entry->awaited_send_time)
    entry->awaited_send_time = entry->lag_start_time = kNever;
  if (is_newest) entry->latency = now - send_time;
  // An egress drops the later copies of audio, so only reports show which relays deliver the same packet.
  if (!is_report) return;
  for (Entry& other : entries_) {
    if (other.lag_start_time != kNever || other.newest_send_time + kSendTimeTolerance >= send_time) continue;
    other.awaited_send_time = send_time;
    other.lag_start_time = now;
  }
}

bool IngressTable::is_delivering(Instant now, RelayId ingress) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.relay == ingress && now - entry.arrival_time <= kEvidenceWindow;
  });
}

AttachmentList IngressTable::list_delivering_relays(Instant now, RelayId peer_primary) const {
  InlineVector<const Entry*, kMaxEntryCount> recent_entries;
  for (const Entry& entry : entries_) {
    const bool is_lagging_primary = entry.relay == peer_primary && now - entry.lag_start_time > kMaxPrimaryLag;
    if (now - entry.arrival_time <= kEvidenceWindow && !is_lagging_primary) recent_entries.push_back(&entry);
  }
  const auto get_rank = [&](const Entry* entry) {
    return std::tuple(entry->relay != peer_primary, entry->latency, entry->relay);
  };
  std::sort(recent_entries.begin(), recent_entries.end(),
            [&](const Entry* first, const Entry* second) { return get_rank(first) < get_rank(second); });
  AttachmentList relays;
  for (const Entry* entry : recent_entries) relays.push_back(entry->relay);
  return relays;
}

}  // namespace wovenline

// The sender's evidence: which pairs of an ingress and an egress deliver its packets, by the peer's receipts. All
// access paths to one ingress share its rows, so a change of network, port or transport needs no round trip to the
// peer.
#pragma once

#include <bitset>
#include <deque>
#include <utility>

#include "link/validation/path_validator.h"
#include "wire/packet.h"
#include "wire/peer_report.h"

namespace wovenline {

// A report lists only the best receipts, so the absence of one is a failure only after a long time.
inline constexpr ValidationTimeouts kPairTimeouts{
    .evidence_lifetime = 1s, .failure_timeout = 10s, .min_backoff = 4s, .max_backoff = 32s};

struct RouteRow {
  RelayId ingress = kNoRelay;
  RelayId egress = kNoRelay;
  // The estimate holds the delay from end to end, and the number of audio packets in the last receipt.
  PathValidator validator{kPairTimeouts};
  // Bit n is set if the audio packet n before newest_sequence took this route. It covers the longest round trip.
  std::bitset<128> sent_mask;
  // Those of sent_mask that were duplicates into a congested mesh, which may refuse them all.
  std::bitset<128> refusable_mask;
  uint16_t newest_sequence = 0;
  Instant audio_time = kDistantPast;
  // The lowest delay from end to end that a receipt has shown.
  Duration min_delay = kDeliveryDeadline;
  // Those of the last receipts, the newest first. A single retransmission raises only one of them.
  std::array<Duration, 3> recent_delays{};
  // The peer's last report shows that something arrives on time.
  bool has_receipt = false;
  // The peer's packets arrive through the same two relays.
  bool is_reverse_valid = false;
  // From end to end, while is_reverse_valid.
  Duration reverse_delay{};

  void record_sent_audio(Instant now, uint16_t sequence, bool is_refusable = false);
  // Whether receipt shows that the route delivers what was sent over it.
  bool is_confirmed_by(const PairReceipt& receipt) const;
};

class RouteTable {
 public:
  // Also removes the rows that hold no evidence, which invalidates references.
  void advance_time(Instant now);
  RouteRow& find_or_add_row(RelayId ingress, RelayId egress);
  // receipts is from the peer's report. A route without one is in doubt.
  void record_receiver_report(Instant now, const ReceiptList& receipts);
  // receipts is what this caller reports to the peer.
  void record_reverse_receipts(const ReceiptList& receipts);
  std::deque<RouteRow>& get_rows() { return rows_; }

 private:
  // A row outlives its last use only by its backoff, and probes bound the rate of failures.
  std::deque<RouteRow> rows_;
};

}  // namespace wovenline

#pragma once

#include "link/recovery/loss_detector.h"
#include "link/send_queue.h"

namespace wovenline {

struct PackingRules {
  NumberFormat format;
  QueueMask queues = kAllQueues;
  // Fill the datagram to its last byte, so that consecutive datagrams have one size and form one GSO message.
  bool splits_messages = true;
  bool allows_parity = false;
  // A chunk that does not fit into this many bytes fits into no datagram, and is split regardless.
  size_t max_unsplit_size = 0;
};

struct PackedChunks {
  size_t size = 0;
  // The queues hold more than fitted.
  bool is_full = false;
  size_t audio_size = 0;
  size_t retransmitted_size = 0;
  size_t copied_size = 0;
  // The cost of losing the chunks that asked for parity, in datagrams, and when that parity is due.
  double parity_penalty = 0;
  Instant parity_due_time = kNever;
  // That time without the limits of the other chunks, whose retransmissions wait for the parity too.
  Instant requested_parity_time = kNever;
  bool needs_tail_probe = false;
};

// Fills one datagram from the send queue, and arranges the repair of each chunk that it takes.
class ChunkPacker {
 public:
  ChunkPacker(SendQueue& queue, LossDetector& detector, LinkPolicy& policy, const RepairDecision& decision,
              RepairBudget& budget)
      : queue_(queue), detector_(detector), policy_(policy), decision_(decision), budget_(budget) {}

  PackedChunks pack_chunks(Instant now, const PackingRules& rules, MutableBytes output);

 private:
  void arrange_repair(Instant now, const Transmission& transmission, FragmentId id, bool allows_parity,
                      PackedChunks& packed);

  SendQueue& queue_;
  LossDetector& detector_;
  LinkPolicy& policy_;
  const RepairDecision& decision_;
  RepairBudget& budget_;
};

}  // namespace wovenline

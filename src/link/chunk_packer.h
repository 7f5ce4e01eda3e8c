#pragma once

#include "link/audio_parity.h"
#include "link/recovery/loss_detector.h"
#include "link/send_rate_meter.h"

namespace wovenline {

struct PackingRules {
  NumberFormat format;
  QueueMask queues = kAllQueues;
  // Fill the datagram to its last byte, so that consecutive datagrams have one size and form one GSO message.
  bool splits_messages = true;
  bool allows_parity = false;
  // If set, it receives the audio chunks that ask for parity.
  AudioSourceList* audio_sources = nullptr;
  // A chunk that does not fit into this many bytes fits into no datagram, and is split regardless.
  size_t max_unsplit_size = 0;
  // Video with time for several retransmissions is split even without splits_messages.
  bool is_busy = false;
  Duration round_trip_time{};
};

struct PackedChunks {
  size_t size = 0;
  size_t chunk_count = 0;
  // The queues hold more than fitted.
  bool is_full = false;
  // Audio other than copies.
  bool has_urgent_audio = false;
  bool needs_tail_probe = false;
  // The cost of losing the chunks that asked for parity, in datagrams, and when that parity is due.
  double parity_penalty = 0;
  Instant parity_due_time = kNever;
  // That time without the limits of the other chunks, whose retransmissions wait for the parity too.
  Instant requested_parity_time = kNever;
};

// Takes chunks from the send queue in strict priority order, and arranges the repair that the policy plans for each.
class ChunkPacker {
 public:
  struct Parts {
    SendQueue& queue;
    RepairTracker& tracker;
    LossDetector& detector;
    LinkPolicy& policy;
    const LinkDecision& decision;
    LinkCounters& counters;
    const SendRateMeter& rates;
  };

  ChunkPacker(const Parts& parts, uint64_t first_message_number)
      : parts_(parts), next_message_number_(first_message_number) {}

  // Drops the chunks at the front of queues that are expired, shed or acknowledged. Returns the size of the first
  // remaining one, or 0.
  size_t find_next_size(Instant now, QueueMask queues) {
    if ((parts_.queue.get_occupied_queues() & queues) == 0) return 0;
    const auto [queue_index, message] = find_next_chunk(now, queues);
    return message != nullptr ? parts_.queue.get_front(queue_index).size : 0;
  }
  // Fills the chunks of one datagram, and records them in the loss detector.
  PackedChunks pack_chunks(Instant now, const PackingRules& rules, MutableBytes output);
  const Parts& get_parts() const { return parts_; }

 private:
  // Returns the index of its queue and its message, which is nullptr if no chunk remains.
  std::pair<size_t, StoredMessage*> find_next_chunk(Instant now, QueueMask queues);
  void arrange_repair(Instant now, const StoredMessage& message, TransmissionKind kind, const PackingRules& rules,
                      const Chunk& content, ChunkReference& chunk, PackedChunks& packed);

  Parts parts_;
  uint32_t next_message_number_;
};

}  // namespace wovenline

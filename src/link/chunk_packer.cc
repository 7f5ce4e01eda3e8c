#include "link/chunk_packer.h"

namespace wovenline {
namespace {

// A smaller fragment would save less than its own header and that of the rest.
constexpr size_t kMinFragmentSize = 16;

}  // namespace

PackedChunks ChunkPacker::pack_chunks(Instant now, const PackingRules& rules, MutableBytes output) {
  PackedChunks packed;
  ChunkWriter writer(output, rules.format);
  QueueMask queues = rules.queues;
  while (std::optional<Transmission> transmission = queue_.peek_transmission(now, queues)) {
    Chunk& chunk = transmission->chunk;
    if (chunk.data.size() > writer.get_capacity(chunk.message_number, chunk.is_fragment())) {
      packed.is_full = true;
      const size_t capacity = writer.get_capacity(chunk.message_number, true);
      if (capacity < kMinFragmentSize) break;
      // Repair is never split by choice: the fragments would keep multiplying, and each could be lost.
      const bool splits_by_choice = rules.splits_messages && transmission->kind == TransmissionKind::kOriginal;
      if (!splits_by_choice && chunk.data.size() <= rules.max_unsplit_size) {
        queues &= ~transmission->queue;
        continue;
      }
      chunk.data = chunk.data.first(capacity);
    }
    writer.write_chunk(chunk);
    const SentFragment fragment = queue_.take_transmission(*transmission, chunk.data.size());
    detector_.record_fragment(fragment);
    arrange_repair(now, *transmission, fragment.id, rules.allows_parity, packed);
  }
  packed.size = writer.get_size();
  if (packed.size > 0) packed.parity_penalty /= static_cast<double>(packed.size);
  return packed;
}

void ChunkPacker::arrange_repair(Instant now, const Transmission& transmission, FragmentId id, bool allows_parity,
                                 PackedChunks& packed) {
  const size_t size = transmission.chunk.data.size();
  const TrafficClass traffic_class = transmission.traffic_class;
  if (traffic_class == TrafficClass::kAudio) packed.audio_size += size;
  if (transmission.kind == TransmissionKind::kCopy) {
    packed.copied_size += size;
    return;
  }
  const bool is_retransmission = transmission.kind == TransmissionKind::kRetransmission;
  if (is_retransmission) {
    packed.retransmitted_size += size;
  } else if (!transmission.is_duplicate) {
    const double ratio = is_video(traffic_class) ? decision_.video_repair_ratio : decision_.audio_repair_ratio;
    budget_.add_credit(traffic_class, ratio * static_cast<double>(size));
  }

  const Duration slack = transmission.latest_departure - now;
  RepairPlan plan;
  if (is_retransmission || slack < decision_.planning_slack[static_cast<size_t>(traffic_class)]) {
    plan = policy_.plan_repair({traffic_class, size, slack, transmission.hops_ahead, is_retransmission, allows_parity,
                                transmission.is_duplicate});
  }
  packed.needs_tail_probe = packed.needs_tail_probe || plan.needs_tail_probe;
  packed.parity_penalty += plan.parity_penalty * static_cast<double>(size);
  packed.parity_due_time = std::min(packed.parity_due_time, now + plan.parity_delay);
  if (plan.parity_penalty > 0)
    packed.requested_parity_time = std::min(packed.requested_parity_time, now + plan.parity_delay);
  if (plan.copy_count > 0 && !transmission.is_duplicate) {
    plan.copy_count = budget_.charge_copies(traffic_class, size, plan.copy_count);
    queue_.schedule_copies(now, id, plan);
  }
}

}  // namespace wovenline

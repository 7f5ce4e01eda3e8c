#include "link/recovery/repair_tracker.h"

#include <algorithm>
#include <utility>

#include "common/assertion.h"

namespace wovenline {
namespace {

// For the batches of this hop and those ahead, and the receiver's proof of the deadline.
constexpr Duration kMinFinalRepeatSlack = 12ms;
constexpr Duration kMaxFinalRepeatSlack = 17ms;

}  // namespace

const StoredMessage* RepairTracker::find_unexpired_message(Instant now, const ChunkReference& chunk) const {
  const StoredMessage* message = queue_.get_store().find_message(chunk.position);
  return message != nullptr && message->latest_departure >= now ? message : nullptr;
}

RepairTracker::Fragment* RepairTracker::track_chunk(ChunkReference& chunk, const StoredMessage& message) {
  if (!chunk.is_tracked()) {
    chunk.fragment_id =
        fragments_.push_back({chunk.position, message.latest_departure, chunk.size}) * ChunkReference::kFragmentStep |
        ChunkReference::kTrackedFlag;
  }
  return find_fragment(chunk);
}

uint32_t RepairTracker::schedule_copies(Instant now, ChunkReference chunk, const RepairPlan& plan) {
  const StoredMessage* message = find_unexpired_message(now, chunk);
  Fragment* fragment = message != nullptr ? track_chunk(chunk, *message) : nullptr;
  if (fragment == nullptr) return chunk.fragment_id;
  WOVENLINE_ASSERT(!message->is_duplicate, "a duplicate gets no copies");
  const uint8_t copy_count = budget_.charge_copies(message->traffic_class, chunk.size, plan.copy_count);
  fragment->pending_count += copy_count;
  for (int index = 0; index < copy_count; ++index) {
    const Instant time = now + plan.copy_spacing + index * (plan.copy_spacing + plan.copy_grace);
    copies_.push_back({time - plan.copy_lead, time + plan.copy_grace, chunk,
                       get_queue_index(message->traffic_class, message->priority, TransmissionKind::kCopy)});
    std::push_heap(copies_.begin(), copies_.end());
  }
  return chunk.fragment_id;
}

void RepairTracker::record_lost_chunk(Instant now, ChunkReference& chunk) {
  if (chunk.is_repeat()) return;
  const StoredMessage* message = find_unexpired_message(now, chunk);
  Fragment* fragment = message != nullptr ? track_chunk(chunk, *message) : nullptr;
  // Copies that wait for the pacer may never be sent.
  if (fragment == nullptr || --fragment->pending_count > fragment->waiting_count) return;
  if (message->traffic_class != TrafficClass::kControl &&
      (!decision_.retransmits_media || !budget_.charge_retransmission(message->traffic_class, chunk.size))) {
    return;
  }
  ++fragment->pending_count;
  fragment->is_repeated = false;
  queue_.push_transmission(message->traffic_class, message->priority, TransmissionKind::kRetransmission, chunk);
}

void RepairTracker::repeat_urgent_chunk(Instant now, ChunkReference& chunk, bool is_outage) {
  const StoredMessage* message = find_unexpired_message(now, chunk);
  if (message == nullptr || is_video(message->traffic_class) || message->is_duplicate) return;
  Fragment* fragment = track_chunk(chunk, *message);
  if (fragment == nullptr) return;
  const bool is_due = is_outage && message->traffic_class == TrafficClass::kAudio
                          ? !fragment->has_queued_copy
                          : fragment->pending_count == 1 && !fragment->is_repeated;
  if (!is_due || budget_.charge_copies(message->traffic_class, chunk.size, 1) == 0) return;
  fragment->is_repeated = true;
  ChunkReference repeat = chunk;
  repeat.fragment_id |= ChunkReference::kRepeatFlag;
  enqueue_copy(get_queue_index(message->traffic_class, message->priority, TransmissionKind::kCopy), repeat, *fragment);
}

void RepairTracker::schedule_final_repeat(Instant now, ChunkReference& chunk) {
  const StoredMessage* message = find_unexpired_message(now, chunk);
  if (message == nullptr || message->traffic_class != TrafficClass::kAudio || message->is_duplicate) return;
  Fragment* fragment = track_chunk(chunk, *message);
  if (fragment == nullptr || std::exchange(fragment->has_final_repeat, true) ||
      budget_.charge_copies(TrafficClass::kAudio, chunk.size, 1) == 0)
    return;
  ChunkReference repeat = chunk;
  repeat.fragment_id |= ChunkReference::kRepeatFlag;
  copies_.push_back({message->latest_departure - kMaxFinalRepeatSlack,
                     std::max(message->latest_departure - kMinFinalRepeatSlack, now + 1us), repeat, kAudioCopyQueue});
  std::push_heap(copies_.begin(), copies_.end());
}

void RepairTracker::record_sent_copy(const ChunkReference& chunk) {
  Fragment* fragment = find_fragment(chunk);
  if (fragment == nullptr) return;
  fragment->has_queued_copy = false;
  if (!chunk.is_repeat()) --fragment->waiting_count;
}

void RepairTracker::enqueue_copy(size_t queue_index, const ChunkReference& chunk, Fragment& fragment) {
  constexpr QueueMask kMask = 1 << kAudioCopyQueue;
  while (queue_index == kAudioCopyQueue && (queue_.get_occupied_queues() & kMask) != 0 &&
         static_cast<double>(queue_.get_queued_bytes(kMask) + chunk.size) > decision_.max_copy_backlog_bytes) {
    if (Fragment* oldest = find_fragment(queue_.get_front(queue_index))) oldest->has_queued_copy = false;
    queue_.pop_chunk(queue_index);
  }
  fragment.has_queued_copy = true;
  if (!chunk.is_repeat()) ++fragment.waiting_count;
  queue_.push_chunk(queue_index, chunk);
}

void RepairTracker::release_due_copies(Instant now) {
  while (!copies_.empty() && copies_.front().earliest_time <= now) {
    std::pop_heap(copies_.begin(), copies_.end());
    const ScheduledCopy& copy = copies_.back();
    Fragment* fragment = find_fragment(copy.chunk);
    if (fragment != nullptr && (!copy.chunk.is_repeat() || decision_.sends_final_repeats))
      enqueue_copy(copy.queue_index, copy.chunk, *fragment);
    copies_.pop_back();
  }
}

void RepairTracker::remove_settled_fragments(Instant now) {
  while (!fragments_.empty() && (fragments_.front().is_acknowledged || fragments_.front().latest_departure < now)) {
    fragments_.pop_front();
  }
}

void RepairTracker::list_unacknowledged(std::vector<MessagePosition>& positions) const {
  for (uint64_t index = fragments_.get_begin_index(); index < fragments_.get_end_index(); ++index) {
    if (!fragments_[index].is_acknowledged) positions.push_back(fragments_[index].position);
  }
}

void RepairTracker::release_idle_storage() {
  fragments_.release_storage_if_empty();
  if (copies_.empty()) copies_.shrink_to_fit();
}

}  // namespace wovenline

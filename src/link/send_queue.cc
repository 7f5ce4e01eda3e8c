#include "link/send_queue.h"

#include <algorithm>
#include <bit>

namespace wovenline {
namespace {

// A whole delivery deadline of a 40 Mbit/s call, and of a 2.5 Gbit/s trunk.
constexpr size_t kMaxAccessStoredBytes = 2 << 20;
constexpr size_t kMaxTrunkStoredBytes = 128 << 20;
// Bounds the records too: a message counts as at least this size, even after its release, until all older ones are
// gone.
constexpr size_t kMinMessageCost = 128;

}  // namespace

SendQueue::SendQueue(LinkKind kind, uint64_t first_message_number, const LinkDecision& decision, LinkCounters& counters)
    : decision_(decision),
      counters_(counters),
      max_stored_bytes_(kind == LinkKind::kTrunk ? kMaxTrunkStoredBytes : kMaxAccessStoredBytes),
      next_message_number_(first_message_number) {}

bool SendQueue::add_message(Bytes header, Bytes body, const MessageOptions& options) {
  const TrafficClass traffic_class = get_traffic_class(options.priority);
  const size_t size = header.size() + body.size();
  // The last quarter is kept for control and audio.
  const size_t limit = is_video(traffic_class) ? max_stored_bytes_ / 4 * 3 : max_stored_bytes_;
  if (std::max(stored_bytes_, messages_.size() * kMinMessageCost) + size > limit) return false;

  PooledBuffer bytes(size);
  std::copy(body.begin(), body.end(), std::copy(header.begin(), header.end(), bytes.data()));
  stored_bytes_ += size;
  const uint64_t index = messages_.push_back({.bytes = std::move(bytes),
                                              .latest_departure = options.latest_departure,
                                              .unacknowledged_size = static_cast<uint16_t>(size),
                                              .priority = options.priority.value_or(0),
                                              .traffic_class = traffic_class,
                                              .hops_ahead = options.hops_ahead,
                                              .is_duplicate = options.is_duplicate});
  const FragmentId id =
      fragments_.push_back({.message_index = index, .size = static_cast<uint16_t>(size), .pending_count = 1});
  enqueue_fragment(id, messages_[index], TransmissionKind::kOriginal);
  return true;
}

SendQueue::Message* SendQueue::find_message(FragmentId id) {
  if (!fragments_.contains(id)) return nullptr;
  const Fragment& fragment = fragments_[id];
  if (fragment.is_acknowledged || !messages_.contains(fragment.message_index)) return nullptr;
  Message& message = messages_[fragment.message_index];
  return message.bytes.empty() ? nullptr : &message;
}

void SendQueue::enqueue_fragment(FragmentId id, const Message& message, TransmissionKind kind, bool is_repeat) {
  // Copies of established audio can fill the whole pacing rate, so they must not precede the originals of new audio.
  const bool is_audio_copy = message.traffic_class == TrafficClass::kAudio && kind == TransmissionKind::kCopy;
  const size_t level = static_cast<size_t>(message.traffic_class) +
                       (message.priority >= kEstablishedAudioLimit || is_audio_copy ? 1 : 0);
  const size_t queue_index = level * kTransmissionKindCount + static_cast<size_t>(kind);
  queues_[queue_index].push_back({id, is_repeat, fragments_[id].size});
  if (kind == TransmissionKind::kCopy) fragments_[id].has_queued_copy = true;
  if (kind == TransmissionKind::kCopy && !is_repeat) ++fragments_[id].waiting_count;
  queued_bytes_ += fragments_[id].size;
  queue_bytes_[queue_index] += fragments_[id].size;
  occupied_queues_ |= 1 << queue_index;
  while (is_audio_copy && queues_[queue_index].size() > 1 &&
         queue_bytes_[queue_index] > decision_.repair.max_copy_backlog_bytes) {
    if (const FragmentId oldest = queues_[queue_index].front().id; fragments_.contains(oldest))
      fragments_[oldest].has_queued_copy = false;
    pop_entry(queue_index);
  }
}

void SendQueue::pop_entry(size_t queue_index) {
  RingBuffer<QueueEntry>& queue = queues_[queue_index];
  queued_bytes_ -= queue.front().size;
  queue_bytes_[queue_index] -= queue.front().size;
  queue.pop_front();
  if (queue.empty()) occupied_queues_ &= ~(1 << queue_index);
}

void SendQueue::release_message(Message& message) {
  stored_bytes_ -= message.bytes.size();
  message.bytes.reset();
}

size_t SendQueue::get_queued_bytes(QueueMask queues) const {
  size_t size = 0;
  for (queues &= occupied_queues_; queues != 0; queues &= queues - 1) size += queue_bytes_[std::countr_zero(queues)];
  return size;
}

void SendQueue::discard_duplicates() {
  for (uint64_t index = messages_.get_begin_index(); index < messages_.get_end_index(); ++index) {
    if (messages_[index].is_duplicate || is_duplicate_audio(messages_[index].priority))
      release_message(messages_[index]);
  }
  // The congestion controller would take their queue entries for a backlog, and raise the rate to drain it.
  for (size_t queue_index = 0; queue_index < kQueueCount; ++queue_index) {
    for (size_t count = queues_[queue_index].size(); count > 0; --count) {
      if (const QueueEntry entry = queues_[queue_index].front(); find_message(entry.id) != nullptr) {
        queues_[queue_index].push_back(entry);
        queued_bytes_ += entry.size;
        queue_bytes_[queue_index] += entry.size;
      }
      pop_entry(queue_index);
    }
  }
}

size_t SendQueue::choose_queue(QueueMask queues) const {
  const size_t index = std::countr_zero(queues);
  const bool prefers_retransmission =
      (index == kTransmissionKindCount && decision_.rate.repairs_established_audio_first) ||
      (index == 2 * kTransmissionKindCount && decision_.rate.repairs_new_audio_first);
  return prefers_retransmission && (queues >> (index + 1) & 1) != 0 ? index + 1 : index;
}

std::optional<Transmission> SendQueue::peek_transmission(Instant now, QueueMask queues) {
  while ((occupied_queues_ & queues) != 0) {
    const size_t queue_index = choose_queue(occupied_queues_ & queues);
    const FragmentId id = queues_[queue_index].front().id;
    const auto kind = static_cast<TransmissionKind>(queue_index % kTransmissionKindCount);
    Message* message = find_message(id);
    if (message == nullptr || message->latest_departure < now) {
      counters_.expired_messages += kind == TransmissionKind::kOriginal ? 1 : 0;
    } else if (message->traffic_class != TrafficClass::kControl && message->priority >= decision_.rate.priority_limit) {
      counters_.shed_messages += kind == TransmissionKind::kOriginal ? 1 : 0;
      release_message(*message);
    } else {
      const Fragment& fragment = fragments_[id];
      const Chunk chunk{message->has_number ? message->number : next_message_number_, fragment.offset,
                        static_cast<uint16_t>(message->bytes.size()),
                        message->bytes.get_bytes().subspan(fragment.offset, fragment.size)};
      return Transmission{static_cast<QueueMask>(1 << queue_index),
                          message->traffic_class,
                          kind,
                          message->hops_ahead,
                          message->latest_departure,
                          chunk,
                          message->is_duplicate};
    }
    pop_entry(queue_index);
  }
  return std::nullopt;
}

SentFragment SendQueue::take_transmission(const Transmission& transmission, size_t size) {
  const size_t queue_index = std::countr_zero(transmission.queue);
  QueueEntry& entry = queues_[queue_index].front();
  const FragmentId id = entry.id;
  Fragment& fragment = fragments_[id];
  if (Message& message = messages_[fragment.message_index]; !message.has_number) {
    message.has_number = true;
    message.number = next_message_number_++;
  }
  if (size == fragment.size) {
    fragment.has_queued_copy = false;
    if (transmission.kind == TransmissionKind::kCopy && !entry.is_repeat) --fragment.waiting_count;
    const SentFragment sent{id, entry.is_repeat};
    pop_entry(queue_index);
    return sent;
  }
  // The old ID keeps the tail, so that the acknowledgement of an earlier, longer transmission stays true for it.
  const Fragment head{fragment.message_index, fragment.offset, static_cast<uint16_t>(size), 1};
  fragment.offset += size;
  fragment.size -= size;
  entry.size -= size;
  queued_bytes_ -= size;
  queue_bytes_[queue_index] -= size;
  return {fragments_.push_back(head), false};
}

void SendQueue::schedule_copies(Instant now, FragmentId id, const RepairPlan& plan) {
  fragments_[id].pending_count += plan.copy_count;
  for (int index = 0; index < plan.copy_count; ++index) {
    const Instant time = now + plan.copy_spacing + index * (plan.copy_spacing + plan.copy_grace);
    copies_.push_back({time - plan.copy_lead, plan.copy_grace + plan.copy_lead, id});
    std::push_heap(copies_.begin(), copies_.end());
  }
}

void SendQueue::run_timers(Instant now) {
  while (!copies_.empty() && copies_.front().time <= now) {
    const FragmentId id = copies_.front().id;
    std::pop_heap(copies_.begin(), copies_.end());
    copies_.pop_back();
    if (const Message* message = find_message(id)) enqueue_fragment(id, *message, TransmissionKind::kCopy);
  }
  for (; !messages_.empty(); messages_.pop_front()) {
    Message& message = messages_.front();
    if (!message.bytes.empty() && message.latest_departure >= now) break;
    release_message(message);
  }
  while (!fragments_.empty() && fragments_.front().message_index < messages_.get_begin_index()) fragments_.pop_front();
}

void SendQueue::acknowledge_fragment(FragmentId id) {
  Message* message = find_message(id);
  if (message == nullptr) return;
  fragments_[id].is_acknowledged = true;
  message->unacknowledged_size -= fragments_[id].size;
  if (message->unacknowledged_size == 0) release_message(*message);
}

void SendQueue::record_lost_fragment(Instant now, FragmentId id, bool retransmits_media, RepairBudget& budget) {
  Message* message = find_message(id);
  if (message == nullptr) return;
  // Copies that wait for the pacer may never be sent.
  if (--fragments_[id].pending_count > fragments_[id].waiting_count || message->latest_departure < now) return;
  if (message->traffic_class != TrafficClass::kControl &&
      (!retransmits_media || !budget.charge_retransmission(message->traffic_class, fragments_[id].size))) {
    return;
  }
  ++fragments_[id].pending_count;
  fragments_[id].is_repeated = false;
  enqueue_fragment(id, *message, TransmissionKind::kRetransmission);
}

void SendQueue::repeat_urgent_fragment(FragmentId id, bool is_outage, RepairBudget& budget) {
  const Message* message = find_message(id);
  if (message == nullptr || is_video(message->traffic_class) || message->is_duplicate) return;
  Fragment& fragment = fragments_[id];
  const bool is_due = is_outage && message->traffic_class == TrafficClass::kAudio
                          ? !fragment.has_queued_copy
                          : fragment.pending_count == 1 && !fragment.is_repeated;
  if (!is_due || budget.charge_copies(message->traffic_class, fragment.size, 1) == 0) return;
  fragment.is_repeated = true;
  enqueue_fragment(id, *message, TransmissionKind::kCopy, /*is_repeat=*/true);
}

void SendQueue::visit_unacknowledged(Instant now, const MessageVisitor& visitor) const {
  // visitor may add messages.
  const uint64_t end_index = messages_.get_end_index();
  for (uint64_t index = std::max(messages_.get_begin_index(), handover_end_index_); index < end_index; ++index) {
    const Message& message = messages_[index];
    if (message.bytes.empty() || message.traffic_class == TrafficClass::kControl || message.latest_departure < now) {
      continue;
    }
    visitor(message.bytes.get_bytes(), {.priority = message.priority,
                                        .latest_departure = message.latest_departure,
                                        .hops_ahead = message.hops_ahead,
                                        .is_duplicate = message.is_duplicate});
  }
}

void SendQueue::hand_over_unacknowledged(Instant now, const MessageVisitor& visitor) {
  const uint64_t end_index = messages_.get_end_index();
  visit_unacknowledged(now, visitor);
  handover_end_index_ = end_index;
}

void SendQueue::prefetch_storage() const {
  messages_.prefetch_ends();
  fragments_.prefetch_ends();
  for (size_t index = 0; index < kQueueCount; index += kTransmissionKindCount) queues_[index].prefetch_ends();
}

void SendQueue::release_idle_storage() {
  messages_.release_storage_if_empty();
  fragments_.release_storage_if_empty();
  for (RingBuffer<QueueEntry>& queue : queues_) queue.release_storage_if_empty();
  if (copies_.empty()) copies_.shrink_to_fit();
}

}  // namespace wovenline

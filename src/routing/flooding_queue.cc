#include "routing/flooding_queue.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// The budget is 480 kbit/s at 320 relays and 1,020 kbit/s at 1,000. It leaves as much again for trunk probes,
// acknowledgements and repair.
constexpr double kBaseBytesPerSecond = 28'000;
constexpr double kBytesPerSecondPerMember = 100;
// The headers of a datagram, and the acknowledgement that this relay sends for a datagram in the other direction.
constexpr size_t kMessageOverhead = 120;
// The depth of the token bucket, as time at the budgeted rate. Urgent messages can use what routine ones cannot.
constexpr Duration kRoutineBurst = 150ms;
constexpr Duration kUrgentBurst = 400ms;
// Joins the updates that one fault causes at several origins.
constexpr Duration kUrgentBatchDelay = 2ms;
// 116 ms at 320 relays. Small meshes have few updates to join and may be long chains, so they wait less.
constexpr Duration kBaseBatchDelay = 20ms;
constexpr Duration kBatchDelayPerMember = 300us;

template <typename Container, typename Visitor>
void drain_entries(Container& entries, const RoutingMessageWriter& writer, Visitor visitor) {
  for (; !entries.empty() && !writer.is_full(); entries.erase(entries.begin())) visitor(*entries.begin());
}

}  // namespace

void FloodingQueue::set_neighbour_usable(RelayId neighbour, bool usable) {
  if (usable) {
    queues_.try_emplace(neighbour);
  } else {
    queues_.erase(neighbour);
  }
}

std::vector<RelayId> FloodingQueue::list_usable_neighbours() const {
  std::vector<RelayId> neighbours;
  neighbours.reserve(queues_.size());
  for (const auto& [neighbour, queue] : queues_) neighbours.push_back(neighbour);
  return neighbours;
}

Duration FloodingQueue::get_batch_delay() const {
  return kBaseBatchDelay + kBatchDelayPerMember * static_cast<int>(database_.get_member_count());
}

FloodingQueue::NeighbourQueue* FloodingQueue::open_queue(Instant now, RelayId neighbour, bool is_urgent) {
  const auto queue = queues_.find(neighbour);
  if (queue == queues_.end()) return nullptr;
  if (is_urgent) {
    queue->second.is_urgent = true;
    urgent_time_ = std::min(urgent_time_, now + kUrgentBatchDelay);
  } else {
    routine_time_ = std::min(routine_time_, now + get_batch_delay());
  }
  return &queue->second;
}

void FloodingQueue::push_update(Instant now, RelayId neighbour, RelayId origin, Version base, UpdateKind kind) {
  NeighbourQueue* queue = open_queue(now, neighbour, kind == UpdateKind::kUrgent);
  if (queue == nullptr) return;
  PendingUpdate update{base, kind};
  for (auto* updates : {&queue->urgent_updates, &queue->updates}) {
    const auto pending = updates->find(origin);
    if (pending == updates->end()) continue;
    if (is_newer_version(update.base, pending->second.base)) update.base = pending->second.base;
    if (pending->second.kind == UpdateKind::kUrgent || kind == UpdateKind::kResponse) {
      update.kind = pending->second.kind;
    }
    updates->erase(pending);
  }
  (update.kind == UpdateKind::kUrgent ? queue->urgent_updates : queue->updates).emplace(origin, update);
}

void FloodingQueue::push_notice(Instant now, RelayId neighbour, RelayId origin) {
  if (NeighbourQueue* queue = open_queue(now, neighbour, false)) queue->notices.insert(origin);
}

void FloodingQueue::push_request(Instant now, RelayId neighbour, const ShortRecord& request) {
  NeighbourQueue* queue = open_queue(now, neighbour, std::holds_alternative<PathRequest>(request));
  if (queue != nullptr && queue->requests.size() < kMaxNodeCount) queue->requests.insert(request);
}

bool FloodingQueue::is_backlogged(Instant now) const { return routine_time_ < now; }

// A backlog waits until the bucket is full, so that one wake-up sends several messages.
Instant FloodingQueue::get_next_timeout() const {
  return std::min(std::max(urgent_time_, bucket_full_time_ - kUrgentBurst + kUrgentBatchDelay),
                  std::max(routine_time_, bucket_full_time_ - kRoutineBurst / 2));
}

// A backlog arises while the mesh starts, from trees that were computed on partial knowledge and overlap.
bool FloodingQueue::is_redundant(Instant now, RelayId neighbour, RelayId origin, const PendingUpdate& update) {
  if (update.base != kNoVersion || update.kind != UpdateKind::kRoutine || now - routine_time_ < get_batch_delay()) {
    return false;
  }
  return database_.list_children(origin, children_) &&
         std::find(children_.begin(), children_.end(), neighbour) == children_.end();
}

void FloodingQueue::send_message(Instant now, RelayId neighbour, NeighbourQueue& queue, RouterOutput& output) {
  RoutingMessageWriter writer;
  const auto write_update = [&](const auto& entry) {
    if (const Advert* advert = database_.find_advert(entry.first)) {
      writer.write_advert(*advert, entry.second.base, entry.second.kind);
    }
  };
  drain_entries(queue.urgent_updates, writer, write_update);
  drain_entries(queue.requests, writer, [&](const ShortRecord& request) { writer.write_record(request); });
  queue.is_urgent = !queue.urgent_updates.empty();
  if (bucket_full_time_ - now <= kRoutineBurst) {
    drain_entries(queue.updates, writer, [&](const auto& entry) {
      if (is_redundant(now, neighbour, entry.first, entry.second)) {
        queue.notices.insert(entry.first);
      } else {
        write_update(entry);
      }
    });
    drain_entries(queue.notices, writer, [&](RelayId origin) {
      if (const Advert* advert = database_.find_advert(origin)) {
        writer.write_record(VersionNotice{origin, advert->header.version});
      }
    });
  }
  const auto rate = DataRate::from_bytes_per_second(
      kBaseBytesPerSecond + kBytesPerSecondPerMember * static_cast<double>(database_.get_member_count()));
  const size_t size = writer.get_message().size() + kMessageOverhead;
  bucket_full_time_ = std::max(bucket_full_time_, now) + rate.get_time_for(static_cast<double>(size));
  output.send_routing_message(neighbour, writer.get_message());
}

void FloodingQueue::send_messages(Instant now, RouterOutput& output) {
  if (now < get_next_timeout()) return;
  // Serves the neighbours for which is_due holds, one message each in turn. Returns false if the budget ran out.
  const auto serve_neighbours = [&](Duration burst, auto is_due) {
    auto queue = queues_.upper_bound(last_served_);
    for (size_t idle_count = 0; idle_count < queues_.size(); ++queue) {
      if (queue == queues_.end()) queue = queues_.begin();
      ++idle_count;
      if (!is_due(queue->second)) continue;
      if (bucket_full_time_ - now > burst) return false;
      send_message(now, queue->first, queue->second, output);
      last_served_ = queue->first;
      idle_count = 0;
    }
    return true;
  };
  if (now >= urgent_time_ && serve_neighbours(kUrgentBurst, [](const auto& queue) { return queue.is_urgent; })) {
    urgent_time_ = kNever;
  }
  if (now >= routine_time_ &&
      serve_neighbours(kRoutineBurst, [](const auto& queue) { return queue.has_routine_entries(); })) {
    routine_time_ = kNever;
  }
}

}  // namespace wovenline

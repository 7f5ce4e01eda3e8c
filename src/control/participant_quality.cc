#include "control/participant_quality.h"

#include <numeric>

namespace wovenline {
namespace {

constexpr size_t kMaxInstanceCount = 16;
// Relays repeat the record of an instance within seconds, or after a partition.
constexpr size_t kMaxMergedIdCount = 1024;

void add_counts(ReceptionCounts& total, const ReceptionCounts& part) {
  for (size_t index = 0; index < kLayerCount; ++index) {
    total.expected_packets[index] += part.expected_packets[index];
    total.on_time_packets[index] += part.on_time_packets[index];
    total.estimated_packets[index] += part.estimated_packets[index];
  }
  total.longest_audio_gap_ms = std::max(total.longest_audio_gap_ms, part.longest_audio_gap_ms);
  total.bad_window_count += part.bad_window_count;
  total.video_freeze_count += part.video_freeze_count;
  total.video_freeze_ms += part.video_freeze_ms;
  total.are_freezes_estimated |= part.are_freezes_estimated;
  total.failover_count += part.failover_count;
  total.takeover_count += part.takeover_count;
  total.is_final &= part.is_final;
}

}  // namespace

uint64_t count_on_time_packets(const ReceptionCounts& counts) {
  return std::accumulate(counts.on_time_packets.begin(), counts.on_time_packets.end(), uint64_t{0});
}

// One with final counts goes first, because no later record changes a merged instance.
void ParticipantQuality::merge_instance() {
  auto instance = std::find_if(instances_.begin() + 1, instances_.end(),
                               [](const Instance& entry) { return entry.counts.is_final; });
  if (instance == instances_.end()) instance = instances_.begin() + 1;
  if (merged_ids_.size() == kMaxMergedIdCount) merged_ids_.erase(merged_ids_.begin());
  merged_ids_.push_back(instance->id);
  add_counts(instances_.front().counts, instance->counts);
  instances_.erase(instance);
  ++merged_instance_count_;
}

bool ParticipantQuality::add_record(const CallQuality& record) {
  if (merged_instance_count_ > 0 &&
      (record.instance_id == instances_.front().id || std::ranges::count(merged_ids_, record.instance_id) > 0))
    return has_left_;
  auto instance = std::ranges::find(instances_, record.instance_id, &Instance::id);
  if (instance == instances_.end()) {
    if (instances_.size() == kMaxInstanceCount) merge_instance();
    std::erase(failed_ids_, record.instance_id);
    instance = instances_.insert(instances_.end(), {record.instance_id});
  }
  const auto get_progress = [](const auto& snapshot) {
    const ReceptionCounts& counts = snapshot.counts;
    return std::tuple(counts.is_final, snapshot.uptime_ms, counts.failover_count, count_on_time_packets(counts));
  };
  // A former primary times out a caller that has gone elsewhere.
  if (get_progress(record) < get_progress(*instance)) return has_left_;
  const SessionEnd end = record.session.end;
  *instance = {record.instance_id, record.counts, record.uptime_ms, end};
  has_left_ |= end == SessionEnd::kClosed ||
               (end == SessionEnd::kLost && std::ranges::none_of(instances_, &Instance::is_running));
  return has_left_;
}

void ParticipantQuality::add_peer_counts(const ReceptionCounts& peer_counts) {
  if (peer_counts.peer_restart_count > 0 || count_on_time_packets(peer_counts) > 0)
    heard_instance_count_ = std::max(heard_instance_count_, peer_counts.peer_restart_count + 1);
}

void ParticipantQuality::add_failed_instance(uint32_t id) {
  if (failed_ids_.size() < kMaxInstanceCount && std::ranges::count(failed_ids_, id) == 0 &&
      std::ranges::count(instances_, id, &Instance::id) == 0)
    failed_ids_.push_back(id);
}

size_t ParticipantQuality::count_known_instances() const {
  size_t takeover_count = 0;
  for (const Instance& instance : instances_) takeover_count += instance.counts.takeover_count;
  // Each takeover has a predecessor.
  return std::max<size_t>(
      {count_reported_instances() + failed_ids_.size(), heard_instance_count_, takeover_count + (takeover_count > 0)});
}

std::optional<ReceptionCounts> ParticipantQuality::get_total() const {
  if (instances_.empty()) return std::nullopt;
  ReceptionCounts total{.is_final = count_reported_instances() == count_known_instances()};
  for (const Instance& instance : instances_) add_counts(total, instance.counts);
  return total;
}

size_t ParticipantQuality::count_sessions() const {
  const ReceptionCounts total = get_total().value_or(ReceptionCounts());
  return count_known_instances() + total.failover_count - std::min(total.takeover_count, total.failover_count);
}

}  // namespace wovenline

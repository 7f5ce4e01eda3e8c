#include "control/participant_quality.h"

#include <numeric>

namespace wovenline {
namespace {

constexpr size_t kMaxInstanceCount = 16;

void add_counts(ReceptionCounts& total, const ReceptionCounts& part) {
  for (size_t index = 0; index < kLayerCount; ++index) {
    total.expected_packets[index] += part.expected_packets[index];
    total.on_time_packets[index] += part.on_time_packets[index];
  }
  total.longest_audio_gap_ms = std::max(total.longest_audio_gap_ms, part.longest_audio_gap_ms);
  total.bad_window_count += part.bad_window_count;
  total.video_freeze_count += part.video_freeze_count;
  total.failover_count += part.failover_count;
}

}  // namespace

std::pair<uint64_t, uint64_t> get_reception_progress(const ReceptionCounts& counts) {
  return {std::accumulate(counts.on_time_packets.begin(), counts.on_time_packets.end(), uint64_t{0}),
          std::accumulate(counts.expected_packets.begin(), counts.expected_packets.end(), uint64_t{0})};
}

bool ParticipantQuality::add_record(const CallQuality& record) {
  auto instance = std::ranges::find(instances_, record.instance_id, &Instance::id);
  // A relay that does not know the instance most likely had the newest one.
  if (instance == instances_.end() && !instances_.empty() && (record.instance_id == 0 || instances_.back().id == 0)) {
    --instance;
    instance->id = std::max(instance->id, record.instance_id);
  } else if (instance == instances_.end()) {
    if (instances_.size() == kMaxInstanceCount) {
      add_counts(instances_[1].counts, instances_[0].counts);
      instances_.erase(instances_.begin());
      ++merged_instance_count_;
    }
    instance = instances_.insert(instances_.end(), {record.instance_id});
  }
  ReceptionCounts& counts = instance->counts;
  const uint32_t failover_count = std::max(counts.failover_count, record.counts.failover_count);
  if (get_reception_progress(record.counts) >= get_reception_progress(counts)) counts = record.counts;
  counts.failover_count = failover_count;
  // A former primary times out a caller that has gone elsewhere.
  return record.session.end == SessionEnd::kClosed ||
         (record.session.end == SessionEnd::kLost && record.counts.failover_count == failover_count);
}

std::optional<ReceptionCounts> ParticipantQuality::get_total() const {
  if (instances_.empty()) return std::nullopt;
  ReceptionCounts total;
  for (const Instance& instance : instances_) add_counts(total, instance.counts);
  return total;
}

size_t ParticipantQuality::count_sessions() const {
  return merged_instance_count_ + instances_.size() + get_total().value_or(ReceptionCounts()).failover_count;
}

}  // namespace wovenline

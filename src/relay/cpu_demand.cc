#include "relay/cpu_demand.h"

#include <cmath>
#include <numeric>

#include "wire/caller_cost.h"

namespace wovenline {
namespace {

// The calls of one age change their levels together, so a longer memory would shed levels that are empty already.
constexpr double kRankMemorySeconds = 0.02;
// Spans the bursts of frames, of a failover, and of the packets that a stall of the network has held back.
constexpr double kRateMemorySeconds = 0.5;
// Longer than the bursts of messages after a stall or a failover.
constexpr double kWorkMemorySeconds = 1;
// A smaller rate is that of a flow which has left, and would decay into slow denormal numbers.
constexpr double kMinPacketRate = 0.1;
// The work of a worker without calls, which bounds the ratio of counted to nominal work.
constexpr double kIdleWork = 0.0002;
// Pairs halve the kernel messages of audio, which are 70% of its cost.
constexpr double kPairedShare = 0.6;
// What remains of the cost of audio and of video. A stopped call still has reports and heartbeats, and a dropped packet
// is still read, decrypted and acknowledged.
constexpr std::array kStoppedShares{0.15, 0.0};
constexpr std::array kDroppedShares{0.4, 0.4};
constexpr double kMinMediaShare = 0.1;

double get_packet_seconds(bool is_video, bool pairs_audio) {
  return is_video ? kVideoPacketCost / 1s : kAudioPacketCost / 1s * (pairs_audio ? kPairedShare : 1);
}

// amount accrued in seconds, which may be zero.
double smooth_rate(double rate, double amount, double seconds, double memory_seconds) {
  return (rate * memory_seconds + amount) / (memory_seconds + seconds);
}

}  // namespace

void CpuDemand::record_sample(const LoadSample& sample, CpuService service, CpuLevel measured_limit,
                              bool is_transient) {
  const double packet_count = carried_counts_[0] + carried_counts_[1] + dropped_counts_[0] + dropped_counts_[1];
  is_flooded_ = packet_count + expired_count_ < kMinMediaShare * sample.received_count;
  const double seconds = get_arrival_seconds(sample, packet_count);
  // Packets that expired in the socket have no level, and are assumed to be distributed like the others.
  const double counted_share =
      sample.has_backlog() && expired_count_ > 0 ? packet_count / (packet_count + expired_count_) : 1;
  const CpuLevel end = std::min(service.limit, measured_limit);
  update_rates(0, std::min(end, kAudioLevelCount), seconds * counted_share, kRankMemorySeconds);
  update_rates(kAudioLevelCount, end, seconds * counted_share, kRateMemorySeconds);
  if (!is_transient) fit_work_ratio(counted_share * sample.work, counted_share * seconds, service);
  if (packet_count > 0) packet_counts_ = {};
  carried_counts_ = dropped_counts_ = {};
  expired_count_ = handoff_count_ = 0;
}

void CpuDemand::fit_work_ratio(CpuTime work, double seconds, CpuService service) {
  const double stopped_work =
      kStoppedShares[0] * sum_rates(service.limit, kAudioLevelCount) * get_packet_seconds(false, service.pairs_audio);
  double nominal_seconds = seconds * (kIdleWork + stopped_work);
  for (const size_t index : {0, 1}) {
    nominal_seconds += (carried_counts_[index] + kDroppedShares[index] * dropped_counts_[index]) *
                       get_packet_seconds(index == 1, service.pairs_audio);
  }
  counted_work_ = smooth_rate(counted_work_, work / 1s, seconds, kWorkMemorySeconds);
  nominal_work_ = smooth_rate(nominal_work_, nominal_seconds, seconds, kWorkMemorySeconds);
  if (counted_work_ > 0 && nominal_work_ > 0) work_ratio_ = counted_work_ / nominal_work_;
}

// The shares of the levels have share_memory_seconds, and their sum has kRateMemorySeconds.
void CpuDemand::update_rates(CpuLevel begin, CpuLevel end, double seconds, double share_memory_seconds) {
  if (end <= begin) return;
  const double total_rate = sum_rates(begin, end);
  const double total_count = std::reduce(packet_counts_.begin() + begin, packet_counts_.begin() + end);
  if (total_rate + total_count == 0) return;
  const double scale = smooth_rate(total_rate, total_count, seconds, kRateMemorySeconds) /
                       (total_rate * share_memory_seconds + total_count);
  for (CpuLevel level = begin; level < end; ++level) {
    const double rate = (packet_rates_[level] * share_memory_seconds + packet_counts_[level]) * scale;
    packet_rates_[level] = rate < kMinPacketRate ? 0 : static_cast<float>(rate);
  }
}

// The time in which the sample's packets arrived. A worker can fall behind its socket, but not behind its handoffs.
double CpuDemand::get_arrival_seconds(const LoadSample& sample, double packet_count) const {
  const double interval = to_seconds(sample.interval);
  const double socket_seconds =
      std::max(to_seconds(sample.interval - sample.queue_growth), 0.0) * (1 - sample.get_drop_share());
  const double handoff_share = std::min(handoff_count_ / std::max(packet_count, 1.0), 1.0);
  const double divisor = std::lerp(interval, socket_seconds, handoff_share);
  return divisor > 0 ? interval * socket_seconds / divisor : interval;
}

double CpuDemand::sum_rates(CpuLevel begin, CpuLevel end) const {
  return std::reduce(packet_rates_.begin() + begin, packet_rates_.begin() + std::max(begin, end));
}

double CpuDemand::sum_nominal_work(CpuService service) const {
  const CpuLevel audio_limit = std::min(service.limit, kAudioLevelCount);
  const double audio_rate = sum_rates(0, audio_limit) + kStoppedShares[0] * sum_rates(audio_limit, kAudioLevelCount);
  return kIdleWork + audio_rate * get_packet_seconds(false, service.pairs_audio) +
         sum_rates(kAudioLevelCount, service.limit) * get_packet_seconds(true, false);
}

double CpuDemand::predict_work(CpuService service) const { return work_ratio_ * sum_nominal_work(service); }

CpuLevel CpuDemand::find_limit(double max_work, bool pairs_audio) const {
  return lower_limit({kLevelCount, pairs_audio}, max_work, kStoppedShares);
}

CpuLevel CpuDemand::find_drop_limit(double max_work, CpuService service) const {
  return lower_limit(service, max_work, kDroppedShares);
}

CpuLevel CpuDemand::lower_limit(CpuService service, double max_work, std::array<double, 2> remaining_shares) const {
  double excess = sum_nominal_work(service) - max_work / work_ratio_;
  // Priority 0 is that of access links, and is never shed.
  for (CpuLevel level = service.limit - 1; level >= kLevelsPerPriority && excess > 0; --level) {
    if (packet_rates_[level] == 0) continue;
    const bool is_video = level >= kAudioLevelCount;
    excess -= packet_rates_[level] * get_packet_seconds(is_video, service.pairs_audio) *
              (1 - remaining_shares[is_video ? 1 : 0]);
    service.limit = level;
  }
  return service.limit;
}

}  // namespace wovenline

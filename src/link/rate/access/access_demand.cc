#include "link/rate/access/access_demand.h"

namespace wovenline {
namespace {

constexpr Duration kInterval = 200ms;
constexpr Duration kAveragingTime = 1s;
// A rise by more than a key frame causes is the start of a flow, which an average follows at once.
constexpr double kStartFactor = 4;
// The headers and acknowledgements of 50 datagrams a second, and control messages.
constexpr DataRate kOverheadRate = DataRate::from_kbit_s(24);
// Offered sizes assume full datagrams, and few are.
constexpr double kVideoPackingFactor = 1.03;
// Repair of video sends this many bytes per lost byte.
constexpr double kVideoRepairPerLoss = 1.4;

}  // namespace

void AccessDemandMeter::RateAverage::finish_interval(Duration elapsed) {
  const DataRate sample = DataRate::from_bytes(std::exchange(pending_bytes, 0), elapsed);
  // The first interval of a flow holds the packets that waited for the link, and must not dominate for long.
  averaged_time = sample > rate * kStartFactor ? elapsed : std::min(averaged_time + elapsed, kAveragingTime);
  const double weight = std::min(to_seconds(elapsed) / to_seconds(averaged_time), 1.0);
  rate += (sample - rate) * weight;
  if (rate < DataRate::from_kbit_s(1)) rate = {};
}

void AccessDemandMeter::record_video(size_t size, bool is_carried) {
  video_.pending_bytes += static_cast<double>(size);
  if (is_carried) carried_video_.pending_bytes += static_cast<double>(size);
}

Duration AccessDemandMeter::update_demand(Instant now, DataRate admitted_video_rate, double loss_fraction) {
  Duration elapsed{};
  if (now - interval_start_time_ >= kInterval) {
    elapsed = now - std::exchange(interval_start_time_, now);
    speech_.add_interval(elapsed, audio_.pending_bytes);
    for (RateAverage* average : {&audio_, &redundancy_, &video_, &carried_video_}) average->finish_interval(elapsed);
  }
  const double video_factor = kVideoPackingFactor + kVideoRepairPerLoss * loss_fraction;
  // A large key frame would inflate the offered rate.
  const DataRate video_rate = admitted_video_rate > DataRate() ? admitted_video_rate * kVideoHeaderFactor : video_.rate;
  demand_ = {.audio_rate = audio_.rate,
             .essential_rate = audio_.rate * (1 + loss_fraction) + kOverheadRate,
             .speech_rate = std::max(speech_.get_rate(), audio_.rate) * (1 + loss_fraction) + kOverheadRate,
             .reserved_redundancy_rate = std::min(redundancy_.rate, audio_.rate * kReservedRedundancyRatio),
             .redundancy_rate = redundancy_.rate,
             .video_rate = video_rate * video_factor,
             .carried_video_rate = carried_video_.rate * video_factor,
             .video_overhead_factor = video_factor,
             .has_adaptive_encoder = demand_.has_adaptive_encoder};
  return elapsed;
}

}  // namespace wovenline

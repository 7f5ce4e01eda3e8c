#include "flow_record.h"

#include <fmt/format.h>

#include "lab/workload/payload.h"

namespace wovenline::rated_load {

nlohmann::json Histogram::find_quantile_ms(double quantile) const {
  double remaining_count = 0;
  for (const auto& [bucket, count] : counts_) remaining_count += quantile * static_cast<double>(count);
  for (const auto& [bucket, count] : counts_) {
    remaining_count -= static_cast<double>(count);
    if (remaining_count <= 0) return to_milliseconds((bucket + 1) * kBucketWidth);
  }
  return nullptr;
}

nlohmann::json FlowTotals::to_json() const {
  nlohmann::json percentages = nlohmann::json::object();
  for (size_t layer = 0; layer < kLayerCount; ++layer) {
    if (offered_counts[layer] == 0) continue;
    percentages[layer == 0 ? "audio" : fmt::format("video{}", layer - 1)] =
        100.0 * static_cast<double>(on_time_counts[layer]) / static_cast<double>(offered_counts[layer]);
  }
  return {{"checked_flows", flow_count},
          {"invalid_packets", invalid_count},
          {"duplicates", duplicate_count},
          {"on_time_percent", percentages},
          {"audio_min_flow_percent", 100 * min_audio_fraction},
          {"added_p50_ms", lossless_latencies.find_quantile_ms(0.5)},
          {"added_p99_ms", lossless_latencies.find_quantile_ms(0.99)},
          {"trunk_call_p50_ms", other_latencies.find_quantile_ms(0.5)},
          {"trunk_call_p90_ms", other_latencies.find_quantile_ms(0.9)}};
}

void FlowRecord::record_offer(Instant now, Layer layer, MutableBytes payload) {
  std::vector<PacketTimes>& packets = packets_[to_index(layer)];
  fill_payload(seed_, {.layer = layer, .sequence = static_cast<uint32_t>(packets.size())}, payload);
  packets.push_back({now});
}

void FlowRecord::record_delivery(Instant arrival_time, Duration emulated_delay, Bytes payload) {
  const std::optional<PacketIdentity> identity = verify_payload(seed_, payload);
  PacketTimes* packet = identity ? &packets_[to_index(identity->layer)].at(identity->sequence) : nullptr;
  if (packet == nullptr || packet->arrival_time != kNever) {
    ++(packet == nullptr ? invalid_count_ : duplicate_count_);
    return;
  }
  emulated_delay_ = emulated_delay;
  packet->arrival_time = arrival_time - emulated_delay;
}

void FlowRecord::add_to_totals(FlowTotals& totals, bool is_lossless) const {
  ++totals.flow_count;
  totals.invalid_count += invalid_count_;
  totals.duplicate_count += duplicate_count_;
  for (size_t layer = 0; layer < kLayerCount; ++layer) {
    uint32_t offered_count = 0;
    uint32_t on_time_count = 0;
    for (const auto& [offer_time, arrival_time] : packets_[layer]) {
      if (offer_time < start_time_ || offer_time >= end_time_) continue;
      // A lost packet counts with the deadline as its latency.
      const Duration latency = std::min(arrival_time, offer_time + kDeliveryDeadline) - offer_time;
      ++offered_count;
      on_time_count += latency + emulated_delay_ < kDeliveryDeadline ? 1 : 0;
      if (layer == 0) (is_lossless ? totals.lossless_latencies : totals.other_latencies).add_sample(latency);
    }
    totals.offered_counts[layer] += offered_count;
    totals.on_time_counts[layer] += on_time_count;
    if (layer == 0)
      totals.min_audio_fraction =
          std::min(totals.min_audio_fraction, on_time_count / std::max<double>(offered_count, 1));
  }
}

}  // namespace wovenline::rated_load

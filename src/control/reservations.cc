#include "control/reservations.h"

#include "wire/caller_cost.h"

namespace wovenline {
namespace {

// 50 packets/s, each with 56 bytes of end-to-end seal and route, and about 14 of datagram headers and feedback.
constexpr uint32_t kAudioOverheadKbitS = 28;

}  // namespace

uint32_t get_reserved_audio_kbit_s(const Participant& participant) {
  return participant.rates_kbit_s[to_index(Layer::kAudio)] + kAudioOverheadKbitS;
}

uint32_t get_reserved_caller_cost(const CallRecord& record) {
  return estimate_caller_cost(record.participants[0].rates_kbit_s, record.participants[1].rates_kbit_s);
}

void Reservations::visit_audio_rates(const std::function<void(Endpoint, Endpoint, int64_t)>& visit) const {
  const auto get_endpoint = [&](EndpointId id) { return Endpoint{id.first, caller_regions_[id.second]}; };
  for (const auto& [endpoints, kbit_s] : audio_kbit_s_) {
    visit(get_endpoint(endpoints.first), get_endpoint(endpoints.second), kbit_s);
  }
}

void Reservations::adjust_totals(const CallRecord& record, int sign) {
  const std::array endpoints{get_endpoint_id(record, 0), get_endpoint_id(record, 1)};
  for (size_t index = 0; index < endpoints.size(); ++index) {
    const auto total = audio_kbit_s_.try_emplace(std::pair(endpoints[index], endpoints[1 - index])).first;
    total->second += sign * int64_t{get_reserved_audio_kbit_s(record.participants[index])};
    if (total->second == 0) audio_kbit_s_.erase(total);
    caller_counts_[record.placement[index].front()] += sign;
    caller_costs_[record.placement[index].front()] += sign * int64_t{get_reserved_caller_cost(record)};
  }
}

Reservations::EndpointId Reservations::get_endpoint_id(const CallRecord& record, size_t participant_index) {
  const std::string& region = record.participants[participant_index].region;
  const auto [entry, inserted] = region_indexes_.try_emplace(region, caller_regions_.size());
  if (inserted) caller_regions_.push_back(region);
  return {record.placement[participant_index].front(), entry->second};
}

}  // namespace wovenline

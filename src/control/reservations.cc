#include "control/reservations.h"

namespace wovenline {
namespace {

// 50 packets/s, each with 56 bytes of end-to-end seal and route, and about 14 of datagram headers and feedback.
constexpr uint32_t kAudioOverheadKbitS = 28;

}  // namespace

uint32_t get_reserved_audio_kbit_s(const Participant& participant) {
  return participant.rates_kbit_s[to_index(Layer::kAudio)] + kAudioOverheadKbitS;
}

void Reservations::visit_audio_rates(const std::function<void(Endpoint, Endpoint, int64_t)>& visit) const {
  const auto get_endpoint = [&](EndpointId id) {
    return id < kFirstRegionEndpoint ? Endpoint{.relay = static_cast<RelayId>(id)}
                                     : Endpoint{.caller_region = caller_regions_[id - kFirstRegionEndpoint]};
  };
  for (const auto& [endpoints, kbit_s] : audio_kbit_s_) {
    visit(get_endpoint(endpoints.first), get_endpoint(endpoints.second), kbit_s);
  }
}

void Reservations::adjust_totals(const CallRecord& record, int sign) {
  const std::array<EndpointId, 4> path{get_region_endpoint(record.participants[0].region), record.placement[0].front(),
                                       record.placement[1].front(), get_region_endpoint(record.participants[1].region)};
  const auto adjust_rate = [&](EndpointId from, EndpointId to, const Participant& sender) {
    const auto total = audio_kbit_s_.try_emplace(std::pair(from, to)).first;
    total->second += sign * int64_t{get_reserved_audio_kbit_s(sender)};
    if (total->second == 0) audio_kbit_s_.erase(total);
  };
  for (size_t index = 0; index + 1 < path.size(); ++index) {
    adjust_rate(path[index], path[index + 1], record.participants[0]);
    adjust_rate(path[index + 1], path[index], record.participants[1]);
  }
  for (const RelayList& relays : record.placement) caller_counts_[relays.front()] += sign;
}

Reservations::EndpointId Reservations::get_region_endpoint(const std::string& region) {
  const auto [entry, inserted] = region_endpoints_.try_emplace(region, kFirstRegionEndpoint + caller_regions_.size());
  if (inserted) caller_regions_.push_back(region);
  return entry->second;
}

}  // namespace wovenline

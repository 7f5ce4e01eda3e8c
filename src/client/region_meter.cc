#include "client/region_meter.h"

#include <algorithm>

namespace wovenline {
namespace {

// The probes leave evenly over this time, since a burst would queue on a narrow uplink and favour the first regions.
constexpr Duration kSendingTime = 240ms;
// Further rounds at the same pace, for the regions that have not answered. At 15% loss, three rounds miss 2% of them.
constexpr size_t kRetryRoundCount = 2;

}  // namespace

RegionMeter::RegionMeter(ProbeList list, Instant now, EntropySource& entropy)
    : regions_(std::move(list.regions)), start_time_(now), entropy_(entropy) {}

Instant RegionMeter::poll(Instant now, DatagramSink& sink) {
  const Instant end_time = start_time_ + kRegionMeasurementTime;
  if (now >= end_time) return kNever;
  while (get_next_send_time() <= now) send_probe(now, sink);
  return std::min(get_next_send_time(), pending_probes_.empty() ? kNever : end_time);
}

Instant RegionMeter::get_next_send_time() const {
  const bool has_silent_region = min_round_trip_times_.size() < regions_.size();
  if (sent_count_ >= get_probe_count() + (has_silent_region ? kRetryRoundCount * regions_.size() : 0)) return kNever;
  return start_time_ + Duration{kSendingTime * sent_count_ / get_probe_count()};
}

void RegionMeter::send_probe(Instant now, DatagramSink& sink) {
  const size_t round_index = sent_count_ / regions_.size();
  const size_t offset = sent_count_++ % regions_.size();
  // The order alternates, so that a queue that grows or drains favours neither end of the list for long.
  const size_t region_index = round_index % 2 == 0 ? offset : regions_.size() - 1 - offset;
  if (round_index >= kRegionProbeRoundCount && min_round_trip_times_.contains(region_index)) return;
  const auto token = entropy_.draw_integer();
  pending_probes_[token] = {region_index, now};
  const auto& relays = regions_[region_index].relays;
  for (const SocketAddress& address : relays[round_index % relays.size()].addresses)
    sink.send_datagram({.remote = address}, make_region_probe(token));
}

void RegionMeter::receive_datagram(Instant now, Bytes datagram) {
  const std::optional<uint64_t> token = parse_region_probe_reply(datagram);
  const auto entry = token ? pending_probes_.find(*token) : pending_probes_.end();
  if (entry == pending_probes_.end()) return;
  const auto [region_index, send_time] = entry->second;
  pending_probes_.erase(entry);
  Duration& minimum = min_round_trip_times_.try_emplace(region_index, Duration::max()).first->second;
  minimum = std::min(minimum, now - send_time);
}

std::vector<RegionRoundTrip> RegionMeter::list_results() const {
  std::vector<RegionRoundTrip> results;
  results.reserve(min_round_trip_times_.size());
  for (const auto& [index, round_trip_time] : min_round_trip_times_)
    results.push_back({regions_[index].name, round_trip_time});
  std::ranges::sort(results, {}, &RegionRoundTrip::round_trip_time);
  return results;
}

}  // namespace wovenline

#include "lab/network/wire_counters.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/input_error.h"

namespace wovenline {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CompetingBytes, delivered, fair_share)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkSecond, offered_bytes, queue_dropped_bytes)

namespace {

constexpr size_t kAllTimeSpan = 0;
constexpr size_t kMeasuredSpan = 1;
constexpr size_t kFirstWindowSpan = 2;

template <typename Element>
Element& get_or_append(std::vector<Element>& elements, size_t index) {
  if (index >= elements.size()) [[unlikely]] {
    elements.resize(index + 1);
  }
  return elements[index];
}

}  // namespace

WireCounters::WireCounters(const Scenario& scenario)
    : scenario_(&scenario),
      spans_{{Duration::min(), Duration::max()}, {0us, scenario.duration}},
      link_seconds_(scenario.regions.size() * scenario.regions.size()),
      relay_second_bytes_(scenario.relays.size()) {
  for (const ReportWindow& window : scenario.windows) spans_.push_back({window.start_time, window.end_time});
  for (Span& span : spans_) span.pair_bits.resize(scenario.relays.size() * scenario.relays.size() / 64 + 1);
}

void WireCounters::record_access_datagram(Duration time, size_t ip_size, uint8_t network_index) {
  for (Span& span : spans_) {
    if (!span.contains_time(time)) continue;
    span.access_bytes += ip_size;
    if (network_index != 0) span.second_access_bytes += ip_size;
  }
}

void WireCounters::record_competing_bytes(Duration time, const CompetingBytes& bytes) {
  for (Span& span : spans_) {
    if (span.contains_time(time)) span.competing_bytes += bytes;
  }
}

void WireCounters::record_relay_datagram(Duration time, RelayIndex source, RelayIndex destination, size_t ip_size) {
  const size_t bit = source * scenario_->relays.size() + destination;
  for (Span& span : spans_) {
    if (!span.contains_time(time)) continue;
    span.relay_bytes += ip_size;
    span.pair_bits[bit / 64] |= uint64_t{1} << (bit % 64);
  }
  add_relay_bytes(time, source, ip_size);
}

void WireCounters::record_unlinked_datagram(Duration time, RelayIndex source, size_t ip_size) {
  add_relay_bytes(time, source, ip_size);
}

void WireCounters::add_relay_bytes(Duration time, RelayIndex source, size_t ip_size) {
  if (is_measured(time)) get_or_append(relay_second_bytes_[source], time / 1s) += ip_size;
}

void WireCounters::record_link_datagram(Duration time, RegionIndex source, RegionIndex destination, size_t ip_size,
                                        bool queue_dropped) {
  if (!is_measured(time)) return;
  LinkSecond& second = get_or_append(link_seconds_[source * scenario_->regions.size() + destination], time / 1s);
  second.offered_bytes += ip_size;
  second.queue_dropped_bytes += queue_dropped ? ip_size : 0;
}

void WireCounters::merge_counters(const WireCounters& other) {
  for (size_t index = 0; index < spans_.size(); ++index) {
    Span& span = spans_[index];
    const Span& added = other.spans_[index];
    span.relay_bytes += added.relay_bytes;
    span.access_bytes += added.access_bytes;
    span.second_access_bytes += added.second_access_bytes;
    span.competing_bytes += added.competing_bytes;
    std::transform(span.pair_bits.begin(), span.pair_bits.end(), added.pair_bits.begin(), span.pair_bits.begin(),
                   std::bit_or());
  }
  for (size_t link = 0; link < link_seconds_.size(); ++link) {
    for (size_t second = 0; second < other.link_seconds_[link].size(); ++second) {
      LinkSecond& sum = get_or_append(link_seconds_[link], second);
      sum.offered_bytes += other.link_seconds_[link][second].offered_bytes;
      sum.queue_dropped_bytes += other.link_seconds_[link][second].queue_dropped_bytes;
    }
  }
  for (size_t relay = 0; relay < relay_second_bytes_.size(); ++relay) {
    for (size_t second = 0; second < other.relay_second_bytes_[relay].size(); ++second) {
      get_or_append(relay_second_bytes_[relay], second) += other.relay_second_bytes_[relay][second];
    }
  }
}

nlohmann::json WireCounters::to_json() const {
  nlohmann::json json{{"link_seconds", link_seconds_}, {"relay_second_bytes", relay_second_bytes_}};
  for (const Span& span : spans_) {
    json["spans"].push_back({{"relay_bytes", span.relay_bytes},
                             {"access_bytes", span.access_bytes},
                             {"second_access_bytes", span.second_access_bytes},
                             {"competing_bytes", span.competing_bytes},
                             {"pair_bits", span.pair_bits}});
  }
  return json;
}

void WireCounters::merge_json(const nlohmann::json& json) {
  WireCounters other(*scenario_);
  const auto read_array = [](const nlohmann::json& object, const char* key, auto& elements) {
    if (object.at(key).size() != elements.size()) {
      throw InputError(std::string("wire counters: the size of ") + key + " does not match the scenario");
    }
    object.at(key).get_to(elements);
  };
  try {
    read_array(json, "link_seconds", other.link_seconds_);
    read_array(json, "relay_second_bytes", other.relay_second_bytes_);
    for (size_t index = 0; index < spans_.size(); ++index) {
      const nlohmann::json& span = json.at("spans").at(index);
      span.at("relay_bytes").get_to(other.spans_[index].relay_bytes);
      span.at("access_bytes").get_to(other.spans_[index].access_bytes);
      span.at("second_access_bytes").get_to(other.spans_[index].second_access_bytes);
      span.at("competing_bytes").get_to(other.spans_[index].competing_bytes);
      read_array(span, "pair_bits", other.spans_[index].pair_bits);
    }
  } catch (const nlohmann::json::exception& error) {
    throw InputError(std::string("wire counters: ") + error.what());
  }
  merge_counters(other);
}

bool WireCounters::has_pair(const Span& span, RelayIndex source, RelayIndex destination) const {
  const size_t bit = source * scenario_->relays.size() + destination;
  return (span.pair_bits[bit / 64] >> (bit % 64) & 1) != 0;
}

// The per-second maxima cover every second that overlaps the span.
WireSummary WireCounters::summarize_span(const Span& span) const {
  WireSummary summary{.relay_bytes = span.relay_bytes,
                      .access_bytes = span.access_bytes,
                      .second_access_bytes = span.second_access_bytes,
                      .competing_bytes = span.competing_bytes};
  for (RelayIndex first = 0; first < scenario_->relays.size(); ++first) {
    for (RelayIndex second = 0; second < first; ++second) {
      summary.relay_pair_count += has_pair(span, first, second) || has_pair(span, second, first) ? 1 : 0;
    }
  }
  const size_t first_second = span.start_time / 1s;
  const size_t end_second = std::chrono::ceil<std::chrono::seconds>(span.end_time).count();
  for (const std::vector<LinkSecond>& seconds : link_seconds_) {
    for (size_t index = first_second; index < std::min(end_second, seconds.size()); ++index) {
      if (seconds[index].offered_bytes == 0) continue;
      const double drop_percent = 100.0 * seconds[index].queue_dropped_bytes / seconds[index].offered_bytes;
      summary.max_queue_drop_percent = std::max(summary.max_queue_drop_percent.value_or(0), drop_percent);
    }
  }
  for (const std::vector<uint64_t>& seconds : relay_second_bytes_) {
    for (size_t index = first_second; index < std::min(end_second, seconds.size()); ++index) {
      summary.max_relay_kbit_s =
          std::max(summary.max_relay_kbit_s, DataRate::from_bytes(seconds[index], 1s).to_kbit_s());
    }
  }
  return summary;
}

WireSummary WireCounters::get_total_summary() const { return summarize_span(spans_[kMeasuredSpan]); }

WireSummary WireCounters::get_window_summary(size_t window_index) const {
  return summarize_span(spans_[kFirstWindowSpan + window_index]);
}

const std::vector<LinkSecond>& WireCounters::get_link_seconds(RegionIndex source, RegionIndex destination) const {
  return link_seconds_[source * scenario_->regions.size() + destination];
}

bool WireCounters::has_carried(RelayIndex source, RelayIndex destination) const {
  return source < scenario_->relays.size() && destination < scenario_->relays.size() &&
         has_pair(spans_[kAllTimeSpan], source, destination);
}

}  // namespace wovenline

#include "runtime/relay/relay_json.h"

#include <nlohmann/json.hpp>

#include "common/enum_name.h"

namespace wovenline {
namespace {

using Json = nlohmann::ordered_json;

Json describe_caller(const CallerDetails& caller) {
  return {{"participant", caller.participant},
          {"primary", caller.primary},
          {"degraded", caller.degraded},
          {"reason", find_enum_name(kStatusReasonNames, caller.reason)},
          {"route", std::vector(caller.route.begin(), caller.route.end())},
          {"route_delay_ms", to_milliseconds(caller.route_delay)},
          {"rates_kbit_s", caller.rates_kbit_s},
          {"uplink_layer_count", caller.uplink_layer_count},
          {"route_layer_count", caller.route_layer_count},
          {"downlink_layer_count", caller.downlink_layer_count},
          {"policed_packets", caller.policed_packets},
          {"exceeds_ticket", caller.exceeds_ticket},
          {"access_round_trip_ms", to_milliseconds(caller.access_round_trip_time)},
          {"downlink_loss_percent", 100 * caller.downlink_loss_fraction},
          {"expected_packets", caller.quality.expected_packets},
          {"on_time_packets", caller.quality.on_time_packets},
          {"longest_audio_gap_ms", to_milliseconds(caller.quality.longest_audio_gap_ms * 1ms)},
          {"silence_ms", to_milliseconds(caller.silence_duration)},
          {"failovers", caller.quality.failover_count}};
}

Json describe_link(const LinkMeasurement& link) {
  return {{"neighbour", link.neighbour},
          {"usable", link.usable},
          {"delay_ms", to_milliseconds(link.delay)},
          {"round_trip_ms", to_milliseconds(link.round_trip_time)},
          {"loss_percent", 100 * link.get_displayed_loss_fraction()},
          {"loss_window_s", link.uses_idle_loss_window() ? Json(kIdleLossWindow / 1s) : Json()},
          {"send_kbit_s", link.send_rate.to_kbit_s()},
          {"audio_kbit_s", link.audio_rate.to_kbit_s()},
          {"capacity_kbit_s", link.capacity ? Json(link.capacity->to_kbit_s()) : Json()},
          {"priority_limit", link.priority_limit}};
}

}  // namespace

std::string render_status(const RelaySnapshot& snapshot) {
  const RelayStatus& status = snapshot.status;
  Json page{{"id", snapshot.contact.id},
            {"name", snapshot.contact.name},
            {"region", snapshot.contact.region},
            {"ready", status.ready},
            {"draining", status.draining},
            {"primary_callers", status.primary_caller_count},
            {"standby_callers", status.standby_caller_count},
            {"degraded_callers", status.degraded_caller_count},
            {"tls_streams", snapshot.tls.stream_count},
            {"clock_uncertainty_ms", to_milliseconds(status.clock_uncertainty)},
            {"links", Json::array()},
            {"routes", Json::array()},
            {"control_nodes", Json::array()}};
  for (const LinkMeasurement& link : status.links) page["links"].push_back(describe_link(link));
  for (const RouteUsage& usage : status.routes) {
    page["routes"].push_back(
        {{"relays", std::vector(usage.route.begin(), usage.route.end())}, {"flows", usage.flow_count}});
  }
  for (const ControlNodeStatus& node : snapshot.control_nodes) {
    page["control_nodes"].push_back({{"url", node.url}, {"reachable", node.is_reachable}});
  }
  for (size_t index = 0; index < status.counters.size(); ++index) {
    page["counters"][std::string(kRelayCounterNames[index])] = status.counters[index];
  }
  for (const WorkerStatistics& worker : snapshot.workers) {
    page["workers"].push_back({{"cpu_load", worker.cpu_load},
                               {"passes", worker.passes},
                               {"stalls", worker.stalls},
                               {"received_messages", worker.received_messages},
                               {"receive_drops", worker.receive_drops},
                               {"sent_messages", worker.sent.messages},
                               {"sent_datagrams", worker.sent.datagrams},
                               {"sent_bytes", worker.sent.bytes},
                               {"send_drops", worker.sent.dropped_datagrams}});
  }
  return page.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string render_callers(const std::vector<CallerDetails>& callers) {
  Json list = Json::array();
  for (const CallerDetails& caller : callers) list.push_back(describe_caller(caller));
  return list.dump();
}

}  // namespace wovenline

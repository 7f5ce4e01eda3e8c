#include "runtime/relay/relay_admin.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "common/input_error.h"
#include "runtime/support/metrics.h"

namespace wovenline {
namespace {

using Json = nlohmann::ordered_json;

// Ten times a worker's longest wait.
constexpr Duration kLivenessTimeout = 5s;
constexpr std::string_view kCallsPathPrefix = "/calls/";

Json describe_caller(const CallerDetails& caller) {
  return {{"participant", caller.participant},
          {"primary", caller.primary},
          {"degraded", caller.degraded},
          {"route", std::vector(caller.route.begin(), caller.route.end())},
          {"route_delay_ms", to_milliseconds(caller.route_delay)},
          {"rates_kbit_s", caller.rates_kbit_s},
          {"route_layer_count", caller.route_layer_count},
          {"downlink_layer_count", caller.downlink_layer_count},
          {"policed_packets", caller.policed_packets},
          {"access_round_trip_ms", to_milliseconds(caller.access_round_trip_time)},
          {"downlink_loss_percent", 100 * caller.downlink_loss_fraction},
          {"expected_packets", caller.quality.expected_packets},
          {"on_time_packets", caller.quality.on_time_packets},
          {"longest_audio_gap_ms", to_milliseconds(caller.quality.longest_audio_gap)},
          {"failovers", caller.quality.failover_count}};
}

Json describe_link(const LinkMeasurement& link) {
  return {{"neighbour", link.neighbour},
          {"usable", link.usable},
          {"delay_ms", to_milliseconds(link.delay)},
          {"round_trip_ms", to_milliseconds(link.round_trip_time)},
          {"loss_percent", 100 * link.loss_fraction},
          {"send_kbit_s", link.send_rate.to_kbit_s()},
          {"audio_kbit_s", link.audio_rate.to_kbit_s()},
          {"capacity_kbit_s", link.capacity ? Json(link.capacity->to_kbit_s()) : Json()},
          {"priority_limit", link.priority_limit}};
}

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
            {"tls_streams", snapshot.tls_stream_count},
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

void add_link_metrics(MetricsPage& page, const LinkMeasurement& link) {
  const MetricLabels labels{{"neighbour", std::to_string(link.neighbour)}};
  page.add_gauge("link_usable", "1 while the trunk is established and acknowledged.", link.usable, labels);
  page.add_gauge("link_round_trip_seconds", "The trunk's round-trip time.", to_seconds(link.round_trip_time), labels);
  page.add_gauge("link_loss_ratio", "Outgoing loss before repair.", link.loss_fraction, labels);
  page.add_gauge("link_send_bytes_per_second", "Outgoing IP bytes.", link.send_rate.to_bytes_per_second(), labels);
  page.add_gauge("link_shedding", "1 while the trunk sheds media.", link.priority_limit < kNoPriorityLimit, labels);
  if (link.capacity) {
    page.add_gauge("link_capacity_bytes_per_second", "The trunk's share of its bottleneck, if it has one.",
                   link.capacity->to_bytes_per_second(), labels);
  }
}

void add_worker_metrics(MetricsPage& page, const WorkerStatistics& worker, size_t index) {
  const MetricLabels labels{{"worker", std::to_string(index)}};
  page.add_gauge("worker_load_ratio", "The share of time that the worker is busy.", worker.cpu_load, labels);
  page.add_counter("worker_passes_total", "Iterations of the worker's loop.", worker.passes, labels);
  page.add_counter("worker_stalls_total", "Passes that ended over 50 ms late.", worker.stalls, labels);
  page.add_counter("udp_received_messages_total", "Kernel messages read.", worker.received_messages, labels);
  page.add_counter("udp_receive_drops_total", "Local loss: the receive buffer was full.", worker.receive_drops, labels);
  page.add_counter("udp_sent_messages_total", "Kernel messages sent.", worker.sent.messages, labels);
  page.add_counter("udp_sent_datagrams_total", "Datagrams in those messages.", worker.sent.datagrams, labels);
  page.add_counter("udp_sent_bytes_total", "UDP payload bytes sent.", worker.sent.bytes, labels);
  page.add_counter("udp_send_drops_total", "Local loss: the kernel refused.", worker.sent.dropped_datagrams, labels);
  page.add_counter("udp_gso_failures_total", "GSO messages resent unsegmented.", worker.sent.gso_failures, labels);
}

std::string render_metrics(const RelaySnapshot& snapshot) {
  const RelayStatus& status = snapshot.status;
  MetricsPage page;
  page.add_gauge("relay_info", "The relay's identity.", 1,
                 {{"id", std::to_string(snapshot.contact.id)},
                  {"name", snapshot.contact.name},
                  {"region", snapshot.contact.region}});
  page.add_gauge("relay_ready", "1 once the relay has mesh time and accepts callers.", status.ready);
  page.add_gauge("relay_draining", "1 during a drain.", status.draining);
  page.add_gauge("relay_callers", "Attached callers.", status.primary_caller_count, {{"role", "primary"}});
  page.add_gauge("relay_callers", "Attached callers.", status.standby_caller_count, {{"role", "standby"}});
  page.add_gauge("relay_degraded_callers", "Primary callers that are degraded.", status.degraded_caller_count);
  page.add_gauge("relay_clock_uncertainty_seconds", "The width of the mesh time interval.",
                 to_seconds(status.clock_uncertainty));
  page.add_gauge("relay_tls_streams", "Open streams of the TLS fallback.", snapshot.tls_stream_count);
  page.add_counter("relay_tls_drops_total", "Datagrams for a closed or backlogged TLS stream.",
                   snapshot.tls_drop_count);
  for (size_t index = 0; index < status.counters.size(); ++index) {
    std::string name(kRelayCounterNames[index]);
    std::string description = name;
    std::replace(description.begin(), description.end(), '_', ' ');
    page.add_counter("relay_" + name + "_total", "Count of " + description + ".", status.counters[index]);
  }
  for (const Layer layer : kAllLayers) {
    const MetricLabels labels{{"layer", std::string(get_layer_name(layer))}};
    page.add_counter("relay_expected_packets_total", "Packets that this relay's callers expected.",
                     status.expected_packets[to_index(layer)], labels);
    page.add_counter("relay_on_time_packets_total", "Packets that this relay's callers received on time.",
                     status.on_time_packets[to_index(layer)], labels);
  }
  for (const ControlNodeStatus& node : snapshot.control_nodes) {
    page.add_gauge("relay_control_reachable", "1 if the control node accepted the last load report.", node.is_reachable,
                   {{"url", node.url}});
  }
  for (const LinkMeasurement& link : status.links) add_link_metrics(page, link);
  for (size_t index = 0; index < snapshot.workers.size(); ++index)
    add_worker_metrics(page, snapshot.workers[index], index);
  return page.render_text();
}

HttpResponse build_page(std::string_view path, const RelaySnapshot& snapshot) {
  if (path == "/metrics") return {.content_type = kMetricsContentType, .body = render_metrics(snapshot)};
  if (path == "/status") return {.body = render_status(snapshot)};
  if (path == "/healthz") {
    for (const WorkerStatistics& worker : snapshot.workers) {
      if (snapshot.time - worker.update_time > kLivenessTimeout)
        return make_error_response(503, "stalled", "a worker's loop has stopped");
    }
  } else if (path == "/readyz") {
    if (snapshot.status.draining) return make_error_response(503, "draining", "the relay is draining");
    if (!snapshot.status.ready) return make_error_response(503, "starting", "the relay has no mesh time yet");
  } else {
    return make_error_response(404, "not_found", "the pages are /healthz, /readyz, /status, /metrics and /calls/ID");
  }
  return {.content_type = "text/plain", .body = "ok\n"};
}

}  // namespace

std::string render_callers(const std::vector<CallerDetails>& callers) {
  Json list = Json::array();
  for (const CallerDetails& caller : callers) list.push_back(describe_caller(caller));
  return list.dump();
}

void answer_admin_request(const HttpRequest& request, const RelaySnapshot& snapshot, Relay& relay,
                          const HttpResponder& respond) {
  if (request.method != "GET" && request.method != "HEAD")
    return respond(make_error_response(405, "method_not_allowed", "use GET"));
  const std::string_view path = request.get_path();
  if (!path.starts_with(kCallsPathPrefix)) return respond(build_page(path, snapshot));
  CallId call_id = 0;
  const auto [end, error] = std::from_chars(path.begin() + kCallsPathPrefix.size(), path.end(), call_id, 16);
  if (error != std::errc{} || end != path.end()) throw InputError("a call's internal ID is 16 hexadecimal digits");
  relay.describe_call(call_id, [respond](const std::vector<CallerDetails>& callers) {
    respond({.body = R"({"callers":)" + render_callers(callers) + "}"});
  });
}

}  // namespace wovenline

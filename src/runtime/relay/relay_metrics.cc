#include "runtime/relay/relay_metrics.h"

#include "runtime/operator/node_inventory.h"
#include "runtime/support/metrics.h"

namespace wovenline {
namespace {

void add_link_metrics(MetricsPage& page, const LinkMeasurement& link) {
  const MetricLabels labels{{"neighbour", std::to_string(link.neighbour)}};
  page.add_gauge("link_usable", "1 while the trunk is established and acknowledged.", link.usable, labels);
  page.add_gauge("link_round_trip_seconds", "The trunk's round-trip time.", to_seconds(link.round_trip_time), labels);
  page.add_gauge("link_loss_ratio", "Outgoing loss before repair; a mean over 10 s on a trunk without audio.",
                 link.get_displayed_loss_fraction(), labels);
  page.add_gauge("link_send_bytes_per_second", "Outgoing IP bytes.", link.send_rate.to_bytes_per_second(), labels);
  page.add_gauge("link_shedding", "1 while the trunk sheds media.", link.priority_limit < kNoPriorityLimit, labels);
  if (link.capacity) {
    page.add_gauge("link_capacity_bytes_per_second", "The trunk's share of its bottleneck, if it has one.",
                   link.capacity->to_bytes_per_second(), labels);
  }
}

void add_byte_metrics(MetricsPage& page, const RelaySnapshot& snapshot) {
  for (size_t index = 0; index < kBytePurposeNames.size(); ++index) {
    const std::string& own_region = snapshot.contact.region;
    page.add_counter("relay_access_sent_bytes_total", "IP bytes sent to callers.", snapshot.status.access_bytes[index],
                     {{"from_region", own_region}, {"purpose", kBytePurposeNames[index]}});
    for (const auto& [region, bytes] : snapshot.status.trunk_bytes) {
      page.add_counter("relay_trunk_sent_bytes_total", "IP bytes sent to other relays.", bytes[index],
                       {{"from_region", own_region}, {"to_region", region}, {"purpose", kBytePurposeNames[index]}});
    }
  }
}

void add_worker_metrics(MetricsPage& page, const WorkerStatistics& worker, size_t index) {
  const MetricLabels labels{{"worker", std::to_string(index)}};
  page.add_gauge("worker_load_ratio", "The share of time in which the worker runs or waits for a CPU.", worker.cpu_load,
                 labels);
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

void add_cpu_metrics(MetricsPage& page, const CpuEstimate& cpu, size_t index) {
  const MetricLabels labels{{"worker", std::to_string(index)}};
  page.add_gauge("worker_cpu_demand_cores", "What the worker needs for all its flows, at full batching.",
                 cpu.demand_cores, labels);
  page.add_gauge("worker_cpu_supply_cores", "What the worker gets when it needs it.",
                 std::min(cpu.supply_cores, cpu.allowed_cores), labels);
  page.add_gauge("worker_cpu_cost_ratio", "The cost of work on this host, relative to the built-in table.",
                 cpu.cost_factor, labels);
}

}  // namespace

std::string render_metrics(const RelaySnapshot& snapshot) {
  const RelayStatus& status = snapshot.status;
  MetricsPage page;
  page.add_process_metrics();
  page.add_gauge("relay_info", "The relay's identity.", 1,
                 {{"id", std::to_string(snapshot.contact.id)},
                  {"name", snapshot.contact.name},
                  {"region", snapshot.contact.region}});
  page.add_gauge("relay_ready", "1 while the relay accepts callers.", status.ready && !status.draining);
  page.add_gauge("relay_draining", "1 during a drain.", status.draining);
  page.add_gauge("relay_callers", "Attached callers.", status.primary_caller_count, {{"role", "primary"}});
  page.add_gauge("relay_callers", "Attached callers.", status.standby_caller_count, {{"role", "standby"}});
  page.add_gauge("relay_degraded_callers", "Primary callers that are degraded.", status.degraded_caller_count);
  page.add_gauge("relay_clock_uncertainty_seconds", "The width of the relay's bounds on UTC.",
                 to_seconds(status.clock_uncertainty));
  for (size_t index = 0; index < kClockConditionNames.size(); ++index) {
    page.add_gauge("relay_clock_condition", "1 for the condition that the relay has measured of its clock.",
                   index == static_cast<size_t>(status.clock_condition), {{"condition", kClockConditionNames[index]}});
  }
  page.add_gauge("relay_cpu_shedding", "For lack of CPU: 1 while the relay sheds video, 2 while it sheds calls.",
                 (status.cpu_limit < kNoPriorityLimit) + (status.cpu_limit < kOriginalAudioLimit));
  page.add_gauge("relay_tls_streams", "Open streams of the TLS fallback.", snapshot.tls.stream_count);
  page.add_counter("relay_tls_drops_total",
                   "Datagrams for a closed or backlogged TLS stream, or from one that sends too fast.",
                   snapshot.tls.drop_count);
  page.add_counter("relay_tls_evicted_streams_total",
                   "Unauthenticated TLS streams closed at a limit on streams or datagrams.",
                   snapshot.tls.evicted_stream_count);
  page.add_counter("relay_tls_refused_handshakes_total", "TLS streams closed for lack of CPU for their handshake.",
                   snapshot.tls.refused_handshake_count);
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
  add_inventory_metrics(snapshot.inventory, page);
  for (const ControlNodeStatus& node : snapshot.control_nodes) {
    page.add_gauge("relay_control_reachable", "1 if the control node accepted the last load report.", node.is_reachable,
                   {{"url", node.url}});
  }
  add_byte_metrics(page, snapshot);
  for (const LinkMeasurement& link : status.links) add_link_metrics(page, link);
  for (size_t index = 0; index < snapshot.workers.size(); ++index)
    add_worker_metrics(page, snapshot.workers[index], index);
  for (size_t index = 0; index < status.cpu_estimates.size(); ++index)
    add_cpu_metrics(page, status.cpu_estimates[index], index);
  return page.render_text();
}

}  // namespace wovenline

#include "runtime/control/node_status.h"

#include "runtime/control/call_json.h"
#include "runtime/support/metrics.h"

namespace wovenline {
namespace {

struct ServiceSummary {
  size_t call_count = 0;
  uint64_t abandoned_call_count = 0;
  uint64_t applied_sequence = 0;
  size_t ready_relay_count = 0;
  // Those of the ledger that do not report.
  size_t silent_relay_count = 0;
  size_t usable_link_count = 0;
  uint64_t capacity_callers = 0;
  uint64_t degraded_caller_count = 0;
};

ServiceSummary summarize_service(const AdmissionService& service, Instant now) {
  ServiceSummary summary{service.get_call_count(), service.get_abandoned_call_count(), service.get_applied_sequence(),
                         service.count_live_relays(now)};
  const RelayRegistry& registry = service.get_relay_registry();
  for (const auto& [id, contact] : *service.get_ledger().get_directory()) {
    const RelayState* state = registry.find_relay(id);
    if (state == nullptr || state->is_silent(now)) {
      ++summary.silent_relay_count;
      continue;
    }
    summary.usable_link_count += state->count_usable_links();
    summary.degraded_caller_count += state->report.degraded_caller_count;
    if (registry.accepts_callers(now, *state)) summary.capacity_callers += state->report.capacity_callers;
  }
  return summary;
}

}  // namespace

std::optional<HttpResponse> NodeStatusPages::find_health_response(std::string_view path) const {
  if (path == "/healthz" || path == "/live") return make_json_response({{"live", true}});
  if (path != "/readyz" && path != "/ready") return std::nullopt;
  if (!supervisor_.get_status().has_raft_leader || replicator_.get_leader_name().empty()) {
    return make_error_response(503, "no_leader", "this node is not a voting member of a cluster with a leader");
  }
  if (!replicator_.is_caught_up()) return make_error_response(503, "loading", "this node is loading the ledger");
  if (replicator_.read_service(summarize_service).ready_relay_count == 0) {
    return make_error_response(503, "no_relay", "no relay has reported that it is ready");
  }
  return make_json_response({{"ready", true}});
}

HttpResponse NodeStatusPages::make_status_response() const {
  const auto config = config_.get_config();
  const MemberStatus member = supervisor_.get_status();
  const ServiceSummary summary = replicator_.read_service(summarize_service);
  const auto make_optional_text = [](const std::string& text) {
    return text.empty() ? nlohmann::json() : nlohmann::json(text);
  };
  return make_json_response({{"name", config->name},
                             {"state", member.state},
                             {"problem", make_optional_text(member.problem)},
                             {"is_leader", replicator_.is_leader()},
                             {"leader", make_optional_text(replicator_.get_leader_name())},
                             {"is_caught_up", replicator_.is_caught_up()},
                             {"is_storage_full", member.is_storage_full},
                             {"node_count", config->nodes.size()},
                             {"voter_count", member.voter_count},
                             {"etcd_pid", member.etcd_pid},
                             {"call_count", summary.call_count},
                             {"ready_relay_count", summary.ready_relay_count},
                             {"silent_relay_count", summary.silent_relay_count},
                             {"usable_link_count", summary.usable_link_count}});
}

HttpResponse NodeStatusPages::make_metrics_response() const {
  const MemberStatus member = supervisor_.get_status();
  const ServiceSummary summary = replicator_.read_service(summarize_service);
  const ReplicatorCounters& counters = replicator_.get_counters();
  MetricsPage page;
  page.add_gauge("control_is_leader", "1 on the node that admits calls.", replicator_.is_leader());
  page.add_gauge("control_has_quorum", "1 while this node is a voter of a cluster with a leader.",
                 member.has_raft_leader);
  page.add_gauge("control_nodes", "Control nodes in the configuration.", config_.get_config()->nodes.size());
  page.add_gauge("control_voters", "Voting etcd members.", member.voter_count);
  page.add_gauge("control_storage_full", "1 while the disk or the etcd quota is nearly full.", member.is_storage_full);
  page.add_gauge("control_database_bytes", "Size of the etcd database file.", member.database_bytes);
  page.add_counter("control_etcd_starts_total", "Starts of the etcd member.", member.start_count);
  page.add_gauge("control_calls", "Admitted calls.", summary.call_count);
  page.add_gauge("control_ledger_sequence", "The last batch that this node has applied.", summary.applied_sequence);
  page.add_counter("control_abandoned_calls_total", "Calls released because relays reported them idle.",
                   summary.abandoned_call_count);
  page.add_gauge("control_ready_relays", "Relays that can be given callers.", summary.ready_relay_count);
  page.add_gauge("control_silent_relays", "Known relays that do not report.", summary.silent_relay_count);
  page.add_gauge("control_capacity_callers", "Capacity of the ready relays.", summary.capacity_callers);
  page.add_gauge("control_degraded_callers", "Callers whose status is degraded.", summary.degraded_caller_count);
  page.add_counter("control_leaderships_total", "Times that this node became the leader.", counters.leadership_count);
  page.add_counter("control_appends_total", "Batches that this node has stored.", counters.batch_count);
  page.add_counter("control_append_bytes_total", "Size of those batches.", counters.batch_bytes);
  page.add_counter("control_append_seconds_total", "Time spent storing them.", counters.append_microseconds / 1e6);
  page.add_counter("control_failed_appends_total", "Appends that failed or timed out.", counters.failed_append_count);
  for (size_t index = 0; index < response_counts_.size(); ++index) {
    page.add_counter("control_responses_total", "Responses of the calls API.", response_counts_[index],
                     {{"status", index < kCountedStatuses.size() ? std::to_string(kCountedStatuses[index]) : "other"}});
  }
  page.add_counter("control_response_seconds_total", "Time taken by those responses.", response_microseconds_ / 1e6);
  page.add_counter("control_load_reports_total", "Load reports.", accepted_report_count_, {{"result", "accepted"}});
  page.add_counter("control_load_reports_total", "Load reports.", rejected_report_count_, {{"result", "rejected"}});
  return {.content_type = kMetricsContentType, .body = page.render_text()};
}

void NodeStatusPages::count_api_response(int status, Duration latency) {
  ++response_counts_[std::find(kCountedStatuses.begin(), kCountedStatuses.end(), status) - kCountedStatuses.begin()];
  response_microseconds_ += latency.count();
}

}  // namespace wovenline

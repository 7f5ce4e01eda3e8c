#include "runtime/control/node_status.h"

#include <fmt/format.h>

#include "runtime/control/call_json.h"
#include "runtime/control/mesh_json.h"
#include "runtime/operator/mesh_problems.h"
#include "runtime/support/metrics.h"

namespace wovenline {
namespace {

using nlohmann::json;

json make_optional_text(const std::string& text) { return make_optional_value(!text.empty(), text); }

}  // namespace

struct NodeStatusPages::Summary {
  size_t call_count = 0;
  uint64_t abandoned_call_count = 0;
  uint64_t applied_sequence = 0;
  size_t ready_relay_count = 0;
  // Those of the ledger that do not report.
  size_t silent_relay_count = 0;
  size_t usable_link_count = 0;
  uint64_t capacity_callers = 0;
  uint64_t degraded_caller_count = 0;
  uint64_t restored_call_count = 0;
  uint64_t expired_relay_count = 0;
  ViewValidity validity;
  bool is_silent_count_known = false;
  // Whether the ledger is current and the state of each of its relays is known.
  bool is_complete = false;
};

NodeStatusPages::Summary NodeStatusPages::summarize_service(const AdmissionService& service, Instant now) const {
  Summary summary{service.get_call_count(), service.get_abandoned_call_count(), service.get_applied_sequence(),
                  service.count_live_relays(now)};
  summary.restored_call_count = service.get_restored_call_count();
  summary.expired_relay_count = service.get_ledger().get_fleet_state().expired_relay_count;
  const RelayRegistry& registry = service.get_relay_registry();
  for (const auto& [id, contact] : *service.get_ledger().get_directory()) {
    const RelayState* state = registry.find_relay(id);
    if (state == nullptr || state->is_silent(now)) {
      ++summary.silent_relay_count;
      continue;
    }
    summary.usable_link_count += state->count_usable_links();
    summary.degraded_caller_count += state->report.degraded_caller_count;
    if (service.accepts_callers(now, *state)) summary.capacity_callers += service.estimate_capacity(id).total_count;
  }
  const NodeConnectivity connectivity = peers_.get_connectivity();
  summary.validity = {replicator_.has_current_ledger(), connectivity.reaches_majority && connectivity.receives_reports};
  const bool has_reports_of_all_relays = summary.silent_relay_count == 0;
  summary.is_silent_count_known =
      summary.validity.has_current_ledger && (has_reports_of_all_relays || connectivity.reaches_majority);
  summary.is_complete =
      summary.validity.has_current_ledger && (has_reports_of_all_relays || summary.validity.can_detect_failures);
  return summary;
}

NodeStatusPages::Summary NodeStatusPages::read_summary() const {
  return replicator_.read_service(
      [this](const AdmissionService& service, Instant now) { return summarize_service(service, now); });
}

NodeInventory NodeStatusPages::get_inventory() const {
  NodeInventory inventory = initial_inventory_;
  set_inventory_keys(inventory, config_.get_config()->admission.keys);
  inventory.reached_limits = limit_monitor_.poll_limits(read_monotonic_clock());
  return inventory;
}

std::optional<CallError> NodeStatusPages::find_service_error(const MemberStatus& member) const {
  const std::string leader_name = replicator_.get_leader_name();
  if (!member.has_raft_leader || leader_name.empty())
    return CallError{"no_leader", "this node is not a voting member of a cluster with a leader"};
  if (!replicator_.is_caught_up()) return CallError{"loading", "this node is loading the ledger"};
  if (!replicator_.has_current_ledger()) return CallError{"no_leader", "this node receives no writes of a leader"};
  if (leader_name != member.node_name && !peers_.is_peer_reachable(leader_name))
    return CallError{"no_leader", "this node cannot reach the leader, " + leader_name};
  return std::nullopt;
}

std::string NodeStatusPages::describe_problem(const MemberStatus& member) const {
  if (std::string problem = peers_.describe_source_address_problem(); !problem.empty()) return problem;
  if (!member.problem.empty() || member.state != MemberState::kServing) return member.problem;
  if (const auto error = find_service_error(member)) return error->message;
  if (const auto config = config_.get_config();
      replicator_.is_leader() && !config->is_quorum_a_majority(member.voter_count)) {
    return fmt::format("admissions and other changes are refused, because only {} of the {} nodes have joined",
                       member.voter_count, config->nodes.size());
  }
  if (const std::string name = peers_.find_unreachable_etcd_peer(); !name.empty())
    return "this node cannot reach the etcd_peer_url of " + name + ", which runs";
  const std::string peer_name = peers_.find_partitioned_peer();
  return peer_name.empty() ? "" : "this node cannot reach " + peer_name + ", which runs";
}

std::optional<HttpResponse> NodeStatusPages::find_health_response(std::string_view path,
                                                                  bool accepts_connections) const {
  if (path == "/healthz" || path == "/live") return make_json_response({{"live", true}});
  if (path != "/readyz" && path != "/ready") return std::nullopt;
  if (auto error = find_expiry_error(get_inventory())) return error;
  if (const auto error = find_service_error(supervisor_.get_status()))
    return make_error_response(503, error->code, error->message);
  if (read_summary().ready_relay_count == 0) {
    return make_error_response(503, "no_relay", "no relay has reported that it is ready");
  }
  if (!accepts_connections) return make_error_response(503, "overloaded", "every connection is waiting for a response");
  return make_json_response({{"ready", true}});
}

MemberStatus NodeStatusPages::describe_member() const {
  MemberStatus member = supervisor_.get_status();
  if (std::string problem = peers_.describe_source_address_problem(); !problem.empty())
    member.problem = std::move(problem);
  member.unusable_node_names = peers_.list_unusable_peers();
  if (find_expiry_error(initial_inventory_)) member.unusable_node_names.insert(member.node_name);
  return member;
}

json NodeStatusPages::describe_node() const {
  const auto config = config_.get_config();
  const MemberStatus member = supervisor_.get_status();
  const Summary summary = read_summary();
  json node{{"name", config->name},
            {"state", member.state},
            {"problem", make_optional_text(describe_problem(member))},
            {"call_record_problem", make_optional_text(call_records_.describe_problem())},
            {"is_leader", replicator_.is_leader()},
            {"leader", make_optional_text(replicator_.get_leader_name())},
            {"is_caught_up", replicator_.is_caught_up()},
            {"is_storage_full", member.is_storage_full},
            {"is_disk_slow", member.is_disk_slow},
            {"fsync_ms", member.fsync_ms},
            {"node_count", config->nodes.size()},
            {"voter_count", member.voter_count},
            {"etcd_pid", member.etcd_pid},
            {"call_count", make_optional_value(summary.validity.has_current_ledger, summary.call_count)},
            {"ready_relay_count", make_optional_value(summary.is_complete, summary.ready_relay_count)},
            {"silent_relay_count", make_optional_value(summary.is_silent_count_known, summary.silent_relay_count)},
            {"usable_link_count", make_optional_value(summary.is_complete, summary.usable_link_count)},
            {"indirect_relay_count", peers_.count_indirect_relays()}};
  node.update(describe_inventory(get_inventory()));
  return node;
}

std::pair<MeshSnapshot, ViewValidity> NodeStatusPages::read_snapshot() const {
  return replicator_.read_service([this](const AdmissionService& service, Instant now) {
    return std::pair(take_mesh_snapshot(service, now), summarize_service(service, now).validity);
  });
}

json NodeStatusPages::describe_mesh_view(bool include_details) const {
  const auto config = config_.get_config();
  auto [summary, snapshot] = replicator_.read_service([this](const AdmissionService& service, Instant now) {
    return std::pair(summarize_service(service, now), take_mesh_snapshot(service, now));
  });
  trunk_history_.extend_snapshot(snapshot);
  json mesh = describe_mesh(snapshot, summary.validity, include_details);
  mesh["node"] = config->name;
  mesh["leader"] = make_optional_text(replicator_.get_leader_name());
  mesh["is_complete"] = summary.is_complete;
  for (const ControlNodeAddress& node : config->nodes) {
    mesh["control_nodes"].push_back(node.name == config->name ? describe_node() : peers_.get_peer_status(node.name));
    mesh["control_nodes"].back()["url"] = node.url;
  }
  mesh["problems"] = list_mesh_problems(mesh);
  return mesh;
}

HttpResponse NodeStatusPages::make_metrics_response() const {
  const MemberStatus member = supervisor_.get_status();
  const Summary summary = read_summary();
  const ReplicatorCounters& counters = replicator_.get_counters();
  MetricsPage page;
  page.add_process_metrics();
  add_inventory_metrics(get_inventory(), page);
  page.add_gauge("control_is_leader", "1 on the node that admits calls.", replicator_.is_leader());
  page.add_gauge("control_has_quorum", "1 while this node is a voter of a cluster with a leader.",
                 member.has_raft_leader);
  page.add_gauge("control_has_problem", "1 while /v1/status of this node has a problem.",
                 !describe_problem(member).empty());
  page.add_gauge("control_has_call_record_problem", "1 while call records cannot be written.",
                 !call_records_.describe_problem().empty());
  page.add_gauge("control_nodes", "Control nodes in the configuration.", config_.get_config()->nodes.size());
  page.add_gauge("control_voters", "Voting etcd members.", member.voter_count);
  page.add_gauge("control_storage_full", "1 while the disk or the etcd quota is nearly full.", member.is_storage_full);
  page.add_gauge("control_disk_slow", "1 while etcd's fsync is persistently slow.", member.is_disk_slow);
  page.add_gauge("control_fsync_seconds", "The recent mean duration of etcd's fsync.", member.fsync_ms / 1e3);
  page.add_gauge("control_database_bytes", "Size of the etcd database file.", member.database_bytes);
  page.add_counter("control_etcd_starts_total", "Starts of the etcd member.", member.start_count);
  if (summary.validity.has_current_ledger) {
    page.add_gauge("control_calls", "Admitted calls.", summary.call_count);
    page.add_counter("control_expired_relays_total", "Relays that have expired since the ledger was created.",
                     summary.expired_relay_count);
  }
  page.add_gauge("control_ledger_sequence", "The last batch that this node has applied.", summary.applied_sequence);
  page.add_counter("control_abandoned_calls_total", "Calls released because relays reported them idle.",
                   summary.abandoned_call_count);
  page.add_counter("control_restored_calls_total", "Released calls that a relay reported as live.",
                   summary.restored_call_count);
  page.add_gauge("control_indirect_relays", "Relays whose reports arrive only through another control node.",
                 peers_.count_indirect_relays());
  if (summary.is_silent_count_known)
    page.add_gauge("control_silent_relays", "Known relays that do not report.", summary.silent_relay_count);
  if (summary.is_complete) {
    page.add_gauge("control_ready_relays", "Relays that can be given callers.", summary.ready_relay_count);
    page.add_gauge("control_capacity_callers", "Capacity of the ready relays.", summary.capacity_callers);
    page.add_gauge("control_degraded_callers", "Callers whose status is degraded.", summary.degraded_caller_count);
  }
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

// The health, status and metrics of one control node, and its view of the mesh. A figure that the node cannot know to
// be current is null in JSON and absent from the metrics.
#pragma once

#include "runtime/control/call_record_log.h"
#include "runtime/control/ledger_replicator.h"
#include "runtime/control/peer_exchange.h"
#include "runtime/control/trunk_history_file.h"
#include "runtime/http/http_message.h"
#include "runtime/operator/node_inventory.h"
#include "runtime/support/limit_monitor.h"

namespace wovenline {

// Thread-safe.
class NodeStatusPages {
 public:
  // The references outlive this object.
  NodeStatusPages(const LiveConfig& config, const MemberSupervisor& supervisor, const LedgerReplicator& replicator,
                  const PeerExchange& peers, const CallRecordLog& call_records)
      : config_(config), supervisor_(supervisor), replicator_(replicator), peers_(peers), call_records_(call_records) {}

  // Answers the paths of liveness and readiness; returns nullopt for any other.
  std::optional<HttpResponse> find_health_response(std::string_view path, bool accepts_connections) const;
  // The bodies of /v1/status and /v1/mesh.
  nlohmann::json describe_node() const;
  nlohmann::json describe_mesh_view(bool include_details) const;
  HttpResponse make_metrics_response() const;
  // What the other nodes' supervisors are told.
  MemberStatus describe_member() const;
  const TrunkHistoryFile& get_trunk_history() const { return trunk_history_; }

  void count_api_response(int status, Duration latency);
  void count_load_report(bool is_accepted) { ++(is_accepted ? accepted_report_count_ : rejected_report_count_); }

 private:
  // The label of every other status is "other".
  static constexpr std::array<int, 9> kCountedStatuses{200, 201, 204, 400, 401, 404, 409, 429, 503};

  struct Summary;
  Summary summarize_service(const AdmissionService& service, Instant now) const;
  Summary read_summary() const;
  std::pair<MeshSnapshot, ViewValidity> read_snapshot() const;
  NodeInventory get_inventory() const;
  // Why this node cannot have a request decided by the leader.
  std::optional<CallError> find_service_error(const MemberStatus& member) const;
  // Empty if there is none. It includes find_service_error.
  std::string describe_problem(const MemberStatus& member) const;

  const LiveConfig& config_;
  const MemberSupervisor& supervisor_;
  const LedgerReplicator& replicator_;
  const PeerExchange& peers_;
  const CallRecordLog& call_records_;
  const NodeInventory initial_inventory_ = read_node_inventory({}, config_.get_config()->tls.value_or(TlsFiles()));
  std::array<std::atomic<uint64_t>, kCountedStatuses.size() + 1> response_counts_{};
  std::atomic<uint64_t> response_microseconds_ = 0;
  std::atomic<uint64_t> accepted_report_count_ = 0;
  std::atomic<uint64_t> rejected_report_count_ = 0;
  mutable LimitMonitor limit_monitor_;
  // Last, because their threads use the other members.
  PeriodicThread limit_thread_{[this] {
    limit_monitor_.poll_limits(read_monotonic_clock());
    return 1s;
  }};
  TrunkHistoryFile trunk_history_{config_, [this] { return read_snapshot(); }};
};

}  // namespace wovenline

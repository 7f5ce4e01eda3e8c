#include "runtime/control/supervisor/peer_port_proxy.h"

#include <fmt/format.h>

#include "net/clocks.h"
#include "runtime/control/supervisor/etcd_process.h"
#include "runtime/control/supervisor/unix_socket_client.h"

namespace wovenline {

PeerPortProxy::PeerPortProxy(const LiveConfig& config, PeerClient& peers)
    : config_(config),
      peers_(peers),
      proxy_({.address = config.get_config()->etcd.peer_listen,
              .check_header = std::bind_front(&PeerPortProxy::check_header, this),
              .connect_to_server = std::bind_front(connect_unix_socket, config.get_config()->etcd.peer_socket)}) {}

ProxyAccess PeerPortProxy::check_header(const HttpRequest& request) {
  if (has_token(request, config_.get_config()->peer_tokens) || has_cluster_id(request))
    return ProxyAccess::kUnrestricted;
  // etcd sends these without the ID. The responses hold its version and its time.
  if (request.target == "/version" || request.target == "/raft/probing") return ProxyAccess::kSingleGet;
  return request.target == "/members" ? check_member_list_access() : ProxyAccess::kRefused;
}

bool PeerPortProxy::has_cluster_id(const HttpRequest& request) {
  if (cluster_id_ == 0) cluster_id_ = read_cluster_id(get_etcd_directory(*config_.get_config()));
  return cluster_id_ != 0 && compare_in_constant_time(to_bytes(get_header(request.headers, "X-Etcd-Cluster-ID")),
                                                      to_bytes(fmt::format("{:x}", cluster_id_)));
}

// The response holds the cluster's ID. A node of an earlier release needs it to join and sends no credential, but its
// own peer port gives out the ID anyway.
ProxyAccess PeerPortProxy::check_member_list_access() {
  const auto config = config_.get_config();
  if (read_monotonic_clock() > status_expiry_time_) {
    // Later than the timeout of the requests.
    status_expiry_time_ = read_monotonic_clock() + 1s + config->etcd.election_timeout;
    has_node_of_earlier_release_ = false;
    pending_statuses_.clear();
    for (const ControlNodeAddress& node : config->nodes) {
      if (node.name != config->name) pending_statuses_.push_back(peers_.request_status(node));
    }
  }
  for (std::future<NodeStatus>& status : pending_statuses_) {
    if (status.wait_for(0s) != std::future_status::ready) continue;
    const std::optional<MemberStatus> member = status.get().member;
    if (member && !member->authenticates_at_peer_ports) has_node_of_earlier_release_ = true;
  }
  std::erase_if(pending_statuses_, [](const std::future<NodeStatus>& status) { return !status.valid(); });
  if (has_node_of_earlier_release_) return ProxyAccess::kSingleGet;
  return pending_statuses_.empty() ? ProxyAccess::kRefused : ProxyAccess::kUndecided;
}

}  // namespace wovenline

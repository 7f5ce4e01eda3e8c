#include "runtime/control/supervisor/peer_port_proxy.h"

#include <fmt/format.h>
#include <unistd.h>

#include "net/socket_calls.h"
#include "runtime/control/supervisor/etcd_process.h"
#include "runtime/control/supervisor/socket_owner.h"
#include "runtime/control/supervisor/unix_socket_client.h"
#include "runtime/http/server_proof.h"

namespace wovenline {

PeerPortProxy::PeerPortProxy(const LiveConfig& config, PeerClient& peers)
    : config_(config),
      peers_(peers),
      proxy_({.address = config.get_config()->etcd.peer_listen,
              .check_header = std::bind_front(&PeerPortProxy::check_header, this),
              .build_own_body =
                  [&config](const HttpRequest& request) {
                    const auto settings = config.get_config();
                    return create_server_proofs(request, settings->peer_tokens,
                                                {settings->get_own_node().etcd_peer_url});
                  },
              .connect_to_server = std::bind_front(connect_unix_socket, config.get_config()->etcd.peer_socket)}) {}

ProxyAccess PeerPortProxy::check_header(const HttpRequest& request, int client_fd) {
  if (request.get_path() == kServerProofPath) return ProxyAccess::kOwnResponse;
  if (has_token(request, config_.get_config()->peer_tokens) || (has_cluster_id(request) && may_be_member(client_fd)))
    return ProxyAccess::kUnrestricted;
  // etcd sends these without the ID. The responses hold its version and its time.
  if (request.target == "/version" || request.target == "/raft/probing") return ProxyAccess::kSingleGet;
  return ProxyAccess::kRefused;
}

bool PeerPortProxy::has_cluster_id(const HttpRequest& request) {
  if (cluster_id_ == 0) cluster_id_ = read_cluster_id(get_etcd_directory(*config_.get_config()));
  return cluster_id_ != 0 && compare_in_constant_time(to_bytes(get_header(request.headers, "X-Etcd-Cluster-ID")),
                                                      to_bytes(fmt::format("{:x}", cluster_id_)));
}

bool PeerPortProxy::may_be_member(int client_fd) {
  KernelAddress peer_address{};
  socklen_t address_size = sizeof peer_address;
  check_system_call(getpeername(client_fd, &peer_address.generic, &address_size), "getpeername");
  const SocketAddress source = from_kernel_address(peer_address);
  const SocketAddress destination = get_bound_address(client_fd);
  const std::optional<uid_t> user_id = find_socket_owner(source, destination);
  // Another host can connect only with allow_plaintext.
  return user_id ? is_node_user(*user_id) : !source.ip.is_loopback() && !destination.ip.is_loopback();
}

bool PeerPortProxy::is_node_user(uid_t user_id) {
  if (user_id == 0 || user_id == geteuid()) return true;
  const auto config = config_.get_config();
  for (const ControlNodeAddress& node : config->nodes) {
    PeerUser& peer = peer_users_[node.name];
    if (peer.pending_status.valid() && peer.pending_status.wait_for(0s) == std::future_status::ready)
      peer.user_id = peer.pending_status.get().member.value_or(MemberStatus{.user_id = peer.user_id}).user_id;
    if (peer.user_id == user_id) return true;
    if (!peer.pending_status.valid()) peer.pending_status = peers_.request_status(node);
  }
  return false;
}

}  // namespace wovenline

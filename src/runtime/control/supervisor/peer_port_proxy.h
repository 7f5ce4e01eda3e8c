// Serves etcd.peer_listen if the configuration has no [tls]. etcd then authenticates no peer, and its peer listener
// also serves the client API, so it listens only on a Unix socket in its private directory.
//
// A member's credential is the random ID of its cluster, which etcd sends with every Raft request. A node's is the peer
// token.
#pragma once

#include "runtime/control/supervisor/peer_client.h"
#include "runtime/http/http_proxy.h"

namespace wovenline {

// It serves one etcd process.
class PeerPortProxy {
 public:
  // config and peers outlive the proxy. Throws std::system_error if it cannot listen on etcd.peer_listen.
  PeerPortProxy(const LiveConfig& config, PeerClient& peers);

 private:
  ProxyAccess check_header(const HttpRequest& request);
  bool has_cluster_id(const HttpRequest& request);
  ProxyAccess check_member_list_access();

  const LiveConfig& config_;
  PeerClient& peers_;
  // 0 until etcd has a log.
  uint64_t cluster_id_ = 0;
  std::vector<std::future<NodeStatus>> pending_statuses_;
  bool has_node_of_earlier_release_ = false;
  // Of the two fields above.
  Instant status_expiry_time_ = kDistantPast;
  HttpProxy proxy_;
};

}  // namespace wovenline

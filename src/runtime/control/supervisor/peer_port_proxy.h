// Serves etcd.peer_listen if the configuration has no [tls]. etcd then authenticates no peer, and its peer listener
// also serves the client API, so it listens only on a Unix socket in its private directory.
//
// A node's credential is the peer token. A member's is the random ID of its cluster, which etcd sends with every Raft
// request, even to another user's listener on the port of a stopped node. So on this host, the ID counts only on a
// connection of root or of a user who runs a node.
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
  ProxyAccess check_header(const HttpRequest& request, int client_fd);
  bool has_cluster_id(const HttpRequest& request);
  bool may_be_member(int client_fd);
  // The first results for the user of another node are false. etcd repeats a refused request.
  bool is_node_user(uid_t user_id);

  struct PeerUser {
    uid_t user_id = 0;
    std::future<NodeStatus> pending_status;
  };

  const LiveConfig& config_;
  PeerClient& peers_;
  // 0 until etcd has a log.
  uint64_t cluster_id_ = 0;
  // By node name.
  std::map<std::string, PeerUser> peer_users_;
  HttpProxy proxy_;
};

}  // namespace wovenline

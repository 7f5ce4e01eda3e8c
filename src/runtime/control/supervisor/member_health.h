// Detects failures of a running etcd member that Raft does not act on.
#pragma once

#include "runtime/control/supervisor/etcd_client.h"

namespace wovenline {

// etcd's TLS listener stops for good after one failed accept, as at the limit on open files.
class PeerPortMonitor {
 public:
  // Blocks for up to a second. A wildcard address is probed on loopback or, if a firewall drops that, at the IP address
  // of the node's etcd_peer_url.
  void probe_port(const ControlConfig& config);
  bool is_unresponsive() const;

 private:
  bool does_request_time_out(const SocketAddress& address);

  // Of consecutive probes.
  int failure_count_ = 0;
  // Until then, a connection that times out may be dropped by a firewall rather than by a full backlog.
  bool has_connected_ = false;
  bool uses_advertised_ip_ = false;
};

// A Raft leader stays in office while its heartbeats arrive, even if its entries, which are larger, do not.
class CommitMonitor {
 public:
  // Returns for how long the leader has committed nothing. Each sample counts as interval, so that a pause of this
  // process does not count.
  Duration add_sample(const EtcdStatus& status, Duration interval);

 private:
  uint64_t commit_index_ = 0;
  Duration stall_duration_{};
};

// The Raft streams of etcd 3.5 have no read timeout. After a firewall has lost its state, a member waits on half-open
// connections until TCP's keepalive ends them, after 165 s. See journal/bugs/K263-half-open-etcd-connections.md.
class StaleConnectionMonitor {
 public:
  // For a member without a leader. Returns true once it should restart, which each time takes twice as long.
  bool add_sample(Instant now, bool reaches_quorum, Duration election_timeout);

 private:
  // Since when new connections have reached a quorum.
  Instant reachable_time_ = kNever;
  int timeout_factor_ = 1;
};

}  // namespace wovenline

#include "runtime/control/supervisor/member_health.h"

#include "net/poller.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

// For each of the connection and the reply, both within the machine.
constexpr Duration kProbeTimeout = 500ms;
constexpr int kMaxProbeFailureCount = 5;
// etcd 3.4 replaces a silent Raft stream by itself after this time.
constexpr Duration kRaftStreamTimeout = 5s;
// If the lack of a leader has another cause, restarts become rare enough for the slowest start of etcd.
constexpr int kMaxTimeoutFactor = 32;

}  // namespace

// A TLS listener closes the connection after this request, which shows as well as a reply that it accepts connections.
bool PeerPortMonitor::does_request_time_out(const SocketAddress& address) {
  constexpr std::string_view kRequest = "GET /version HTTP/1.0\r\n\r\n";
  const FileDescriptor socket = open_socket(get_family(address.ip), SOCK_STREAM);
  const KernelAddress target = to_kernel_address(address, get_family(address.ip));
  if (connect(socket.get(), &target.generic, target.get_size()) != 0 && errno != EINPROGRESS) return false;
  pollfd entry{socket.get(), POLLOUT, 0};
  if (!wait_until_ready({&entry, 1}, kProbeTimeout)) return has_connected_;
  has_connected_ = true;
  return send(socket.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) > 0 &&
         !wait_until_readable(socket.get(), kProbeTimeout);
}

void PeerPortMonitor::probe_port(const ControlConfig& config) {
  SocketAddress address = config.etcd.peer_listen;
  if (const auto url = HttpUrl::parse_text(config.get_own_node().etcd_peer_url);
      url && uses_advertised_ip_ && address.ip.is_unspecified())
    address.ip = IpAddress::parse_text(url->host).value_or(address.ip);
  failure_count_ = does_request_time_out(address) ? std::min(failure_count_ + 1, kMaxProbeFailureCount) : 0;
  if (!has_connected_) uses_advertised_ip_ = !uses_advertised_ip_;
}

bool PeerPortMonitor::is_unresponsive() const { return failure_count_ == kMaxProbeFailureCount; }

Duration CommitMonitor::add_sample(const EtcdStatus& status, Duration interval) {
  const bool is_stalled =
      std::exchange(commit_index_, status.raft_index) == status.raft_index && status.leader_id == status.member_id;
  stall_duration_ = is_stalled ? stall_duration_ + interval : Duration::zero();
  return stall_duration_;
}

bool StaleConnectionMonitor::add_sample(Instant now, bool reaches_quorum, Duration election_timeout) {
  reachable_time_ = reaches_quorum ? std::min(reachable_time_, now) : kNever;
  // A follower campaigns within two election timeouts.
  if (!reaches_quorum || now - reachable_time_ < timeout_factor_ * (kRaftStreamTimeout + 2 * election_timeout))
    return false;
  reachable_time_ = kNever;
  timeout_factor_ = std::min(2 * timeout_factor_, kMaxTimeoutFactor);
  return true;
}

}  // namespace wovenline

#include "runtime/control/supervisor/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <cstring>

#include "common/bytes.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

void copy_ip(const IpAddress& ip, uint32_t* words) {
  const Bytes bytes = Bytes(ip.bytes).last(ip.is_ipv4() ? 4 : 16);
  std::memcpy(words, bytes.data(), bytes.size());
}

}  // namespace

// See sock_diag(7).
std::optional<uid_t> find_socket_owner(const SocketAddress& source, const SocketAddress& destination) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = static_cast<uint8_t>(get_family(source.ip)),
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_sport = htons(source.port),
                    .idiag_dport = htons(destination.port),
                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  copy_ip(source.ip, request.body.id.idiag_src);
  copy_ip(destination.ip, request.body.id.idiag_dst);
  const FileDescriptor netlink(
      check_system_call(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG), "socket"));
  check_system_call(send(netlink.get(), &request, sizeof request, 0), "send");
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  check_system_call(recv(netlink.get(), &reply, sizeof reply, 0), "recv");
  // The kernel reports user 0 for a socket that has been closed.
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.body.idiag_state != TCP_ESTABLISHED ||
      reply.body.idiag_inode == 0)
    return std::nullopt;
  return reply.body.idiag_uid;
}

}  // namespace wovenline

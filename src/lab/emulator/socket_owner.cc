#include "lab/emulator/socket_owner.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include "net/file_descriptor.h"

namespace wovenline {

std::optional<ino_t> find_tcp_socket_inode(const SocketAddress& local, const SocketAddress& remote) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 query;
  } request{};
  request.header = {.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.query = {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~0U};
  request.query.id = {.idiag_sport = htons(local.port),
                      .idiag_dport = htons(remote.port),
                      .idiag_src = {htonl(local.ip.to_ipv4())},
                      .idiag_dst = {htonl(remote.ip.to_ipv4())},
                      .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  struct {
    nlmsghdr header;
    inet_diag_msg socket;
  } reply{};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (send(netlink.get(), &request, sizeof request, 0) != sizeof request ||
      recv(netlink.get(), &reply, sizeof reply, 0) != sizeof reply || reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY ||
      reply.socket.idiag_inode == 0) {
    return std::nullopt;
  }
  return reply.socket.idiag_inode;
}

}  // namespace wovenline

// K1160: a node pauses just after it has read a request's age from the kernel.
#include <fstream>

#include "control_process/supervision_fixture.h"

namespace wovenline {
namespace {

constexpr const char* kPausingLibrarySource = R"(
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

int getsockopt(int fd, int level, int name, void* value, socklen_t* size) {
  const int result = syscall(SYS_getsockopt, fd, level, name, value, size);
  struct sockaddr_in peer;
  socklen_t peer_size = sizeof peer;
  if (level == IPPROTO_TCP && name == TCP_INFO && getpeername(fd, (struct sockaddr*)&peer, &peer_size) == 0 &&
      peer.sin_addr.s_addr == inet_addr("127.0.0.77"))
    sleep(4);
  return result;
}
)";

class PausedChangeTest : public SupervisionTest {};

TEST_F(PausedChangeTest, IsRefusedByTheLeaderAndByAFollower) {
  const TemporaryDirectory directory;
  const std::string source = directory.get_path() / "pause.c";
  const std::string library = directory.get_path() / "pause.so";
  std::ofstream(source) << kPausingLibrarySource;
  ASSERT_EQ(ChildProcess({.arguments = {"cc", "-shared", "-fPIC", source, "-o", library}}).wait_for_exit(60s), 0);
  create_cluster({.environment = {"LD_PRELOAD=" + library}});
  admit_call("first");
  HttpClient client({.bind_ip = IpAddress::parse_text("127.0.0.77")});
  const HttpRequest deletion{
      "DELETE", "/v1/calls/first", {{"Authorization", std::string("Bearer ") + ControlCluster::kApiToken}}};
  const size_t leader = cluster_->wait_for_leader();
  for (const size_t node : {(leader + 1) % 3, leader}) {
    // An election can refuse the request first.
    cluster_->wait_until("the deletion is refused for its age", [&] {
      const HttpResult result = client.fetch_response(cluster_->get_url(node), deletion, 60s);
      EXPECT_TRUE(result.has_status(503));
      return HasFailure() || result.response->body.find("has waited too long") != std::string::npos;
    });
    expect_all_calls_present();
  }
}

}  // namespace
}  // namespace wovenline

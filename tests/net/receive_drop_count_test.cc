#include <gtest/gtest.h>
#include <linux/filter.h>

#include "net/receive_batch.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

class ReceiveDropCountTest : public testing::Test {
 protected:
  void send_datagrams(int datagram_count) const {
    const KernelAddress target = to_kernel_address(socket.get_local_address(), AF_INET);
    for (int index = 0; index < datagram_count; ++index)
      sendto(socket.get_fd(), "payload", 7, 0, &target.generic, target.get_size());
  }

  UdpSocket socket{{.address = {IpAddress::from_ipv4(INADDR_LOOPBACK)}, .buffer_size = 64 << 10}};
};

// The kernel counts a filtered datagram like one with a bad checksum, which only a raw socket could send.
TEST_F(ReceiveDropCountTest, DropsWithoutABacklogAreNotOverflow) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &instruction};
  ASSERT_EQ(setsockopt(socket.get_fd(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  send_datagrams(100);
  EXPECT_EQ(socket.get_receive_drop_count(), 0);
}

TEST_F(ReceiveDropCountTest, OverflowIsCountedAfterTheSocketIsDrained) {
  send_datagrams(500);
  ReceiveBatch batch(4);
  size_t received_count = 0;
  EXPECT_TRUE(wait_until([&] {
    while (const size_t count = batch.receive_datagrams(socket).size()) received_count += count;
    return received_count + socket.get_receive_drop_count() == 500;
  }));
  EXPECT_LT(received_count, 500);
}

}  // namespace
}  // namespace wovenline

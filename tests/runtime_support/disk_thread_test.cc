#include "runtime/support/disk_thread.h"

#include <gmock/gmock.h>

namespace wovenline {
namespace {

TEST(DiskThreadTest, HungTaskBlocksNeitherPostsNorDestructionAndOnlyTheLastTaskFollows) {
  std::promise<void> start;
  std::promise<void> release;
  std::future<int> last_result;
  {
    DiskThread thread;
    thread.post_task([&start, released = release.get_future().share()] {
      start.set_value();
      released.wait();
      return true;
    });
    start.get_future().wait();
    const auto result = std::make_shared<std::promise<int>>();
    last_result = result->get_future();
    for (const int number : {1, 2}) {
      thread.post_task([result, number] {
        result->set_value(number);
        return true;
      });
    }
  }
  release.set_value();
  EXPECT_EQ(last_result.get(), 2);
}

}  // namespace
}  // namespace wovenline

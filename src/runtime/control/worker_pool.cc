#include "runtime/control/worker_pool.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace wovenline {

struct WorkerPool::State {
  explicit State(size_t thread_count) : pool(thread_count) {}
  boost::asio::thread_pool pool;
};

WorkerPool::WorkerPool(size_t thread_count) : state_(std::make_unique<State>(thread_count)) {}
WorkerPool::~WorkerPool() = default;

void WorkerPool::post_task(std::function<void()> task) { boost::asio::post(state_->pool, std::move(task)); }

void WorkerPool::stop_threads() {
  state_->pool.stop();
  state_->pool.join();
}

}  // namespace wovenline

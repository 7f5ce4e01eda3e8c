// Answers all waiting requests for a view of the mesh with one view, so that they delay other reads by at most one.
#pragma once

#include <mutex>
#include <nlohmann/json.hpp>

#include "runtime/control/worker_pool.h"
#include "runtime/http/http_server.h"

namespace wovenline {

// Thread-safe. workers must be stopped before this is destroyed.
class MeshViewQueue {
 public:
  // Each gets its own copy of the body, which has 3 MB at 320 relays.
  static constexpr size_t kMaxWaitingCount = 64;

  MeshViewQueue(WorkerPool& workers, std::function<nlohmann::json()> describe_view)
      : workers_(workers), describe_view_(std::move(describe_view)) {}

  // The view is taken after this call. Past kMaxWaitingCount, the response is 503 at once.
  void add_request(const HttpResponder& respond);

 private:
  void answer_requests();

  WorkerPool& workers_;
  const std::function<nlohmann::json()> describe_view_;
  std::mutex mutex_;
  std::vector<HttpResponder> responders_;
};

}  // namespace wovenline

#include "runtime/control/mesh_view_queue.h"

#include "common/limit_counter.h"
#include "runtime/control/call_json.h"

namespace wovenline {
namespace {

const LimitCounter kViewLimit("mesh_views", "requests for /v1/mesh get 503");

}  // namespace

void MeshViewQueue::add_request(const HttpResponder& respond) {
  std::unique_lock lock(mutex_);
  if (!kViewLimit.check_capacity(responders_.size(), kMaxWaitingCount)) {
    lock.unlock();
    return respond(make_error_response(503, "overloaded", "too many requests are waiting for a view of the mesh"));
  }
  responders_.push_back(respond);
  if (responders_.size() == 1) workers_.post_task([this] { answer_requests(); });
}

void MeshViewQueue::answer_requests() {
  std::unique_lock lock(mutex_);
  const std::vector<HttpResponder> responders = std::exchange(responders_, {});
  lock.unlock();
  const HttpResponse response = make_json_response(describe_view_());
  for (const HttpResponder& respond : responders) respond(response);
}

}  // namespace wovenline

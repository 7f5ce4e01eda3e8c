// GET /v1/events, which reads from the event log of whichever node continues the cursor.
#pragma once

#include "runtime/control/event_log.h"
#include "runtime/control/supervisor/peer_client.h"
#include "runtime/control/supervisor/periodic_thread.h"
#include "runtime/control/worker_pool.h"
#include "runtime/http/http_server.h"

namespace wovenline {

inline constexpr std::string_view kEventsPath = "/v1/events";
inline constexpr std::string_view kEventQueryPath = "/internal/v1/events";

// Thread-safe.
class EventApi {
 public:
  // The references outlive the API.
  EventApi(const LiveConfig& config, EventLog& log);

  void serve_reader(const HttpRequest& request, const HttpResponder& respond);
  void serve_peer(const HttpRequest& request, const HttpResponder& respond);

 private:
  // Readers wait for other nodes, so those must not wait behind readers.
  struct TaskQueue {
    std::atomic<size_t> task_count = 0;
    WorkerPool workers{2};

    void post_task(const HttpResponder& respond, std::function<HttpResponse()> build_response);
  };

  HttpResponse build_page_response(const EventCursor& cursor);
  EventPage query_node(const EventQuery& query);
  Duration sample_peer_positions();

  const LiveConfig& config_;
  EventLog& log_;
  HttpClient client_;
  TaskQueue reader_tasks_;
  TaskQueue peer_tasks_;
  PeriodicThread sample_thread_{[this] { return sample_peer_positions(); }};
};

}  // namespace wovenline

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

  // What the samples show of another node.
  struct PeerState {
    // When the newest request that it has answered was sent.
    Instant reply_time = kDistantPast + 1us;
    // The same, of the first and the newest of the failed requests that have followed a reply.
    Instant first_failure_time = kDistantPast;
    Instant failure_time = kDistantPast;
  };

  HttpResponse build_page_response(const EventCursor& cursor);
  EventPage query_node(const EventQuery& query);
  // Returns what a query of that node counts as while the node does not answer, and otherwise nullopt.
  std::optional<EventReadResult> find_peer_failure(const std::string& name);
  void record_peer_result(const std::string& name, Instant send_time, const HttpResult& result);
  Duration sample_peer_positions();

  const LiveConfig& config_;
  EventLog& log_;
  std::mutex mutex_;
  std::map<std::string, PeerState> peers_;
  HttpClient client_;
  TaskQueue reader_tasks_;
  TaskQueue peer_tasks_;
  PeriodicThread sample_thread_{[this] { return sample_peer_positions(); }};
};

}  // namespace wovenline

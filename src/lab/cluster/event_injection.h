// Both ends of `inject`. commands.h declares the client, inject_events.
#pragma once

#include "lab/cluster/scenario_session.h"

namespace wovenline {

// Takes the requests of `inject` on its own thread and hands them to the launcher's.
class InjectionServer {
 public:
  // cluster outlives the server.
  explicit InjectionServer(const Cluster& cluster);

  // after_last_step runs before each reply.
  void schedule_events(ScenarioSession& session, const std::function<void()>& after_last_step);

 private:
  struct Injection {
    std::string text;
    std::string path;
    std::vector<Event> events;
    HttpResponder respond;
  };

  void queue_request(HttpRequest request, HttpResponder respond);

  const Cluster& cluster_;
  std::mutex mutex_;
  std::vector<Injection> injections_;
  HttpServer server_;
};

}  // namespace wovenline

// Passes an admitted call to the machine of one of its primary relays, so that most of its callers' datagrams stay on
// that machine or use one tunnel (journal/several-machines.md).
#pragma once

#include <mutex>

#include "lab/load/load_context.h"
#include "runtime/http/http_client.h"
#include "runtime/http/http_server.h"

namespace wovenline {

class CallHandover {
 public:
  // Listens if the configuration has a handover_address. play_call is called on several threads, one at a time.
  CallHandover(const LoadContext& context, std::function<void(AdmittedCall)> play_call);

  // Calls play_call, here or on another machine.
  void start_call(AdmittedCall call);
  // Throws std::runtime_error once another machine has failed to take a call.
  void require_success();

 private:
  void send_call(const std::string& url, const HttpRequest& request, Duration end_time);
  HttpResponse receive_call(const HttpRequest& request);
  void play_call_once(AdmittedCall call);

  const LoadContext& context_;
  std::function<void(AdmittedCall)> play_call_;
  std::mutex mutex_;
  // By call. A request that timed out is sent again.
  std::vector<bool> is_started_;
  std::string error_;
  // Last, so that their callbacks end before the other members do.
  HttpClient client_{{.max_connections_per_origin = 4}};
  std::optional<HttpServer> server_;
};

}  // namespace wovenline

// The application backend of the load generator: the PUT, final GET and DELETE of each planned call.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "lab/load/load_context.h"
#include "runtime/http/http_client.h"

namespace wovenline {

class AdmissionDriver {
 public:
  // start_call runs inside process_requests.
  AdmissionDriver(const LoadContext& context, std::function<void(AdmittedCall)> start_call);

  // Sends the requests that are due and handles replies, waiting up to timeout for either.
  // Throws std::runtime_error for a reply that the control API does not allow.
  void process_requests(Duration timeout);
  // False also once the time for retries after the run is over.
  bool has_open_requests() const;

 private:
  enum class Method : uint8_t { kPut, kGet, kDelete };
  struct Request {
    Method method = Method::kPut;
    size_t call_index = 0;
    size_t attempt_index = 0;
    // Until the request is sent, only a preference.
    size_t url_index = 0;
  };
  struct Reply {
    Request request;
    HttpResult result;
    Duration time{};
  };

  void queue_request(const Request& request);
  void send_due_requests();
  std::optional<size_t> find_spare_node() const;
  void send_request(const Request& request);
  void handle_reply(const Reply& reply);
  // Returns false if the status is not one that the method defines.
  bool apply_decision(const Reply& reply);

  const LoadContext& context_;
  std::function<void(AdmittedCall)> start_call_;
  std::multimap<Duration, Request> scheduled_requests_;
  // Per control node: the limit on sent requests, and their number.
  const size_t connection_count_;
  std::vector<size_t> sent_counts_;
  // Per control node: whether its last request got no decision.
  std::vector<bool> is_failing_;
  // They wait here for a free connection, so that their timeouts do not run meanwhile.
  std::deque<Request> due_requests_;
  std::mutex mutex_;
  std::condition_variable reply_available_;
  std::vector<Reply> replies_;
  // Last, so that its callbacks end before the other members do.
  HttpClient client_;
};

}  // namespace wovenline

// Carries API requests to the leader, so that every node accepts every request.
#pragma once

#include <deque>
#include <map>

#include "runtime/control/forward_deadline.h"
#include "runtime/control/ledger_replicator.h"
#include "runtime/http/http_server.h"

namespace wovenline {

inline constexpr std::string_view kForwardPath = "/internal/v1/forward";

// Requests that wait together travel in one HTTP request. One is sent again only if the leader cannot have executed it,
// because a second execution could undo what another client did in between. Thread-safe.
class RequestForwarder {
 public:
  // execute_request handles a request on this node while it is the leader. The references outlive the forwarder.
  RequestForwarder(const LiveConfig& config, const LedgerReplicator& replicator, HttpHandler execute_request);
  ~RequestForwarder();

  void route_request(HttpRequest request, HttpResponder respond);
  // Handles a request for kForwardPath.
  void receive_forwarded_requests(const HttpRequest& group, const HttpResponder& respond_to_sender);

 private:
  struct WaitingRequest {
    HttpRequest request;
    HttpResponder respond;
    Instant arrival_time;
  };
  using RequestGroup = std::vector<WaitingRequest>;

  Duration dispatch_requests();
  void send_group(Instant now, const std::string& url);
  void finish_group(uint64_t group_id, const HttpResult& result);

  const LiveConfig& config_;
  const LedgerReplicator& replicator_;
  HttpHandler execute_request_;
  const uint64_t process_id_ = SystemEntropy().draw_integer() | 1;

  std::mutex mutex_;
  std::deque<WaitingRequest> waiting_;
  std::map<uint64_t, RequestGroup> sent_groups_;
  uint64_t next_group_id_ = 0;
  // Where sent_groups_ went.
  std::string leader_name_;
  RemoteClock leader_clock_;
  // When a leader was last known.
  Instant leader_time_ = kDistantPast;
  Instant next_send_time_ = kDistantPast;

  // The client's callbacks wake the thread and the thread uses the client, so the destructor orders their ends.
  std::unique_ptr<HttpClient> client_;
  PeriodicThread thread_;
};

}  // namespace wovenline

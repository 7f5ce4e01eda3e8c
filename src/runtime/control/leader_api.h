// The requests that only the leader can answer: everything under /v1/calls, /v1/relays and /v1/policy, and relay IDs.
#pragma once

#include "runtime/control/call_inspector.h"
#include "runtime/control/ledger_replicator.h"
#include "runtime/control/read_budget.h"
#include "runtime/control/worker_pool.h"
#include "runtime/http/http_server.h"

namespace wovenline {

// Thread-safe.
class LeaderApi {
 public:
  // Tickets and JSON are built on workers, outside the service's lock. The references outlive the API.
  LeaderApi(const LiveConfig& config, LedgerReplicator& replicator, WorkerPool& workers, WorkerPool& read_workers)
      : config_(config), replicator_(replicator), workers_(workers), read_workers_(read_workers) {}

  // Never throws, and always answers.
  void execute_request(const HttpRequest& request, const HttpResponder& respond);

  CallInspector& get_call_inspector() { return call_inspector_; }

 private:
  // Builds the response on a worker.
  using ResponseBuilder = std::function<HttpResponse()>;

  void submit_call_request(CallMethod method, std::string call_name, const std::string& body, Instant deadline,
                           const HttpResponder& respond);
  void describe_policy(const HttpResponder& respond);
  void change_policy(const std::string& body, Instant deadline, const HttpResponder& respond);
  void list_calls(const HttpRequest& request, const HttpResponder& respond);
  void describe_diagnostics(const std::string& call_name, const HttpResponder& respond);
  void describe_call_quality(const std::string& call_name, const HttpResponder& respond);
  void assign_relay_id(const std::string& body, const HttpResponder& respond);
  void remove_relay(std::string_view relay_text, Instant deadline, const HttpResponder& respond);

  // Answers with what read returns, once the state that it saw has proved current. A read with a unit_count of
  // ReadBudget is bounded by it, and built on read_workers, so that no ticket waits for it.
  void read_linearizably(const HttpResponder& respond, size_t unit_count,
                         const std::function<ResponseBuilder(const AdmissionService&, Instant)>& read);
  ReplyCallback make_reply_callback(const HttpResponder& respond);

  const LiveConfig& config_;
  LedgerReplicator& replicator_;
  WorkerPool& workers_;
  WorkerPool& read_workers_;
  CallInspector call_inspector_;
  ReadBudget read_budget_;
};

enum class ApiRoute : uint8_t {
  kUnknown,
  kCallList,
  kCall,
  kCallDiagnostics,
  kCallQuality,
  kRelay,
  kPolicy,
};

struct ApiTarget {
  ApiRoute route = ApiRoute::kUnknown;
  // The call_id or relay ID, still percent-encoded.
  std::string_view identifier;
  // The value of an Allow header.
  std::string_view allowed_methods;
};

ApiTarget match_api_path(std::string_view path);

}  // namespace wovenline

#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "relay/relay.h"
#include "relay/report_log.h"
#include "runtime/relay/relay_identity.h"
#include "runtime/relay/relay_process_config.h"
#include "runtime/support/limit_monitor.h"

namespace wovenline {

struct ControlNodeStatus {
  std::string url;
  // Whether the node accepted the last report that finished.
  bool is_reachable = false;
};

// Posts load reports to every control node and applies the leader's replies. No worker ever waits for it. Thread-safe.
class LoadReporter {
 public:
  // identity_file is null for a relay with a configured ID.
  LoadReporter(const RelayProcessConfig& config, Relay& relay, IdentityFile* identity_file);
  ~LoadReporter();

  // A node that has not yet answered the previous report gets this one after that. See ReportLog for is_exiting.
  void send_report(bool is_exiting = false);
  // Reports until every node has every session record, for about timeout at most, and at least once.
  void send_last_reports(Duration timeout);
  void set_keys(const MeshKeys& keys);
  void set_turn_certificate_expiry(uint64_t expiry_s) {
    const std::scoped_lock lock(mutex_);
    inventory_.turn_certificate_expiry_s = expiry_s;
  }
  NodeInventory get_inventory() const;
  // Whether the leader has said that another relay has this one's ID.
  bool is_id_in_use() const { return is_id_in_use_; }
  // Whether the leader's reply to the first report, which has the policy, may still come.
  bool awaits_first_reply() const;
  std::vector<ControlNodeStatus> get_node_statuses() const;

 private:
  struct Node {
    std::string url;
    bool has_pending_request = false;
    // Empty after a success, and nullopt before the first result.
    std::optional<std::string> last_error;
  };

  // The answers for the next report. Workers fill it, possibly after the reporter is gone.
  struct Descriptions {
    std::mutex mutex;
    std::map<CallId, std::string> by_call;
  };

  void request_description(CallId call_id);
  std::vector<CallDescription> take_descriptions();
  // Requires mutex_.
  void post_report(size_t node_index);
  void handle_result(size_t node_index, const HttpResult& result);
  // Returns the error, or an empty string.
  std::string apply_reply(const HttpResult& result);

  Relay& relay_;
  const uint32_t generation_;
  IdentityFile* const identity_file_;
  std::atomic<bool> is_id_in_use_ = false;
  mutable std::mutex mutex_;
  std::condition_variable has_reply_;
  MeshKeys keys_;
  NodeInventory inventory_;
  LimitMonitor limit_monitor_;
  std::vector<Node> nodes_;
  ReportLog log_;
  uint64_t logged_loss_count_ = 0;
  // A callback must not use client_ during its destruction.
  bool is_stopping_ = false;
  const std::shared_ptr<Descriptions> descriptions_ = std::make_shared<Descriptions>();
  HttpClient client_;
};

}  // namespace wovenline

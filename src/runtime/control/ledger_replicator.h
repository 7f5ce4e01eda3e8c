// Drives the AdmissionService against etcd: follows the log, claims the leadership, and appends batches.
//
// The node whose etcd member leads Raft claims the ledger, so a failover costs one Raft election and no lease timeout.
// Any node claims it when the log stops growing, until that node takes it back. See journal/control-leadership.md.
#pragma once

#include <atomic>

#include "control/admission_service.h"
#include "net/clocks.h"
#include "runtime/control/buffered_entropy.h"
#include "runtime/control/ledger_auditor.h"
#include "runtime/control/ledger_head_reader.h"
#include "runtime/control/log_preloader.h"

namespace wovenline {

struct ReplicatorCounters {
  std::atomic<uint64_t> batch_count = 0;
  std::atomic<uint64_t> batch_bytes = 0;
  std::atomic<uint64_t> append_microseconds = 0;
  std::atomic<uint64_t> failed_append_count = 0;
  std::atomic<uint64_t> leadership_count = 0;
};

// Thread-safe.
class LedgerReplicator {
 public:
  // The references outlive the replicator.
  LedgerReplicator(const LiveConfig& config, MemberSupervisor& supervisor);

  // Calls action with exclusive access to the service and returns its result.
  template <typename Action>
  auto read_service(Action action) const {
    const std::scoped_lock lock(mutex_);
    return action(service_, read_monotonic_clock());
  }
  // The same for an action that may leave something to append.
  using ServiceAction = std::function<void(AdmissionService&, Instant now)>;
  void modify_service(const ServiceAction& action);
  // The same without waiting for the lock. If another thread holds it, the next holder that posts or appends calls
  // action.
  void post_action(ServiceAction action);

  bool is_leader() const { return is_leader_; }
  // Empty if unknown. It may name this node before is_leader is true.
  std::string get_leader_name() const;
  // The winner of a recent Raft election, which is about to claim the ledger, otherwise the leader.
  std::string get_expected_leader_name() const;
  // Whether this node could take over at once.
  bool is_caught_up() const { return is_caught_up_; }
  // Whether this node has stored or applied one of the last heartbeats.
  bool has_current_ledger() const;
  bool is_storage_full() const { return supervisor_.get_status().is_storage_full; }
  const ReplicatorCounters& get_counters() const { return counters_; }

 private:
  Duration run_step();
  // Needs mutex_. Returns the actions, so that they can be destroyed without it.
  std::vector<ServiceAction> run_posted_actions();
  Duration append_next_batch();
  Duration preload_log();
  Duration follow_log(const MemberStatus& member);
  void apply_page(const LogPage& page, uint64_t first_sequence);
  // Returns whether it has written a claim or tried to.
  bool claim_if_due(const MemberStatus& member);
  // Returns false if a quorum has ceased to be a majority of the nodes, and then steps down.
  bool update_majority_state(size_t voter_count);
  void poll_service(const MemberStatus& member);
  void step_down(std::string_view reason);
  void set_leader_name(const std::string& name);

  const LiveConfig& config_;
  MemberSupervisor& supervisor_;
  LedgerStore store_;
  BufferedEntropy entropy_;
  const uint64_t incarnation_ = entropy_.draw_integer();

  mutable std::mutex mutex_;
  AdmissionService service_;
  // Bounded by the requests that the HTTP server holds.
  std::mutex posted_actions_mutex_;
  std::vector<ServiceAction> posted_actions_;
  mutable std::mutex leader_name_mutex_;
  std::string leader_name_;
  std::atomic<bool> is_leader_ = false;
  std::atomic<bool> is_caught_up_ = false;
  std::atomic<Instant> ledger_update_time_ = kDistantPast;
  ReplicatorCounters counters_;

  // Used by the thread only.
  uint64_t etcd_start_count_ = 0;
  std::optional<LogPreloader> preloader_;
  LeaderClaim claim_;
  LogHead head_;
  size_t page_batch_count_ = 1;
  size_t stalled_poll_count_ = 0;
  // Whether etcd has confirmed a claim of this node since the last failure, which shows that the node can write.
  bool has_confirmed_claim_ = false;
  // Whether the service accepts changes.
  bool is_quorum_a_majority_ = true;
  Instant poll_time_ = kDistantPast;
  Instant append_time_ = kDistantPast;
  std::string last_error_;

  LedgerAuditor auditor_;
  LedgerHeadReader head_reader_;
  PeriodicThread thread_;
};

}  // namespace wovenline

// Checks the ledger that the local etcd member stores. etcd's database has no checksums, and each member evaluates the
// conditions of an append on its own database, so etcd notices neither damage nor a member that misses appends.
#pragma once

#include "runtime/control/ledger_store.h"
#include "runtime/control/supervisor/member_supervisor.h"

namespace wovenline {

// Reports to the supervisor from a thread of its own.
class LedgerAuditor {
 public:
  // The references outlive the auditor.
  LedgerAuditor(const LiveConfig& config, MemberSupervisor& supervisor);

 private:
  // What holds until etcd restarts.
  struct AuditState {
    uint64_t etcd_start_count = 0;
    LedgerAudit audit;
    bool has_diverged = false;
    bool has_passed_verification = false;
    std::optional<Instant> first_comparison_deadline;
    Instant next_verification_time = kDistantPast;
    // Both by node name.
    std::map<std::string, std::future<NodeStatus>> status_requests;
    std::map<std::string, MemberId> damaged_member_ids;
  };

  Duration run_step();
  void verify_stored_log();
  void report_last_sequence();
  // Returns false if it must be repeated, because a peer is still starting.
  bool compare_after_start(const MemberStatus& member);
  // Never waits for a reply, so that a silent node does not delay the comparison with the others.
  void poll_peers(const MemberStatus& member);
  void compare_with_peer(const MemberStatus& member, const NodeStatus& peer);

  const LiveConfig& config_;
  MemberSupervisor& supervisor_;
  LedgerStore store_;
  PeerClient peers_;
  AuditState state_;
  PeriodicThread thread_;
};

}  // namespace wovenline

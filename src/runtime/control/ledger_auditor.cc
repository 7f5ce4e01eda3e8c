#include "runtime/control/ledger_auditor.h"

#include "net/clocks.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

// The wait for a complete copy adds to every start.
constexpr Duration kCopyPollInterval = 20ms;
// A member that misses a heartbeat is found after three of these, before its node would claim the ledger for the stall.
constexpr Duration kComparisonInterval = 250ms;
// The other starters of a round report their last batch within a round trip of this one.
constexpr Duration kFirstComparisonTimeout = 3s;
// A verification reads the whole log, which takes seconds at 1.5 million calls.
constexpr Duration kVerificationInterval = 10min;
// The leader's checkpoints and truncation remove a damaged batch in time.
constexpr Duration kDamagedVerificationInterval = 30s;

}  // namespace

LedgerAuditor::LedgerAuditor(const LiveConfig& config, MemberSupervisor& supervisor)
    : config_(config), supervisor_(supervisor), store_(config.get_config()->etcd), peers_(config), thread_([this] {
        return run_step();
      }) {}

Duration LedgerAuditor::run_step() try {
  const MemberStatus member = supervisor_.get_status();
  if (member.start_count != state_.etcd_start_count) state_ = {.etcd_start_count = member.start_count};
  if (!member.has_complete_copy || state_.has_diverged) return kCopyPollInterval;
  if (read_monotonic_clock() >= state_.next_verification_time) verify_stored_log();
  if (!state_.has_passed_verification) return kComparisonInterval;
  report_last_sequence();
  if (!state_.audit.is_trusted) {
    if (!compare_after_start(member) || state_.has_diverged) return kCopyPollInterval;
    state_.audit.is_trusted = true;
    report_last_sequence();
  }
  if (member.has_raft_leader) poll_peers(member);
  return kComparisonInterval;
} catch (const std::exception& error) {
  log_debug("the ledger cannot be checked", {{"error", error.what()}});
  return kComparisonInterval;
}

void LedgerAuditor::verify_stored_log() try {
  report_last_sequence();
  store_.verify_log();
  state_.audit.damage.clear();
  state_.has_passed_verification = true;
  state_.next_verification_time = read_monotonic_clock() + kVerificationInterval;
} catch (const DamagedLogError& error) {
  state_.audit.damage = error.what();
  supervisor_.set_ledger_audit(state_.etcd_start_count, state_.audit);
  state_.next_verification_time = read_monotonic_clock() + kDamagedVerificationInterval;
}

void LedgerAuditor::report_last_sequence() {
  state_.audit.last_sequence = store_.read_head().last_sequence;
  supervisor_.set_ledger_audit(state_.etcd_start_count, state_.audit);
}

// A member that lacks batches after a start from its disk must not lead, because its appends would soon hide that.
bool LedgerAuditor::compare_after_start(const MemberStatus& member) {
  if (member.state != MemberState::kServing) return true;
  const Instant now = read_monotonic_clock();
  if (!state_.first_comparison_deadline) state_.first_comparison_deadline = now + kFirstComparisonTimeout;
  const bool may_wait = now < *state_.first_comparison_deadline && state_.audit.last_sequence != 0;
  for (const NodeStatus& peer : peers_.fetch_statuses()) {
    if (!peer.member) continue;
    if (may_wait && peer.member->ledger_sequence == 0 &&
        (peer.member->state == MemberState::kStarting || peer.member->state == MemberState::kServing))
      return false;
    compare_with_peer(member, peer);
  }
  return true;
}

void LedgerAuditor::poll_peers(const MemberStatus& member) {
  const auto config = config_.get_config();
  for (const ControlNodeAddress& node : config->nodes) {
    if (node.name == config->name) continue;
    std::future<NodeStatus>& request = state_.status_requests[node.name];
    if (request.valid() && request.wait_for(0s) != std::future_status::ready) continue;
    const NodeStatus peer = request.valid() ? request.get() : NodeStatus();
    request = peers_.request_status(node);
    if (!peer.member) continue;
    // The peer may have its copy from this member.
    if (peer.member->ledger_state == LedgerState::kDamaged &&
        std::exchange(state_.damaged_member_ids[node.name], peer.member->member_id) != peer.member->member_id) {
      state_.next_verification_time = kDistantPast;
    }
    compare_with_peer(member, peer);
  }
}

// After a linearizable read, this member has applied every Raft entry that the peer had applied when it replied.
void LedgerAuditor::compare_with_peer(const MemberStatus& member, const NodeStatus& peer) {
  if (!peer.has_raft_leader() || peer.member->raft_term != member.raft_term ||
      peer.member->ledger_sequence <= state_.audit.last_sequence)
    return;
  EtcdClient etcd(config_.get_config()->etcd);
  etcd.confirm_quorum();
  const uint64_t last_sequence = store_.read_head().last_sequence;
  if (peer.member->ledger_sequence <= last_sequence ||
      std::ranges::count(etcd.list_members(), peer.member->member_id, &EtcdMember::id) == 0) {
    return;
  }
  state_.has_diverged = true;
  supervisor_.set_ledger_audit(state_.etcd_start_count,
                               {.damage = fmt::format("it ends at batch {}, but the same Raft log gave {} batch {}",
                                                      last_sequence, peer.node.name, peer.member->ledger_sequence)});
}

}  // namespace wovenline

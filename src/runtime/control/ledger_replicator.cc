#include "runtime/control/ledger_replicator.h"

#include "runtime/support/logging.h"

namespace wovenline {
namespace {

// How far a follower is behind, and how soon it notices a new leader.
constexpr Duration kFollowInterval = 25ms;
// Each poll examines its share of the calls under the lock: 6,000 of 1.5 million at an idle timeout of 20 s.
constexpr Duration kServicePollInterval = 20ms;
// A ledger that has missed this many heartbeats is not current.
constexpr int kMaxMissedHeartbeatCount = 4;
// Pages are sized for this many bytes, which a follower applies in a few milliseconds.
constexpr size_t kTargetPageBytes = 2 << 20;
constexpr size_t kMaxPageBatchCount = 128;

std::optional<CallError> make_optional_error(bool has_error, const char* code, const char* message) {
  return has_error ? std::optional(CallError{code, message}) : std::nullopt;
}

}  // namespace

LedgerReplicator::LedgerReplicator(const LiveConfig& config, MemberSupervisor& supervisor)
    : config_(config),
      supervisor_(supervisor),
      store_(config.get_config()->etcd),
      service_(config.get_config()->admission, read_monotonic_clock(), entropy_),
      auditor_(config, supervisor),
      // A leader learns the same from each batch that is confirmed.
      head_reader_(
          config.get_config()->etcd, [this] { return !is_leader_ && has_current_ledger(); },
          [this](Instant time, uint64_t sequence) {
            const std::scoped_lock lock(mutex_);
            service_.record_ledger_head(time, sequence);
          }),
      thread_([this] { return run_step(); }) {}

void LedgerReplicator::modify_service(const ServiceAction& action) {
  {
    const std::scoped_lock lock(mutex_);
    action(service_, read_monotonic_clock());
  }
  if (is_leader_) thread_.wake_thread();
}

void LedgerReplicator::post_action(ServiceAction action) {
  {
    const std::scoped_lock lock(posted_actions_mutex_);
    posted_actions_.push_back(std::move(action));
  }
  // Deciding here overlaps with the append that the thread may be waiting for.
  std::vector<ServiceAction> finished_actions;
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) finished_actions = run_posted_actions();
  thread_.wake_thread();
}

std::string LedgerReplicator::get_leader_name() const {
  const std::scoped_lock lock(leader_name_mutex_);
  return leader_name_;
}

std::string LedgerReplicator::get_expected_leader_name() const {
  const std::string elected_node_name = supervisor_.get_status().elected_node_name;
  return elected_node_name.empty() ? get_leader_name() : elected_node_name;
}

bool LedgerReplicator::has_current_ledger() const {
  return is_caught_up_ &&
         read_monotonic_clock() - ledger_update_time_.load() <= kMaxMissedHeartbeatCount * kLedgerHeartbeatInterval;
}

Duration LedgerReplicator::run_step() try {
  const MemberStatus member = supervisor_.get_status();
  if (member.start_count != etcd_start_count_) {
    // After a bootstrap or a recovery, the stored log need not continue the one in memory.
    step_down("etcd restarted");
    etcd_start_count_ = member.start_count;
    preloader_.emplace(config_.get_config()->etcd);
    head_ = {};
    claim_ = {};
    is_caught_up_ = false;
    ledger_update_time_ = kDistantPast;
    const std::scoped_lock lock(mutex_);
    service_.clear_ledger();
  }
  update_majority_state(member.voter_count);
  supervisor_.set_ledger_leader(is_leader_);
  poll_service(member);
  if (preloader_ && member.has_complete_copy) return preload_log();
  if (!member.has_raft_leader) {
    step_down("etcd has no leader");
    return kFollowInterval;
  }
  if (is_leader_ && !member.is_copy_trusted) step_down("the stored ledger has diverged");
  const Duration delay = is_leader_ ? append_next_batch() : follow_log(member);
  last_error_.clear();
  return delay;
} catch (const std::exception& error) {
  if (dynamic_cast<const DamagedLogError*>(&error) != nullptr) {
    is_caught_up_ = false;
    supervisor_.set_ledger_state(etcd_start_count_, LedgerState::kDamaged);
  }
  if (is_leader_) ++counters_.failed_append_count;
  if (std::exchange(last_error_, error.what()) != error.what())
    log_warning("ledger store failed", {{"error", error.what()}});
  step_down("the store failed");
  return kFollowInterval;
}

std::vector<LedgerReplicator::ServiceAction> LedgerReplicator::run_posted_actions() {
  std::vector<ServiceAction> actions;
  {
    const std::scoped_lock lock(posted_actions_mutex_);
    actions.swap(posted_actions_);
  }
  for (const ServiceAction& action : actions) action(service_, read_monotonic_clock());
  return actions;
}

Duration LedgerReplicator::append_next_batch() {
  const Instant start_time = read_monotonic_clock();
  std::unique_lock lock(mutex_);
  if (start_time - append_time_ > kLedgerHeartbeatInterval) {
    append_time_ = start_time;
    service_.request_heartbeat();
  }
  const std::optional<LedgerBatch> batch = service_.take_batch();
  lock.unlock();
  if (!batch) return kServicePollInterval;
  if (!store_.append_batch(claim_, head_, *batch)) {
    step_down("the claim or the log has changed");
    return Duration::zero();
  }
  // The count falls before a voter is removed, so this notices a removal that has overtaken the batch.
  if (!update_majority_state(supervisor_.get_voter_count())) return Duration::zero();
  if (!batch->bytes.empty()) {
    append_time_ = read_monotonic_clock();
    ledger_update_time_ = append_time_;
    ++counters_.batch_count;
    counters_.batch_bytes += batch->bytes.size();
    counters_.append_microseconds += (append_time_ - start_time).count();
  }
  lock.lock();
  const std::vector<ConfirmationCallback> waiters = service_.confirm_batch_and_take_waiters();
  lock.unlock();
  for (const ConfirmationCallback& waiter : waiters) waiter(true);
  return Duration::zero();
}

Duration LedgerReplicator::preload_log() {
  const PreloadResult result = preloader_->load_next_page([this](const ParsedBatch& batch) {
    const std::scoped_lock lock(mutex_);
    return service_.apply_parsed_batch(batch);
  });
  if (result != PreloadResult::kHasMore) preloader_.reset();
  if (result == PreloadResult::kFailed)
    modify_service([](AdmissionService& service, Instant) { service.clear_ledger(); });
  return Duration::zero();
}

Duration LedgerReplicator::follow_log(const MemberStatus& member) {
  const auto get_applied_sequence = [](const AdmissionService& service, Instant) {
    return service.get_applied_sequence();
  };
  uint64_t applied_sequence = read_service(get_applied_sequence);
  const uint64_t first_sequence = applied_sequence == 0 ? head_.first_sequence : applied_sequence + 1;
  const LogPage page = store_.read_page(first_sequence, page_batch_count_);
  const bool is_claim_current = !page.leader.stored_value.empty() && member.raft_term <= page.leader.raft_term;
  const bool has_new_head = page.head.stored_value != head_.stored_value;
  const bool has_new_claim = page.leader.stored_value != claim_.stored_value;
  // After a Raft election the claim is about to be replaced, and its holder may be dead, unless it still appends.
  if (is_claim_current || (head_.last_sequence != 0 && has_new_head)) {
    set_leader_name(page.leader.node_name);
  } else if (has_new_claim) {
    set_leader_name("");
  }
  // The polls of a load follow each other without a delay.
  stalled_poll_count_ = has_new_head || has_new_claim || !page.batches.empty() ? 0 : stalled_poll_count_ + 1;
  const uint64_t known_sequence = (head_.last_sequence != 0 ? head_ : page.head).last_sequence;
  head_ = page.head;
  claim_ = page.leader;

  if (applied_sequence != 0 && first_sequence < head_.first_sequence) {
    log_warning("reloading the ledger",
                {{"applied_sequence", applied_sequence}, {"first_sequence", head_.first_sequence}});
    const std::scoped_lock lock(mutex_);
    service_.clear_ledger();
  } else if (applied_sequence != 0 || first_sequence <= head_.first_sequence) {
    // A load starts at the oldest batch that is still stored, which is the first of this page even after a truncation.
    apply_page(page, std::max(first_sequence, head_.first_sequence));
  }
  applied_sequence = read_service(get_applied_sequence);
  // A busy leader is always a few batches ahead. A claim stops it, and the rest is applied afterwards.
  is_caught_up_ =
      member.is_copy_trusted && (applied_sequence >= head_.last_sequence ||
                                 (applied_sequence != 0 && head_.last_sequence - applied_sequence < page_batch_count_));
  if (is_caught_up_) supervisor_.set_ledger_state(etcd_start_count_, LedgerState::kLoaded);
  // The few batches that a loading node still lacks may be old, and may hold every call.
  if (is_caught_up_ && applied_sequence >= known_sequence && !page.batches.empty())
    ledger_update_time_ = read_monotonic_clock();
  if (is_caught_up_ && claim_if_due(member)) return Duration::zero();
  if (applied_sequence < head_.last_sequence) return Duration::zero();
  if (applied_sequence > head_.last_sequence || !is_caught_up_ || claim_.incarnation != incarnation_)
    return kFollowInterval;

  set_leader_name(claim_.node_name);
  const std::scoped_lock lock(mutex_);
  service_.become_leader(read_monotonic_clock());
  is_leader_ = true;
  ++counters_.leadership_count;
  log_info("became the leader", {{"sequence", applied_sequence}, {"calls", service_.get_call_count()}});
  return Duration::zero();
}

void LedgerReplicator::apply_page(const LogPage& page, uint64_t first_sequence) {
  size_t byte_count = 1;
  uint64_t sequence = first_sequence;
  for (const std::string& batch : page.batches) {
    byte_count += batch.size();
    const std::scoped_lock lock(mutex_);
    if (!service_.apply_batch(to_bytes(batch)))
      throw DamagedLogError(fmt::format("batch {} is damaged or missing, or has a newer format", sequence));
    if (service_.get_applied_sequence() > sequence) {
      // An empty ledger accepts any batch, so only this shows that the first one is missing.
      service_.clear_ledger();
      throw DamagedLogError(fmt::format("batch {} is missing", sequence));
    }
    ++sequence;
  }
  if (!page.batches.empty()) {
    page_batch_count_ = std::clamp<size_t>(kTargetPageBytes * page.batches.size() / byte_count, 2, kMaxPageBatchCount);
  }
}

bool LedgerReplicator::claim_if_due(const MemberStatus& member) {
  const bool is_own_claim = claim_.incarnation == incarnation_;
  if (is_own_claim && has_confirmed_claim_) return false;
  const auto config = config_.get_config();
  const LeaderClaim claim{config->name, member.raft_term, incarnation_};
  // Only the Raft leader's node can hand over, so it takes the ledger back from one that claimed it during a stall.
  if (member.is_raft_leader && (member.raft_term > claim_.raft_term ||
                                (member.raft_term == claim_.raft_term && !is_own_claim && member.can_lead()))) {
    store_.claim_leadership(claim);
    has_confirmed_claim_ = true;
    return true;
  }
  // Polls are counted instead of time, so that a node that was itself paused does not count the leader as stalled.
  // A node with a storage fault lets the others go first.
  const Duration timeout = config->etcd.get_takeover_timeout() * (member.has_storage_fault() ? 2 : 1);
  if (!is_own_claim && static_cast<int64_t>(stalled_poll_count_) * kFollowInterval <= timeout) return false;
  stalled_poll_count_ = 0;
  // It fails if only the local member was behind.
  has_confirmed_claim_ = store_.claim_stalled_log(claim_, head_, claim);
  return true;
}

bool LedgerReplicator::update_majority_state(size_t voter_count) {
  const bool is_majority = config_.get_config()->is_quorum_a_majority(voter_count);
  if (std::exchange(is_quorum_a_majority_, is_majority) == is_majority) return true;
  if (!is_majority) step_down("a quorum is no longer a majority of the nodes");
  const std::scoped_lock lock(mutex_);
  service_.set_write_error(make_optional_error(!is_majority, "no_majority",
                                               "too few control nodes have joined to store a change on a majority"));
  // A repeated request changes nothing, so only a write shows that a majority has the earlier batches.
  service_.request_heartbeat();
  return is_majority;
}

void LedgerReplicator::poll_service(const MemberStatus& member) {
  std::vector<ServiceAction> finished_actions;
  const std::scoped_lock lock(mutex_);
  const Instant now = read_monotonic_clock();
  service_.set_admission_error(make_optional_error(member.is_storage_full, "storage_full",
                                                   "the leader's disk or its etcd quota is nearly full"));
  finished_actions = run_posted_actions();
  if (now - poll_time_ < kServicePollInterval) return;
  poll_time_ = now;
  service_.poll(now);
}

void LedgerReplicator::step_down(std::string_view reason) {
  set_leader_name("");
  stalled_poll_count_ = 0;
  has_confirmed_claim_ = false;
  if (!is_leader_.exchange(false)) return;
  log_warning("stepped down", {{"reason", reason}});
  const std::scoped_lock lock(mutex_);
  service_.step_down();
}

void LedgerReplicator::set_leader_name(const std::string& name) {
  const std::scoped_lock lock(leader_name_mutex_);
  leader_name_ = name;
}

}  // namespace wovenline

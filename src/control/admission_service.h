// The control role, without sockets, threads or clocks. One thread at a time may use an instance.
//
// The ledger is a log of batches in a store that the driver provides: etcd, or a vector in the simulator.
//   A follower passes each stored batch, in order, to apply_batch.
//   A node that has applied the whole log and won the election calls become_leader.
//   The leader repeats: take_batch, append it to the store if still leader there, confirm_batch.
//   If that append fails or its outcome is unknown, it calls step_down and follows again.
// Every node gets every load report, so a new leader admits at once.
#pragma once

#include <functional>
#include <memory>

#include "control/admission_config.h"
#include "control/call_history.h"
#include "control/ledger.h"
#include "control/policy_change.h"
#include "control/quality_store.h"
#include "control/relay_registry.h"

namespace wovenline {

// Called exactly once, from within a method of the service or by its driver. It must not call the service.
using ReplyCallback = std::function<void(CallReply)>;
// The same, with whether the leader's state at the time of the request proved to be current and stored.
using ConfirmationCallback = std::function<void(bool confirmed)>;

// The same, with the generation of a relay's ID or the cause of a 503.
using AssignmentCallback = std::function<void(const std::variant<uint32_t, CallError>&)>;

// The same, with the stored policy or the reply that denies the change.
using PolicyCallback = std::function<void(const std::variant<TrafficPolicy, CallReply>&)>;

class AdmissionService {
 public:
  // entropy outlives the service.
  AdmissionService(const AdmissionConfig& config, Instant now, EntropySource& entropy);
  ~AdmissionService();

  // Returns false, changing nothing, if the batch is malformed or does not follow get_applied_sequence. An empty ledger
  // accepts any sequence, because the stored log starts wherever it was last truncated.
  [[nodiscard]] bool apply_batch(Bytes batch);
  [[nodiscard]] bool apply_parsed_batch(const ParsedBatch& batch);
  // The last batch that was applied or confirmed; 0 for none.
  uint64_t get_applied_sequence() const;
  // Empties the ledger of a follower that has fallen behind the start of the stored log.
  void clear_ledger();

  void become_leader(Instant now);
  // Reverts what is unconfirmed and answers its requests with kUnavailable.
  void step_down();
  bool is_leader() const;

  // The reply comes when a batch taken after this call is confirmed, or at once for an invalid request or a follower.
  void submit_request(Instant now, MeshTime wall_time, const CallRequest& request, ReplyCallback callback);
  // Makes what the caller has just read from get_ledger linearizable.
  void request_confirmation(ConfirmationCallback callback);
  // See RelayMembership::assign_generation.
  void assign_relay_id(Instant now, const RelayContact& contact, AssignmentCallback callback);
  // Forgets a relay that is gone for good, so that its silence no longer holds back the release of abandoned calls.
  void remove_relay(Instant now, RelayId relay, ReplyCallback callback);
  // Applies all of changes or none.
  void change_policy(const std::vector<PolicyChange>& changes, PolicyCallback callback);
  // Makes the next batch a write even if it has no change, which shows the followers that the leader works.
  void request_heartbeat();
  // While set, new calls get kUnavailable with this error; everything else goes on.
  void set_admission_error(std::optional<CallError> error);
  // While set, every request but GET gets kUnavailable with this error, and no call is released.
  void set_write_error(std::optional<CallError> error);
  void set_keys(const MeshKeys& keys);

  // Returns nullopt while a batch is unconfirmed or nothing waits.
  std::optional<LedgerBatch> take_batch();
  void confirm_batch();
  // The same, but the driver calls each waiter with true, which needs no access to the service.
  [[nodiscard]] std::vector<ConfirmationCallback> confirm_batch_and_take_waiters();

  // Returns the reply for the relay; nullopt on a follower.
  std::optional<ControlUpdate> receive_load_report(Instant now, const LoadReport& report);
  // For a report that could not be opened. Its relay runs, so it does not expire. Without an authenticated sender, that
  // holds for the relays that advertise source_ip.
  void record_refused_report(Instant now, std::optional<RelayId> sender, const IpAddress& source_ip);
  // Called at least every 100 ms. Releases abandoned calls, so take_batch follows.
  void poll(Instant now);

  // The page that starts at first_shard_index, which is below kShardCount.
  CallObservations list_observations(Instant now, size_t first_shard_index);
  // Adds a page of another node, which made it no earlier than request_time. Without the ledger, only the degradations
  // are kept.
  void add_observations(Instant request_time, const CallObservations& page);
  // Rises when clear_ledger discards observations.
  uint64_t get_clear_count() const;

  size_t get_call_count() const;
  // Whether it has reached max_calls.
  bool is_ledger_full() const;
  std::vector<ConfiguredLinkUsage> list_configured_links() const;
  // Whether the relay can be given callers, and how many relays can.
  bool accepts_callers(Instant now, const RelayState& state) const;
  size_t count_live_relays(Instant now) const;
  // The callers that admission would place on the relay in all, and in addition to its reservations, if they are like
  // its present ones. spare_count is nullopt unless the relay can be given callers. The relay has reported.
  struct RelayCapacity {
    uint32_t total_count = 0;
    std::optional<uint32_t> spare_count;
  };
  RelayCapacity estimate_capacity(RelayId relay) const;
  // The running relays that have not reported the policy of get_ledger.
  size_t count_relays_without_policy(Instant now) const;
  // The calls that this node has released as abandoned.
  uint64_t get_abandoned_call_count() const;
  // The released calls that this node has admitted again, because a relay reported them.
  uint64_t get_restored_call_count() const;
  // On a leader, this includes unconfirmed changes.
  const Ledger& get_ledger() const;
  const RelayRegistry& get_relay_registry() const;
  const QualityStore& get_quality_store() const;
  // See CallHistoryTable.
  EndedCalls take_ended_calls(Instant now, bool has_current_ledger = false);
  void add_session(Instant now, const ReportedSession& session);
  LiveSessionPage list_live_sessions(CallId first_call_id);
  void record_ledger_head(Instant time, uint64_t sequence);
  CallHistoryTable& get_call_histories();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline

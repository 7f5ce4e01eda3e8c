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
#include "control/call_reply.h"
#include "wire/load_report.h"

namespace wovenline {

struct LedgerBatch {
  // Counts from 1 without gaps.
  uint64_t sequence = 0;
  // Empty if the batch holds only reads: then the driver stores nothing and only verifies that it is still the leader.
  ByteVector bytes;
  // Once this batch is stored, those below this sequence may be deleted.
  uint64_t first_needed_sequence = 0;
};

// Called exactly once, from within a method of the service. It must not call the service.
using ReplyCallback = std::function<void(CallReply)>;

class AdmissionService {
 public:
  // entropy outlives the service.
  AdmissionService(const AdmissionConfig& config, Instant now, EntropySource& entropy);
  ~AdmissionService();

  // Returns false, changing nothing, if the batch is malformed or does not follow get_applied_sequence. An empty ledger
  // accepts any sequence, because the stored log starts wherever it was last truncated.
  [[nodiscard]] bool apply_batch(Bytes batch);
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
  // Returns nullopt while a batch is unconfirmed or nothing waits.
  std::optional<LedgerBatch> take_batch();
  void confirm_batch();

  // Returns the reply for the relay; nullopt on a follower.
  std::optional<ControlUpdate> receive_load_report(Instant now, const LoadReport& report);
  // Called about every 100 ms. Releases abandoned calls, so take_batch follows.
  void poll(Instant now);

  size_t get_call_count() const;
  // The relays that can be given callers.
  size_t count_live_relays(Instant now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline

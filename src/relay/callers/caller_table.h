// The callers that are attached to one worker, and the check of their tickets.
#pragma once

#include "relay/callers/caller_session.h"
#include "relay/expiring_table.h"
#include "relay/status_board.h"
#include "wire/trunk_header_compression.h"

namespace wovenline {

// Returns the grant of an authentic hello to the relay self.
std::optional<Grant> authenticate_caller(const Hello& hello, const MeshKeys& keys, RelayId self);

class CallerTable {
 public:
  CallerTable(WorkerContext& worker, const CallerSession::Parts& parts);

  void receive_hello(const NetworkPath& source, const Hello& hello);
  // Returns why a new link with this authentic grant is refused, if it is.
  std::optional<RejectReason> check_grant(const Grant& grant);
  std::shared_ptr<CallerSession> find_or_create_session(const CallerHandshake& handshake);
  // The table holds only the current session of each participant.
  void add_session(CallerSession& session);
  void remove_session(const CallerSession& session);

  CallerSession* find_session(CallId call_id, ParticipantIndex participant) const {
    const auto entry = sessions_.find({call_id, participant});
    return entry == sessions_.end() ? nullptr : entry->second;
  }
  // Loads the sessions to which the packets among messages are addressed into the cache.
  void prefetch_receivers(std::span<const Bytes> messages, const TrunkHeaderTable& contexts) const;
  // The call's sessions on this worker.
  InlineVector<CallerSession*, 2> list_call_sessions(CallId call_id) const;
  bool is_empty() const { return sessions_.empty(); }

  void revoke_call(CallId call_id);
  void mark_revocations_stale() { are_revocations_stale_ = true; }
  void forget_revocations();
  void announce_drain();
  // A shed caller sends little, so it would learn of a higher limit late, and the worker would restore too much.
  void announce_cpu_limit();
  void add_received_packets(const ReceptionCounts& previous, const ReceptionCounts& current);
  // The participant has fallen silent, and its last reported status is degraded.
  void record_degraded_end(const Grant& grant);
  // Returns whether record_degraded_end was called for the participant since the last call.
  bool take_degraded_end(const Grant& grant);
  void fill_status(WorkerStatus& worker_status) const;

 private:
  struct Revocation {
    // When this relay first learned of it.
    Instant time;
    Instant leader_wait_start_time;
  };

  std::vector<CallerSession*> list_sessions(bool (*predicate)(const CallerSession&)) const;
  std::shared_ptr<ParticipantState> find_or_create_participant(const Grant& grant);

  WorkerContext& worker_;
  const CallerSession::Parts parts_;
  absl::flat_hash_map<std::pair<CallId, ParticipantIndex>, CallerSession*> sessions_;
  // With the start of the last wait for a leader.
  ExpiringTable<CallId, Revocation> revoked_calls_;
  bool are_revocations_stale_ = false;
  // Those of which a session has recently closed.
  ExpiringTable<std::pair<CallId, ParticipantIndex>, std::shared_ptr<ParticipantState>> recent_participants_;
  ExpiringTable<std::pair<CallId, ParticipantIndex>, bool> degraded_ends_;
  std::array<uint64_t, kLayerCount> expected_packets_{};
  std::array<uint64_t, kLayerCount> on_time_packets_{};
};

}  // namespace wovenline

#include "relay/callers/caller_table.h"

#include "relay/connection_table.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// A revoked call that was evicted can attach, and is revoked again by the reply to the next load report.
constexpr size_t kMaxRevokedCount = 32'768;
constexpr Duration kRevocationLifetime = 24h;
// A pending load report times out, and the next one is answered.
constexpr Duration kLeaderWaitTime = 3s;
// Between two waits, a caller dials at least once and learns that its call has ended.
constexpr Duration kLeaderWaitInterval = 8s;
// Each primary caller elsewhere keeps two standbys, and a failed relay's callers come on top. The constant covers
// small relays that are the standby of a large region.
constexpr size_t kSessionsPerCapacityCaller = 4;
constexpr size_t kExtraSessions = 16'384;
const LimitCounter kSessionLimit("caller_sessions", "callers are refused; raise capacity_callers");
// An evicted participant starts anew: with full token buckets, and the rank of a new call.
constexpr size_t kMaxRecentParticipantCount = 32'768;
constexpr Duration kParticipantLifetime = 10s;
// Above the default idle timeout, after which a call without callers is released.
constexpr Duration kDegradedEndLifetime = 1h;
// No caller receives this many packets between two heartbeats; a larger step is a false report.
constexpr uint32_t kMaxPacketCountStep = 100'000;

}  // namespace

std::optional<Grant> authenticate_caller(const Hello& hello, const MeshKeys& keys, RelayId self) {
  const std::optional<Grant> grant = open_grant(hello.credential, keys);
  return grant && verify_hello(hello, grant->proof_key, self) ? grant : std::nullopt;
}

CallerTable::CallerTable(WorkerContext& worker, const CallerSession::Parts& parts)
    : worker_(worker),
      parts_(parts),
      revoked_calls_(kMaxRevokedCount, kRevocationLifetime),
      recent_participants_(kMaxRecentParticipantCount, kParticipantLifetime),
      degraded_ends_(kMaxRecentParticipantCount, kDegradedEndLifetime) {}

void CallerTable::receive_hello(const NetworkPath& source, const Hello& hello) {
  const std::optional<Grant> grant = authenticate_caller(hello, worker_.keys, worker_.shared.config.self.id);
  if (!grant) return worker_.increment_counter(RelayCounter::kUnauthenticDatagrams);
  if (const size_t owner_index = worker_.shared.calls.place_call(worker_.now, *grant); owner_index != worker_.index)
    return worker_.hand_off_datagram(owner_index, source, hello.datagram);
  worker_.hello_limiter.record_answer(worker_.now, hello);
  const std::optional<HelloOptions> options = decode_message<HelloOptions>(hello.options);
  if (!options) return worker_.increment_counter(RelayCounter::kMalformedDatagrams);
  if (const std::optional<RejectReason> reason = check_grant(*grant)) {
    worker_.increment_counter(RelayCounter::kRejectedHandshakes);
    const Revocation* revocation = revoked_calls_.find_entry(grant->call_id);
    const Duration revocation_age = revocation != nullptr ? worker_.now - revocation->time : 0us;
    return parts_.connections.queue_datagram(source, reject_hello(hello, grant->proof_key, *reason, revocation_age));
  }
  const CallerHandshake handshake{*grant, GrantSeal(hello.credential), options->instance_id, worker_.now};
  parts_.connections.accept_connection(
      hello, source, grant->proof_key,
      [this, handshake](const SessionKeys& keys, const NetworkPath& path, Duration round_trip_time) {
        return std::make_unique<CallerLink>(worker_, parts_.connections, *this, handshake, keys, path, round_trip_time);
      });
}

std::optional<RejectReason> CallerTable::check_grant(const Grant& grant) {
  revoked_calls_.remove_expired(worker_.now);
  if (Revocation* revocation = revoked_calls_.find_entry(grant.call_id)) {
    if (!are_revocations_stale_) return RejectReason::kCallEnded;
    // The ticket may be from a restored leader that has not replied to this relay yet.
    Instant& wait_start = revocation->leader_wait_start_time;
    if (worker_.now - wait_start > kLeaderWaitInterval) wait_start = worker_.now;
    return worker_.now - wait_start < kLeaderWaitTime ? RejectReason::kUnavailable : RejectReason::kCallEnded;
  }
  const RelayConfig& config = worker_.shared.config;
  const size_t session_limit =
      config.capacity_callers.value_or(kDefaultCapacityCallers) * kSessionsPerCapacityCaller / config.worker_count;
  if (!worker_.clock || worker_.is_draining() ||
      !kSessionLimit.check_capacity(sessions_.size(), session_limit + kExtraSessions)) {
    return RejectReason::kUnavailable;
  }
  if (grant.expiry_time < worker_.clock->estimate_time(worker_.now)) return RejectReason::kTicketExpired;
  return std::nullopt;
}

std::shared_ptr<ParticipantState> CallerTable::find_or_create_participant(const Grant& grant) {
  if (const CallerSession* session = find_session(grant.call_id, grant.participant)) return session->get_participant();
  recent_participants_.remove_expired(worker_.now);
  if (const auto* participant = recent_participants_.find_entry({grant.call_id, grant.participant}))
    return *participant;
  return std::make_shared<ParticipantState>(grant.call_id, worker_.now);
}

std::shared_ptr<CallerSession> CallerTable::find_or_create_session(const CallerHandshake& handshake) {
  std::shared_ptr<ParticipantState> participant = find_or_create_participant(handshake.grant);
  const auto session = std::ranges::find(participant->sessions, handshake.instance_id, &CallerSession::get_instance_id);
  if (session != participant->sessions.end()) return (*session)->shared_from_this();
  return std::make_shared<CallerSession>(worker_, parts_, handshake, std::move(participant));
}

void CallerTable::add_session(CallerSession& session) {
  const Grant& grant = session.get_grant();
  if (revoked_calls_.find_entry(grant.call_id) != nullptr) return session.end_call();
  sessions_[{grant.call_id, grant.participant}] = &session;
}

void CallerTable::remove_session(const CallerSession& session) {
  const Grant& grant = session.get_grant();
  if (find_session(grant.call_id, grant.participant) == &session) sessions_.erase({grant.call_id, grant.participant});
  recent_participants_.insert_entry(worker_.now, {grant.call_id, grant.participant}, session.get_participant());
}

// Each loop follows one level of indirection for all messages.
void CallerTable::prefetch_receivers(std::span<const Bytes> messages, const TrunkHeaderTable& contexts) const {
  InlineVector<std::pair<CallId, ParticipantIndex>, MessageHandler::kMaxPrefetchCount> keys;
  for (const Bytes message : messages) {
    const std::optional<Packet> packet = contexts.expand_packet(message);
    if (!packet || packet->header.hop_index + 1U != packet->header.route.size()) continue;
    keys.push_back({packet->header.call_id, packet->header.sender ^ 1});
    sessions_.prefetch(keys.back());
  }
  InlineVector<const CallerSession*, MessageHandler::kMaxPrefetchCount> receivers;
  for (const auto& [call_id, participant] : keys) {
    if (const CallerSession* session = find_session(call_id, participant)) receivers.push_back(session);
  }
  for (const CallerSession* session : receivers) prefetch_object(*session);
  for (const CallerSession* session : receivers) {
    prefetch_bytes(session->get_participant().get(), sizeof(ParticipantState));
    session->get_selected_link().prefetch_fields();
  }
}

InlineVector<CallerSession*, 2> CallerTable::list_call_sessions(CallId call_id) const {
  InlineVector<CallerSession*, 2> sessions;
  for (ParticipantIndex participant : {0, 1}) {
    if (CallerSession* session = find_session(call_id, participant)) sessions.push_back(session);
  }
  return sessions;
}

void CallerTable::revoke_call(CallId call_id) {
  const Revocation* earlier = revoked_calls_.find_entry(call_id);
  revoked_calls_.insert_entry(worker_.now, call_id, {earlier != nullptr ? earlier->time : worker_.now, kDistantPast});
  for (CallerSession* session : list_call_sessions(call_id)) session->end_call();
}

void CallerTable::forget_revocations() {
  revoked_calls_.remove_expired(kNever);
  are_revocations_stale_ = false;
}

std::vector<CallerSession*> CallerTable::list_sessions(bool (*predicate)(const CallerSession&)) const {
  std::vector<CallerSession*> sessions;
  for (const auto& [key, session] : sessions_) {
    if (predicate(*session)) sessions.push_back(session);
  }
  // The order of a hash table differs between processes, and a simulation must not.
  std::ranges::sort(sessions, {}, [](const CallerSession* session) {
    return std::pair(session->get_grant().call_id, session->get_grant().participant);
  });
  return sessions;
}

void CallerTable::announce_drain() {
  for (CallerSession* session : list_sessions([](const CallerSession&) { return true; })) session->announce_drain();
}

void CallerTable::announce_cpu_limit() {
  const auto needs_notice = [](const CallerSession& session) { return session.has_unannounced_limit(); };
  for (CallerSession* session : list_sessions(needs_notice)) session->announce_cpu_limit();
}

void CallerTable::add_received_packets(const ReceptionCounts& previous, const ReceptionCounts& current) {
  for (size_t index = 0; index < kLayerCount; ++index) {
    const uint32_t expected = current.expected_packets[index] - previous.expected_packets[index];
    const uint32_t on_time = current.on_time_packets[index] - previous.on_time_packets[index];
    if (std::max(expected, on_time) > kMaxPacketCountStep) continue;
    expected_packets_[index] += expected;
    on_time_packets_[index] += on_time;
  }
}

void CallerTable::record_degraded_end(const Grant& grant) {
  degraded_ends_.remove_expired(worker_.now);
  degraded_ends_.insert_entry(worker_.now, {grant.call_id, grant.participant}, true);
}

bool CallerTable::take_degraded_end(const Grant& grant) {
  const bool has_entry = degraded_ends_.find_entry({grant.call_id, grant.participant}) != nullptr;
  degraded_ends_.erase_entry({grant.call_id, grant.participant});
  return has_entry;
}

void CallerTable::fill_status(WorkerStatus& worker_status) const {
  RelayStatus& status = worker_status.status;
  status.expected_packets = expected_packets_;
  status.on_time_packets = on_time_packets_;
  for (const auto& [key, session] : sessions_) {
    worker_.shared.calls.renew_lease(worker_.now, key.first, worker_.index);
    if (session->is_active()) worker_status.active_calls.push_back(make_active_call(session->get_grant()));
    if (!session->is_primary()) continue;
    ++status.primary_caller_count;
    worker_status.moved_caller_count += session->is_assigned_elsewhere() ? 1 : 0;
    (session->is_assigned_elsewhere() ? worker_status.moved_caller_cost : worker_status.assigned_caller_cost) +=
        session->estimate_cost();
    worker_status.silent_caller_count += session->is_silent() ? 1 : 0;
    status.degraded_caller_count += session->is_degraded() ? 1 : 0;
    if (!session->get_route().empty()) status.routes.push_back({session->get_route(), 1});
  }
  status.standby_caller_count = sessions_.size() - status.primary_caller_count;
}

}  // namespace wovenline

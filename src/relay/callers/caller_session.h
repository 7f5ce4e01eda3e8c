#pragma once

#include "relay/callers/caller_link.h"
#include "relay/callers/participant_state.h"
#include "relay/callers/recent_audio.h"
#include "relay/callers/session_recorder.h"
#include "wire/caller_cost.h"

namespace wovenline {

class Forwarder;
class RelayMessageHandler;
struct PathChoice;

// The attachment of one instance of a participant to this relay, as its primary or as a standby. Both roles carry media
// both ways. It receives on all its links, which own it, and sends on one.
class CallerSession : public std::enable_shared_from_this<CallerSession> {
 public:
  // The parts of its worker that it calls.
  struct Parts {
    ConnectionTable& connections;
    CallerTable& callers;
    Forwarder& forwarder;
    RelayMessageHandler& relay_messages;
  };

  // parts outlives the session. add_link follows at once.
  CallerSession(WorkerContext& worker, const Parts& parts, const CallerHandshake& handshake,
                std::shared_ptr<ParticipantState> participant);

  // These five are for CallerLink. No call follows the removal of the last link.
  void add_link(CallerLink& link);
  void remove_link(CallerLink& link);
  void handle_packet(CallerLink& link, Packet& packet);
  void handle_message(CallerLink& link, const UplinkMessage& message);
  // Called every second, and at the time that it returns.
  Instant run_maintenance();

  // Sends a packet that has reached its egress. Returns false if the caller has stopped answering.
  bool deliver_packet(Packet& packet);
  bool has_received_audio(const PacketHeader& header) const;
  void send_message(const DownlinkMessage& message) { selected_link_->send_message(message); }
  void apply_rate_update(const RateUpdate& update);
  // Tells the caller whether the relay is draining.
  void announce_drain();
  bool has_unannounced_limit() const;
  void announce_cpu_limit() { update_service(apply_cpu_state(service_)); }
  void end_call();
  // The next heartbeat then reports the status, whether or not it has changed.
  void forget_reported_status() { reported_degradation_.reset(); }

  InstanceId get_instance_id() const { return rank_.id; }
  const CallerLink& get_selected_link() const { return *selected_link_; }
  const Grant& get_grant() const { return grant_; }
  const std::shared_ptr<ParticipantState>& get_participant() const { return participant_; }
  bool is_primary() const { return heartbeat_.primary; }
  uint32_t estimate_cost() const { return estimate_caller_cost(grant_.rates_kbit_s, heartbeat_.peer_rates_kbit_s); }
  bool is_assigned_elsewhere() const { return heartbeat_.is_assigned_elsewhere; }
  // Whether the control nodes hear of the call from this relay. A caller cannot avoid that by never claiming a primary.
  bool is_active() const;
  bool is_silent() const { return get_silence_duration() > kSilentCallerTime; }
  bool is_degraded() const {
    if (heartbeat_.reason == StatusReason::kPeerSilent) return !heartbeat_.awaits_peer;
    return heartbeat_.reason != StatusReason::kNone && heartbeat_.reason != StatusReason::kCallEnded;
  }
  const Route& get_route() const { return route_; }
  // Of the caller's route and this worker's CPU.
  Priority get_priority_limit() const;
  CallerDetails get_details() const;

 private:
  enum class State : uint8_t {
    kAttached,
    // The backend has deleted the call, and the caller's Detach is awaited.
    kDeleted,
    // The instance has stopped, and may repeat its Detach.
    kClosed,
  };

  // caller_session.cc
  void close_links();
  void handle_request(CallerLink& link, const CallerHeartbeat& heartbeat);
  void adopt_heartbeat(const CallerHeartbeat& heartbeat);
  void mark_active();
  Duration get_silence_duration() const;

  WorkerContext& worker_;
  const Parts& parts_;
  const std::shared_ptr<ParticipantState> participant_;
  std::vector<CallerLink*> links_;
  State state_ = State::kAttached;
  // The newest of any link.
  CallerHeartbeat heartbeat_;
  Instant last_active_time_ = kDistantPast;

  // caller_paths.cc
  void select_links();
  // A link that starts to carry media gets what the former one has not delivered.
  void apply_role(CallerLink& link, const CallerHeartbeat& heartbeat);
  // Whether another link has brought this packet already.
  bool is_second_copy(const PacketHeader& header);

  // Packets and messages for the caller take the first. Audio and reports also take the second, unless it is null.
  CallerLink* selected_link_ = nullptr;
  CallerLink* duplicate_link_ = nullptr;
  RecentAudio uplink_audio_;
  RelayId uplink_egress_ = kNoRelay;

  // caller_grant.cc
  void handle_request(CallerLink& link, const GrantUpdate& update);
  void adopt_grant(const Grant& grant, GrantSeal seal);
  // Ignores a revision that is not newer than that of the grant.
  void apply_rates(uint16_t revision, const LayerRates& rates_kbit_s);
  // Gives the newer rates of grant_ and participant_ to both.
  void synchronize_rates();
  void compare_grant(const GrantVersion& caller_version);
  void send_grant();
  void renew_grant();

  Grant grant_;
  GrantSeal grant_seal_;
  Instant rate_change_time_ = kDistantPast;

  // caller_uplink.cc
  bool may_send_while_not_current(Stream stream) const;
  // Returns the route delay beyond which this flow's packets are late.
  void select_local_egress(Packet& packet) const;
  Duration update_route_budget(const PacketHeader& header);
  void echo_probe(CallerLink& link, const Packet& packet);

  // Of the caller's packets at this relay.
  std::optional<Duration> mean_time_left_;
  uint64_t policed_packets_ = 0;
  // See CallerDetails::exceeds_ticket.
  Instant excess_time_ = kDistantPast;
  Instant audio_policing_time_ = kDistantPast;

  // caller_downlink.cc
  void send_to_caller(Packet& packet);
  // Whether a packet of stream would cross a congested region pair on a standby link, where nothing sheds it.
  bool would_evade_shedding(Stream stream) const;
  bool may_defer_media(const PacketHeader& header, const MessageOptions& options) const;
  void update_access_policy(CallerLink& link, const CallerHeartbeat& heartbeat);

  RecentAudio recent_audio_;

  // caller_clock.cc
  void add_clock_reading(RelayNotice& state, uint32_t heartbeat_sequence) const;

  // caller_notices.cc
  void record_route(const PathChoice& result);
  void answer_heartbeat(CallerLink& link, const CallerHeartbeat& heartbeat);
  bool is_invited() const;
  // Whether a trunk to the region of any of relays is congested.
  bool has_congested_trunk_to(std::span<const RelayId> relays) const;
  uint8_t count_route_layers() const;
  size_t count_region_crossings() const;
  ServiceState apply_cpu_state(ServiceState service) const;
  ServiceState apply_drain_state(ServiceState service) const;
  void update_service(const ServiceState& service);
  void send_state(CallerLink& link, uint32_t heartbeat_sequence);

  ServiceState service_;
  bool allows_bypass_ = false;
  AttachmentList peer_relays_;
  // As of the last introduction.
  AttachmentList caller_relays_;
  Priority route_limit_ = kNoPriorityLimit;
  Route route_;
  Duration route_delay_{};
  Instant invitation_time_ = kDistantPast;

  // caller_relay_list.cc
  void handle_request(CallerLink& link, const RelayListRequest& request);
  RelayList build_relay_list() const;
  // Sends the relay list without a request if it has changed, or if this relay drains.
  void refresh_relay_list();

  // Of the last request. Empty stands for this relay's region.
  std::string list_region_;
  uint64_t sent_list_hash_ = 0;
  Instant list_check_time_ = kNever;

  // caller_instance.cc
  void handle_request(CallerLink& link, const CallerLocation& location);
  void handle_request(CallerLink& link, const Detach& detach);
  void handle_request(CallerLink& link, const InstanceAnswer& answer);
  bool awaits_silent_predecessor() const;
  void add_to_participant();
  void remove_from_participant();
  void publish_silent_successor();
  // Selects the participant's current session, and advances the replacement of the others. Only that is irreversible.
  void order_instances();
  void take_over_call();
  void replace_if_older(CallerSession& other);
  void send_query(uint32_t offered_generation);
  void update_reception_start();
  bool may_have_reached_predecessor(const PacketHeader& header);
  bool is_current() const { return participant_->current_session == this; }
  bool is_replaced() const { return rank_ < replacement_.successor; }
  bool is_candidate() const { return state_ == State::kAttached && !is_replaced(); }
  std::pair<Instant, InstanceId> get_start_order() const { return {start_bounds_.earliest, rank_.id}; }

  InstanceRank rank_;
  // The last that this session has sent.
  InstanceReplaced replacement_;
  StartBounds start_bounds_;
  const Instant open_time_;
  // The send times of the last InstanceQuery, and of the last that was answered.
  Instant query_time_ = kDistantPast;
  Instant answered_query_time_ = kDistantPast;
  // When it last became the current session.
  Instant takeover_time_ = kNever;
  // It gets only packets that were sent after this time. kNever while a predecessor may still receive.
  Instant reception_start_time_ = kDistantPast;
  Instant close_deadline_ = kNever;
  // As this relay saw it at takeover_time_.
  enum class Predecessor : uint8_t { kUnknown, kAttached, kEnded } predecessor_ = Predecessor::kUnknown;
  bool has_published_silence_ = false;
  // Set with State::kClosed.
  SessionEnd final_end_ = SessionEnd::kLost;

  // caller_quality.cc
  // starts_span is false if the caller has had this relay as its primary since the previous heartbeat.
  void record_heartbeat(bool starts_span);
  // Converts an uptime of the instance to this relay's clock.
  Instant get_caller_time(uint32_t uptime_ms) const;
  // Only the primary counts a caller's packets, from where the last one stopped, so each is counted once in the mesh.
  void start_counting(const ReceptionCounts& counted_quality);
  void count_quality(const ReceptionCounts& quality);
  // The caller has been told to stop. The recorded session ends now, but is reported with the caller's Detach.
  void await_final_counts(SessionEnd end);
  void report_final_counts(const Detach& detach);
  // Reports the time as the primary, if there was one. An awaited end overrides both parameters.
  void finish_recording(SessionEnd end, Instant end_time);
  void report_quality(const SessionSummary& summary);
  // reason is kNone unless the caller is degraded.
  void report_status_change(Instant time, StatusReason reason);
  void release_held_status();

  uint64_t closed_link_bytes_ = 0;
  // Null on a standby.
  std::unique_ptr<SessionRecorder> recorder_;
  // What the control nodes take is_degraded to be; nullopt if another primary may have told them.
  std::optional<bool> reported_degradation_;
  Instant status_report_time_ = kDistantPast;
  // Of the `no_relay` with which the session has begun, while that is not reported yet.
  Instant held_status_time_ = kNever;
  // Both are set by await_final_counts.
  Instant record_deadline_ = kNever;
  SessionEnd awaited_end_ = SessionEnd::kLost;
  bool has_reported_start_ = false;
  bool owes_opening_ = false;
  bool has_reported_final_counts_ = false;
};

}  // namespace wovenline

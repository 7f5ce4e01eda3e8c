#pragma once

#include "link/rate/access_policy.h"
#include "relay/connection.h"
#include "relay/instance_order.h"
#include "relay/participant_state.h"
#include "relay/recent_audio.h"
#include "relay/session_recorder.h"
#include "wire/access_messages.h"
#include "wire/header_compression.h"

namespace wovenline {

class CallerTable;
class Forwarder;
class RelayMessageHandler;

// What a session keeps of the sealed form of its grant.
struct GrantSeal {
  // open_grant accepts sealed_grant.
  explicit GrantSeal(Bytes sealed_grant) : key_id(sealed_grant[1]), hash(hash_sealed_grant(sealed_grant)) {}

  KeyId key_id;
  int32_t hash;
};

// One caller's attachment to this relay, as its primary or as a standby. Both roles carry media both ways.
class CallerSession final : public Connection {
 public:
  // The parts of its worker that it calls.
  struct Parts {
    ConnectionTable& connections;
    CallerTable& callers;
    Forwarder& forwarder;
    RelayMessageHandler& relay_messages;
  };

  // parts outlives the connection.
  CallerSession(WorkerContext& worker, const Parts& parts, const Grant& grant, GrantSeal grant_seal,
                const SessionKeys& keys, const NetworkPath& path, Duration round_trip_time);

  // Sends a packet that has reached its egress. Returns false if the caller has stopped answering.
  bool deliver_packet(Packet& packet);
  void send_message(const DownlinkMessage& message);
  void apply_rate_update(const RateUpdate& update);
  // Tells the caller that the relay is draining.
  void announce_drain();
  bool has_unannounced_limit() const;
  void announce_cpu_limit() { update_service(apply_cpu_state(service_)); }
  void end_call();

  const Grant& get_grant() const { return grant_; }
  const std::shared_ptr<ParticipantState>& get_participant() const { return participant_; }
  bool is_primary() const { return heartbeat_.primary; }
  bool is_assigned_elsewhere() const { return heartbeat_.is_assigned_elsewhere; }
  // Whether the control nodes hear of the call from this relay. A caller cannot avoid that by never claiming a primary.
  bool is_active() const;
  bool is_silent() const;
  bool is_degraded() const {
    if (heartbeat_.reason == StatusReason::kPeerSilent) return !heartbeat_.awaits_peer;
    return heartbeat_.reason != StatusReason::kNone && heartbeat_.reason != StatusReason::kCallEnded;
  }
  const Route& get_route() const { return route_; }
  CallerDetails get_details() const;

 private:
  void handle_open() override;
  void handle_close() override;
  bool handle_packet_message(Bytes message) override;
  void handle_packet(Packet& packet);
  bool handle_control_message(Bytes message) override;
  Instant run_maintenance() override;

  void handle_request(const CallerHeartbeat& heartbeat);
  void handle_request(const GrantUpdate& update);
  void handle_request(const RelayListRequest& request);
  void handle_request(const CallerLocation& location);
  void handle_request(const Detach& detach);

  bool send_compressed_packet(Packet& packet, const MessageOptions& options);
  AccessPolicy& get_policy() const { return static_cast<AccessPolicy&>(link_.get_policy()); }
  void echo_probe(const Packet& packet);
  void mark_active();
  bool is_invited() const;
  bool may_defer_media(const PacketHeader& header, const MessageOptions& options) const;
  // Only the primary counts a caller's packets, from where the last one stopped, so each is counted once in the mesh.
  void start_counting(const ReceptionCounts& counted_quality);
  void count_quality(const ReceptionCounts& quality);
  void start_recording();
  // Reports counts to the control nodes without ending a session.
  void report_counts(const ReceptionCounts& counts);
  // Reports the time as the primary, if this relay is the primary.
  void finish_recording(SessionEnd end);
  // Whether a trunk to the region of any of relays is congested.
  bool has_congested_trunk_to(std::span<const RelayId> relays) const;
  uint8_t count_route_layers() const;
  size_t count_region_crossings() const;
  ServiceState apply_cpu_state(ServiceState service) const;
  void update_service(const ServiceState& service);
  void send_state(uint32_t heartbeat_sequence);
  // Ignores a revision that is not newer than that of the grant.
  void apply_rates(uint16_t revision, const LayerRates& rates_kbit_s);
  // Gives the newer rates of grant_ and participant_ to both.
  void synchronize_rates();
  // Takes the place of the participant's attached session. Returns false, and closes, if that is of a newer instance.
  bool replace_attached_session();
  void close_as_replaced();
  void compare_grant(const GrantVersion& caller_version);
  void send_grant();

  const Parts& parts_;
  Grant grant_;
  GrantSeal grant_seal_;
  const std::shared_ptr<ParticipantState> participant_;
  HeaderCompressor compressor_;
  RecentAudio recent_audio_;
  CallerHeartbeat heartbeat_;
  ServiceState service_;
  bool allows_bypass_ = false;
  bool has_detached_ = false;
  // Another instance has taken over, but may prove to be the older one.
  bool is_superseded_ = false;
  // This standby is closed, but a repeated Detach can still name it as confirming_relay.
  bool may_confirm_close_ = false;
  // This primary has sent InstanceReplaced, which the caller answers with a Detach.
  bool awaits_final_counts_ = false;
  uint32_t state_sequence_ = 0;
  AttachmentList peer_relays_;
  // As of the last introduction.
  AttachmentList caller_relays_;
  Instant last_active_time_ = kDistantPast;
  Priority route_limit_ = kNoPriorityLimit;
  Route route_;
  Duration route_delay_{};
  Duration round_trip_time_;
  uint64_t policed_packets_ = 0;
  Instant invitation_time_ = kDistantPast;
  Instant audio_policing_time_ = kDistantPast;

  InstanceStart instance_start_;
  // While another session of the participant is attached, this one needs a heartbeat by then. kNever once attached.
  Instant attachment_deadline_;
  // Of the sessions whose recorder_ this one continues.
  uint64_t earlier_downlink_bytes_ = 0;
  SentByteMeter byte_meter_;
  // Null on a standby.
  std::unique_ptr<SessionRecorder> recorder_;
};

}  // namespace wovenline

// One TURN participant at one relay: its allocations, and the caller that the relay plays for it. See docs/turn.md.
#pragma once

#include <list>

#include "common/token_bucket.h"
#include "turn/access_delay_meter.h"
#include "turn/ice_pair_selector.h"
#include "turn/proxy_caller.h"
#include "turn/reachability_monitor.h"
#include "turn/sibling_relay.h"

namespace wovenline {

class TurnSession final : ProxyCaller::Listener {
 public:
  // The session adds itself to poll_queue when it needs a poll before its timeout.
  TurnSession(Worker& worker, TurnGrant grant, std::vector<TurnSession*>& poll_queue);

  // That of a new allocation, which may name other relays.
  void adopt_grant(const TurnGrant& grant);
  // The session has fewer than kMaxAllocationsPerSession.
  TurnAllocation& add_allocation(const NetworkPath& path, bool is_ipv4);
  // is_released says that the client has deleted it with a Refresh. The end of the last one is a hang-up if the client
  // has just released any.
  void remove_allocation(const TurnAllocation& allocation, bool is_released);
  // Only the other participant is reachable. An SDK has no relayed address, so any address stands for it.
  bool is_peer_ip(const IpAddress& ip) const;
  bool is_peer_address(const SocketAddress& address) const;
  void record_permission(const TurnAllocation& allocation, SocketAddress peer);
  void receive_payload(TurnAllocation& allocation, const SocketAddress& peer, Bytes payload, Instant arrival_time);
  void revoke_delivery(Bytes payload_start) {
    if (caller_ != nullptr) caller_->revoke_delivery(payload_start);
  }

  // Returns the next timeout, or nullopt if the session has ended.
  std::optional<Instant> poll(ClientSink& sink);
  const Grant& get_grant() const { return grant_.grant; }
  const std::list<TurnAllocation>& get_allocations() const { return allocations_; }

  // For the owner.
  uint32_t slot_index = 0;
  TokenBucket request_bucket;
  void request_poll() override;

 private:
  enum class State : uint8_t {
    // The sibling serves the client. This relay passes the peer's packets on to it, and drops the client's checks.
    kStandby,
    // The sibling has failed or drains. This relay delivers, and offers the client a candidate pair.
    kTakingOver,
    kServing,
  };

  bool intercept_packet(const Packet& packet) override;
  void handle_caller_close() override;

  void handle_notice(ServingNotice notice);
  // Returns false if the peer need not get payload, which is STUN.
  bool receive_stun(const IcePair& pair, Bytes payload, Instant arrival_time);
  void enter_state(State state);
  void reclaim_client();
  bool has_lost_data() const;
  ProxyCaller::Succession select_succession();
  void detach_moved_caller();
  bool must_end_for_drain() const;
  // Returns false while the sibling may yet say that the client has an allocation there.
  bool end_session();
  bool has_successor() const;
  bool is_offer_unanswered() const;
  bool is_takeover_in_doubt() const;
  // Such a takeover sends nothing to the peer or the sibling, so that the sibling keeps the call once it is reachable
  // again.
  bool is_takeover_suspended() const;
  void detect_stall();
  void update_state();
  // Whether the client was sending consent checks, RTP or RTCP at its last payload.
  bool sends_periodically() const;
  bool is_client_lost() const;
  void update_presence();
  void record_contact(bool is_media);
  void update_reachability();
  bool is_probing_for_sibling() const;
  // These two are for kStandby. header is that of a packet of the peer.
  bool accepts_check();
  bool needs_takeover(const PacketHeader& header);
  void deliver_payload(Bytes payload, DatagramSink& sink);
  void pass_check_to_successor(Bytes check);
  void store_peer_check(const StunMessage& check, Bytes bytes);
  // Returns false if payload has not left.
  bool send_on_pair(const IcePair& pair, Bytes payload, DatagramSink& sink);
  void send_periodic_messages(DatagramSink& sink);
  bool probes_own_client() const;
  void send_probes(DatagramSink& sink);
  void probe_downlink(DatagramSink& sink);
  void send_filler(DatagramSink& sink);
  void offer_ringing_client();
  ServingNotice make_notice() const;
  void send_notice();

  Worker& worker_;
  std::vector<TurnSession*>& poll_queue_;
  bool is_queued_ = false;
  State state_ = State::kStandby;
  // Each change to or from kStandby starts a new instance. Null after the relay has closed it.
  ProxyCaller* caller_ = nullptr;
  const RelayedAddresses addresses_;
  // Of the client's last payload that this instance has sent on.
  Instant payload_time_ = kDistantPast;
  // Of the last that was not STUN.
  Instant data_time_ = kDistantPast;
  Instant periodic_payload_time_ = kDistantPast;
  // Of the last payload to the client that was not STUN.
  Instant data_delivery_time_ = kDistantPast;
  // Of the client's last RTCP packet, and of its first.
  Instant rtcp_time_ = kDistantPast;
  Instant first_rtcp_time_ = kNever;
  Instant update_time_ = kDistantPast;
  // The end of the last poll.
  Instant poll_time_;
  bool has_delivered_ = false;
  // kNever unless the client may be closing its connection.
  Instant release_time_ = kNever;
  // Of this instance.
  ReachabilityMonitor reachability_;
  // Since when the sibling has been told that the client is unreachable; kNever while it is not.
  Instant unreachable_time_ = kNever;
  IcePairSelector pairs_;
  AccessDelayMeter access_delay_;

  TurnGrant grant_;
  // This relay's index in TurnTerms::relays.
  size_t relay_index_ = 0;
  SiblingRelay sibling_;
  std::list<TurnAllocation> allocations_;
  size_t next_allocation_index_ = 0;
  // Set inside the relay's packet path, and applied by poll.
  std::optional<State> next_state_;
  bool needs_reclaim_ = false;
  // reclaim_client has started this instance.
  bool has_reclaimed_ = false;
  // The sibling's failure has started this instance, and the client's checks have not shown the loss of its pair there.
  bool follows_sibling_failure_ = false;
  // For the checks during a suspended takeover.
  TokenBucket check_bucket_;
  // As of the last update.
  bool was_sibling_serving_ = false;
  // This instance has told an older one of the sibling that the client has stopped sending data here.
  bool has_offered_return_ = false;
  Instant state_time_;
  bool has_served_ = false;
  // The client has moved with a credential that does not name this relay. The session ends once it is a standby.
  bool is_replaced_ = false;
  // From this time until its first payload, the client counts as attached to this relay. kNever if it does not.
  Instant ringing_time_ = kNever;
  // When this relay last resumed after a stall, or after a loss of contact in which the sibling may have taken over.
  Instant resume_time_ = kDistantPast;
  // Of the notice of Kind::kLeaving.
  Instant leave_time_ = kNever;
  // As of the last update. See SiblingRelay::confirm_failure.
  bool has_sibling_failed_ = false;
  // See ServingNotice.
  ByteVector peer_check_;
  std::optional<uint16_t> network_cost_;
  // That of peer_check_ when this instance started.
  std::string inherited_username_;
  // Since when the client has sent checks to this standby while the sibling was not serving.
  Instant unanswered_check_time_ = kNever;
  Instant check_time_ = kDistantPast;
  // The client has not answered this relay since it left for that reason, or ignored a takeover.
  bool has_lost_contact_ = false;
  // This standby probes the client until then, and takes over if it answers.
  Instant probe_end_time_ = kDistantPast;
  // The reason for those probes is that the sibling cannot reach the client, and not its drain.
  bool is_sibling_cut_off_ = false;
  // Of the first response to those probes.
  Instant probe_response_time_ = kNever;
  // The sibling has asked for a notice.
  bool owes_notice_ = false;
  // The peer's primary, as of the last notice that this relay has sent.
  RelayId announced_peer_relay_ = kNoRelay;
  // A notice has named the peer's relays, which poll passes on to caller_.
  bool has_peer_hint_ = false;
  Instant notice_time_ = kDistantPast;
  Instant keepalive_time_ = kDistantPast;
};

}  // namespace wovenline

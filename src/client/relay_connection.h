#pragma once

#include "client/call_context.h"
#include "client/echo_monitor.h"
#include "client/introduction_tracker.h"
#include "client/link_quality.h"
#include "client/relay_fault.h"
#include "client/udp_throttle_detector.h"
#include "client/udp_trial.h"
#include "link/link.h"
#include "link/rate/access_policy.h"
#include "wire/handshake.h"
#include "wire/header_compression.h"

namespace wovenline {

class RelayConnection;

// The saving for which a slow link is left. It exceeds the noise of the estimates.
inline constexpr Duration kMinLinkCostGain = 100ms;

using PacketVisitor = std::function<void(const Packet&, const MessageOptions&)>;

class RelayListener {
 public:
  virtual ~RelayListener() = default;
  virtual void handle_packet(RelayConnection& connection, const Packet& packet) = 0;
  // Gets every message but RelayNotice, which the connection keeps.
  virtual void handle_relay_message(const DownlinkMessage& message) = 0;
};

// A caller's attachment to one relay. It dials until it has a link, and dials again, keeping the link meanwhile, when
// the link stops answering or runs over TLS.
class RelayConnection final : private MessageHandler {
 public:
  RelayConnection(CallContext& context, RelayContact contact, RelayListener& listener,
                  const UdpThrottleDetector& udp_throttle);

  bool has_connection_id(ConnectionId id) const {
    return (link_ && id == link_id_) || (dial_ && id == dial_->get_local_id());
  }
  // Returns false if datagram is not authentic.
  bool receive_datagram(const DatagramHeader& header, const NetworkPath& source, MutableBytes datagram);
  void record_stream_close(const NetworkPath& path);
  // Updates the link's quality, and sends a heartbeat if one is due. The caller times this so that the heartbeat shares
  // a datagram with media. Returns the IP bytes that the connection has sent since the last call.
  size_t run_maintenance();
  void send_heartbeat();
  // Returns the next timeout. allow_tls is set while no relay answers over UDP. Unless is_udp_blocked, a first dial
  // tries UDP alone for a while.
  Instant poll(DatagramSink& sink, bool allow_tls, bool is_udp_blocked);

  // Needs a link. Returns false if the link refuses the packet.
  bool send_packet(const Packet& packet, const MessageOptions& options) const;
  // Needs a link. See Link::hand_over_unacknowledged.
  void hand_over_unacknowledged(const PacketVisitor& visitor);
  void send_message(const UplinkMessage& message);
  // Checks that the relay forwards packets, unless it has done so within max_age.
  void check_forwarding(Duration max_age);
  // Whether the relay has just forwarded a packet, or cannot be checked. If not, it starts a check.
  bool verify_forwarding();
  void set_primary(bool primary);
  // See CallerHeartbeat::background.
  void set_background(bool background);
  bool is_background() const { return background_; }

  const RelayContact& get_contact() const { return contact_; }
  // Null until the first handshake completes.
  Link* get_link() const { return link_.get(); }
  // Needs a link.
  AccessPolicy& get_policy() const { return static_cast<AccessPolicy&>(link_->get_policy()); }
  // Whether the relay has answered a heartbeat on the current link, and the link is not suspect.
  bool is_answering() const { return state_.sequence != 0 && !link_->is_suspect(); }
  bool is_healthy() const { return is_answering() && !echo_.is_black_hole(); }
  // The faults that this connection shows by itself, without the peer's reports.
  RelayScore get_known_faults() const;
  // When the relay last reported that it is short of CPU.
  Instant get_overload_time() const { return overload_time_; }
  bool is_home() const { return is_home_; }
  // Whether a packet of the peer has recently arrived through this relay.
  bool is_delivering() const { return context_.now - last_delivery_time <= kEvidenceWindow; }
  // As of the last maintenance.
  const LinkQuality& get_quality() const { return quality_; }
  // Whether the relay is outside the caller's region, so that its link crosses links between regions.
  bool is_remote() const { return is_remote_; }
  // Whether the link to a remote relay is too slow or lossy for the deadline. The link to a relay of the caller's
  // region is mostly the caller's own access link, which no other relay avoids.
  bool is_impaired() const { return is_remote() && quality_.exceeds_max_cost(); }
  // Whether this standby has just answered kMinLinkCostGain sooner than primary did at the same time.
  bool is_faster_than(const RelayConnection& primary) const;
  const EchoMonitor& get_echo_monitor() const { return echo_; }
  // When is_healthy last changed, or the first dial began.
  Instant get_health_change_time() const { return health_change_time_; }
  // A link counts no loss while it is suspect, so very heavy loss shows only in this.
  bool has_repeated_suspicion() const { return count_recent_suspicions() == std::ssize(suspicion_times_); }
  // False also if its TCP connection has ended.
  bool has_open_link() const { return link_ && !get_policy().get_stream_policy().is_closed(); }
  bool is_stream_alive() const;
  bool has_stream_loss() const;
  // Whether the relay's kernel has answered a dial over TLS, as it does while the relay is stalled.
  bool has_tcp_connection() const;
  bool uses_tls() const { return link_ && link_->get_path().transport == Transport::kTls; }
  const RelayNotice& get_state() const { return state_; }
  // The relay's newest refusal since the last call.
  std::optional<RejectReason> take_rejection() { return std::exchange(rejection_, std::nullopt); }
  bool is_refused() const { return !link_ && was_refused_; }

  // When a packet of the peer last arrived on time through this relay.
  Instant last_delivery_time = kDistantPast;
  // When the relay last stopped being the primary.
  Instant demotion_time = kDistantPast;
  // Set when the connection is being left; it carries what is under way until then.
  Instant close_time = kNever;
  // The last connection to this relay failed.
  bool is_retry = false;

 private:
  void handle_message(Bytes message) override;
  void handle_state(const RelayNotice& state);
  void record_clock_sample(Instant request_time, const RelayNotice& state);
  void start_link(const Acceptance& acceptance, const NetworkPath& path);
  Duration draw_background_interval();
  void send_echo_probe();
  void update_health();
  void handle_acceptance(const Acceptance& acceptance, const NetworkPath& source);
  ptrdiff_t count_recent_suspicions() const;
  bool can_reach(const SocketAddress& address) const;
  bool is_other_family(const SocketAddress& address) const;
  // The round trip that the other IP family must save to replace this link, or nullopt if there is no reason to try it.
  std::optional<Duration> get_min_family_gain() const;
  bool is_udp_throttled() const;
  Duration get_unchanged_time() const { return context_.now - std::max(health_change_time_, link_start_time_); }
  bool needs_early_tls() const;
  void update_dial();
  void send_hellos(DatagramSink& sink, bool allow_tls);

  CallContext& context_;
  const RelayContact contact_;
  RelayListener& listener_;
  const UdpThrottleDetector& udp_throttle_;
  const bool is_home_ = contact_.region == context_.get_home_region();
  const bool is_remote_ = contact_.region != context_.ticket.region;
  std::unique_ptr<Link> link_;
  // Part of the state of link_.
  mutable HeaderCompressor compressor_;
  ConnectionId link_id_ = 0;
  std::optional<HandshakeInitiator> dial_;
  Instant next_tls_hello_time_ = kDistantPast;
  Instant next_hello_time_;
  int hello_count_ = 0;
  bool background_ = false;
  std::optional<RejectReason> rejection_;
  bool was_refused_ = false;
  UdpTrial udp_trial_;
  SocketAddress udp_trial_address_;
  bool was_tls_allowed_ = false;
  bool primary_ = false;
  bool was_healthy_ = false;
  Instant health_change_time_;
  // The last times at which the link became suspect, in any order.
  std::array<Instant, 3> suspicion_times_{kDistantPast, kDistantPast, kDistantPast};
  Instant link_start_time_;
  Instant overload_time_ = kDistantPast;
  // What run_maintenance has reported of the link's bytes, and has yet to report of hellos.
  uint64_t reported_link_bytes_ = 0;
  size_t unreported_hello_bytes_ = 0;
  RelayNotice state_;
  LinkQuality quality_;
  // As of the last maintenance.
  Duration min_round_trip_time_{};
  EchoMonitor echo_;
  IntroductionTracker introduction_;
  uint32_t heartbeat_sequence_ = 0;
  Instant next_heartbeat_time_ = kNever;
  // The send times of the last heartbeats, by sequence number.
  std::array<Instant, 8> heartbeat_times_{};
};

}  // namespace wovenline

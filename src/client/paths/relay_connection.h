#pragma once

#include "client/call_context.h"
#include "client/introduction_tracker.h"
#include "client/paths/echo_monitor.h"
#include "client/paths/link_meter.h"
#include "client/paths/silence_meter.h"
#include "clock/access_clock.h"
#include "common/token_bucket.h"
#include "link/link.h"
#include "link/rate/access/access_policy.h"
#include "wire/handshake.h"
#include "wire/header_compression.h"

namespace wovenline {

class RelayConnection;

// What the paths over one of the caller's networks share.
struct LocalNetwork {
  NetworkId id = 0;
  NetworkConfig config;
  // When a path over UDP could last carry the call.
  Instant udp_time;
  // Set by Client::remove_network.
  Instant close_time = kNever;
  SilenceMeter silence;
  // Limits the dials of new relays.
  TokenBucket dial_bucket;
  std::shared_ptr<LastMile> last_mile = std::make_shared<LastMile>();
};

class RelayListener {
 public:
  virtual ~RelayListener() = default;
  virtual void handle_packet(const Packet& packet) = 0;
  // Gets every message but RelayNotice, which the connection keeps.
  virtual void handle_relay_message(const DownlinkMessage& message) = 0;
};

// One access path: its handshake, and then its link.
class RelayConnection final : private MessageHandler {
 public:
  RelayConnection(CallContext& context, RelayListener& listener, PathId id, RelayContact contact,
                  const NetworkPath& address, LocalNetwork& network, bool is_retry);

  bool has_connection_id(ConnectionId id) const { return id == dial_.get_local_id(); }
  // Returns false if datagram is not authentic.
  bool receive_datagram(const DatagramHeader& header, const NetworkPath& source, MutableBytes datagram);
  void record_stream_close(const NetworkPath& source);
  // Updates the estimate, and sends a heartbeat if one is due. The caller times this so that the heartbeat shares a
  // datagram with media. Returns the IP bytes that the connection has sent since the last call.
  size_t run_maintenance();
  void send_heartbeat();
  // Called at each maintenance. A standby invites a caller only in its answer to a heartbeat, so this sends them early
  // while is_starved, at growing intervals.
  void request_invitation(bool is_starved);
  // Returns the next timeout.
  Instant poll(DatagramSink& sink);

  // Needs a link. Returns false if the link refuses the packet.
  bool send_packet(const Packet& packet, const MessageOptions& options) const;
  // Both need a link.
  void hand_over_video(const RelayConnection& successor);
  void send_message(const UplinkMessage& message);
  // Needs a link. A standby leaves the repeats to its caller.
  void send_probe();
  // Checks that the relay forwards packets, unless it has done so within max_age.
  void check_forwarding(Duration max_age);
  // is_primary is set on every path to the selected relay. Returns true if the relay is told of a change at once.
  bool set_role(PathRole role, bool is_primary);
  PathRole get_role() const { return role_; }

  const AccessPath& get_path() const { return path_; }
  const RelayContact& get_contact() const { return contact_; }
  const SocketAddress& get_address() const { return address_.remote; }
  LocalNetwork& get_network() const { return network_; }
  LastMile& get_last_mile() const { return *network_.last_mile; }
  // Null until the handshake completes.
  Link* get_link() const { return link_.get(); }
  // Needs a link.
  AccessPolicy& get_policy() const { return static_cast<AccessPolicy&>(link_->get_policy()); }
  // Whether the path is valid, and the relay has answered a heartbeat.
  bool is_healthy() const { return state_.sequence != 0 && path_.is_valid(); }
  // For how long the path has not been valid; negative while it is.
  Duration get_outage_duration() const { return context_.now - outage_start_time_; }
  // Whether the relay's kernel has answered a dial over TLS.
  bool has_tcp_connection() const { return context_.config.read_tcp_round_trip_time(address_.remote) > 0us; }
  bool uses_tls() const { return path_.cost.uses_tls; }
  LinkOffset get_clock_offset() const { return has_clock() ? clock_->get_offset(context_.clock) : LinkOffset{}; }
  // other leads to the same relay. Its exchanges then serve this path too, even while this one is dormant.
  void share_clock(const RelayConnection& other) { clock_ = other.clock_; }
  const RelayNotice& get_state() const { return state_; }
  // The relay's newest refusal since the last call.
  std::optional<RejectReason> take_rejection() { return std::exchange(rejection_, std::nullopt); }

  // When the call last needed this path.
  Instant needed_time;

 private:
  void handle_message(Bytes message) override;
  void handle_state(const RelayNotice& state);
  void record_clock_sample(Instant request_time, const RelayNotice& state);
  // The relay may have rebooted between the handshakes of two paths.
  bool has_clock() const { return state_.sequence != 0 && clock_->get_clock_id() == state_.clock.clock_id; }
  void start_link(const Acceptance& acceptance);
  Duration draw_background_interval();
  void send_echo_probe();
  void apply_role();
  void measure_link();
  void update_path();
  // Whether an overload of the relay explains an overdue acknowledgement.
  bool is_silence_explained() const;
  void send_hello(DatagramSink& sink);

  CallContext& context_;
  RelayListener& listener_;
  const RelayContact contact_;
  const NetworkPath address_;
  LocalNetwork& network_;
  AccessPath path_;
  PathRole role_ = PathRole::kStandby;
  bool primary_ = false;
  Instant outage_start_time_;
  HandshakeInitiator dial_;
  Instant next_hello_time_;
  int hello_count_ = 0;
  std::optional<RejectReason> rejection_;
  std::unique_ptr<Link> link_;
  // Part of the state of link_.
  mutable HeaderCompressor compressor_;
  Instant link_start_time_;
  // What run_maintenance has reported of the link's bytes, and has yet to report of hellos.
  uint64_t reported_link_bytes_ = 0;
  size_t unreported_hello_bytes_ = 0;
  RelayNotice state_;
  std::shared_ptr<AccessClock> clock_ = std::make_shared<AccessClock>();
  LinkMeter meter_;
  PathEstimate estimate_;
  // Since when a datagram has been expected, and when AccessPath::is_silent is set. The latter is kNever without media.
  Instant silence_start_time_;
  Instant silence_time_ = kNever;
  EchoMonitor echo_;
  IntroductionTracker introduction_;
  uint32_t heartbeat_sequence_ = 0;
  Instant next_heartbeat_time_ = kNever;
  // Since when the primary has lacked the CPU for this call, or kNever.
  Instant starvation_time_ = kNever;
  // The send times of the last heartbeats, by sequence number.
  std::array<Instant, 8> heartbeat_times_{};
};

}  // namespace wovenline

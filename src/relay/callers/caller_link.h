// One access link of a CallerSession: the state that belongs to a network path and not to the call.
#pragma once

#include "clock/standstill_detector.h"
#include "link/rate/access/access_policy.h"
#include "relay/connection.h"
#include "relay/sent_bytes.h"
#include "wire/access_messages.h"
#include "wire/header_compression.h"
#include "wire/ticket.h"

namespace wovenline {

class CallerSession;
class CallerTable;
struct ParticipantState;

// What a session keeps of the sealed form of its grant.
struct GrantSeal {
  // open_grant accepts sealed_grant.
  explicit GrantSeal(Bytes sealed_grant) : key_id(sealed_grant[1]), hash(hash_sealed_grant(sealed_grant)) {}

  KeyId key_id;
  int32_t hash;
};

// An accepted hello.
struct CallerHandshake {
  Grant grant;
  GrantSeal grant_seal;
  InstanceId instance_id;
  Instant accept_time;
};

// A Front derives its local links from it.
class CallerLink : public Connection {
 public:
  CallerLink(WorkerContext& worker, ConnectionTable& connections, CallerTable& callers,
             const CallerHandshake& handshake, const SessionKeys& keys, const NetworkPath& path,
             Duration round_trip_time);

  virtual void send_message(const DownlinkMessage& message);
  virtual bool send_compressed_packet(Packet& packet, const MessageOptions& options);
  // Only a local link is asked. It returns true if it has taken a packet for the caller that the session must not send.
  virtual bool intercept_packet(const Packet& /*packet*/) { return false; }
  // True only for a local link that serves its caller, if packet is sealed for it.
  virtual bool is_recipient(const Packet& /*packet*/) { return false; }
  AccessPolicy& get_policy() const { return static_cast<AccessPolicy&>(link_.get_policy()); }
  Duration get_silence_duration() const;
  // IP bytes to the caller.
  uint64_t get_sent_bytes() const { return link_.get_statistics().sent_bytes + local_sent_bytes_; }
  // False after a long silence on a suspect link. Packets then go to the caller's other relays.
  bool is_answering() const { return !link_.is_suspect() || get_silence_duration() <= kDeliveryTimeout; }

 protected:
  void handle_close() override;
  CallerSession& get_session() const { return *session_; }
  // See StandstillDetector::cover_translation.
  void cover_standstill(PacketHeader& header) const;

  // A local link's client has not answered its takeover, so the control nodes learn neither of it nor of its status.
  bool is_unconfirmed_ = false;
  // A local link does not know yet whether its client is degraded.
  bool is_status_pending_ = false;
  // What the front of a local link has sent to its client.
  uint64_t local_sent_bytes_ = 0;

 private:
  friend class CallerSession;

  static constexpr Duration kDeliveryTimeout = 1s;

  void prefetch_owners() const override;
  void handle_open() override;
  bool handle_packet_message(Bytes message) override;
  bool handle_control_message(Bytes message) override;
  Instant run_maintenance() override;

  // Set by handle_open. The session ends with its last link.
  std::shared_ptr<CallerSession> session_;
  // That of session_.
  const ParticipantState* participant_ = nullptr;
  Duration round_trip_time_;
  HeaderCompressor compressor_;
  ArrivalMonitor arrival_monitor_;
  // From the newest heartbeat on this link.
  PathRole role_ = PathRole::kStandby;
  uint32_t role_uptime_ms_ = 0;
  uint32_t heartbeat_sequence_ = 0;
  uint32_t notice_sequence_ = 0;
  SentByteMeter byte_meter_;
  CallerTable& callers_;
  const CallerHandshake handshake_;
};

}  // namespace wovenline

#pragma once

#include <utility>

#include "common/prefetch.h"
#include "link/link.h"
#include "relay/packet_rate_budget.h"
#include "wire/handshake.h"
#include "wire/packet.h"

namespace wovenline {

class ConnectionTable;
struct WorkerContext;

// A link that a worker owns: to a caller, or one lane of a trunk. ConnectionTable runs it.
class Connection : protected MessageHandler {
 public:
  Connection(WorkerContext& worker, ConnectionTable& connections, const LinkConfig& config,
             std::unique_ptr<LinkPolicy> policy, const SessionKeys& keys, const NetworkPath& path,
             Duration round_trip_time);

  // Both return false if the link shed the message.
  bool send_packet(const Packet& packet, const MessageOptions& options);
  bool send_control_message(Bytes header, Bytes body = {});

  // Detaches the connection from its table at once, and destroys it after linger_time. Until then it repairs and
  // receives what was under way.
  void close_connection(Duration linger_time);

  // A connection that has been used since the last poll is in the cache already.
  void prefetch_state() const {
    if (!marked_) prefetch_fields();
  }
  void prefetch_fields() const {
    prefetch_bytes(this + 1, kDerivedFieldsSize);
    prefetch_object(*this);
  }

  // Loads the other objects that a received packet touches into the cache.
  virtual void prefetch_owners() const {}

  void request_probe();
  const Link& get_link() const { return link_; }
  virtual bool is_trunk() const { return false; }
  // Whether the link was active and lossy since the last call.
  LinkLossCounts take_loss_counts();
  bool is_local() const { return is_local_; }

 protected:
  // Called once, when the peer has proven that it holds the session's keys.
  virtual void handle_open() = 0;
  virtual void handle_close() = 0;
  // Both return false if message is malformed.
  virtual bool handle_packet_message(Bytes message) = 0;
  virtual bool handle_control_message(Bytes message) = 0;
  virtual void handle_suspicion_change() {}
  // Called before the link is polled, which discards the messages that it sheds.
  virtual void check_overload() {}
  // Returns when it is due again.
  virtual Instant run_maintenance() = 0;

  bool is_closed() const { return closed_; }
  void request_maintenance(Instant time);

  WorkerContext& worker_;
  ConnectionTable& connections_;
  Link link_;
  // This relay has told the peer that it is short of CPU.
  bool has_announced_overload_ = false;
  // The other end is in this worker, so link_ carries nothing and is never polled.
  bool is_local_ = false;

 private:
  void update_overload(Duration socket_backlog) {
    const bool has_overload = socket_backlog > 0us || has_announced_overload_;
    if (std::exchange(had_overload_, has_overload) || has_overload)
      link_.set_overload(socket_backlog, has_announced_overload_);
  }

  friend class ConnectionTable;

  // Covers the fields that a CallerLink uses for each packet.
  static constexpr size_t kDerivedFieldsSize = 896;

  void handle_message(Bytes message) final;
  void open_connection();
  Instant get_link_timeout() const { return is_local_ ? kNever : link_.get_next_timeout(); }
  Instant get_next_timeout() const { return std::min(maintenance_time_, get_link_timeout()); }

  const ConnectionId id_;
  bool opened_ = false;
  bool closed_ = false;
  bool was_suspect_ = false;
  bool had_overload_ = false;
  // Whether ConnectionTable has it in its list to poll.
  bool marked_ = false;
  // At the last take_loss_counts.
  DatagramCounts taken_counts_;
  // For a closed connection, when it is destroyed.
  Instant maintenance_time_;
  // In the timers of ConnectionTable.
  uint32_t slot_index_ = 0;
};

}  // namespace wovenline

#pragma once

#include "common/prefetch.h"
#include "link/link.h"
#include "wire/handshake.h"
#include "wire/packet.h"

namespace wovenline {

struct Worker;

// A link that a worker owns: to a caller, or one lane of a trunk. ConnectionTable runs it.
class Connection : private MessageHandler {
 public:
  Connection(Worker& worker, const LinkConfig& config, std::unique_ptr<LinkPolicy> policy, const SessionKeys& keys,
             const NetworkPath& path, Duration round_trip_time);

  // Both return false if the link shed the message.
  bool send_packet(const Packet& packet, const MessageOptions& options);
  bool send_control_message(Bytes header, Bytes body = {});

  // Detaches the connection from its table at once, and destroys it after linger_time. Until then it repairs and
  // receives what was under way.
  void close_connection(Duration linger_time);

  // Does nothing if the connection has been used since the last poll, and is therefore in the cache.
  void prefetch_state(bool will_receive) const {
    prefetch_bytes(this, kPrefetchSize);
    if (!marked_) link_.prefetch_state(will_receive);
  }

  void request_probe();
  const Link& get_link() const { return link_; }

 protected:
  // Called once, when the peer has proven that it holds the session's keys.
  virtual void handle_open() = 0;
  virtual void handle_close() = 0;
  virtual void handle_packet(Packet& packet) = 0;
  // Both return false if message is malformed.
  virtual bool handle_packet_message(Bytes message);
  virtual bool handle_control_message(Bytes message) = 0;
  virtual void handle_suspicion_change() {}
  // Called before the link is polled, which discards the messages that it sheds.
  virtual void check_overload() {}
  // Returns when it is due again.
  virtual Instant run_maintenance() = 0;

  bool is_closed() const { return closed_; }
  void request_maintenance(Instant time);

  Worker& worker_;
  Link link_;

 private:
  friend class ConnectionTable;

  // Covers the fields of a CallerSession.
  static constexpr size_t kPrefetchSize = 512;

  void handle_message(Bytes message) final;
  void open_connection();
  Instant get_next_timeout() const { return std::min(maintenance_time_, link_.get_next_timeout()); }

  const ConnectionId id_;
  bool opened_ = false;
  bool closed_ = false;
  bool was_suspect_ = false;
  // Whether ConnectionTable has it in its list to poll.
  bool marked_ = false;
  // For a closed connection, when it is destroyed.
  Instant maintenance_time_;
  // The time of its one valid entry in the timer heap.
  Instant scheduled_time_ = kNever;
  // get_next_timeout as of the last poll. A timer that expires too early is moved without loading the link's state.
  Instant polled_timeout_ = kNever;
};

}  // namespace wovenline

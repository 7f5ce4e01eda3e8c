// Drives one Client with real sockets and a real clock. c_api.cc validates the arguments.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "client/client.h"
#include "link/rate/recent_minimum.h"
#include "net/platform/thread.h"
#include "sdk/call_sockets.h"
#include "sdk/instance_registration.h"
#include "sdk/openssl_user.h"
#include "wovenline/wovenline.h"

namespace wovenline {

// Callbacks run without the lock held, so they may call back in. One may even close the call, so whoever runs
// process_io shares the ownership.
class CallDriver : public std::enable_shared_from_this<CallDriver> {
 public:
  CallDriver(const wovenline_options& options, const Ticket& ticket, const std::optional<IpAddress>& bind_ip);

  // Starts the call's thread, if it is to have one.
  void start_call();
  // The deadline started age ago. Returns false if any packet is dropped.
  bool send_frame(Layer layer, std::span<const wovenline_buffer> packets, Duration age, bool is_key_frame);
  // Sets *message_id, unless that is null, before any callback can report the result.
  bool send_message(Bytes bytes, uint64_t* message_id);
  void request_key_frame(Layer layer);
  void set_layer_paused(Layer layer, bool paused);
  void set_layer_subscribed(Layer layer, bool is_subscribed);
  // These four throw std::invalid_argument for an unknown network_id, or for one network too many.
  NetworkId add_network(const IpAddress& bind_ip, bool is_metered);
  void set_network_metered(uint32_t network_id, bool is_metered);
  void remove_network(uint32_t network_id);
  wovenline_network_statistics get_network_statistics(uint32_t network_id);
  // Detaches from the relays and returns the final statistics. No other call and no callback follows.
  wovenline_statistics close_call();

  wovenline_state get_state();
  wovenline_statistics get_statistics();

  // Whether this process has got the call through fork, and has not run its process_io.
  bool is_inherited() const { return process_id_ != get_process_id(); }
  bool has_own_thread() const { return wake_timer_.has_value(); }
  bool is_in_callback() const { return processing_thread_.load() == std::this_thread::get_id(); }
  int get_fd() const { return sockets_.get_fd(); }
  Duration get_timeout();
  void process_io();

 private:
  Instant read_clock() const;
  void sample_application_clock();
  CallSocketsConfig make_sockets_config(const Ticket& ticket);
  ClientConfig make_client_config();
  NetworkConfig make_network_config(NetworkId id, bool is_metered) const;
  NetworkId check_network_id(uint32_t network_id) const;
  void deliver_packets(std::unique_lock<std::mutex>& lock);
  void deliver_messages(std::unique_lock<std::mutex>& lock);
  void deliver_message_results(std::unique_lock<std::mutex>& lock);
  void deliver_events(std::unique_lock<std::mutex>& lock);
  void deliver_log_records(std::unique_lock<std::mutex>& lock);
  // These four need the lock.
  void receive_datagram(const NetworkPath& source, MutableBytes datagram, Instant earliest_arrival_time);
  void poll_client();
  wovenline_state read_state() const;
  bool has_pending_callback() const {
    return !pending_events_.empty() || client_.has_message_result() || log_.has_record();
  }
  void run_thread();
  void log_failure(const std::exception& error) noexcept;
  // Calls nothing of the application, not even its clock. clock_offset is that clock minus read_unslewed_clock.
  void finish_close(Duration clock_offset);
  // Joins the call's thread, unless that is the current one or waits for it.
  void release_thread();

  const wovenline_options options_;
  const Instant start_time_;
  std::atomic<int> process_id_ = get_process_id();
  std::mutex mutex_;
  OpenSslUser openssl_user_{mutex_};
  SystemEntropy entropy_;
  CallLog log_;
  bool is_closed_ = false;
  CallSockets sockets_;
  Client client_;
  InstanceRegistration registration_;
  NetworkId last_network_id_ = 0;
  // Kept for its capacity.
  std::vector<Bytes> frame_payloads_;
  std::deque<wovenline_event> pending_events_;
  Instant next_timeout_;
  // Set while accept_message has deferred a message.
  Instant message_retry_time_ = kNever;
  // A callback has the client's next message, which is not confirmed yet.
  bool has_offered_message_ = false;
  Instant next_clock_sample_time_ = kDistantPast;
  // Negated, so that each minimum gives the longest delay. See Client::set_max_local_delay.
  RecentMinimum negated_send_delay_;
  RecentMinimum negated_receive_delay_;
  // The thread that is inside process_io.
  std::atomic<std::thread::id> processing_thread_;

  std::optional<WakeTimer> wake_timer_;
  Instant wake_time_ = kDistantPast;
  std::thread thread_;
  // The call whose thread this call's thread is joining. Guarded by get_join_mutex.
  const CallDriver* joined_driver_ = nullptr;
};

}  // namespace wovenline

#include "sdk/call_driver.h"

#include "common/scope_exit.h"
#include "net/platform/clock.h"
#include "net/platform/thread.h"
#include "sdk/close_threads.h"

namespace wovenline {
namespace {

// TlsTransport needs a call once a second.
constexpr Duration kMaxTimeout = 1s;
// Bounds one process_io, so that a flood cannot starve the application's loop or the timers.
constexpr int kMaxBatchesPerPass = 16;
// In a call that has ended, a callback that sends its message again produces the next result at once.
constexpr int kMaxResultsPerPass = 256;
// A failed allocation can cost a full garbage collection.
constexpr Duration kMessageRetryInterval = 100ms;
// An exit waits for up to this long.
constexpr Duration kStreamClosePollInterval = 50ms;
// Longer than any timeout of a call that is not idle.
constexpr Duration kMinLongSleepTime = 50ms;
// Half an audio packet interval.
constexpr Duration kFailureRetryInterval = 10ms;
// An application that sends but never processes I/O loses the oldest events; each event carries the whole state.
constexpr size_t kMaxPendingEventCount = 64;

static_assert(WOVENLINE_LAYER_COUNT == kLayerCount && WOVENLINE_MAX_PAYLOAD_SIZE == kMaxPayloadSize &&
              WOVENLINE_MAX_ROUTE_LENGTH == kMaxRouteLength && WOVENLINE_DEADLINE_MS * 1ms == kDeliveryDeadline);
static_assert(WOVENLINE_STATUS_UNREACHABLE == static_cast<int>(CallStatus::kUnreachable) &&
              WOVENLINE_REASON_PATH_TOO_SLOW == static_cast<int>(StatusReason::kPathTooSlow) &&
              WOVENLINE_EVENT_KEY_FRAME_REQUEST == static_cast<int>(ClientEvent::Type::kKeyFrameRequested));

// The call that owns the current thread.
thread_local CallDriver* thread_driver = nullptr;

// Never freed, because static objects may close calls.
std::mutex* join_mutex = nullptr;

void create_join_mutex() { join_mutex = new std::mutex; }

std::mutex& get_join_mutex() {
  static std::once_flag initialization;
  std::call_once(initialization, [] {
    create_join_mutex();
    // Another thread may hold the mutex at a fork.
    add_fork_handler(create_join_mutex);
  });
  return *join_mutex;
}

class DiscardingSink final : public DatagramSink {
 public:
  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& /*path*/, size_t /*size*/) override {}

 private:
  std::array<uint8_t, kMaxDatagramSize> buffer_{};
};

wovenline_packet make_packet(Layer layer, Bytes payload, const Route& route) {
  wovenline_packet packet{static_cast<wovenline_layer>(layer), payload.data(), payload.size(),
                          std::min(route.size(), kMaxRouteLength)};
  std::copy_n(route.begin(), packet.route_length, packet.route);
  if (route.size() > kMaxRouteLength) packet.excess_relay_id = route.back();
  return packet;
}

wovenline_statistics convert_statistics(const ClientStatistics& source) {
  const uint64_t expected_audio = source.expected_packets[to_index(Layer::kAudio)];
  const uint64_t delivered_audio = source.delivered_packets[to_index(Layer::kAudio)];
  wovenline_statistics result{.struct_size = sizeof result,
                              .late_packets = source.late_packets,
                              .duplicate_packets = source.duplicate_packets,
                              .invalid_datagrams = source.invalid_datagrams,
                              .audio_on_time_fraction = delivered_audio >= expected_audio
                                                            ? 1
                                                            : static_cast<double>(delivered_audio) / expected_audio,
                              .longest_audio_gap_us = source.longest_audio_gap.count(),
                              .failover_count = source.failover_count,
                              .primary_relay_id = source.primary_relay,
                              .uses_tls = source.uses_tls,
                              .access_round_trip_us = source.access_round_trip_time.count(),
                              .access_loss_fraction = source.access_loss_fraction,
                              .clock_uncertainty_us = source.clock_uncertainty.count()};
  for (size_t index = 0; index < kLayerCount; ++index) {
    result.offered_packets[index] = source.offered_packets[index];
    result.sent_packets[index] = source.sent_packets[index];
    result.expected_packets[index] = source.expected_packets[index];
    result.delivered_packets[index] = source.delivered_packets[index];
    result.estimated_packets[index] = source.estimated_packets[index];
  }
  return result;
}

}  // namespace

CallDriver::CallDriver(const wovenline_options& options, const Ticket& ticket, const std::optional<IpAddress>& bind_ip)
    : options_(options),
      start_time_(read_clock()),
      log_(options),
      sockets_(bind_ip, make_sockets_config(ticket), log_),
      client_(make_client_config(), ticket, start_time_, entropy_),
      registration_(ticket),
      next_timeout_(start_time_) {
  negated_send_delay_.add_sample(start_time_, 0us, kLocalDelayWindow);
  client_.set_policer(registration_.load_policer(read_clock() - read_unslewed_clock()));
}

void CallDriver::start_call() {
  if (options_.use_application_loop != 0) return;
  wake_timer_.emplace(sockets_.get_poller());
  // A callback on the new thread must find thread_ assigned.
  const std::scoped_lock lock(mutex_);
  thread_ = start_background_thread(
      [driver = shared_from_this()] { run_as_media_thread("wovenline", [&] { driver->run_thread(); }); });
}

Instant CallDriver::read_clock() const {
  return options_.read_clock_us != nullptr ? Instant{Duration{options_.read_clock_us(options_.user_data)}}
                                           : read_unslewed_clock();
}

CallSocketsConfig CallDriver::make_sockets_config(const Ticket& ticket) {
  CallSocketsConfig config{options_.disable_tls == 0, ticket.rates_kbit_s[to_index(Layer::kAudio)]};
  if (options_.configure_socket != nullptr) {
    config.configure_socket = [this](int fd, const std::optional<IpAddress>& bind_ip) {
      options_.configure_socket(options_.user_data, fd, bind_ip ? bind_ip->to_string().c_str() : nullptr);
    };
  }
  return config;
}

ClientConfig CallDriver::make_client_config() {
  ClientConfig config{.first_network = make_network_config(0, false), .has_tls = options_.disable_tls == 0};
  // The application's clock may count other suspensions than the platform's.
  if (options_.read_clock_us == nullptr) config.read_suspended_time = read_suspended_time;
  config.read_tcp_round_trip_time = [this](const SocketAddress& relay) {
    return sockets_.read_tcp_round_trip_time(relay);
  };
  config.close_udp_port = [this](NetworkId id, uint8_t port_index) { sockets_.close_udp_port(id, port_index); };
  config.close_network = [this](NetworkId id) { sockets_.close_network(id); };
  if (options_.on_discarded_packet != nullptr) {
    config.observe_discarded_packet = [this](Layer layer, Bytes payload) {
      const wovenline_packet packet = make_packet(layer, payload, {});
      options_.on_discarded_packet(options_.user_data, &packet);
    };
  }
  config.accepts_messages = options_.on_message != nullptr || options_.accept_message != nullptr;
  return config;
}

NetworkConfig CallDriver::make_network_config(NetworkId id, bool is_metered) const {
  return {.has_ipv4 = sockets_.can_reach(id, IpAddress::from_ipv4(INADDR_ANY)),
          .has_ipv6 = sockets_.can_reach(id, IpAddress{}),
          .is_metered = is_metered};
}

NetworkId CallDriver::check_network_id(uint32_t network_id) const {
  if (!std::in_range<NetworkId>(network_id) || !sockets_.has_network(network_id))
    throw std::invalid_argument("the call has no network with network_id " + std::to_string(network_id));
  return network_id;
}

NetworkId CallDriver::add_network(const IpAddress& bind_ip, bool is_metered) {
  const std::scoped_lock lock(mutex_);
  if (sockets_.get_network_count() == WOVENLINE_MAX_NETWORK_COUNT)
    throw std::invalid_argument("a call has at most " + std::to_string(WOVENLINE_MAX_NETWORK_COUNT) + " networks");
  NetworkId id = last_network_id_ + 1;
  while (sockets_.has_network(id) || id == sockets_.get_retained_network()) ++id;
  sockets_.add_network(id, bind_ip);
  last_network_id_ = id;
  client_.set_network(id, make_network_config(id, is_metered));
  poll_client();
  return id;
}

void CallDriver::set_network_metered(uint32_t network_id, bool is_metered) {
  const std::scoped_lock lock(mutex_);
  const NetworkId id = check_network_id(network_id);
  client_.set_network(id, make_network_config(id, is_metered));
  poll_client();
}

void CallDriver::remove_network(uint32_t network_id) {
  const std::scoped_lock lock(mutex_);
  client_.remove_network(read_clock(), check_network_id(network_id));
  poll_client();
}

wovenline_network_statistics CallDriver::get_network_statistics(uint32_t network_id) {
  const std::scoped_lock lock(mutex_);
  const NetworkBytes& bytes = sockets_.get_bytes(check_network_id(network_id));
  return {.struct_size = sizeof(wovenline_network_statistics),
          .sent_bytes = bytes.sent,
          .received_bytes = bytes.received,
          .is_selected = client_.get_statistics().primary_network == network_id};
}

bool CallDriver::send_frame(Layer layer, std::span<const wovenline_buffer> packets, Duration age, bool is_key_frame) {
  // The wait for the lock counts against the deadline.
  const Instant offer_time = read_clock() - age;
  const std::scoped_lock lock(mutex_);
  if (!OpenSslUser::is_available()) return false;
  frame_payloads_.clear();
  for (const wovenline_buffer& packet : packets) frame_payloads_.emplace_back(packet.data, packet.size);
  const Instant now = read_clock();
  const bool is_complete =
      client_.send_frame(now, layer, frame_payloads_, now - offer_time, is_key_frame) == SendResult::kAccepted;
  poll_client();
  return is_complete;
}

bool CallDriver::send_message(Bytes bytes, uint64_t* message_id) {
  const std::scoped_lock lock(mutex_);
  const std::optional<DataMessageId> id = client_.send_message(read_clock(), bytes);
  if (id && message_id != nullptr) *message_id = *id;
  poll_client();
  return id.has_value();
}

void CallDriver::request_key_frame(Layer layer) {
  const std::scoped_lock lock(mutex_);
  client_.request_key_frame(read_clock(), layer);
  poll_client();
}

void CallDriver::set_layer_paused(Layer layer, bool paused) {
  const std::scoped_lock lock(mutex_);
  client_.set_layer_paused(layer, paused);
  poll_client();
}

void CallDriver::set_layer_subscribed(Layer layer, bool is_subscribed) {
  const std::scoped_lock lock(mutex_);
  client_.set_layer_subscribed(layer, is_subscribed);
  poll_client();
}

wovenline_statistics CallDriver::close_call() {
  registration_.mark_closed();
  {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    sockets_.stop_configuring();
    if (wake_timer_) wake_timer_->set_timeout(Duration::zero());
  }
  if (thread_.joinable()) release_thread();
  const wovenline_statistics statistics = get_statistics();
  std::unique_lock lock(mutex_);
  if (!OpenSslUser::is_available()) return statistics;
  const Instant now = read_clock();
  const Duration clock_offset = now - read_unslewed_clock();
  registration_.save_policer(client_.get_policer(), clock_offset);
  if (is_in_callback() && std::exchange(has_offered_message_, false)) client_.pop_message();
  if (registration_.has_open_successor()) {
    client_.close_as_replaced(now);
  } else {
    // The application may have removed its last network during an outage.
    if (const std::optional<NetworkId> id = sockets_.get_retained_network())
      client_.set_network(*id, make_network_config(*id, false));
    client_.close_call(now, sockets_);
  }
  const bool is_finished = client_.poll_close(now, sockets_) == kNever;
  sockets_.flush_datagrams();
  if (is_finished) return statistics;
  try {
    if (!has_own_thread()) sockets_.replace_fd();
    // During an exit, finish_close runs on this thread.
    lock.unlock();
    start_close_thread([driver = shared_from_this(), clock_offset] { driver->finish_close(clock_offset); });
  } catch (const std::system_error&) {
    // Without a descriptor or a thread, the copies that have been sent must do.
  }
  return statistics;
}

void CallDriver::finish_close(Duration clock_offset) {
  std::unique_lock lock(mutex_);
  const auto read_time = [&] { return read_unslewed_clock() + clock_offset; };
  const Instant start_time = read_time();
  try {
    while (OpenSslUser::is_available()) {
      // The close stays pending, because the successor may be closed before it reaches a relay.
      DiscardingSink discarding_sink;
      const bool is_withheld = client_.is_hanging_up() && registration_.has_open_successor();
      // TCP would deliver the earlier copies after the outage.
      if (is_withheld) sockets_.abort_stalled_streams();
      DatagramSink& sink = is_withheld ? static_cast<DatagramSink&>(discarding_sink) : sockets_;
      const Instant timeout = client_.poll_close(read_time(), sink);
      sockets_.flush_datagrams();
      if (timeout == kNever) break;
      if (has_exit_timed_out()) return;
      if (read_time() - start_time > kCloseTimeout && !allows_long_close()) return;
      // If a callback has closed the call, process_io needs the lock to return.
      lock.unlock();
      sockets_.get_poller().wait_for_any_fd(std::min(timeout - read_time(), kMaxTimeout));
      lock.lock();
      sockets_.receive_datagrams([&](const NetworkPath& source, MutableBytes datagram, Instant /*arrival_time*/) {
        client_.receive_datagram(read_time(), source, datagram);
      });
    }
    while (OpenSslUser::is_available() && !sockets_.close_streams() && allows_long_close()) {
      lock.unlock();
      std::this_thread::sleep_for(kStreamClosePollInterval);
      lock.lock();
    }
  } catch (const std::exception&) {
    // The system is out of memory or descriptors, which must not end the application.
  }
}

void CallDriver::release_thread() {
  if (!OpenSslUser::is_available()) return thread_.detach();
  std::unique_lock lock(get_join_mutex());
  for (const CallDriver* driver = this; driver != nullptr; driver = driver->joined_driver_) {
    // The thread is inside a callback, and is_closed_ prevents the next one.
    if (driver == thread_driver) return thread_.detach();
  }
  if (thread_driver != nullptr) thread_driver->joined_driver_ = this;
  lock.unlock();
  thread_.join();
  lock.lock();
  if (thread_driver != nullptr) thread_driver->joined_driver_ = nullptr;
}

wovenline_state CallDriver::get_state() {
  const std::scoped_lock lock(mutex_);
  return read_state();
}

wovenline_state CallDriver::read_state() const {
  const SendTarget target = client_.get_send_target();
  return {static_cast<wovenline_status>(client_.get_status()),
          static_cast<wovenline_reason>(client_.get_status_reason()), target.rate_kbit_s, target.active_layer_mask};
}

wovenline_statistics CallDriver::get_statistics() {
  const std::scoped_lock lock(mutex_);
  wovenline_statistics statistics = convert_statistics(client_.get_statistics());
  statistics.duration_us = (read_clock() - start_time_).count();
  statistics.local_drops = sockets_.get_local_drop_count();
  statistics.audio_target_kbit_s = client_.get_send_target().audio_rate_kbit_s;
  return statistics;
}

Duration CallDriver::get_timeout() {
  const std::scoped_lock lock(mutex_);
  return !has_pending_callback() ? std::clamp(next_timeout_ - read_clock(), Duration::zero(), kMaxTimeout)
                                 : Duration::zero();
}

void CallDriver::process_io() {
  if (!has_own_thread()) process_id_ = get_process_id();
  processing_thread_ = std::this_thread::get_id();
  const ScopeExit leave_processing([this] { processing_thread_ = std::thread::id(); });
  std::unique_lock lock(mutex_);
  if (is_closed_) return;
  const CallSockets::DatagramHandler handle_datagram = [this](const auto&... arguments) {
    receive_datagram(arguments...);
  };
  bool has_more = true;
  for (int batch_index = 0; has_more && batch_index < kMaxBatchesPerPass; ++batch_index) {
    if (!OpenSslUser::is_available()) return;
    has_more = sockets_.receive_datagrams(handle_datagram);
  }
  // After all batches, because only the later packets show that the earlier ones have waited through a standstill.
  deliver_packets(lock);
  if (is_closed_) return;
  deliver_messages(lock);
  deliver_message_results(lock);
  if (is_closed_) return;
  poll_client();
  deliver_log_records(lock);
  deliver_events(lock);
}

void CallDriver::receive_datagram(const NetworkPath& source, MutableBytes datagram, Instant earliest_arrival_time) {
  const Instant now = read_clock();
  // Read second, so that the delay is an upper bound.
  negated_receive_delay_.add_sample(now, earliest_arrival_time - read_boot_clock(), kLocalDelayWindow);
  client_.set_max_local_delay(-negated_send_delay_.get_minimum() - negated_receive_delay_.get_minimum());
  client_.receive_datagram(now, source, datagram);
}

void CallDriver::deliver_packets(std::unique_lock<std::mutex>& lock) {
  // The client's own buffer would not survive a call back into it.
  std::array<uint8_t, kMaxPayloadSize> buffer;
  while (!is_closed_) {
    // Read first, so that send_time_us remains a lower bound.
    const Instant application_time = options_.read_clock_us != nullptr ? read_clock() : read_boot_clock();
    const Instant now = read_clock();
    const std::optional<ReceivedPacket> received = client_.pop_packet(now);
    if (!received) return;
    if (options_.on_packet == nullptr) continue;
    std::copy(received->payload.begin(), received->payload.end(), buffer.begin());
    wovenline_packet packet = make_packet(received->layer, {buffer.data(), received->payload.size()}, received->route);
    packet.sequence_number = received->sequence;
    packet.send_time_us = (application_time - (now - received->send_time)).time_since_epoch().count();
    lock.unlock();
    // A thread that has waited for the lock can preempt this one as it wakes.
    const bool is_on_time = read_clock() <= received->latest_handoff_time;
    if (is_on_time) options_.on_packet(options_.user_data, &packet);
    lock.lock();
    if (!is_on_time) client_.discard_popped_packet();
  }
}

void CallDriver::deliver_messages(std::unique_lock<std::mutex>& lock) {
  if (message_retry_time_ != kNever && read_clock() < message_retry_time_) return;
  message_retry_time_ = kNever;
  while (!is_closed_) {
    const std::optional<ByteVector> message = client_.peek_message();
    if (!message) return;
    has_offered_message_ = true;
    lock.unlock();
    bool is_accepted = true;
    if (options_.accept_message != nullptr) {
      is_accepted = options_.accept_message(options_.user_data, message->data(), message->size()) != 0;
    } else {
      options_.on_message(options_.user_data, message->data(), message->size());
    }
    lock.lock();
    // The callback has closed the call, which has confirmed the message.
    if (!std::exchange(has_offered_message_, false)) return;
    if (!is_accepted) {
      message_retry_time_ = read_clock() + kMessageRetryInterval;
      return;
    }
    client_.pop_message();
  }
}

void CallDriver::deliver_message_results(std::unique_lock<std::mutex>& lock) {
  static_assert(WOVENLINE_MESSAGE_UNKNOWN == static_cast<int>(MessageOutcome::kUnknown));
  for (int result_index = 0; result_index < kMaxResultsPerPass && !is_closed_; ++result_index) {
    const std::optional<MessageResult> result = client_.pop_message_result();
    if (!result) return;
    if (options_.on_message_result == nullptr) continue;
    lock.unlock();
    options_.on_message_result(options_.user_data, result->id, static_cast<wovenline_message_outcome>(result->outcome));
    lock.lock();
  }
}

void CallDriver::deliver_events(std::unique_lock<std::mutex>& lock) {
  while (!pending_events_.empty() && !is_closed_) {
    const wovenline_event event = pending_events_.front();
    pending_events_.pop_front();
    lock.unlock();
    options_.on_event(options_.user_data, &event);
    lock.lock();
  }
}

void CallDriver::deliver_log_records(std::unique_lock<std::mutex>& lock) {
  while (log_.has_record() && !is_closed_) {
    const CallLog::Record record = log_.pop_record();
    lock.unlock();
    options_.on_log(options_.user_data, record.level, record.message.c_str());
    lock.lock();
  }
}

void CallDriver::sample_application_clock() {
  const Instant start_time = read_clock();
  if (start_time < next_clock_sample_time_) return;
  next_clock_sample_time_ = start_time + kApplicationClockInterval;
  int64_t time_us = 0;
  int64_t max_error_us = -1;
  if (options_.read_utc_us(options_.user_data, &time_us, &max_error_us) != 1) return;
  const Duration max_error{max_error_us};
  if (!is_in_clock_range(Duration{time_us}) || max_error < 0us || max_error > kDeliveryDeadline) return;
  const MeshTime time{Duration{time_us}};
  client_.add_clock_sample(start_time, {time - max_error, time + max_error}, read_clock());
}

void CallDriver::poll_client() {
  if (!OpenSslUser::is_available()) return;
  if (options_.read_utc_us != nullptr) sample_application_clock();
  const Instant now = read_clock();
  try {
    next_timeout_ = std::min({client_.poll(now, sockets_), message_retry_time_, now + kMaxTimeout});
  } catch (const std::exception&) {
    // The thread's batch must not keep a reference to this call's socket.
    sockets_.flush_datagrams();
    throw;
  }
  // Replacing a stream costs a round trip of audio, and small segments suffice without loss.
  if (const StatusReason reason = client_.get_status_reason();
      reason == StatusReason::kReceiveLoss || reason == StatusReason::kSendLoss || reason == StatusReason::kCongestion)
    sockets_.raise_audio_rate(client_.get_max_audio_kbit_s());
  sockets_.flush_datagrams();
  negated_send_delay_.add_sample(now, now - read_clock(), kLocalDelayWindow);
  if (log_.is_enabled(WOVENLINE_LOG_INFO)) log_.record_path(client_.get_statistics());
  while (const std::optional<ClientEvent> client_event = client_.pop_event()) {
    const wovenline_event event{static_cast<wovenline_event_type>(client_event->type),
                                static_cast<wovenline_layer>(client_event->layer), read_state()};
    log_.record_event(event);
    if (options_.on_event == nullptr) continue;
    if (pending_events_.size() == kMaxPendingEventCount) pending_events_.pop_front();
    pending_events_.push_back(event);
  }
  // A timer that is set too early costs one wake-up, whereas moving it costs a system call per packet. So it is
  // postponed only before a long sleep.
  const Instant wake_time = !has_pending_callback() ? next_timeout_ : now;
  if (wake_timer_ && !is_closed_ &&
      (wake_time < wake_time_ || (wake_time > wake_time_ && wake_time - now > kMinLongSleepTime))) {
    wake_time_ = wake_time;
    wake_timer_->set_timeout(wake_time - now);
  }
}

void CallDriver::run_thread() {
  thread_driver = this;
  for (bool has_timer_expired = true; OpenSslUser::is_available();) {
    if (has_timer_expired) {
      const std::scoped_lock lock(mutex_);
      if (is_closed_) return;
      wake_time_ = kNever;
    }
    try {
      process_io();
    } catch (const std::exception& error) {
      // The system is out of memory or descriptors. That must not end the application, and may pass.
      log_failure(error);
      std::this_thread::sleep_for(kFailureRetryInterval);
    }
    has_timer_expired = wake_timer_->wait_for_expiry(kMaxTimeout);
  }
  // The thread's destructors would free OpenSSL's objects.
  for (;;) std::this_thread::sleep_for(24h);
}

void CallDriver::log_failure(const std::exception& error) noexcept try {
  const std::scoped_lock lock(mutex_);
  log_.add_record(WOVENLINE_LOG_ERROR, std::string("cannot process I/O: ") + error.what());
} catch (const std::exception&) {
  // There is no memory for the record either.
}

}  // namespace wovenline

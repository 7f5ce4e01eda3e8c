#include "lab/emulator/stream_connection.h"

#include <boost/asio/write.hpp>

namespace wovenline {
namespace {

using ErrorCode = boost::system::error_code;

// Linux's default limit of a TCP send buffer. Reading stops at this backlog.
constexpr size_t kWindowSize = 4 << 20;
// How soon held data moves after a cut has ended.
constexpr Duration kRetryInterval = 20ms;

}  // namespace

StreamConnection::StreamConnection(Socket client, Route route)
    : client_(std::move(client)),
      server_(client_.get_executor()),
      route_(std::move(route)),
      to_server_(StreamDirection::kToServer, client_, server_),
      to_client_(StreamDirection::kToClient, server_, client_),
      caller_path_timer_(client_.get_executor()) {}

void StreamConnection::start_forwarding() {
  ErrorCode ignored;
  client_.set_option(boost::asio::ip::tcp::no_delay(true), ignored);
  if (!route_.preamble.empty()) {
    to_server_.chunks.push_back({Clock::now(), route_.preamble});
    to_server_.queued_size = route_.preamble.size();
  }
  // These wait for the server.
  to_server_.is_writing = true;
  to_client_.is_reading = true;
  if (route_.caller_path) {
    reset_on_error(to_server_);
    return advance_caller_path();
  }
  connect_server();
  read_input(to_server_);
}

void StreamConnection::connect_server() {
  const StreamConditions conditions = route_.get_conditions();
  // A client that gives up during a cut has never completed its handshake, so the server must not see its data.
  if (!conditions.delays && to_server_.has_input_ended) return reset_connection();
  if (!conditions.delays) return wait_until(to_server_, Clock::now() + kRetryInterval, [this] { connect_server(); });

  handshake_end_time_ = Clock::now() + (*conditions.delays)[0] + (*conditions.delays)[1];
  ErrorCode error;
  server_.open(route_.destination.protocol(), error);
  if (!error) server_.set_option(boost::asio::ip::tcp::no_delay(true), error);
  if (!error && route_.caller_path) server_.set_option(Socket::receive_buffer_size(kCallerReceiveBufferSize), error);
  if (!error) server_.bind(route_.source, error);
  if (error) return reset_connection();
  server_.async_connect(route_.destination, [this, self = shared_from_this()](const ErrorCode& connect_error) {
    if (connect_error) return wait_until(to_server_, handshake_end_time_, [this] { reset_connection(); });
    if (route_.caller_path) reset_on_error(to_client_);
    to_client_.is_reading = false;
    read_input(to_client_);
    write_output(to_server_);
  });
}

void StreamConnection::read_input(DelayLine& line) {
  if (line.is_reading || line.has_input_ended || line.queued_size >= kWindowSize) return;
  if (route_.caller_path && route_.caller_path->get_sender(line.direction).get_unsent_size() >= kTcpSegmentSize) return;
  line.is_reading = true;
  const auto queue_input = [this, &line, self = shared_from_this()](const ErrorCode& error, size_t size) {
    line.is_reading = false;
    if (error == boost::asio::error::operation_aborted) return;
    line.has_input_ended = static_cast<bool>(error);
    line.queued_size += size;
    if (route_.caller_path) {
      if (error == boost::asio::error::connection_reset) return forward_reset(line);
      TcpEndpoint& sender = route_.caller_path->get_sender(line.direction);
      error ? sender.close_output() : sender.write_bytes({line.read_buffer.data(), size});
      return advance_caller_path();
    }
    queue_output(line, {line.read_buffer.begin(), line.read_buffer.begin() + size});
    read_input(line);
  };
  line.input.async_read_some(boost::asio::buffer(line.read_buffer), queue_input);
}

void StreamConnection::queue_output(DelayLine& line, ByteVector data) {
  const auto delays = route_.get_conditions().delays.value_or(std::array<Duration, 2>{});
  const auto due_time = std::max(Clock::now(), handshake_end_time_) + delays[static_cast<size_t>(line.direction)];
  line.chunks.push_back({due_time, std::move(data)});
  if (!line.is_writing) write_output(line);
}

void StreamConnection::advance_caller_path() {
  if (!client_.is_open()) return;
  CallerTcpPath& path = *route_.caller_path;
  const Duration next_time =
      path.exchange_segments(std::chrono::ceil<Duration>(Clock::now().time_since_epoch()), route_.get_scenario_time());
  if (!server_.is_open() && path.get_receiver(StreamDirection::kToServer).has_received_syn()) connect_server();
  for (DelayLine* line : {&to_server_, &to_client_}) {
    TcpEndpoint& receiver = path.get_receiver(line->direction);
    if (ByteVector data = receiver.read_bytes(); !data.empty()) queue_output(*line, std::move(data));
    if (receiver.has_received_fin() && !std::exchange(line->has_caller_path_ended, true)) queue_output(*line, {});
    read_input(*line);
  }
  if (path.has_delivered_reset() || (!server_.is_open() && to_server_.has_input_ended)) return reset_connection();
  if (next_time == Duration::max()) return;
  caller_path_timer_.expires_at(Clock::time_point(next_time));
  caller_path_timer_.async_wait([this, self = shared_from_this()](const ErrorCode& error) {
    if (!error) advance_caller_path();
  });
}

// A sender resets its connection to discard its backlog, which a read would deliver first.
void StreamConnection::reset_on_error(DelayLine& line) {
  line.input.async_wait(Socket::wait_error, [&line, weak_self = weak_from_this()](const ErrorCode& wait_error) {
    const std::shared_ptr<StreamConnection> self = weak_self.lock();
    if (wait_error || !self) return;
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(line.input.native_handle(), SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) self->forward_reset(line);
  });
}

void StreamConnection::forward_reset(DelayLine& line) {
  if (!route_.caller_path) return reset_connection();
  route_.caller_path->reset_sender(line.direction);
  advance_caller_path();
}

void StreamConnection::write_output(DelayLine& line) {
  line.is_writing = !line.chunks.empty();
  if (!line.is_writing) return;
  const StreamConditions conditions = route_.get_conditions();
  if (conditions.is_reset) return reset_connection();
  const Chunk& chunk = line.chunks.front();
  if (const auto now = Clock::now(); !conditions.delays || chunk.due_time > now) {
    const auto time = conditions.delays ? chunk.due_time : now + kRetryInterval;
    return wait_until(line, time, [this, &line] { write_output(line); });
  }
  if (chunk.data.empty()) {
    ErrorCode ignored;
    line.output.shutdown(Socket::shutdown_send, ignored);
    return;
  }
  const auto finish_chunk = [this, &line, self = shared_from_this()](const ErrorCode& error, size_t size) {
    if (error) return forward_reset(&line == &to_server_ ? to_client_ : to_server_);
    line.queued_size -= size;
    line.chunks.pop_front();
    read_input(line);
    write_output(line);
  };
  boost::asio::async_write(line.output, boost::asio::buffer(chunk.data), finish_chunk);
}

void StreamConnection::wait_until(DelayLine& line, Clock::time_point time, std::function<void()> action) {
  line.timer.expires_at(time);
  line.timer.async_wait([this, self = shared_from_this(), action = std::move(action)](const ErrorCode&) {
    if (client_.is_open()) action();
  });
}

void StreamConnection::reset_connection() {
  for (Socket* socket : {&client_, &server_}) {
    ErrorCode ignored;
    socket->set_option(Socket::linger(true, 0), ignored);
    socket->close(ignored);
  }
}

}  // namespace wovenline

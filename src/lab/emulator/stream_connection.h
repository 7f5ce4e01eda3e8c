// One TCP connection through the emulator: two sockets, joined by a delay line in each direction. A caller's data
// crosses a CallerTcpPath first.
#pragma once

// Boost.Asio 1.74 uses std::exchange without including this.
#include <utility>
// The comment keeps the order of the includes.
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <optional>

#include "lab/emulator/caller_tcp_path.h"

namespace wovenline {

struct StreamConditions {
  // By StreamDirection; nullopt while the path is cut. TCP needs both directions, so a one-way cut stops both.
  std::optional<std::array<Duration, 2>> delays;
  // The client's address has changed, which ends the connection.
  bool is_reset = false;
};

// For the sockets of a caller's connection, so that its senders notice a backlog on the emulated link.
inline constexpr int kCallerReceiveBufferSize = 16 << 10;

// It keeps itself alive until both directions have ended. All methods run on the thread of the sockets' io_context.
class StreamConnection : public std::enable_shared_from_this<StreamConnection> {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Address = boost::asio::ip::tcp::endpoint;

  struct Route {
    Address source;
    Address destination;
    // Sent to the destination before the client's data.
    ByteVector preamble;
    std::function<StreamConditions()> get_conditions;
    // Both are null unless the client is a caller.
    std::unique_ptr<CallerTcpPath> caller_path;
    std::function<Duration()> get_scenario_time;
  };

  StreamConnection(Socket client, Route route);
  void start_forwarding();

 private:
  using Clock = std::chrono::steady_clock;

  struct Chunk {
    Clock::time_point due_time;
    // Empty for the end of the stream.
    ByteVector data;
  };

  struct DelayLine {
    DelayLine(StreamDirection direction, Socket& input, Socket& output)
        : direction(direction), input(input), output(output), timer(input.get_executor()) {}

    StreamDirection direction;
    Socket& input;
    Socket& output;
    boost::asio::steady_timer timer;
    std::deque<Chunk> chunks;
    size_t queued_size = 0;
    bool is_reading = false;
    bool is_writing = false;
    bool has_input_ended = false;
    bool has_caller_path_ended = false;
    std::array<uint8_t, 32 << 10> read_buffer;
  };

  void connect_server();
  void read_input(DelayLine& line);
  void queue_output(DelayLine& line, ByteVector data);
  void advance_caller_path();
  void reset_on_error(DelayLine& line);
  // The input of line has failed.
  void forward_reset(DelayLine& line);
  void write_output(DelayLine& line);
  void wait_until(DelayLine& line, Clock::time_point time, std::function<void()> action);
  void reset_connection();

  Socket client_;
  Socket server_;
  Route route_;
  DelayLine to_server_;
  DelayLine to_client_;
  // The client's data cannot leave before the emulated handshake has ended.
  Clock::time_point handshake_end_time_;
  boost::asio::steady_timer caller_path_timer_;
};

}  // namespace wovenline

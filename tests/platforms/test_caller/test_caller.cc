// Usage: test_caller BIND_IP
// A caller that platform_test.py drives. The first line of its input is a ticket, and each further one a command. It
// sends numbered packets on all admitted layers, prints a line for each callback, and leaves at the end of the input.
#include <atomic>
#include <iostream>
#include <mutex>
#include <sstream>
#include <thread>
#include <wovenline/wovenline.hpp>

#ifndef _WIN32
#include <sys/socket.h>
#endif

namespace {

std::mutex output_mutex;
std::atomic<int> first_socket = -1;

template <typename... Values>
void print_line(const char* name, const Values&... values) {
  const std::scoped_lock lock(output_mutex);
  std::cout << name;
  ((std::cout << ' ' << values), ...) << std::endl;
}

template <typename Value>
Value read_value() {
  Value value{};
  std::cin >> value;
  return value;
}

wovenline::CallOptions make_options(const char* bind_ip) {
  wovenline::CallOptions options;
  options.ticket = read_value<std::string>();
  options.bind_ip = bind_ip;
  options.log_level = WOVENLINE_LOG_DEBUG;
  options.on_packet = [](const wovenline_packet& packet) {
    print_line("packet", packet.layer, std::string(packet.data, packet.data + packet.size));
  };
  options.on_event = [](const wovenline_event& event) {
    const wovenline_state& state = event.state;
    if (event.type == WOVENLINE_EVENT_STATUS)
      print_line("status", wovenline_get_status_name(state.status), wovenline_get_reason_name(state.reason));
    if (event.type == WOVENLINE_EVENT_TARGET) print_line("layer_mask", state.active_layer_mask);
    if (event.type == WOVENLINE_EVENT_KEY_FRAME_REQUEST) print_line("key_frame_request", event.layer);
  };
  options.on_message = [](std::string_view message) { print_line("message", message); };
  options.on_message_result = [](uint64_t id, wovenline_message_outcome outcome) { print_line("result", id, outcome); };
  options.on_log = [](wovenline_log_level level, std::string_view message) { print_line("log", level, message); };
  options.configure_socket = [](int socket, std::string_view ip) {
    if (first_socket < 0) first_socket = socket;
    print_line("socket", ip);
  };
  return options;
}

// Audio has 50 packets a second, and each video layer 5 that need fragments.
void send_media(wovenline::Call& call, const std::atomic<bool>& is_running) {
  for (int number = 0; is_running; ++number) {
    for (int layer = 0; layer < (number % 10 == 0 ? WOVENLINE_LAYER_COUNT : 1); ++layer) {
      std::string payload = std::to_string(number);
      payload.resize(layer == 0 ? 100 : WOVENLINE_MAX_PAYLOAD_SIZE, static_cast<char>('a' + (number + layer) % 26));
      call.send_packet(static_cast<wovenline_layer>(layer), payload.data(), payload.size());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

void run_command(wovenline::Call& call, const std::string& command) {
  if (command == "send_message") {
    call.send_message(read_value<std::string>());
  } else if (command == "subscribe" || command == "unsubscribe") {
    call.set_layer_subscribed(static_cast<wovenline_layer>(read_value<int>()), command == "subscribe");
  } else if (command == "replace_network") {
    call.add_network(read_value<std::string>(), /*is_metered=*/true);
    call.remove_network(0);
  } else if (command == "measure_regions") {
    const auto probe_list = read_value<std::string>();
    std::ostringstream text;
    for (const wovenline_region& region : wovenline::measure_regions(probe_list, read_value<std::string>()))
      text << region.name << '=' << region.round_trip_us << ' ';
    print_line("regions", text.str());
#ifndef _WIN32
  } else if (command == "disable_first_socket") {
    // Sending then fails with EPIPE, as on a socket that iOS has made defunct.
    shutdown(first_socket, SHUT_RDWR);
#endif
  } else {
    throw std::runtime_error("unknown command " + command);
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::runtime_error("usage: test_caller BIND_IP");
  std::cin.tie(nullptr);
  wovenline::Call call(make_options(arguments[1]));
  std::atomic<bool> is_running = true;
  std::thread sender([&] { send_media(call, is_running); });
  for (std::string command; std::cin >> command;) {
    try {
      run_command(call, command);
    } catch (const wovenline::CallError& error) {
      print_line("error", error.what());
    }
  }
  is_running = false;
  sender.join();
  const wovenline_statistics record = call.close_call();
  print_line("delivered_audio", record.delivered_packets[WOVENLINE_LAYER_AUDIO]);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}

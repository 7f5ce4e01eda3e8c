// Usage: caller TICKET_FILE SECONDS [BIND_IP]
// Sends dummy audio and video on the library's own thread, and prints the call's quality record.
#include <atomic>
#include <fstream>
#include <iostream>
#include <thread>
#include <wovenline/wovenline.hpp>

int main(int argument_count, char** arguments) try {
  if (argument_count < 3) throw std::runtime_error("usage: caller TICKET_FILE SECONDS [BIND_IP]");
  std::atomic<int> audio_count = 0;
  std::atomic<int> video_count = 0;
  wovenline::CallOptions options;
  if (!(std::ifstream(arguments[1]) >> options.ticket)) {
    throw std::runtime_error(std::string("cannot read a ticket from ") + arguments[1]);
  }
  if (argument_count > 3) options.bind_ip = arguments[3];
  options.on_packet = [&](const wovenline_packet& packet) {
    // A real application hands packet.data to its jitter buffer here.
    ++(packet.layer == WOVENLINE_LAYER_AUDIO ? audio_count : video_count);
  };
  options.on_event = [](const wovenline_event& event) {
    if (event.type == WOVENLINE_EVENT_STATUS) std::cerr << wovenline_get_status_name(event.state.status) << '\n';
  };
  wovenline::Call call(options);

  const std::vector<uint8_t> bytes(1000);
  auto send_time = std::chrono::steady_clock::now();
  for (int index = 0; index < 50 * std::stoi(arguments[2]); ++index) {
    call.send_packet(WOVENLINE_LAYER_AUDIO, bytes.data(), 120);
    if (index % 2 == 0 && (call.get_state().active_layer_mask & 1 << WOVENLINE_LAYER_VIDEO0) != 0) {
      call.send_frame(WOVENLINE_LAYER_VIDEO0, {{bytes.data(), 1000}, {bytes.data(), 250}});
    }
    std::this_thread::sleep_until(send_time += std::chrono::milliseconds(20));
  }

  const wovenline_statistics record = call.close_call();
  std::cout << "audio_packets=" << audio_count << " video_packets=" << video_count
            << " audio_on_time_percent=" << 100 * record.audio_on_time_fraction
            << " longest_audio_gap_ms=" << record.longest_audio_gap_us / 1000 << " failovers=" << record.failover_count
            << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}

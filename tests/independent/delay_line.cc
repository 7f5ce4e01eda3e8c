// Usage: delay_line INPUT_FD OUTPUT_FD
// Copies IP packets from one TUN device to another after a delay, for kernels without netem. Each line on standard
// input replaces the conditions: DELAY_MS JITTER_MS DAMAGE_PERCENT. DAMAGE_PERCENT of the UDP datagrams are corrupted,
// as many are duplicated, and as many are reordered. The program exits at the end of standard input.
#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <string>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr size_t kProtocolOffset = 9;
constexpr size_t kUdpChecksumOffset = 26;
constexpr size_t kUdpPayloadOffset = 28;
constexpr int kMaxBatchSize = 64;

class DelayLine {
 public:
  void set_conditions(const std::string& line) {
    std::istringstream(line) >> delay_ms_ >> jitter_ms_ >> damage_percent_;
  }

  void add_packet(std::string packet) {
    const std::chrono::duration<double, std::milli> delay(delay_ms_ + jitter_ms_ * draw_fraction());
    last_due_time_ = std::max(last_due_time_, Clock::now() + std::chrono::duration_cast<Clock::duration>(delay));
    Clock::time_point due_time = last_due_time_;
    if (packet.size() > kUdpPayloadOffset && packet[kProtocolOffset] == IPPROTO_UDP) {
      if (draw_damage()) {
        packet[kUdpPayloadOffset + random_() % (packet.size() - kUdpPayloadOffset)] ^= 0x10;
        // Without a checksum, the kernel passes the corrupted datagram to the socket.
        packet[kUdpChecksumOffset] = packet[kUdpChecksumOffset + 1] = 0;
      }
      if (draw_damage()) packets_.emplace(due_time + 30ms, packet);
      if (draw_damage()) due_time += 10ms;
    }
    packets_.emplace(due_time, std::move(packet));
  }

  // Returns the time until the next packet is due.
  std::chrono::nanoseconds write_due_packets(int fd) {
    for (auto entry = packets_.begin(); entry != packets_.end(); entry = packets_.erase(entry)) {
      if (const auto timeout = entry->first - Clock::now(); timeout > 0ns) return timeout;
      if (write(fd, entry->second.data(), entry->second.size()) < 0) std::perror("write to OUTPUT_FD");
    }
    return 1s;
  }

 private:
  double draw_fraction() { return std::uniform_real_distribution<>()(random_); }
  bool draw_damage() { return 100 * draw_fraction() < damage_percent_; }

  double delay_ms_ = 0;
  double jitter_ms_ = 0;
  double damage_percent_ = 0;
  std::mt19937 random_{std::random_device()()};
  Clock::time_point last_due_time_;
  std::multimap<Clock::time_point, std::string> packets_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "Usage: delay_line INPUT_FD OUTPUT_FD\n";
    return 2;
  }
  const int input_fd = std::atoi(argv[1]);
  const int output_fd = std::atoi(argv[2]);
  // poll does not see buffered lines.
  std::setvbuf(stdin, nullptr, _IONBF, 0);
  DelayLine delay_line;
  while (true) {
    const std::chrono::nanoseconds duration = delay_line.write_due_packets(output_fd);
    const timespec timeout{duration / 1s, (duration % 1s).count()};
    pollfd inputs[] = {{STDIN_FILENO, POLLIN}, {input_fd, POLLIN}};
    ppoll(inputs, 2, &timeout, nullptr);
    if (inputs[0].revents != 0) {
      std::string line;
      if (!std::getline(std::cin, line)) return 0;
      delay_line.set_conditions(line);
    }
    for (int index = 0; inputs[1].revents != 0 && index < kMaxBatchSize; ++index) {
      char buffer[2048];
      const ssize_t size = read(input_fd, buffer, sizeof buffer);
      if (size <= 0) break;
      delay_line.add_packet(std::string(buffer, size));
    }
  }
}

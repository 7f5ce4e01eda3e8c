// Usage: recording_client OUTPUT_PREFIX
// Runs callers on the public C API, and records what they send and receive. It judges nothing; record.py reads its
// files. Commands on standard input:
//   open CALLER_ID BIND_IP VIDEO0_KBIT_S VIDEO1_KBIT_S VIDEO2_KBIT_S TICKET
//   restart   (all callers close their calls, and open them again with the same ticket)
//   stop      (all callers stop sending)
// With the current header, also:
//   messages 0|1                (all callers stop or start sending data messages)
//   network CALLER_ID BIND_IP   (that caller, if it is here, adds a metered network)
// At the end of standard input it closes the calls and exits.
#include <poll.h>
#include <unistd.h>
#include <wovenline/wovenline.h>

#include <algorithm>
#include <chrono>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <iostream>
#include <list>
#include <random>
#include <sstream>
#include <string>
#include <vector>

namespace {

constexpr int64_t kAudioIntervalUs = 20'000;
constexpr int64_t kVideoIntervalUs = 33'333;
constexpr int64_t kStatisticsIntervalUs = 500'000;
constexpr int64_t kMaxSendDelayUs = 10'000;
constexpr size_t kAudioPacketSize = 120;
constexpr size_t kMaxVideoPacketSize = 1150;
constexpr unsigned kKeyFramePeriod = 90;
constexpr unsigned kKeyFrameMultiple = 4;

struct PayloadHeader {
  uint16_t sender_id;
  uint16_t layer;
  uint32_t sequence;
};

struct SendRecord {
  PayloadHeader header;
  uint64_t digest;
  int64_t time_us;
};

struct ReceiveRecord {
  SendRecord packet;
  uint16_t receiver_id;
  // Padded with zeros.
  uint16_t route[WOVENLINE_MAX_ROUTE_LENGTH + 1];
};

struct RecordFiles {
  FILE* sends;
  FILE* receptions;
  FILE* events;
};

// A library that ignores struct_size reads the guard as invalid pointers, or overwrites it.
template <typename Structure>
struct Guarded {
  static constexpr uint64_t kPattern = 0xa5a5a5a5a5a5a5a5;
  Structure value{sizeof(Structure)};
  uint64_t guard[2] = {kPattern, kPattern};
};

void require_success(bool has_succeeded, const char* operation) {
  if (has_succeeded) return;
  std::fprintf(stderr, "%s failed; last SDK error: %s\n", operation, wovenline_get_last_error());
  std::_Exit(1);
}

int64_t read_time_us() { return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1); }

uint64_t compute_digest(const uint8_t* data, size_t size) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(data), size});
}

// The header of release 0.1.0 lacks the field.
uint16_t get_excess_relay_id(const auto& packet) {
  if constexpr (requires { packet.excess_relay_id; }) return packet.excess_relay_id;
  return 0;
}

class Caller {
 public:
  Caller(std::istream& arguments, const RecordFiles& files) : files_(files) {
    arguments >> id_ >> bind_ip_ >> kbit_s_[1] >> kbit_s_[2] >> kbit_s_[3] >> ticket_;
    random_.seed(id_);
    open_call();
    audio_time_us_ = read_time_us() + random_() % kAudioIntervalUs;
    video_time_us_ = read_time_us() + random_() % kVideoIntervalUs;
    frame_index_ = random_() % kKeyFramePeriod;
  }

  ~Caller() { close_call(); }

  void restart_call() {
    close_call();
    open_call();
  }

  int get_fd() const { return uses_application_loop() ? wovenline_get_fd(call_) : -1; }

  void run_due_work(bool is_readable, bool is_sending) {
    const int64_t now_us = read_time_us();
    if (is_sending && now_us >= audio_time_us_) {
      delayed_send_count_ += now_us - audio_time_us_ > kMaxSendDelayUs;
      audio_time_us_ += kAudioIntervalUs;
      send_frame(WOVENLINE_LAYER_AUDIO, kAudioPacketSize);
    }
    if (is_sending && now_us >= video_time_us_) {
      video_time_us_ += kVideoIntervalUs;
      send_video_frames();
    }
    if (now_us >= statistics_time_us_) {
      statistics_time_us_ = now_us + kStatisticsIntervalUs;
      Guarded<wovenline_statistics> statistics;
      require_success(wovenline_get_statistics(call_, &statistics.value) == WOVENLINE_OK, "wovenline_get_statistics");
      record_statistics(statistics);
    }
    if (uses_application_loop() && (is_readable || wovenline_get_timeout_us(call_) == 0)) {
      require_success(wovenline_process_io(call_) == WOVENLINE_OK, "wovenline_process_io");
    }
  }

#ifndef USES_RELEASED_HEADER
  void add_network(int caller_id, const std::string& bind_ip) {
    uint32_t network_id = 0;
    require_success(caller_id != id_ || wovenline_add_network(call_, bind_ip.c_str(), 1, &network_id) == WOVENLINE_OK,
                    "wovenline_add_network");
  }

  void send_due_message() {
    // The messages then fit the least rate of docs/sdk.md.
    constexpr int64_t kMaxMessageIntervalUs = 1'500'000;
    if (read_time_us() < message_time_us_) return;
    message_time_us_ = read_time_us() + random_() % kMaxMessageIntervalUs;
    // One in 20 takes up to five packets.
    std::vector<uint64_t> words(1 + random_() % (random_() % 20 == 0 ? 250 : 20));
    std::generate(words.begin(), words.end(), std::ref(random_));
    const auto* data = reinterpret_cast<const uint8_t*>(words.data());
    const size_t size = words.size() * sizeof(uint64_t);
    uint64_t message_id = 0;
    const wovenline_result result = wovenline_send_message(call_, data, size, &message_id);
    require_success(result >= 0, "wovenline_send_message");
    if (result == WOVENLINE_OK) record_message("sent", message_id, compute_digest(data, size));
  }
#endif

 private:
  void open_call() {
    ++instance_number_;
    Guarded<wovenline_options> options;
    options.value.ticket = ticket_.c_str();
    options.value.bind_ip = bind_ip_.c_str();
    options.value.use_application_loop = uses_application_loop();
    options.value.user_data = this;
    options.value.on_packet = [](void* self, const wovenline_packet* packet) {
      static_cast<Caller*>(self)->record_reception(*packet);
    };
    options.value.on_event = [](void* self, const wovenline_event* event) {
      if (event->type == WOVENLINE_EVENT_STATUS) static_cast<Caller*>(self)->record_status(event->state);
    };
#ifndef USES_RELEASED_HEADER
    options.value.on_message = [](void* self, const uint8_t* data, size_t size) {
      static_cast<Caller*>(self)->record_message("received", 0, compute_digest(data, size));
    };
    options.value.on_message_result = [](void* self, uint64_t message_id, wovenline_message_outcome outcome) {
      static_cast<Caller*>(self)->record_message("result", message_id, outcome);
    };
#endif
    if (id_ % 3 == 0) {
      options.value.read_clock_us = [](void* self) { return static_cast<Caller*>(self)->read_drifting_clock_us(); };
    }
    require_success(wovenline_open_call(&options.value, &call_) == WOVENLINE_OK, "wovenline_open_call");
  }

  void close_call() {
    Guarded<wovenline_statistics> statistics;
    wovenline_close_call(call_, &statistics.value);
    record_statistics(statistics);
    earlier_audio_count_ += statistics.value.delivered_packets[WOVENLINE_LAYER_AUDIO];
  }

  bool uses_application_loop() const { return id_ % 25 != 0; }

  // Has an offset of id_ minutes, and a rate error of 90 ppm in either direction.
  int64_t read_drifting_clock_us() const {
    const int64_t now_us = read_time_us();
    return now_us + id_ * int64_t{60'000'000} + now_us * (id_ % 2 == 0 ? 90 : -90) / 1'000'000;
  }

  void send_video_frames() {
    const double multiple = ++frame_index_ % kKeyFramePeriod == 0 ? kKeyFrameMultiple : 1;
    for (int layer = WOVENLINE_LAYER_VIDEO0; layer < WOVENLINE_LAYER_COUNT && kbit_s_[layer] > 0; ++layer) {
      const double period_size = kbit_s_[layer] * kVideoIntervalUs * kKeyFramePeriod / 8000.0;
      const double mean_size = period_size * multiple / (kKeyFramePeriod + kKeyFrameMultiple - 1);
      send_frame(layer, mean_size * std::uniform_real_distribution<>(0.7, 1.3)(random_));
    }
  }

  void send_frame(uint16_t layer, size_t frame_size) {
    const size_t packet_count = (frame_size + kMaxVideoPacketSize - 1) / kMaxVideoPacketSize;
    const size_t packet_size = frame_size / packet_count;
    std::vector<uint64_t> words(frame_size / sizeof(uint64_t) + 1);
    std::generate(words.begin(), words.end(), std::ref(random_));
    std::vector<wovenline_buffer> buffers;
    std::vector<SendRecord> records;
    for (size_t index = 0; index < packet_count; ++index) {
      uint8_t* data = reinterpret_cast<uint8_t*>(words.data()) + index * packet_size;
      const PayloadHeader header{id_, layer, next_sequences_[layer]++};
      std::memcpy(data, &header, sizeof header);
      buffers.push_back({data, packet_size});
      records.push_back({header, compute_digest(data, packet_size)});
    }
    const int64_t time_us = read_time_us();
    require_success(wovenline_send_frame(call_, static_cast<wovenline_layer>(layer), buffers.data(), packet_count) >= 0,
                    "wovenline_send_frame");
    for (SendRecord& record : records) record.time_us = time_us;
    std::fwrite(records.data(), sizeof(SendRecord), records.size(), files_.sends);
  }

  void record_reception(const wovenline_packet& packet) const {
    const int64_t time_us = read_time_us();
    ReceiveRecord record{{{}, compute_digest(packet.data, packet.size), time_us}, id_};
    std::memcpy(&record.packet.header, packet.data, std::min(packet.size, sizeof(PayloadHeader)));
    record.packet.header.layer = packet.layer;
    require_success(packet.route_length <= WOVENLINE_MAX_ROUTE_LENGTH, "The bounds check of route_length");
    std::copy_n(packet.route, packet.route_length, record.route);
    record.route[WOVENLINE_MAX_ROUTE_LENGTH] = get_excess_relay_id(packet);
    std::fwrite(&record, sizeof record, 1, files_.receptions);
  }

  void record_status(const wovenline_state& state) const {
    std::fprintf(files_.events, "[\"status\", %d, %" PRId64 ", \"%s\", \"%s\"]\n", id_, read_time_us(),
                 wovenline_get_status_name(state.status), wovenline_get_reason_name(state.reason));
  }

  void record_message(const char* kind, uint64_t message_id, uint64_t value) const {
    std::fprintf(files_.events, "[\"message\", %d, \"%s\", %d, %" PRIu64 ", %" PRIu64 "]\n", id_, kind,
                 instance_number_, message_id, value);
  }

  void record_statistics(const Guarded<wovenline_statistics>& statistics) const {
    require_success(statistics.guard[0] == statistics.kPattern, "The check of the guard after wovenline_statistics");
    const wovenline_statistics& value = statistics.value;
    std::fprintf(files_.events, "[\"statistics\", %d, %" PRId64 ", %" PRIu64 ", %u, %d, %d, %" PRId64 "]\n", id_,
                 read_time_us(), earlier_audio_count_ + value.delivered_packets[WOVENLINE_LAYER_AUDIO],
                 value.failover_count, value.uses_tls, delayed_send_count_, value.clock_uncertainty_us);
  }

  RecordFiles files_;
  uint16_t id_ = 0;
  std::string bind_ip_;
  std::string ticket_;
  // Delivered before the last restart.
  uint64_t earlier_audio_count_ = 0;
  int kbit_s_[WOVENLINE_LAYER_COUNT] = {};
  uint32_t next_sequences_[WOVENLINE_LAYER_COUNT] = {};
  std::mt19937_64 random_;
  wovenline_call* call_ = nullptr;
  int64_t audio_time_us_ = 0;
  int64_t video_time_us_ = 0;
  int64_t statistics_time_us_ = 0;
  [[maybe_unused]] int64_t message_time_us_ = 0;
  int instance_number_ = 0;
  unsigned frame_index_ = 0;
  int delayed_send_count_ = 0;
};

FILE* create_file(const std::string& path) {
  FILE* file = std::fopen(path.c_str(), "w");
  require_success(file != nullptr, ("Creating " + path).c_str());
  return file;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "Usage: recording_client OUTPUT_PREFIX\n";
    return 2;
  }
  const std::string prefix = argv[1];
  const RecordFiles files{create_file(prefix + ".sends"), create_file(prefix + ".receptions"),
                          create_file(prefix + ".events")};
  // Gives std::cin a buffer that in_avail reports.
  std::ios::sync_with_stdio(false);
  std::list<Caller> callers;
  std::vector<pollfd> inputs{{STDIN_FILENO, POLLIN}};
  bool is_sending = true;
  [[maybe_unused]] bool sends_messages = false;
  while (true) {
    // One pass per millisecond costs much less CPU than one wake-up per datagram.
    usleep(1000);
    poll(inputs.data(), inputs.size(), 0);
    if (inputs[0].revents != 0 || std::cin.rdbuf()->in_avail() > 0) {
      std::string line;
      if (!std::getline(std::cin, line)) return 0;
      std::istringstream arguments(line);
      std::string command;
      arguments >> command;
      if (command == "open") inputs.push_back({callers.emplace_back(arguments, files).get_fd(), POLLIN});
      if (command == "restart") std::ranges::for_each(callers, &Caller::restart_call);
      if (command == "stop") is_sending = false;
#ifndef USES_RELEASED_HEADER
      if (command == "messages") arguments >> sends_messages;
      if (command == "network") {
        int caller_id = 0;
        std::string bind_ip;
        arguments >> caller_id >> bind_ip;
        for (Caller& caller : callers) caller.add_network(caller_id, bind_ip);
      }
#endif
    }
#ifndef USES_RELEASED_HEADER
    if (sends_messages) std::ranges::for_each(callers, &Caller::send_due_message);
#endif
    size_t index = 0;
    for (Caller& caller : callers) caller.run_due_work(inputs[++index].revents != 0, is_sending);
  }
}

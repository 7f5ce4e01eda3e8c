// A header-only C++17 wrapper of wovenline.h: ownership, std::function callbacks and exceptions.
#pragma once

#include <wovenline/wovenline.h>

#include <chrono>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace wovenline {
inline namespace v1 {

class CallError : public std::runtime_error {
 public:
  explicit CallError(wovenline_result result) : std::runtime_error(wovenline_get_last_error()), result(result) {}

  wovenline_result result;
};

// See wovenline_measure_regions. Throws CallError.
inline std::vector<wovenline_region> measure_regions(const std::string& probe_list, const std::string& bind_ip = {}) {
  size_t region_count = WOVENLINE_MAX_REGION_COUNT;
  std::vector<wovenline_region> regions(region_count);
  const wovenline_result result = wovenline_measure_regions(
      probe_list.c_str(), bind_ip.empty() ? nullptr : bind_ip.c_str(), regions.data(), &region_count);
  if (result < 0) throw CallError(result);
  regions.resize(region_count);
  return regions;
}

struct UtcReading {
  std::chrono::microseconds time_since_epoch{};
  std::chrono::microseconds max_error{};
};

// See wovenline_options. An exception that leaves a callback terminates the program.
// A callback may call close_call, but must not destroy its Call.
struct CallOptions {
  std::string ticket;
  std::string bind_ip;
  bool use_application_loop = false;
  bool disable_tls = false;
  std::function<void(const wovenline_packet&)> on_packet;
  std::function<void(const wovenline_event&)> on_event;
  // Returns nullopt while the clock has no error bound.
  std::function<std::optional<UtcReading>()> read_utc;
  std::function<void(std::string_view message)> on_message;
  std::function<void(uint64_t message_id, wovenline_message_outcome outcome)> on_message_result;
  std::function<void(wovenline_log_level level, std::string_view message)> on_log;
  wovenline_log_level log_level = WOVENLINE_LOG_INFO;
  // bind_ip is empty for a network without one.
  std::function<void(int socket, std::string_view bind_ip)> configure_socket;
};

// Each method is the C function of the same name, and throws CallError where that returns an error.
class Call {
 public:
  explicit Call(CallOptions options) : options_(std::move(options)) {
    wovenline_options c_options{};
    c_options.struct_size = sizeof c_options;
    c_options.ticket = options_.ticket.c_str();
    c_options.bind_ip = options_.bind_ip.empty() ? nullptr : options_.bind_ip.c_str();
    c_options.use_application_loop = options_.use_application_loop;
    c_options.disable_tls = options_.disable_tls;
    c_options.user_data = &options_;
    if (options_.on_packet) {
      c_options.on_packet = [](void* user_data, const wovenline_packet* packet) noexcept {
        static_cast<CallOptions*>(user_data)->on_packet(*packet);
      };
    }
    if (options_.on_event) {
      c_options.on_event = [](void* user_data, const wovenline_event* event) noexcept {
        static_cast<CallOptions*>(user_data)->on_event(*event);
      };
    }
    if (options_.read_utc) {
      c_options.read_utc_us = [](void* user_data, int64_t* time_us, int64_t* max_error_us) noexcept -> int32_t {
        const std::optional<UtcReading> reading = static_cast<CallOptions*>(user_data)->read_utc();
        if (!reading) return 0;
        *time_us = reading->time_since_epoch.count();
        *max_error_us = reading->max_error.count();
        return 1;
      };
    }
    if (options_.on_message) {
      c_options.on_message = [](void* user_data, const uint8_t* data, size_t size) noexcept {
        static_cast<CallOptions*>(user_data)->on_message({reinterpret_cast<const char*>(data), size});
      };
    }
    if (options_.on_message_result) {
      c_options.on_message_result = [](void* user_data, uint64_t id, wovenline_message_outcome outcome) noexcept {
        static_cast<CallOptions*>(user_data)->on_message_result(id, outcome);
      };
    }
    c_options.log_level = options_.log_level;
    if (options_.on_log) {
      c_options.on_log = [](void* user_data, wovenline_log_level level, const char* message) noexcept {
        static_cast<CallOptions*>(user_data)->on_log(level, message);
      };
    }
    if (options_.configure_socket) {
      c_options.configure_socket = [](void* user_data, int socket, const char* bind_ip) noexcept {
        static_cast<CallOptions*>(user_data)->configure_socket(socket, bind_ip != nullptr ? bind_ip : "");
      };
    }
    check_result(wovenline_open_call(&c_options, &call_));
  }
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() { wovenline_close_call(call_, nullptr); }

  // Returns the quality record.
  wovenline_statistics close_call() {
    wovenline_statistics record{};
    record.struct_size = sizeof record;
    wovenline_close_call(call_, &record);
    call_ = nullptr;
    return record;
  }

  // These two return false for WOVENLINE_DROPPED.
  bool send_packet(wovenline_layer layer, const void* data, size_t size) {
    return check_result(wovenline_send_packet(call_, layer, static_cast<const uint8_t*>(data), size));
  }
  bool send_frame(wovenline_layer layer, const std::vector<wovenline_buffer>& packets) {
    return check_result(wovenline_send_frame(call_, layer, packets.data(), packets.size()));
  }
  bool send_key_frame(wovenline_layer layer, const std::vector<wovenline_buffer>& packets) {
    return check_result(wovenline_send_key_frame(call_, layer, packets.data(), packets.size()));
  }

  void set_layer_subscribed(wovenline_layer layer, bool subscribed) {
    check_result(wovenline_set_layer_subscribed(call_, layer, subscribed));
  }
  // Returns the message's ID, or nullopt for WOVENLINE_DROPPED.
  std::optional<uint64_t> send_message(std::string_view message) {
    uint64_t id = 0;
    const auto* data = reinterpret_cast<const uint8_t*>(message.data());
    return check_result(wovenline_send_message(call_, data, message.size(), &id)) ? std::optional(id) : std::nullopt;
  }

  void request_key_frame(wovenline_layer layer) { check_result(wovenline_request_key_frame(call_, layer)); }
  void set_layer_paused(wovenline_layer layer, bool paused) {
    check_result(wovenline_set_layer_paused(call_, layer, paused));
  }

  // Returns the network's ID.
  uint32_t add_network(const std::string& bind_ip, bool is_metered) {
    uint32_t network_id = 0;
    check_result(wovenline_add_network(call_, bind_ip.c_str(), is_metered, &network_id));
    return network_id;
  }
  void set_network_metered(uint32_t network_id, bool is_metered) {
    check_result(wovenline_set_network_metered(call_, network_id, is_metered));
  }
  void remove_network(uint32_t network_id) { check_result(wovenline_remove_network(call_, network_id)); }
  wovenline_network_statistics get_network_statistics(uint32_t network_id) const {
    wovenline_network_statistics statistics{};
    statistics.struct_size = sizeof statistics;
    check_result(wovenline_get_network_statistics(call_, network_id, &statistics));
    return statistics;
  }

  wovenline_state get_state() const {
    wovenline_state state{};
    check_result(wovenline_get_state(call_, &state));
    return state;
  }
  wovenline_statistics get_statistics() const {
    wovenline_statistics statistics{};
    statistics.struct_size = sizeof statistics;
    check_result(wovenline_get_statistics(call_, &statistics));
    return statistics;
  }

  int get_fd() const { return wovenline_get_fd(call_); }
  std::chrono::microseconds get_timeout() const { return std::chrono::microseconds(wovenline_get_timeout_us(call_)); }
  void process_io() { check_result(wovenline_process_io(call_)); }

  // For the C API. NULL once the call is closed.
  wovenline_call* get_handle() const { return call_; }

 private:
  static bool check_result(wovenline_result result) {
    if (result < 0) throw CallError(result);
    return result == WOVENLINE_OK;
  }

  CallOptions options_;
  wovenline_call* call_ = nullptr;
};

}  // namespace v1
}  // namespace wovenline

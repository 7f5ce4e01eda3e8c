// The C API: checks arguments, and turns exceptions into results.
#include <algorithm>
#include <cstring>
#include <string>

#include "common/enum_name.h"
#include "common/input_error.h"
#include "sdk/call_driver.h"
#include "sdk/delayed_frame.h"

// NOLINTNEXTLINE(readability-identifier-naming): the name is part of the C API.
struct wovenline_call {
  std::shared_ptr<wovenline::CallDriver> driver;
};

namespace wovenline {
namespace {

// A fixed buffer has no destructor, so it works at exit too.
thread_local std::array<char, 512> last_error{};

class ApiError : public std::runtime_error {
 public:
  ApiError(wovenline_result result, const std::string& message) : std::runtime_error(message), result(result) {}
  wovenline_result result;
};

template <typename Operation>
wovenline_result catch_errors(Operation operation) {
  try {
    return operation();
  } catch (const std::exception& error) {
    std::snprintf(last_error.data(), last_error.size(), "%s", error.what());
    const auto* api_error = dynamic_cast<const ApiError*>(&error);
    return api_error != nullptr ? api_error->result : WOVENLINE_ERROR_SYSTEM;
  }
}

void require_argument(bool condition, const char* message) {
  if (!condition) throw ApiError(WOVENLINE_ERROR_INVALID_ARGUMENT, message);
}

template <typename Operation>
wovenline_result use_call(wovenline_call* call, Operation operation) {
  return catch_errors([&] {
    require_argument(call != nullptr, "call is NULL");
    return operation(*call->driver);
  });
}

// C lets an enum hold any int, but in C++ reading a value outside its range is undefined.
template <typename Enum>
unsigned int read_enum(const Enum& value) {
  unsigned int number = 0;
  std::memcpy(&number, &value, sizeof number);
  return number;
}

Layer check_layer(const wovenline_layer& layer) {
  require_argument(read_enum(layer) < kLayerCount, "layer must be from 0 to 3");
  return static_cast<Layer>(layer);
}

Ticket parse_ticket(const char* text) {
  require_argument(text != nullptr, "options->ticket is NULL");
  try {
    return decode_ticket(text);
  } catch (const InputError& error) {
    throw ApiError(WOVENLINE_ERROR_INVALID_TICKET, error.what());
  }
}

std::optional<IpAddress> parse_bind_ip(const char* text, const Ticket& ticket) {
  if (text == nullptr) return std::nullopt;
  const std::optional<IpAddress> ip = IpAddress::parse_text(text);
  require_argument(ip.has_value(), "bind_ip is not an IPv4 or IPv6 address");
  // An IPv6 address may reach IPv4 relays through NAT64.
  if (!ip->is_ipv4() && !ip->is_loopback()) return ip;
  for (const RelayContact& relay : ticket.relays) {
    for (const SocketAddress& address : relay.addresses) {
      if (address.ip.is_ipv4() == ip->is_ipv4()) return ip;
    }
  }
  throw ApiError(WOVENLINE_ERROR_INVALID_ARGUMENT,
                 "no relay in the ticket has an address in the IP family of " + ip->to_string());
}

wovenline_result send_frame(wovenline_call* call, const wovenline_layer& layer, const wovenline_buffer* packets,
                            size_t packet_count, Duration age = {}) {
  return use_call(call, [&](CallDriver& driver) {
    require_argument(packets != nullptr || packet_count == 0, "packets is NULL");
    for (const wovenline_buffer& packet : std::span(packets, packet_count)) {
      if (packet.size == 0 || packet.size > kMaxPayloadSize) {
        throw ApiError(WOVENLINE_ERROR_INVALID_SIZE, "a payload must have 1 to " + std::to_string(kMaxPayloadSize) +
                                                         " bytes, but has " + std::to_string(packet.size));
      }
      require_argument(packet.data != nullptr, "a payload's data is NULL");
    }
    return driver.send_frame(check_layer(layer), {packets, packet_count}, age) ? WOVENLINE_OK : WOVENLINE_DROPPED;
  });
}

// Fills the part of the structure that both the application's header and this library know.
void copy_statistics(wovenline_statistics source, wovenline_statistics* target) {
  source.struct_size = target->struct_size;
  std::memcpy(target, &source, std::min(source.struct_size, sizeof source));
}

}  // namespace

wovenline_result send_delayed_frame(wovenline_call* call, wovenline_layer layer,
                                    std::span<const wovenline_buffer> packets, Duration age) {
  return send_frame(call, layer, packets.data(), packets.size(), age);
}

}  // namespace wovenline

using namespace wovenline;

wovenline_result wovenline_open_call(const wovenline_options* options, wovenline_call** call) {
  return catch_errors([&] {
    require_argument(options != nullptr && call != nullptr, "options or call is NULL");
    *call = nullptr;
    require_argument(options->struct_size >= offsetof(wovenline_options, bind_ip), "options->struct_size is not set");
    wovenline_options known_options{};
    std::memcpy(&known_options, options, std::min(options->struct_size, sizeof known_options));
    if (!OpenSslUser::is_available()) throw std::runtime_error("no call can be opened after OPENSSL_cleanup");
    const Ticket ticket = parse_ticket(known_options.ticket);
    auto* opened = new wovenline_call{
        std::make_shared<CallDriver>(known_options, ticket, parse_bind_ip(known_options.bind_ip, ticket))};
    // A callback may read *call or close it at once, so it is set before the thread starts.
    *call = opened;
    try {
      std::shared_ptr(opened->driver)->start_call();
    } catch (const std::exception&) {
      delete std::exchange(*call, nullptr);
      throw;
    }
    return WOVENLINE_OK;
  });
}

void wovenline_close_call(wovenline_call* call, wovenline_statistics* quality_record) {
  if (call == nullptr) return;
  catch_errors([&] {
    const wovenline_statistics statistics = call->driver->close_call();
    if (quality_record != nullptr) copy_statistics(statistics, quality_record);
    return WOVENLINE_OK;
  });
  if (OpenSslUser::is_available()) delete call;
}

wovenline_result wovenline_send_packet(wovenline_call* call, wovenline_layer layer, const uint8_t* data, size_t size) {
  const wovenline_buffer packet{data, size};
  return send_frame(call, layer, &packet, 1);
}

wovenline_result wovenline_send_frame(wovenline_call* call, wovenline_layer layer, const wovenline_buffer* packets,
                                      size_t packet_count) {
  return send_frame(call, layer, packets, packet_count);
}

wovenline_result wovenline_request_key_frame(wovenline_call* call, wovenline_layer layer) {
  return use_call(call, [&](CallDriver& driver) {
    driver.request_key_frame(check_layer(layer));
    return WOVENLINE_OK;
  });
}

wovenline_result wovenline_set_layer_paused(wovenline_call* call, wovenline_layer layer, int32_t paused) {
  return use_call(call, [&](CallDriver& driver) {
    driver.set_layer_paused(check_layer(layer), paused != 0);
    return WOVENLINE_OK;
  });
}

wovenline_result wovenline_get_state(wovenline_call* call, wovenline_state* state) {
  return use_call(call, [&](CallDriver& driver) {
    require_argument(state != nullptr, "state is NULL");
    *state = driver.get_state();
    return WOVENLINE_OK;
  });
}

wovenline_result wovenline_get_statistics(wovenline_call* call, wovenline_statistics* statistics) {
  return use_call(call, [&](CallDriver& driver) {
    require_argument(statistics != nullptr && statistics->struct_size > 0,
                     "statistics is NULL or its struct_size is 0");
    copy_statistics(driver.get_statistics(), statistics);
    return WOVENLINE_OK;
  });
}

int wovenline_get_fd(wovenline_call* call) { return call != nullptr ? call->driver->get_fd() : -1; }

int64_t wovenline_get_timeout_us(wovenline_call* call) {
  return call != nullptr ? call->driver->get_timeout().count() : 0;
}

wovenline_result wovenline_process_io(wovenline_call* call) {
  return use_call(call, [&](CallDriver& driver) {
    require_argument(!driver.has_own_thread(), "wovenline_process_io needs options->use_application_loop");
    require_argument(!driver.is_in_callback(), "wovenline_process_io was called from a callback");
    driver.shared_from_this()->process_io();
    return WOVENLINE_OK;
  });
}

const char* wovenline_get_last_error(void) { return last_error.data(); }

const char* wovenline_get_version(void) { return WOVENLINE_VERSION_TEXT; }

const char* wovenline_get_status_name(wovenline_status status) {
  return find_enum_name(std::array{"connecting", "connected", "degraded", "unreachable"}, read_enum(status));
}

const char* wovenline_get_reason_name(wovenline_reason reason) {
  return find_enum_name(kStatusReasonNames, read_enum(reason));
}

// The C API: checks arguments, and turns exceptions into results.
#include <algorithm>
#include <cstring>
#include <string>

#include "common/enum_name.h"
#include "common/input_error.h"
#include "sdk/call_driver.h"
#include "sdk/delayed_frame.h"
#include "sdk/region_driver.h"
#include "wire/data_packet.h"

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
    if (dynamic_cast<const std::invalid_argument*>(&error) != nullptr) return WOVENLINE_ERROR_INVALID_ARGUMENT;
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

ProbeList parse_probe_list(const char* text) {
  require_argument(text != nullptr, "probe_list is NULL");
  try {
    return decode_probe_list(text);
  } catch (const InputError& error) {
    throw ApiError(WOVENLINE_ERROR_INVALID_ARGUMENT, error.what());
  }
}

IpAddress parse_ip(const char* text) {
  const std::optional<IpAddress> ip = IpAddress::parse_text(text);
  require_argument(ip.has_value(), "bind_ip is not an IPv4 or IPv6 address");
  return *ip;
}

std::optional<IpAddress> parse_bind_ip(const char* text, const Ticket& ticket) {
  if (text == nullptr) return std::nullopt;
  const IpAddress ip = parse_ip(text);
  // An IPv6 address may reach IPv4 relays through NAT64.
  if (!ip.is_ipv4() && !ip.is_loopback()) return ip;
  for (const RelayContact& relay : ticket.relays) {
    for (const SocketAddress& address : relay.addresses) {
      if (address.ip.is_ipv4() == ip.is_ipv4()) return ip;
    }
  }
  throw ApiError(WOVENLINE_ERROR_INVALID_ARGUMENT,
                 "no relay in the ticket has an address in the IP family of " + ip.to_string());
}

wovenline_result send_frame(wovenline_call* call, const wovenline_layer& layer, const wovenline_buffer* packets,
                            size_t packet_count, Duration age = {}, bool is_key_frame = false) {
  return use_call(call, [&](CallDriver& driver) {
    require_argument(packets != nullptr || packet_count == 0, "packets is NULL");
    require_argument(!is_key_frame || check_layer(layer) != Layer::kAudio,
                     "layer of a key frame must be a video layer");
    for (const wovenline_buffer& packet : std::span(packets, packet_count)) {
      if (packet.size == 0 || packet.size > kMaxPayloadSize) {
        throw ApiError(WOVENLINE_ERROR_INVALID_SIZE, "a payload must have 1 to " + std::to_string(kMaxPayloadSize) +
                                                         " bytes, but has " + std::to_string(packet.size));
      }
      require_argument(packet.data != nullptr, "a payload's data is NULL");
    }
    return driver.send_frame(check_layer(layer), {packets, packet_count}, age, is_key_frame) ? WOVENLINE_OK
                                                                                             : WOVENLINE_DROPPED;
  });
}

// Fills the part of the structure that both the application's header and this library know.
template <typename Statistics>
void copy_statistics(Statistics source, Statistics* target) {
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

wovenline_result wovenline_measure_regions(const char* probe_list, const char* bind_ip, wovenline_region* regions,
                                           size_t* region_count) {
  static_assert(WOVENLINE_MAX_REGION_COUNT == kMaxProbedRegionCount && WOVENLINE_MAX_REGION_NAME_SIZE == kMaxNameSize);
  return catch_errors([&] {
    require_argument(regions != nullptr && region_count != nullptr && *region_count > 0,
                     "regions or region_count is NULL, or *region_count is 0");
    const size_t capacity = std::exchange(*region_count, 0);
    const std::optional<IpAddress> ip = bind_ip != nullptr ? std::optional(parse_ip(bind_ip)) : std::nullopt;
    const std::vector<RegionRoundTrip> results = run_region_meter(parse_probe_list(probe_list), ip);
    *region_count = std::min(capacity, results.size());
    for (size_t index = 0; index < *region_count; ++index) {
      regions[index] = {.round_trip_us = results[index].round_trip_time.count()};
      results[index].name.copy(regions[index].name, kMaxNameSize);
    }
    return WOVENLINE_OK;
  });
}

wovenline_result wovenline_open_call(const wovenline_options* options, wovenline_call** call) {
  return catch_errors([&] {
    require_argument(options != nullptr && call != nullptr, "options or call is NULL");
    *call = nullptr;
    require_argument(options->struct_size >= offsetof(wovenline_options, bind_ip), "options->struct_size is not set");
    wovenline_options known_options{};
    std::memcpy(&known_options, options, std::min(options->struct_size, sizeof known_options));
    require_argument(read_enum(known_options.log_level) <= WOVENLINE_LOG_DEBUG,
                     "options->log_level must be from 0 to 4");
#ifdef WOVENLINE_PORTABLE_IO
    require_argument(known_options.use_application_loop == 0, "options->use_application_loop needs Linux or Android");
#endif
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
  // The parent still uses the sockets of an inherited call, whose thread and mutex stayed behind.
  if (call == nullptr || call->driver->is_inherited()) return;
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

wovenline_result wovenline_send_key_frame(wovenline_call* call, wovenline_layer layer, const wovenline_buffer* packets,
                                          size_t packet_count) {
  return send_frame(call, layer, packets, packet_count, {}, true);
}

wovenline_result wovenline_send_message(wovenline_call* call, const uint8_t* data, size_t size, uint64_t* message_id) {
  static_assert(WOVENLINE_MAX_MESSAGE_SIZE == kMaxDataMessageSize);
  return use_call(call, [&](CallDriver& driver) {
    if (size == 0 || size > kMaxDataMessageSize) {
      throw ApiError(WOVENLINE_ERROR_INVALID_SIZE, "a message must have 1 to " + std::to_string(kMaxDataMessageSize) +
                                                       " bytes, but has " + std::to_string(size));
    }
    require_argument(data != nullptr, "a message's data is NULL");
    return driver.send_message({data, size}, message_id) ? WOVENLINE_OK : WOVENLINE_DROPPED;
  });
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

wovenline_result wovenline_set_layer_subscribed(wovenline_call* call, wovenline_layer layer, int32_t subscribed) {
  return use_call(call, [&](CallDriver& driver) {
    require_argument(check_layer(layer) != Layer::kAudio, "layer of a subscription must be a video layer");
    driver.set_layer_subscribed(check_layer(layer), subscribed != 0);
    return WOVENLINE_OK;
  });
}

wovenline_result wovenline_add_network(wovenline_call* call, const char* bind_ip, int32_t is_metered,
                                       uint32_t* network_id) {
  return use_call(call, [&](CallDriver& driver) {
    require_argument(bind_ip != nullptr && network_id != nullptr, "bind_ip or network_id is NULL");
    *network_id = driver.add_network(parse_ip(bind_ip), is_metered != 0);
    return WOVENLINE_OK;
  });
}

wovenline_result wovenline_set_network_metered(wovenline_call* call, uint32_t network_id, int32_t is_metered) {
  return use_call(call, [&](CallDriver& driver) {
    driver.set_network_metered(network_id, is_metered != 0);
    return WOVENLINE_OK;
  });
}

wovenline_result wovenline_remove_network(wovenline_call* call, uint32_t network_id) {
  return use_call(call, [&](CallDriver& driver) {
    driver.remove_network(network_id);
    return WOVENLINE_OK;
  });
}

wovenline_result wovenline_get_network_statistics(wovenline_call* call, uint32_t network_id,
                                                  wovenline_network_statistics* statistics) {
  return use_call(call, [&](CallDriver& driver) {
    require_argument(statistics != nullptr && statistics->struct_size > 0,
                     "statistics is NULL or its struct_size is 0");
    copy_statistics(driver.get_network_statistics(network_id), statistics);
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

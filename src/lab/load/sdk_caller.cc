#include "lab/load/sdk_caller.h"

#include <utility>

#include "lab/addressing/address_plan.h"

namespace wovenline {
namespace {

SdkCaller& to_caller(void* user_data) { return *static_cast<SdkCaller*>(user_data); }

void check_result(wovenline_result result, const char* function_name) {
  if (result < 0) throw std::runtime_error(std::string(function_name) + " failed: " + wovenline_get_last_error());
}

}  // namespace

SdkCaller::SdkCaller(const LoadContext& context, CallerThreadState& thread_state, CallerIndex caller_index,
                     const std::string& ticket)
    : LoadCaller(context, thread_state, caller_index) {
  const std::string bind_ip = get_planned_caller_ip(caller_index).to_string();
  wovenline_options options{};
  options.struct_size = sizeof options;
  options.ticket = ticket.c_str();
  options.bind_ip = bind_ip.c_str();
  options.use_application_loop = 1;
  options.disable_tls = context.plan.get_profile(caller_index).has_tls ? 0 : 1;
  options.user_data = this;
  options.on_packet = [](void* user_data, const wovenline_packet* packet) {
    to_caller(user_data).handle_packet(*packet);
  };
  options.on_event = [](void* user_data, const wovenline_event* event) { to_caller(user_data).handle_event(*event); };
  options.on_discarded_packet = [](void* user_data, const wovenline_packet* packet) {
    SdkCaller& caller = to_caller(user_data);
    caller.application_.record_discard(caller.context_.read_time(), static_cast<Layer>(packet->layer),
                                       {packet->data, packet->size});
  };
  options.read_clock_us = [](void* user_data) -> int64_t {
    return to_caller(user_data).read_local_time().time_since_epoch().count();
  };
  check_result(wovenline_open_call(&options, &call_), "wovenline_open_call");
  if (!context.plan.profiles[context.plan.get_call(caller_index).group_index].has_second_network) return;
  uint32_t network_id = 0;
  check_result(wovenline_add_network(call_, get_planned_caller_ip(caller_index, 1).to_string().c_str(), 1, &network_id),
               "wovenline_add_network");
}

SdkCaller::~SdkCaller() {
  wovenline_statistics statistics{};
  statistics.struct_size = sizeof statistics;
  wovenline_close_call(call_, &statistics);
  thread_state_.health.lost_packet_count += statistics.local_drops;
}

Duration SdkCaller::process_events(bool is_readable) {
  thread_local ByteVector bytes;
  thread_local std::vector<wovenline_buffer> packets;
  const auto add_packet = [&](Layer, Bytes payload) {
    bytes.insert(bytes.end(), payload.begin(), payload.end());
    packets.push_back({nullptr, payload.size()});
  };
  const Duration frame_time = send_due_frames(add_packet, [&](Layer layer) {
    const uint8_t* data = bytes.data();
    for (wovenline_buffer& packet : packets) packet.data = std::exchange(data, data + packet.size);
    check_result(wovenline_send_frame(call_, static_cast<wovenline_layer>(layer), packets.data(), packets.size()),
                 "wovenline_send_frame");
    bytes.clear();
    packets.clear();
  });
  Duration timeout{is_readable ? 0 : wovenline_get_timeout_us(call_)};
  if (timeout == 0us) {
    check_result(wovenline_process_io(call_), "wovenline_process_io");
    while (const std::optional<Layer> layer = application_.pop_key_frame_request()) {
      check_result(wovenline_request_key_frame(call_, static_cast<wovenline_layer>(*layer)),
                   "wovenline_request_key_frame");
    }
    timeout = Duration{wovenline_get_timeout_us(call_)};
  }
  return std::min(frame_time, context_.read_time() + timeout);
}

void SdkCaller::handle_packet(const wovenline_packet& packet) {
  Route route;
  std::copy_n(packet.route, packet.route_length, std::back_inserter(route));
  if (packet.excess_relay_id != kNoRelay) route.push_back(packet.excess_relay_id);
  record_delivery(context_.read_time(), static_cast<Layer>(packet.layer), {packet.data, packet.size},
                  {route.begin(), route.end()});
}

void SdkCaller::handle_event(const wovenline_event& event) {
  application_.handle_event(context_.read_time(),
                            {static_cast<ClientEvent::Type>(event.type), static_cast<Layer>(event.layer)},
                            static_cast<CallStatus>(event.state.status), static_cast<StatusReason>(event.state.reason),
                            {static_cast<uint8_t>(event.state.active_layer_mask), event.state.target_kbit_s});
}

}  // namespace wovenline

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
    : context_(context),
      thread_state_(thread_state),
      clock_(context.plan.get_caller(caller_index).clock),
      application_(context.plan, caller_index, context.read_time(),
                   context.config.endless ? nullptr : &context.record.callers[caller_index]) {
  const std::string bind_ip = get_planned_caller_ip(caller_index).to_string();
  wovenline_options options{};
  options.struct_size = sizeof options;
  options.ticket = ticket.c_str();
  options.bind_ip = bind_ip.c_str();
  options.use_application_loop = 1;
  // The emulator applies a scenario's link conditions to datagrams only.
  options.disable_tls = 1;
  options.user_data = this;
  options.on_packet = [](void* user_data, const wovenline_packet* packet) {
    to_caller(user_data).handle_packet(*packet);
  };
  options.on_event = [](void* user_data, const wovenline_event* event) {
    to_caller(user_data).handle_state(event->state);
  };
  options.on_discarded_packet = [](void* user_data, const wovenline_packet* packet) {
    SdkCaller& caller = to_caller(user_data);
    caller.application_.record_discard(caller.context_.read_time(), static_cast<Layer>(packet->layer),
                                       {packet->data, packet->size});
  };
  options.read_clock_us = [](void* user_data) -> int64_t {
    const SdkCaller& caller = to_caller(user_data);
    return caller.clock_.to_local_time(caller.context_.read_time()).time_since_epoch().count();
  };
  check_result(wovenline_open_call(&options, &call_), "wovenline_open_call");
}

SdkCaller::~SdkCaller() {
  wovenline_statistics statistics{};
  statistics.struct_size = sizeof statistics;
  wovenline_close_call(call_, &statistics);
  thread_state_.health.lost_packet_count += statistics.local_drops;
}

Duration SdkCaller::process_events(bool is_readable) {
  const Duration now = context_.read_time();
  std::optional<Duration> frame_time = application_.get_next_frame_time();
  for (; frame_time && *frame_time <= now; frame_time = application_.get_next_frame_time()) {
    send_next_frame(*frame_time);
  }
  Duration timeout{is_readable ? 0 : wovenline_get_timeout_us(call_)};
  if (timeout == 0us) {
    check_result(wovenline_process_io(call_), "wovenline_process_io");
    timeout = Duration{wovenline_get_timeout_us(call_)};
  }
  return std::min(frame_time.value_or(Duration::max()), context_.read_time() + timeout);
}

void SdkCaller::send_next_frame(Duration due_time) {
  ByteVector& bytes = thread_state_.frame_bytes;
  std::vector<wovenline_buffer>& packets = thread_state_.frame_packets;
  bytes.clear();
  packets.clear();
  Layer frame_layer = Layer::kAudio;
  const Duration now = context_.read_time();
  application_.send_next_frame(now, [&](Layer layer, Bytes payload) {
    frame_layer = layer;
    bytes.insert(bytes.end(), payload.begin(), payload.end());
    packets.push_back({nullptr, payload.size()});
  });
  const uint8_t* data = bytes.data();
  for (wovenline_buffer& packet : packets) packet.data = std::exchange(data, data + packet.size);
  check_result(wovenline_send_frame(call_, static_cast<wovenline_layer>(frame_layer), packets.data(), packets.size()),
               "wovenline_send_frame");

  thread_state_.offered_audio_count += frame_layer == Layer::kAudio;
  thread_state_.health.packet_count += packets.size();
  if (due_time >= 0s) thread_state_.health.record_lateness(now - due_time, packets.size());
}

void SdkCaller::handle_packet(const wovenline_packet& packet) {
  application_.record_delivery(context_.read_time(), static_cast<Layer>(packet.layer), {packet.data, packet.size},
                               {packet.route, packet.route_length});
  thread_state_.delivered_audio_count += packet.layer == WOVENLINE_LAYER_AUDIO;
}

void SdkCaller::handle_state(const wovenline_state& state) {
  application_.record_status(context_.read_time(), static_cast<CallStatus>(state.status),
                             static_cast<StatusReason>(state.reason));
}

}  // namespace wovenline

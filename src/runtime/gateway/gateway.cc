#include "runtime/gateway/gateway.h"

#include <bit>
#include <nlohmann/json.hpp>
#include <wovenline/wovenline.hpp>

#include "common/input_error.h"
#include "net/clocks.h"
#include "net/poller.h"
#include "net/receive_batch.h"
#include "runtime/support/logging.h"
#include "runtime/support/signal_receiver.h"
#include "sdk/delayed_frame.h"

namespace wovenline {
namespace {

// An input socket's token is its index: a layer's, or this one.
constexpr size_t kWebRtcSocketIndex = kLayerCount;
constexpr uint64_t kCallToken = kWebRtcSocketIndex + 1;
constexpr uint64_t kSignalToken = kWebRtcSocketIndex + 2;
// Datagrams that arrive within this time share the deadline of the first.
constexpr Duration kMaxFrameDuration = 5ms;

void log_event(const wovenline_event& event) {
  const wovenline_state& state = event.state;
  if (event.type == WOVENLINE_EVENT_STATUS) {
    log_info("call status", {{"status", wovenline_get_status_name(state.status)},
                             {"reason", wovenline_get_reason_name(state.reason)}});
  } else if (event.type == WOVENLINE_EVENT_TARGET) {
    log_info("send target", {{"kbit_s", state.target_kbit_s}, {"active_layer_mask", state.active_layer_mask}});
  } else {
    log_info("key frame requested", {{"layer", get_layer_name(kAllLayers[event.layer])}});
  }
}

// Counts a fault, and returns true for the 1st, 2nd, 4th, ... so that a stream of them does not flood the log.
bool count_fault(uint64_t& fault_count) { return std::has_single_bit(++fault_count); }

std::optional<UtcReading> read_system_utc() {
  const ClockReading reading = read_clocks();
  if (!reading.error_bound) return std::nullopt;
  return UtcReading{reading.wall_time.time_since_epoch(), *reading.error_bound};
}

// Throws InputError if the fault lies with address.
const UdpSocket& bind_socket(std::optional<UdpSocket>& socket, const SocketAddress& address) {
  try {
    return socket.emplace(UdpSocketOptions{.address = address});
  } catch (const std::system_error& error) {
    const int code = error.code().value();
    if (code == EADDRNOTAVAIL || code == EADDRINUSE || code == EACCES || code == EINVAL) throw InputError(error.what());
    throw;
  }
}

class Gateway {
 public:
  explicit Gateway(const GatewayConfig& config) : config_(config), bundle_(config.audio_payload_types) {
    // The SDK reports every failure to bind as an error of the system.
    for (const std::string& bind_ip : {config.bind_ip, config.metered_bind_ip}) {
      std::optional<UdpSocket> probe;
      if (const std::optional<IpAddress> ip = IpAddress::parse_text(bind_ip)) bind_socket(probe, {*ip});
    }
    if (config.webrtc_address) open_input_socket(kWebRtcSocketIndex, *config.webrtc_address);
    for (size_t index = 0; index < kLayerCount; ++index) {
      if (const auto& address = config.send_addresses[index]) open_input_socket(index, *address);
      if (const auto& address = config.receive_addresses[index]) {
        output_sockets_[index] = open_socket(get_family(address->ip), SOCK_DGRAM);
        check_system_call(output_sockets_[index].get(), "cannot open a socket for a --receive address");
      }
    }
    if (config.uses_system_clock && !read_system_utc()) {
      log_warning("--system-clock has no effect until the kernel reports a synchronized clock");
    }
    call_.emplace(CallOptions{.ticket = config.ticket,
                              .bind_ip = config.bind_ip,
                              .use_application_loop = true,
                              .on_packet = [this](const wovenline_packet& packet) { forward_from_call(packet); },
                              .on_event = [this](const wovenline_event& event) { handle_event(event); },
                              .read_utc = config.uses_system_clock ? read_system_utc : nullptr});
    if (!config.metered_bind_ip.empty()) call_->add_network(config.metered_bind_ip, true);
    poller_.add_fd(call_->get_fd(), kCallToken);
    poller_.add_fd(signals_.get_fd(), kSignalToken);
  }

  void run_until_signal() {
    for (;;) {
      bool is_call_readable = false;
      for (const uint64_t token : poller_.wait_for_events(call_->get_timeout())) {
        if (token == kSignalToken) return;
        if (token == kCallToken) {
          is_call_readable = true;
        } else {
          forward_to_call(token);
        }
      }
      if (is_call_readable || call_->get_timeout() == Duration::zero()) call_->process_io();
    }
  }

  std::string close_call() {
    const wovenline_statistics record = call_->close_call();
    uint64_t local_drop_count = record.local_drops + undelivered_count_ + expired_count_;
    for (const std::optional<UdpSocket>& socket : input_sockets_) {
      if (socket) local_drop_count += socket->get_receive_drop_count();
    }
    nlohmann::ordered_json result{{"duration_s", to_seconds(Duration{record.duration_us})},
                                  {"audio_on_time_percent", 100 * record.audio_on_time_fraction},
                                  {"longest_audio_gap_ms", to_milliseconds(Duration{record.longest_audio_gap_us})},
                                  {"failovers", record.failover_count},
                                  {"late_packets", record.late_packets},
                                  {"local_drops", local_drop_count},
                                  {"invalid_size_datagrams", invalid_size_count_}};
    for (const Layer layer : kAllLayers) {
      const size_t index = to_index(layer);
      result[std::string(get_layer_name(layer))] = {{"offered", record.offered_packets[index]},
                                                    {"sent", record.sent_packets[index]},
                                                    {"expected", record.expected_packets[index]},
                                                    {"delivered", record.delivered_packets[index]}};
    }
    return result.dump();
  }

 private:
  struct Frame {
    std::vector<wovenline_buffer> packets;
    // When the kernel received the first packet, on the wall clock.
    MeshTime arrival_time;
  };

  void handle_event(const wovenline_event& event) {
    log_event(event);
    is_audio_rate_stale_ |= event.type == WOVENLINE_EVENT_TARGET;
  }

  void open_input_socket(size_t socket_index, const SocketAddress& address) {
    if (!address.ip.is_loopback()) {
      log_warning("an input address is not on loopback, so other hosts can send into the call",
                  {{"address", address.to_string()}});
    }
    const int fd = bind_socket(input_sockets_[socket_index], address).get_fd();
    set_socket_option(fd, SOL_SOCKET, SO_TIMESTAMP, 1);
    poller_.add_fd(fd, socket_index);
  }

  // Returns false for a datagram that must be dropped.
  bool check_input(Layer layer, const ReceivedDatagram& datagram, MeshTime now) {
    if (datagram.payload.empty() || datagram.payload.size() > kMaxPayloadSize) {
      if (count_fault(invalid_size_count_)) {
        log_warning(
            "dropping a datagram whose size is not 1 to 1500 bytes",
            {{"layer", get_layer_name(layer)}, {"size", datagram.payload.size()}, {"count", invalid_size_count_}});
      }
      return false;
    }
    // The SDK drops it, so that the peer counts it as lost.
    const Duration age = now - datagram.kernel_time;
    if (age >= kDeliveryDeadline && count_fault(expired_count_)) {
      log_warning("dropping a datagram that waited past its deadline while the gateway did not run",
                  {{"layer", get_layer_name(layer)}, {"age_ms", age / 1ms}, {"count", expired_count_}});
    }
    return true;
  }

  std::optional<Layer> find_input_layer(size_t socket_index, const ReceivedDatagram& datagram) {
    if (socket_index != kWebRtcSocketIndex) return kAllLayers[socket_index];
    if (std::exchange(is_audio_rate_stale_, false)) bundle_.set_audio_rate(call_->get_statistics().audio_target_kbit_s);
    const std::optional<Layer> layer =
        bundle_.classify_datagram(read_monotonic_clock(), datagram.source.remote, datagram.payload);
    if (!layer && count_fault(foreign_count_)) {
      log_info("ignoring a datagram that is not from the WebRTC endpoint, or not STUN, DTLS, RTP or RTCP",
               {{"source", datagram.source.remote.to_string()}, {"count", foreign_count_}});
    }
    return layer;
  }

  void forward_to_call(size_t socket_index) {
    const std::span<const ReceivedDatagram> datagrams = batch_.receive_datagrams(*input_sockets_[socket_index]);
    const MeshTime now = read_wall_clock();
    for (const ReceivedDatagram& datagram : datagrams) {
      const std::optional<Layer> layer = find_input_layer(socket_index, datagram);
      if (!layer || !check_input(*layer, datagram, now)) continue;
      Frame& frame = frames_[to_index(*layer)];
      const bool has_expired = now - datagram.kernel_time >= kDeliveryDeadline;
      if (!has_expired && std::chrono::abs(datagram.kernel_time - frame.arrival_time) > kMaxFrameDuration)
        flush_frame(*layer);
      if (frame.packets.empty()) frame.arrival_time = datagram.kernel_time;
      frame.packets.push_back({datagram.payload.data(), datagram.payload.size()});
    }
    for (const Layer layer : kAllLayers) flush_frame(layer);
  }

  void flush_frame(Layer layer) {
    Frame& frame = frames_[to_index(layer)];
    if (frame.packets.empty()) return;
    const Duration age = std::max(read_wall_clock() - frame.arrival_time, 0us);
    const wovenline_result result =
        send_delayed_frame(call_->get_handle(), static_cast<wovenline_layer>(layer), frame.packets, age);
    if (result < 0) throw CallError(result);
    if (result == WOVENLINE_DROPPED && age < kDeliveryDeadline && count_fault(dropped_counts_[to_index(layer)])) {
      log_warning("dropping media: the layer is shed, not admitted or above its rate, or no relay is reachable",
                  {{"layer", get_layer_name(layer)}, {"count", dropped_counts_[to_index(layer)]}});
    }
    frame.packets.clear();
  }

  // Sends at once and not in a batch, because the deadline has just been checked.
  void forward_from_call(const wovenline_packet& packet) {
    if (config_.webrtc_address) {
      if (const auto endpoint = bundle_.select_destination({static_cast<const uint8_t*>(packet.data), packet.size}))
        send_output(input_sockets_[kWebRtcSocketIndex]->get_fd(), *endpoint, packet);
      return;
    }
    const std::optional<SocketAddress>& target = config_.receive_addresses[packet.layer];
    if (!target) {
      if (!std::exchange(has_logged_missing_target_[packet.layer], true)) {
        log_info("discarding a layer that has no --receive address",
                 {{"layer", get_layer_name(kAllLayers[packet.layer])}});
      }
      return;
    }
    send_output(output_sockets_[packet.layer].get(), *target, packet);
  }

  void send_output(int fd, const SocketAddress& target, const wovenline_packet& packet) {
    const KernelAddress address = to_kernel_address(target, get_family(target.ip));
    if (sendto(fd, packet.data, packet.size, 0, &address.generic, address.get_size()) < 0 &&
        count_fault(undelivered_count_)) {
      const std::string error = std::generic_category().message(errno);
      log_warning("cannot deliver a packet of the call", {{"address", target.to_string()}, {"error", error}});
    }
  }

  const GatewayConfig& config_;
  SignalReceiver signals_{SIGINT, SIGTERM};
  Poller poller_;
  ReceiveBatch batch_;
  WebRtcBundle bundle_;
  bool is_audio_rate_stale_ = true;
  std::array<Frame, kLayerCount> frames_;
  std::array<std::optional<UdpSocket>, kWebRtcSocketIndex + 1> input_sockets_;
  std::array<FileDescriptor, kLayerCount> output_sockets_;
  std::array<uint64_t, kLayerCount> dropped_counts_{};
  std::array<bool, kLayerCount> has_logged_missing_target_{};
  uint64_t invalid_size_count_ = 0;
  uint64_t foreign_count_ = 0;
  uint64_t expired_count_ = 0;
  uint64_t undelivered_count_ = 0;
  std::optional<Call> call_;
};

}  // namespace

SocketAddress parse_option_address(std::string_view option_text, std::string_view value) {
  const std::optional<SocketAddress> address = SocketAddress::parse_text(value);
  if (!address || address->port == 0) {
    throw InputError(fmt::format("{}: the address must be of the form 127.0.0.1:5004 or [::1]:5004", option_text));
  }
  return *address;
}

LayerAddresses parse_layer_addresses(std::string_view option_name, const std::vector<std::string>& values) {
  LayerAddresses addresses;
  for (const std::string_view value : values) {
    const auto make_error = [&](std::string_view reason) {
      return InputError(fmt::format("{} {}: {}", option_name, value, reason));
    };
    const size_t separator_index = value.find('=');
    if (separator_index == std::string_view::npos) throw make_error("expected LAYER=IP:PORT");
    const std::optional<Layer> layer = parse_layer(value.substr(0, separator_index));
    if (!layer) throw make_error("the layer must be audio, video0, video1 or video2");
    const SocketAddress address =
        parse_option_address(fmt::format("{} {}", option_name, value), value.substr(separator_index + 1));
    if (addresses[to_index(*layer)]) throw make_error("the layer already has an address");
    addresses[to_index(*layer)] = address;
  }
  return addresses;
}

std::string run_gateway(const GatewayConfig& config) {
  try {
    Gateway gateway(config);
    log_info("gateway started");
    gateway.run_until_signal();
    return gateway.close_call();
  } catch (const CallError& error) {
    if (error.result == WOVENLINE_ERROR_SYSTEM) throw;
    throw InputError(error.what());
  }
}

}  // namespace wovenline

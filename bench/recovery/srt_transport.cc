#include <arpa/inet.h>
#include <srt/srt.h>

#include <stdexcept>

#include "common/datagram.h"
#include "peer_transport.h"

namespace wovenline {
namespace {

// Six seconds of 10 calls, so that no buffer or window of SRT limits it.
constexpr int kBufferPacketCount = 16'384;
constexpr int kUdpBufferSize = 4 << 20;
// SRT delivers at the one-way delay plus its latency, and later by the jitter of its handshake and timers.
constexpr Duration kDeliveryMargin = 20ms;
// A blocking read wakes only when the in-order data advances, which would undo unordered delivery.
constexpr Duration kReceivePollInterval = 500us;

int check_result(int result, const char* operation) {
  if (result == SRT_ERROR) throw std::runtime_error(std::string(operation) + ": " + srt_getlasterror_str());
  return result;
}

template <typename Value>
void set_option(SRTSOCKET socket, SRT_SOCKOPT option, Value value) {
  check_result(srt_setsockflag(socket, option, &value, sizeof value), "srt_setsockflag");
}

// Calls srt_bind or srt_connect.
void apply_address(int (*function)(SRTSOCKET, const sockaddr*, int), SRTSOCKET socket, const SocketAddress& address) {
  const sockaddr_in native{AF_INET, htons(address.port), {htonl(address.ip.to_ipv4())}};
  check_result(function(socket, reinterpret_cast<const sockaddr*>(&native), sizeof native),
               address.to_string().c_str());
}

void send_message(SRTSOCKET socket, Bytes packet) {
  // A full buffer loses the packet, which the measurement counts.
  srt_sendmsg(socket, to_text(packet).data(), static_cast<int>(packet.size()), /*ttl=*/-1, /*inorder=*/0);
}

class SrtTransport final : public PeerTransport {
 public:
  SrtTransport(const TransportConfig& config, SrtSettings settings)
      : settings_(std::move(settings)), latency_(config.slack - kDeliveryMargin) {
    check_result(srt_startup(), "srt_startup");
    srt_setloglevel(LOG_CRIT);
    const std::vector<RelayAddresses>& relays = config.relays;
    if (!settings_.is_per_hop) {
      threads_ = start_udp_forwarders(relays);
      sender_ =
          open_connection(relays.front().listen.ip, relays.front().listen, relays.back().listen, config.deliver_packet);
      return;
    }
    std::function<void(Bytes)> forward_packet = config.deliver_packet;
    for (size_t index = relays.size() - 1; index > 0; --index) {
      sender_ =
          open_connection(relays[index - 1].listen.ip, relays[index].advertised, relays[index].listen, forward_packet);
      forward_packet = [socket = sender_](Bytes packet) { send_message(socket, packet); };
    }
  }

  ~SrtTransport() override {
    threads_.clear();
    for (const SRTSOCKET socket : sockets_) srt_close(socket);
    srt_cleanup();
  }

  void send_packet(Bytes packet) override { send_message(sender_, packet); }

 private:
  SRTSOCKET create_socket(const SocketAddress& local_address) {
    const SRTSOCKET socket = sockets_.emplace_back(check_result(srt_create_socket(), "srt_create_socket"));
    set_option(socket, SRTO_FC, kBufferPacketCount);
    for (const auto option : {SRTO_SNDBUF, SRTO_RCVBUF})
      set_option<int>(socket, option, kBufferPacketCount * kMaxDatagramSize);
    for (const auto option : {SRTO_UDP_SNDBUF, SRTO_UDP_RCVBUF}) set_option(socket, option, kUdpBufferSize);
    set_option(socket, SRTO_SNDSYN, false);
    set_option<int>(socket, SRTO_LATENCY, latency_ / 1ms);
    set_option(socket, SRTO_TSBPDMODE, !settings_.is_per_hop);
    set_option(socket, SRTO_TLPKTDROP, !settings_.is_per_hop);
    set_option(socket, SRTO_RETRANSMITALGO, settings_.retransmit_algorithm);
    if (const std::string& filter = settings_.packet_filter; !filter.empty()) {
      check_result(srt_setsockflag(socket, SRTO_PACKETFILTER, filter.data(), static_cast<int>(filter.size())),
                   "filter");
    }
    apply_address(srt_bind, socket, local_address);
    return socket;
  }

  // Returns the sending socket.
  SRTSOCKET open_connection(const IpAddress& sender_ip, const SocketAddress& dialled, const SocketAddress& listening,
                            const std::function<void(Bytes)>& handle_packet) {
    const SRTSOCKET listener = create_socket(listening);
    check_result(srt_listen(listener, 1), "srt_listen");
    const SRTSOCKET sender = create_socket({sender_ip, 0});
    apply_address(srt_connect, sender, dialled);
    const SRTSOCKET receiver =
        sockets_.emplace_back(check_result(srt_accept(listener, nullptr, nullptr), "srt_accept"));
    set_option(receiver, SRTO_RCVSYN, false);
    threads_.emplace_back([receiver, handle_packet](const std::stop_token& stop) {
      std::array<char, kMaxDatagramSize> buffer{};
      while (!stop.stop_requested()) {
        const int size = srt_recvmsg(receiver, buffer.data(), buffer.size());
        if (size > 0) handle_packet(to_bytes({buffer.data(), static_cast<size_t>(size)}));
        if (size <= 0) std::this_thread::sleep_for(kReceivePollInterval);
      }
    });
    return sender;
  }

  SrtSettings settings_;
  Duration latency_;
  SRTSOCKET sender_ = SRT_INVALID_SOCK;
  std::vector<SRTSOCKET> sockets_;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<PeerTransport> make_srt_transport(const TransportConfig& config, const SrtSettings& settings) {
  return std::make_unique<SrtTransport>(config, settings);
}

}  // namespace wovenline

#include "net/poller.h"
#include "net/receive_batch.h"
#include "net/send_batch.h"
#include "peer_transport.h"

namespace wovenline {
namespace {

// How often a blocked thread checks whether it should stop.
constexpr Duration kStopCheckInterval = 100ms;

// Calls handle_datagram, and then flushes its output, for whatever arrives at address.
std::jthread start_receiver(const SocketAddress& address,
                            std::function<void(const ReceivedDatagram&, SendBatch&)> handle_datagram) {
  return std::jthread([socket = std::make_shared<UdpSocket>(UdpSocketOptions{.address = address}),
                       handle_datagram = std::move(handle_datagram)](const std::stop_token& stop) {
    ReceiveBatch input;
    SendBatch output;
    output.select_socket(*socket);
    while (!stop.stop_requested()) {
      if (!wait_until_readable(socket->get_fd(), kStopCheckInterval)) continue;
      for (const ReceivedDatagram& datagram : input.receive_datagrams(*socket)) handle_datagram(datagram, output);
      output.flush_datagrams();
    }
  });
}

class UdpTransport final : public PeerTransport {
 public:
  explicit UdpTransport(const TransportConfig& config)
      : first_relay_{.remote = config.relays.front().listen},
        socket_({.address = {first_relay_.remote.ip, 0}}),
        threads_(start_udp_forwarders(config.relays)) {
    output_.select_socket(socket_);
    threads_.push_back(start_receiver(config.relays.back().listen,
                                      [deliver = config.deliver_packet](const ReceivedDatagram& datagram, SendBatch&) {
                                        deliver(datagram.payload);
                                      }));
  }

  void send_packet(Bytes packet) override {
    output_.send_datagram(first_relay_, packet);
    output_.flush_datagrams();
  }

 private:
  NetworkPath first_relay_;
  UdpSocket socket_;
  SendBatch output_;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::vector<std::jthread> start_udp_forwarders(const std::vector<RelayAddresses>& relays) {
  std::vector<std::jthread> threads;
  for (size_t index = 0; index + 1 < relays.size(); ++index) {
    const NetworkPath next{.remote = relays[index + 1].advertised};
    threads.push_back(
        start_receiver(relays[index].listen,
                       [next, previous = NetworkPath()](const ReceivedDatagram& datagram, SendBatch& output) mutable {
                         const bool is_reply = datagram.source.remote == next.remote;
                         if (!is_reply) previous = datagram.source;
                         output.send_datagram(is_reply ? previous : next, datagram.payload);
                       }));
  }
  return threads;
}

std::unique_ptr<PeerTransport> make_udp_transport(const TransportConfig& config) {
  return std::make_unique<UdpTransport>(config);
}

}  // namespace wovenline

#include "bare_peer.h"

#include <thread>

#include "common/input_error.h"
#include "lab/workload/media_source.h"
#include "net/clocks.h"
#include "net/receive_batch.h"
#include "net/send_batch.h"

namespace wovenline {
namespace {

// The prefix is the next relay's address (port 0 at the last relay), the receiver's address and the payload's size.
constexpr size_t kAddressSize = 6;
constexpr size_t kPrefixSize = 2 * kAddressSize + 2;
// Trunk datagrams are padded to one size, so that a whole batch is one GSO message.
constexpr size_t kTrunkDatagramSize = kPrefixSize + kMaxVideoPacketSize;
constexpr Duration kBatchDelay = 1ms;
// More than arrives in one batch delay.
constexpr size_t kBatchSize = 1024;

void write_address(ByteWriter& writer, const SocketAddress& address) {
  writer.write<uint32_t>(address.ip.to_ipv4());
  writer.write<uint16_t>(address.port);
}

SocketAddress read_address(ByteReader& reader) {
  return {IpAddress::from_ipv4(reader.read<uint32_t>()), reader.read<uint16_t>()};
}

struct Output {
  SocketAddress destination;
  Bytes bytes;
};

// The result points into the batch's buffer, which has room for the padding.
Output route_datagram(const ReceivedDatagram& datagram) {
  ByteReader reader(datagram.payload);
  ByteWriter writer(datagram.payload);
  if (datagram.payload.size() == kAddressSize) {
    write_address(writer, datagram.source.remote);
    return {datagram.source.remote, datagram.payload};
  }
  const SocketAddress next_relay = read_address(reader);
  const SocketAddress receiver = read_address(reader);
  if (next_relay.port == 0) return {receiver, reader.read_bytes(reader.read<uint16_t>())};
  write_address(writer, {});
  return {next_relay, {datagram.payload.data(), kTrunkDatagramSize}};
}

}  // namespace

void run_bare_relay(const SocketAddress& listen_address) {
  if (!listen_address.ip.is_loopback()) throw InputError("the bare relay listens on loopback only");
  UdpSocket socket({.address = listen_address});
  ReceiveBatch receive_batch(kBatchSize);
  SendBatch send_batch;
  send_batch.select_socket(socket);
  std::vector<Output> outputs;
  for (;;) {
    const Instant start_time = read_monotonic_clock();
    outputs.clear();
    for (const ReceivedDatagram& datagram : receive_batch.receive_datagrams(socket))
      outputs.push_back(route_datagram(datagram));
    // Longer datagrams first, as GSO needs.
    std::sort(outputs.begin(), outputs.end(), [](const Output& first, const Output& second) {
      return std::tuple(first.destination.ip.to_ipv4(), second.bytes.size()) <
             std::tuple(second.destination.ip.to_ipv4(), first.bytes.size());
    });
    for (const Output& output : outputs) send_batch.send_datagram({output.destination}, output.bytes);
    send_batch.flush_datagrams();
    if (!receive_batch.was_full()) std::this_thread::sleep_for(start_time + kBatchDelay - read_monotonic_clock());
  }
}

void connect_through_bare_relays(PlainCallers& callers) {
  exchange_requests(
      callers, [](size_t /*index*/) { return ByteVector(kAddressSize); },
      [&](size_t index, Bytes reply) {
        ByteReader reader(reply);
        const SocketAddress& last_relay = callers[index].relay_address;
        PlainCaller& sender = callers[index ^ 1];
        sender.write_prefix = [next_relay = last_relay == sender.relay_address ? SocketAddress{} : last_relay,
                               receiver = read_address(reader)](ByteWriter& writer, size_t payload_size) {
          write_address(writer, next_relay);
          write_address(writer, receiver);
          writer.write<uint16_t>(payload_size);
        };
        return true;
      });
}

}  // namespace wovenline

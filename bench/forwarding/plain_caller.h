// A caller of a relay that only forwards: it puts a fixed prefix before each payload, and has no repair or cipher.
#pragma once

#include <deque>
#include <functional>

#include "common/bytes.h"
#include "common/ids.h"
#include "net/udp_socket.h"

namespace wovenline {

struct PlainCaller {
  PlainCaller(const IpAddress& bind_ip, const SocketAddress& relay_address)
      : socket({.address = {bind_ip}, .buffer_size = 512 << 10}), relay_address(relay_address) {}

  UdpSocket socket;
  SocketAddress relay_address;
  std::function<void(ByteWriter& writer, size_t payload_size)> write_prefix = [](ByteWriter&, size_t) {};
};

inline constexpr uint16_t kPlainChannelNumber = 0x4000;

// The write_prefix of a TURN client.
inline void write_channel_header(ByteWriter& writer, size_t payload_size) {
  writer.write<uint32_t>(__builtin_bswap32(kPlainChannelNumber << 16 | payload_size));
}

// Each payload starts like RTP.
constexpr uint8_t get_plain_payload_type(Layer layer) { return 96 + to_index(layer); }

// Callers 2n and 2n + 1 form a call.
using PlainCallers = std::deque<PlainCaller>;

// Sends each caller's request to its relay, again and again until accept_reply returns true for a reply. An empty
// request skips that caller. Throws std::runtime_error if a relay never answers.
void exchange_requests(PlainCallers& callers, const std::function<ByteVector(size_t index)>& build_request,
                       const std::function<bool(size_t index, Bytes reply)>& accept_reply);

}  // namespace wovenline

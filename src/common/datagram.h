// The boundary between protocol code and its driver, which is a socket loop or the simulator.
#pragma once

#include <algorithm>

#include "common/address.h"
#include "common/bytes.h"
#include "common/units.h"

namespace wovenline {

// The UDP payload of a 1,500-byte IPv4 packet.
inline constexpr size_t kMaxDatagramSize = 1472;

enum class Transport : uint8_t {
  kUdp,
  // TLS over TCP, for callers whose network blocks UDP.
  kTls,
  // For sending only: further TCP connections of a kTls path, so that a loss on one does not delay the others. An empty
  // datagram with kTlsVideo asks the driver to discard the video that TCP is failing to deliver.
  kTlsCopies,
  kTlsVideo,
};

// One of a caller's local networks, such as Wi-Fi or cellular. A call starts with network 0.
using NetworkId = uint8_t;

// Where a datagram came from, and therefore where its reply goes.
struct NetworkPath {
  SocketAddress remote;
  // The local address that the peer dialled. Unspecified lets the driver choose.
  IpAddress local;
  Transport transport = Transport::kUdp;
  // A caller's driver has one UDP socket for each combination of these two. Both are 0 at a relay.
  NetworkId network_id = 0;
  uint8_t port_index = 0;

  bool operator==(const NetworkPath&) const = default;
};

struct ReceivedDatagram {
  NetworkPath source;
  MutableBytes payload;
  // When the kernel received it, on the wall clock. Set only for a socket with SO_TIMESTAMP.
  MeshTime kernel_time;
};

// Collects outgoing datagrams. A socket driver joins consecutive datagrams of one path into one GSO message while
// their sizes are equal; the last one may be shorter.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Returns kMaxDatagramSize writable bytes. A buffer that is not committed is reused by the next call.
  virtual MutableBytes begin_datagram() = 0;
  virtual void commit_datagram(const NetworkPath& path, size_t size) = 0;
  // For a receiver that cannot check the deadline itself. A driver with a real clock drops the datagram if it has not
  // left by then.
  virtual void commit_expiring_datagram(const NetworkPath& path, size_t size, Instant /*deadline*/) {
    commit_datagram(path, size);
  }

  void send_datagram(const NetworkPath& path, Bytes datagram) {
    std::copy(datagram.begin(), datagram.end(), begin_datagram().begin());
    commit_datagram(path, datagram.size());
  }
};

}  // namespace wovenline

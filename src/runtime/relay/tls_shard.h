// One thread's share of a relay's TLS streams.
#pragma once

#include <atomic>
#include <mutex>

#include "net/tls_transport.h"

namespace wovenline {

struct TlsStatistics {
  size_t stream_count = 0;
  // Since the start.
  uint64_t drop_count = 0;
  uint64_t evicted_stream_count = 0;
  uint64_t refused_handshake_count = 0;
};

class TlsShard {
 public:
  // config has the callbacks. The streams take at most descriptor_share of the process's file descriptors.
  TlsShard(TlsTransportConfig config, double descriptor_share);

  // These two are thread-safe. The caller of the first then wakes the shard's thread.
  void post_stream(MovedTlsStream stream);
  void add_statistics(TlsStatistics& total) const;

  // Reads each ready stream once, up to Poller::kMaxEventCount of them, and returns their count.
  size_t receive_datagrams(Instant now, const TlsTransport::DatagramHandler& handle_datagram);
  void queue_datagram(Instant now, const NetworkPath& path, Bytes datagram);
  // Returns the number of streams that had output.
  size_t flush_streams(Instant now);

  // Readable while a stream is ready.
  int get_fd() const { return poller_.get_fd(); }
  TlsTransport& get_transport() { return transport_; }

 private:
  Poller poller_;
  TlsTransport transport_;
  uint64_t drop_count_ = 0;
  std::atomic<bool> has_posted_streams_ = false;
  mutable std::mutex mutex_;
  std::vector<MovedTlsStream> posted_streams_;
  TlsStatistics statistics_;
};

}  // namespace wovenline

#include "runtime/relay/tls_shard.h"

#include <unistd.h>

#include "wire/datagram_header.h"

namespace wovenline {
namespace {

// Longer than a caller's own timeout, so the caller is the one who decides to redial.
constexpr Duration kIdleTimeout = 10s;
// More callers than one thread can serve, standbys included. It bounds the memory of handshakes to about 200 MiB.
constexpr size_t kMaxMainStreamCount = 4096;

TlsTransportConfig add_limits(TlsTransportConfig config, double descriptor_share) {
  config.endpoint = TlsEndpoint::kServer;
  config.idle_timeout = kIdleTimeout;
  config.max_main_stream_count = kMaxMainStreamCount;
  config.max_stream_count = static_cast<size_t>(
      std::clamp(static_cast<double>(sysconf(_SC_OPEN_MAX)) * descriptor_share, 3.0, 3.0 * kMaxMainStreamCount));
  return config;
}

// A relay answers a replayed hello too, but sends data only to a peer that has proved its link keys.
bool is_data_datagram(Bytes datagram) {
  ByteReader reader(datagram);
  const std::optional<DatagramHeader> header = read_datagram_header(reader);
  return header && header->type == DatagramType::kData;
}

}  // namespace

TlsShard::TlsShard(TlsTransportConfig config, double descriptor_share)
    : transport_(add_limits(std::move(config), descriptor_share), poller_) {}

void TlsShard::post_stream(MovedTlsStream stream) {
  const std::scoped_lock lock(mutex_);
  if (kTlsStreamLimit.check_capacity(posted_streams_.size(), kMaxMainStreamCount))
    posted_streams_.push_back(std::move(stream));
  has_posted_streams_ = true;
}

void TlsShard::add_statistics(TlsStatistics& total) const {
  const std::scoped_lock lock(mutex_);
  total.stream_count += statistics_.stream_count;
  total.drop_count += statistics_.drop_count;
  total.evicted_stream_count += statistics_.evicted_stream_count;
  total.refused_handshake_count += statistics_.refused_handshake_count;
}

size_t TlsShard::receive_datagrams(Instant now, const TlsTransport::DatagramHandler& handle_datagram) {
  std::vector<MovedTlsStream> streams;
  if (has_posted_streams_) {
    const std::scoped_lock lock(mutex_);
    std::swap(streams, posted_streams_);
    has_posted_streams_ = false;
  }
  for (MovedTlsStream& stream : streams) transport_.adopt_stream(now, std::move(stream), handle_datagram);
  if (transport_.is_idle() && !transport_.is_listening()) return 0;
  const std::span<const uint64_t> tokens = poller_.wait_for_events(0us);
  for (const uint64_t token : tokens) transport_.handle_event(now, token, handle_datagram);
  return tokens.size();
}

void TlsShard::queue_datagram(Instant now, const NetworkPath& path, Bytes datagram) {
  if (is_data_datagram(datagram)) transport_.mark_authenticated(path.remote);
  if (!transport_.queue_datagram(now, path, datagram)) ++drop_count_;
}

size_t TlsShard::flush_streams(Instant now) {
  // Only this thread writes statistics_.
  if (transport_.is_idle() && statistics_.drop_count == drop_count_) return 0;
  const size_t write_count = transport_.flush_streams(now);
  const std::scoped_lock lock(mutex_);
  statistics_ = {transport_.get_stream_count(), drop_count_, transport_.get_evicted_stream_count(),
                 transport_.get_refused_handshake_count()};
  return write_count;
}

}  // namespace wovenline

#include "runtime/relay/tls_router.h"

#include "wire/datagram_header.h"

namespace wovenline {

TlsTransportConfig TlsRouter::make_config(std::optional<size_t> worker_index) {
  // Data may belong to a session that has ended, so only a hello moves a stream on from a worker.
  const auto keeps_stream = [this, worker_index](Bytes datagram) {
    ByteReader reader(datagram);
    const bool is_hello = read_datagram_header(reader).value_or(DatagramHeader{}).type == DatagramType::kCallerHello;
    return worker_index && (!is_hello || select_worker_(datagram).value_or(*worker_index) == worker_index);
  };
  return {.keeps_stream = keeps_stream,
          .move_stream = [this](MovedTlsStream stream) { move_stream(std::move(stream)); }};
}

void TlsRouter::move_stream(MovedTlsStream stream) {
  if (const std::optional<size_t> worker_index = register_stream(stream))
    post_stream_(*worker_index, std::move(stream));
}

std::optional<size_t> TlsRouter::register_stream(MovedTlsStream& stream) {
  const uint64_t id = stream.peer_id;
  if (stream.path.transport != Transport::kTls) {
    const std::scoped_lock lock(mutex_);
    const auto entry = workers_by_peer_id_.find(id);
    return entry != workers_by_peer_id_.end() ? std::optional(entry->second) : std::nullopt;
  }
  const size_t worker_index = select_worker_(stream.next_datagram).value_or(id % worker_count_);
  const std::scoped_lock lock(mutex_);
  if (!stream.registration) {
    if (workers_by_peer_id_.contains(id)) return std::nullopt;
    stream.registration.reset(this, [id](TlsRouter* router) {
      const std::scoped_lock erase_lock(router->mutex_);
      router->workers_by_peer_id_.erase(id);
    });
  }
  return workers_by_peer_id_[id] = worker_index;
}

}  // namespace wovenline

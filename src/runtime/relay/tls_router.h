// Moves each TLS stream to the worker of its call, so that no datagram crosses threads. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "net/tls_transport.h"

namespace wovenline {

// It outlives all streams that it has moved.
class TlsRouter {
 public:
  // See Relay::select_worker.
  using WorkerSelector = std::function<std::optional<size_t>(Bytes datagram)>;
  using StreamHandler = std::function<void(size_t worker_index, MovedTlsStream stream)>;

  TlsRouter(size_t worker_count, WorkerSelector select_worker, StreamHandler post_stream)
      : worker_count_(worker_count), select_worker_(std::move(select_worker)), post_stream_(std::move(post_stream)) {}

  // The callbacks for the transport of a worker, or with nullopt of a thread that keeps no stream.
  TlsTransportConfig make_config(std::optional<size_t> worker_index);

 private:
  void move_stream(MovedTlsStream stream);
  // Returns nullopt if the stream's peer ID is unknown, or belongs to another main stream.
  std::optional<size_t> register_stream(MovedTlsStream& stream);

  const size_t worker_count_;
  const WorkerSelector select_worker_;
  const StreamHandler post_stream_;
  std::mutex mutex_;
  // Of each open main stream.
  absl::flat_hash_map<uint64_t, size_t> workers_by_peer_id_;
};

}  // namespace wovenline

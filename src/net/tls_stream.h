// Datagrams in a TLS stream over TCP, for callers whose network blocks UDP. Each has a two-byte prefix: its
// Transport in the top two bits, and its length.
//
// TLS is only a carrier that firewalls let through. The link layer authenticates both ends and every datagram, as it
// does over UDP, so the server's certificate is self-signed and the client does not verify it.
#pragma once

#include <functional>
#include <memory>

#include "common/datagram.h"
#include "net/poller.h"
#include "net/socket_source.h"

struct ssl_st;

namespace wovenline {

enum class TlsEndpoint { kClient, kServer };

// The largest key frame that a link queues. The link sends no more video while that is unacknowledged.
inline constexpr size_t kMaxTlsVideoBacklogSize = 1536 << 10;

class TlsStream {
 public:
  using DatagramHandler = std::function<void(MutableBytes datagram, Transport transport)>;

  // socket is non-blocking, and connected or still connecting. It is in poller, with its file descriptor as the token,
  // until the destructor, which releases it to socket_source unless that is null.
  TlsStream(FileDescriptor socket, TlsEndpoint endpoint, Poller& poller, SocketSource* socket_source = nullptr);
  ~TlsStream();

  int get_fd() const { return socket_.get(); }
  bool has_begun_handshake() const;
  bool is_established() const;
  // Sets the options of TCP and the limit of the backlog for what the stream will carry.
  void configure_socket(Transport transport);
  // If congestion has left TCP far behind, returns true and makes the destructor discard what the kernel holds.
  bool abort_if_backlogged();
  // Whether TCP's oldest unacknowledged segment has timed out.
  bool has_retransmission_timeout() const;
  // Makes the destructor discard what the kernel holds. Returns false after an error.
  bool enable_reset_on_close();
  // Zero before the first sample. It includes neither a wait for a retransmission nor the delays of either process.
  Duration read_min_round_trip_time() const;
  // Whether the segments may exceed segment_size, and the handshake or one direction has long made no progress. Called
  // like detect_outage.
  bool is_stalled_with_segments_above(Instant now, uint32_t segment_size);
  // Returns TCP's round trip time if the peer's kernel has stopped acknowledging. Called every few tens of
  // milliseconds.
  std::optional<Duration> detect_outage(Instant now);
  // Returns false if the datagram is dropped because the stream is backlogged.
  bool queue_datagram(Bytes datagram, Transport transport);
  bool has_queued_datagrams() const { return !plaintext_output_.empty(); }
  void flush_output();
  // Reads the socket once. Returns false once the stream has failed or ended, in either direction.
  [[nodiscard]] bool receive_datagrams(const DatagramHandler& handle_datagram);
  // For handle_datagram: leaves its datagram and all later ones for the next receive_datagrams.
  void suspend_input() { is_input_suspended_ = true; }
  // Null takes the stream out of its poller, so that it can move to another thread.
  void set_poller(Poller* poller);

 private:
  struct ProgressTimer {
    // Returns for how long new_size should have risen.
    Duration measure_stall(Instant now, uint64_t new_size, bool is_waiting);

    uint64_t size = 0;
    Instant wait_start_time = kNever;
  };

  bool write_output();
  bool split_datagrams(const DatagramHandler& handle_datagram);
  bool is_waiting_for_input(int result) const;

  FileDescriptor socket_;
  SocketSource* socket_source_;
  // On the boot clock.
  const Instant open_time_;
  Poller* poller_ = nullptr;
  bool is_input_suspended_ = false;
  bool watches_output_ = false;
  bool is_video_stream_ = false;
  bool resets_on_close_ = false;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
  ByteVector plaintext_input_;
  ByteVector plaintext_output_;
  ByteVector ciphertext_output_;
  ProgressTimer send_progress_;
  ProgressTimer receive_progress_;
};

}  // namespace wovenline

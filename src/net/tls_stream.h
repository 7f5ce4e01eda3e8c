// Datagrams in a TLS stream over TCP, for callers whose network blocks UDP. Each has a two-byte length in front.
//
// TLS is only a carrier that firewalls let through. The link layer authenticates both ends and every datagram, as it
// does over UDP, so the server's certificate is self-signed and the client does not verify it.
#pragma once

#include <functional>
#include <memory>

#include "common/bytes.h"
#include "net/file_descriptor.h"

struct ssl_st;

namespace wovenline {

enum class TlsEndpoint { kClient, kServer };

class TlsStream {
 public:
  // socket is non-blocking, and connected or still connecting.
  TlsStream(FileDescriptor socket, TlsEndpoint endpoint);

  int get_fd() const { return socket_.get(); }
  // Returns false if the datagram is dropped because the stream is backlogged.
  bool queue_datagram(Bytes datagram);
  // These two return false once the stream has failed or ended. receive_datagrams reads the socket once.
  [[nodiscard]] bool flush_output();
  [[nodiscard]] bool receive_datagrams(const std::function<void(MutableBytes)>& handle_datagram);
  // Whether flush_output is waiting for the socket to become writable.
  bool has_pending_output() const { return !ciphertext_output_.empty(); }

 private:
  bool split_datagrams(const std::function<void(MutableBytes)>& handle_datagram);
  bool is_waiting_for_input(int result) const;

  FileDescriptor socket_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
  ByteVector plaintext_input_;
  ByteVector plaintext_output_;
  ByteVector ciphertext_output_;
};

}  // namespace wovenline

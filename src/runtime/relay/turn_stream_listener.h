// Carries TURN over TCP and TLS, on a thread of its own. It only delimits messages; the workers handle them.
#pragma once

#include <thread>

#include "net/file_descriptor.h"
#include "runtime/http/http_message.h"
#include "turn/turn_server.h"

namespace boost::asio::ssl {
class context;
}

namespace wovenline {

struct TurnCertificate {
  std::shared_ptr<boost::asio::ssl::context> context;
  // In seconds since 1970.
  uint64_t expiry_s = 0;
};

// Throws InputError unless files has a certificate and its key.
TurnCertificate load_turn_certificate(const TlsFiles& files);

class TurnStreamListener {
 public:
  // With tls_addresses, set_certificate precedes start_thread. Throws std::system_error if it cannot bind.
  TurnStreamListener(TurnServer& server, const std::vector<SocketAddress>& tls_addresses);
  ~TurnStreamListener();

  // The server's Relay exists between these two.
  void start_thread();
  void stop_thread() { thread_ = {}; }

  // Takes a TCP connection that carries TURN without TLS. Thread-safe.
  void adopt_socket(FileDescriptor socket);
  // For later connections.
  void set_certificate(const TurnCertificate& certificate);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
  std::jthread thread_;
};

}  // namespace wovenline

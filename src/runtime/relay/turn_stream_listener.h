// Carries TURN over TCP and TLS, on a thread of its own. It only delimits messages; the workers handle them.
#pragma once

#include <thread>

#include "net/file_descriptor.h"
#include "runtime/http/http_message.h"
#include "turn/turn_server.h"

namespace wovenline {

// Throws InputError unless files has a certificate and its key.
void check_turn_certificate(const TlsFiles& files);

class TurnStreamListener {
 public:
  // files is used only with tls_addresses. Throws std::system_error if it cannot bind.
  TurnStreamListener(TurnServer& server, const std::vector<SocketAddress>& tls_addresses, const TlsFiles& files);
  ~TurnStreamListener();

  // The server's Relay exists between these two.
  void start_thread();
  void stop_thread() { thread_ = {}; }

  // Takes a TCP connection that carries TURN without TLS. Thread-safe.
  void adopt_socket(FileDescriptor socket);
  // For later connections. Throws InputError, and then keeps the previous certificate.
  void reload_certificate();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
  std::jthread thread_;
};

}  // namespace wovenline

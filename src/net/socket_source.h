// Gives the configured sockets of one network. After the close of a call no callback may configure a socket, so the
// hang-up takes spare ones that were configured in advance.
#pragma once

#include <functional>
#include <vector>

#include "common/address.h"
#include "common/units.h"
#include "net/file_descriptor.h"

namespace wovenline {

class SocketSource {
 public:
  explicit SocketSource(std::function<void(int fd)> configure_socket = [](int) {})
      : configure_socket_(std::move(configure_socket)) {}

  // Configures up to count spare sockets; fewer if the system refuses one.
  void reserve_sockets(int family, int type, int count);
  // From now on, take_socket gives only spare sockets.
  void stop_configuring() { is_configuring_ = false; }
  bool is_configuring() const { return is_configuring_; }

  // The result is not open after an error, or if no spare socket is free.
  FileDescriptor take_socket(int family, int type);
  // Closes socket. A spare one is disconnected instead, where the platform can connect it again.
  void release_socket(FileDescriptor socket);
  // Ends the output of a connected TCP socket, and releases it once the remote end has closed too. The kernel would
  // answer a segment for a closed socket with a reset that has none of its configuration.
  void drain_socket(FileDescriptor socket);
  // The same for a socket that began to connect at dial_time, on the boot clock, and has no answer yet. Unless one
  // arrives, it is released once its last SYN is old enough to have been lost.
  void drain_unanswered_socket(FileDescriptor socket, Instant dial_time);
  // Returns whether any socket is still draining.
  bool poll_draining_sockets();
  // A spare socket may still be bound from its previous use, to the same ip.
  bool bind_to_ip(int fd, const IpAddress& ip) const;

 private:
  struct SpareSocket {
    int family = 0;
    int type = 0;
    int fd = -1;
    // Not open while it is taken.
    FileDescriptor socket;
  };

  struct DrainingSocket {
    FileDescriptor socket;
    Instant deadline;
    // Set until the connection is established.
    std::optional<Instant> dial_time;
  };

  void add_draining_socket(DrainingSocket entry);
  // Returns whether entry must stay open.
  static bool poll_socket(Instant now, DrainingSocket& entry);

  std::function<void(int fd)> configure_socket_;
  bool is_configuring_ = true;
  std::vector<SpareSocket> spare_sockets_;
  // The oldest first.
  std::vector<DrainingSocket> draining_sockets_;
  Instant next_drain_time_ = kDistantPast;
};

}  // namespace wovenline

// Opens TCP connections to one host, which is a name or an IP address.
#pragma once

#include "runtime/http/http_connection.h"

namespace wovenline {

// It is used on thread only.
class HostConnector {
 public:
  using Handler = std::function<void(const ErrorCode& error, TcpSocket socket)>;

  // It must outlive the last task that thread runs.
  HostConnector(std::shared_ptr<IoThread> thread, std::string host, uint16_t port, std::optional<IpAddress> bind_ip)
      : thread_(std::move(thread)), host_(std::move(host)), port_(port), bind_ip_(bind_ip) {}

  // handler runs later and at most once. At deadline it is destroyed without being called.
  void connect_socket(HttpConnection::Clock::time_point deadline, Handler handler);

 private:
  class Attempt;
  using Endpoints = std::vector<asio::ip::tcp::endpoint>;

  void start_lookup();
  void finish_lookup(const ErrorCode& error, Endpoints endpoints);

  std::shared_ptr<IoThread> thread_;
  std::string host_;
  uint16_t port_;
  std::optional<IpAddress> bind_ip_;
  // The last answer of a name server.
  Endpoints endpoints_;
  bool is_lookup_running_ = false;
  std::vector<std::weak_ptr<Attempt>> waiting_attempts_;
};

}  // namespace wovenline

// Blocking unary gRPC calls over one HTTP/2 connection to a Unix socket, on nghttp2.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/units.h"

namespace wovenline {

// One thread at a time may use an instance.
class GrpcClient {
 public:
  explicit GrpcClient(std::filesystem::path socket_path);
  ~GrpcClient();

  // path is "/PACKAGE.SERVICE/METHOD"; request and the result are serialized protocol buffers. Connects if necessary,
  // and never repeats a request. Throws ClusterError.
  std::string call_method(std::string_view path, std::string_view request, Duration timeout);

 private:
  class Connection;
  std::filesystem::path socket_path_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace wovenline

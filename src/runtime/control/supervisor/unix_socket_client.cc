#include "runtime/control/supervisor/unix_socket_client.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "net/socket_calls.h"

namespace wovenline {

namespace http = boost::beast::http;
using boost::asio::local::stream_protocol;

FileDescriptor connect_unix_socket(const std::filesystem::path& path) {
  const std::string operation = "cannot connect to " + path.string();
  const FileDescriptor file(check_system_call(open(path.c_str(), O_PATH | O_CLOEXEC), operation));
  const stream_protocol::endpoint endpoint(fmt::format("/proc/self/fd/{}", file.get()));
  FileDescriptor socket = open_socket(AF_UNIX, SOCK_STREAM);
  check_system_call(connect(check_system_call(socket.get(), operation), endpoint.data(), endpoint.size()), operation);
  return socket;
}

HttpResult fetch_unix_socket_response(const std::filesystem::path& path, HttpRequest request, Duration timeout) try {
  http::request<http::string_body> message(http::string_to_verb(request.method), request.target, 11,
                                           std::move(request.body));
  message.set(http::field::host, "localhost");
  message.prepare_payload();
  boost::beast::flat_buffer buffer;
  http::response<http::string_body> response;
  HttpResult result{.error = "timeout", .may_have_been_sent = true};
  boost::asio::io_context context;
  stream_protocol::socket socket(context, stream_protocol(), connect_unix_socket(path).release_fd());
  // The read fails too if the write does.
  http::async_write(socket, message, [](boost::system::error_code, size_t) {});
  http::async_read(socket, buffer, response, [&](boost::system::error_code error, size_t) {
    result.error = error ? error.message() : "";
    if (!error)
      result.response = {.status = static_cast<int>(response.result_int()), .body = std::move(response.body())};
  });
  context.run_for(timeout);
  return result;
} catch (const std::runtime_error& error) {
  return {.error = error.what()};
}

}  // namespace wovenline

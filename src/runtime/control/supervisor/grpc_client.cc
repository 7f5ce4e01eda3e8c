#include "runtime/control/supervisor/grpc_client.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <bit>

#include "net/clocks.h"
#include "net/poller.h"
#include "runtime/control/supervisor/etcd_client.h"
#include "runtime/control/supervisor/unix_socket_client.h"

namespace wovenline {
namespace {

// A message follows one byte for its compression and four for its size.
constexpr size_t kPrefixSize = 5;
// Above the largest page of the ledger. It is also the flow-control window, so that a response never waits for one.
constexpr int32_t kMaxResponseSize = 256 << 20;

template <typename Object>
using Nghttp2Pointer = std::unique_ptr<Object, void (*)(Object*)>;

void check_result(int result) {
  if (result < 0) throw ClusterError(nghttp2_strerror(result));
}

nghttp2_nv make_header(std::string_view name, std::string_view value) {
  return {const_cast<uint8_t*>(to_bytes(name).data()), const_cast<uint8_t*>(to_bytes(value).data()), name.size(),
          value.size(), NGHTTP2_NV_FLAG_NONE};
}

// The result of send or recv as nghttp2 expects it.
ssize_t convert_io_result(ssize_t size) {
  if (size >= 0) return size > 0 ? size : ssize_t{NGHTTP2_ERR_EOF};
  return errno == EAGAIN || errno == EINTR ? NGHTTP2_ERR_WOULDBLOCK : NGHTTP2_ERR_EOF;
}

}  // namespace

// It is unusable after an exception.
class GrpcClient::Connection {
 public:
  explicit Connection(const std::filesystem::path& socket_path) : socket_(connect_unix_socket(socket_path)) {
    nghttp2_session* session = nullptr;
    check_result(nghttp2_session_client_new(&session, create_callbacks().get(), this));
    session_.reset(session);
    const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kMaxResponseSize};
    check_result(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &window, 1));
    check_result(nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kMaxResponseSize));
  }

  // False if the server has closed the connection since the last call, or if no stream ID is left.
  bool is_reusable() {
    return nghttp2_session_recv(session_.get()) == 0 && nghttp2_session_check_request_allowed(session_.get()) != 0;
  }

  std::string call_method(std::string_view path, std::string_view request, Instant deadline) {
    call_ = {.request = std::string(1, '\0')};
    call_.request += to_text(std::bit_cast<std::array<uint8_t, sizeof(uint32_t)>>(htonl(request.size())));
    call_.request += request;
    const std::array headers{make_header(":method", "POST"),
                             make_header(":scheme", "http"),
                             make_header(":path", path),
                             make_header(":authority", "localhost"),
                             make_header("content-type", "application/grpc"),
                             make_header("te", "trailers")};
    const nghttp2_data_provider body{.source = {}, .read_callback = read_request};
    check_result(nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body, nullptr));
    while (!call_.is_finished) exchange_frames(deadline);
    if (call_.status != "0" || call_.response.size() < kPrefixSize) {
      throw ClusterError(call_.error.empty() ? "the stream ended without a response" : call_.error);
    }
    return std::move(call_.response.erase(0, kPrefixSize));
  }

 private:
  struct Call {
    std::string request;
    size_t sent_size = 0;
    std::string response;
    // The trailers grpc-status and grpc-message.
    std::string status;
    std::string error;
    bool is_finished = false;
  };

  static Connection& get_connection(void* user_data) { return *static_cast<Connection*>(user_data); }

  static ssize_t read_request(nghttp2_session*, int32_t, uint8_t* buffer, size_t max_size, uint32_t* flags,
                              nghttp2_data_source*, void* user_data) {
    Call& call = get_connection(user_data).call_;
    const size_t size = call.request.copy(reinterpret_cast<char*>(buffer), max_size, call.sent_size);
    call.sent_size += size;
    if (call.sent_size == call.request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static Nghttp2Pointer<nghttp2_session_callbacks> create_callbacks() {
    nghttp2_session_callbacks* callbacks = nullptr;
    check_result(nghttp2_session_callbacks_new(&callbacks));
    nghttp2_session_callbacks_set_send_callback(
        callbacks, [](nghttp2_session*, const uint8_t* data, size_t size, int, void* user_data) {
          return convert_io_result(send(get_connection(user_data).socket_.get(), data, size, MSG_NOSIGNAL));
        });
    nghttp2_session_callbacks_set_recv_callback(
        callbacks, [](nghttp2_session*, uint8_t* data, size_t size, int, void* user_data) {
          return convert_io_result(recv(get_connection(user_data).socket_.get(), data, size, 0));
        });
    nghttp2_session_callbacks_set_on_header_callback(
        callbacks, [](nghttp2_session*, const nghttp2_frame*, const uint8_t* name, size_t name_size,
                      const uint8_t* value, size_t value_size, uint8_t, void* user_data) {
          Call& call = get_connection(user_data).call_;
          if (to_text(Bytes(name, name_size)) == "grpc-status") call.status = to_text(Bytes(value, value_size));
          if (to_text(Bytes(name, name_size)) == "grpc-message") call.error = to_text(Bytes(value, value_size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        callbacks, [](nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size, void* user_data) -> int {
          std::string& response = get_connection(user_data).call_.response;
          response += to_text(Bytes(data, size));
          return response.size() > kMaxResponseSize ? NGHTTP2_ERR_CALLBACK_FAILURE : 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks,
                                                           [](nghttp2_session*, int32_t, uint32_t, void* user_data) {
                                                             get_connection(user_data).call_.is_finished = true;
                                                             return 0;
                                                           });
    return {callbacks, nghttp2_session_callbacks_del};
  }

  void exchange_frames(Instant deadline) {
    const int send_result = nghttp2_session_send(session_.get());
    if (send_result < 0) throw ClusterError("the connection is closed");
    const bool has_output = nghttp2_session_want_write(session_.get()) != 0;
    pollfd entry{socket_.get(), static_cast<int16_t>(POLLIN | (has_output ? POLLOUT : 0)), 0};
    const Duration timeout = deadline - read_monotonic_clock();
    if (timeout <= Duration::zero()) throw ClusterError("timeout");
    if (wait_until_ready({&entry, 1}, timeout)) check_result(nghttp2_session_recv(session_.get()));
  }

  FileDescriptor socket_;
  Call call_;
  Nghttp2Pointer<nghttp2_session> session_{nullptr, nghttp2_session_del};
};

GrpcClient::GrpcClient(std::filesystem::path socket_path) : socket_path_(std::move(socket_path)) {}
GrpcClient::~GrpcClient() = default;

std::string GrpcClient::call_method(std::string_view path, std::string_view request, Duration timeout) try {
  if (!connection_ || !connection_->is_reusable()) connection_ = std::make_unique<Connection>(socket_path_);
  return connection_->call_method(path, request, read_monotonic_clock() + timeout);
} catch (const std::runtime_error& error) {
  connection_.reset();
  throw ClusterError(fmt::format("{}: {}", path, error.what()));
}

}  // namespace wovenline

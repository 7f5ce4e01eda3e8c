// Records, each a fixed header and one datagram, in both directions of a stream socket. Many records share a kernel
// message. Headers are sent as bytes, since both ends run the same program.
#pragma once

#include <atomic>
#include <cstring>
#include <mutex>

#include "common/bytes.h"
#include "common/datagram.h"
#include "common/units.h"
#include "net/file_descriptor.h"

namespace wovenline {

// Any thread may append and flush; one thread reads. Once the connection fails, records are discarded.
class RecordStream {
 public:
  explicit RecordStream(FileDescriptor socket);

  int get_fd() const { return socket_.get(); }
  bool has_failed() const { return has_failed_; }
  // The records discarded because a live peer read too slowly.
  uint64_t get_overflow_count() const { return has_failed_ ? 0 : overflow_count_.load(); }
  // Each write is at least one packet.
  uint64_t get_write_count() const { return write_count_; }
  // The now of the last flush_records that wrote.
  Instant get_last_write_time() const { return last_write_time_; }
  size_t get_pending_size() const { return pending_size_; }
  uint64_t get_written_size() const { return written_size_; }

  // The record waits for others until flush_time. header.payload_size is payload.size().
  template <typename Header>
  void append_record(const Header& header, Bytes payload, Instant flush_time) {
    static_assert(std::is_trivially_copyable_v<Header>);
    append_bytes({reinterpret_cast<const uint8_t*>(&header), sizeof header}, payload, flush_time);
  }
  // Sends if a flush_time has come. Returns whether data is still waiting.
  bool flush_records(Instant now);

  // Reads once, and calls handle_record(const Header&, MutableBytes) for each complete record. The end of the
  // connection and a malformed header count as a failure.
  template <typename Header, typename Handler>
  void read_records(Handler&& handle_record) {
    MutableBytes input = receive_bytes();
    for (Header header; input.size() >= sizeof header && !has_failed_;) {
      std::memcpy(&header, input.data(), sizeof header);
      if (header.payload_size > kMaxDatagramSize) has_failed_ = true;
      if (has_failed_ || input.size() < sizeof header + header.payload_size) break;
      handle_record(header, input.subspan(sizeof header, header.payload_size));
      input = input.subspan(sizeof header + header.payload_size);
    }
    std::memmove(input_.data(), input.data(), input.size());
    input_size_ = input.size();
  }

 private:
  void append_bytes(Bytes header, Bytes payload, Instant flush_time);
  MutableBytes receive_bytes();

  FileDescriptor socket_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<uint64_t> overflow_count_ = 0;
  std::atomic<uint64_t> write_count_ = 0;
  std::atomic<Instant> last_write_time_ = kDistantPast;
  std::atomic<uint64_t> written_size_ = 0;

  // Appending never waits for a system call: a flush swaps appended_ with sending_.
  std::mutex append_mutex_;
  ByteVector appended_;
  std::atomic<size_t> pending_size_ = 0;
  std::atomic<Instant> flush_time_ = kNever;

  std::mutex send_mutex_;
  ByteVector sending_;
  size_t sent_size_ = 0;
  std::atomic<bool> has_unsent_data_ = false;

  ByteVector input_;
  size_t input_size_ = 0;
};

// All three throw std::system_error. The last two block.
FileDescriptor open_stream_listener(const SocketAddress& address);
FileDescriptor connect_stream(const IpAddress& local_ip, const SocketAddress& remote);
std::pair<FileDescriptor, IpAddress> accept_stream(const FileDescriptor& listener);

// The same for a Unix socket with an abstract name, whose messages cost less than those of TCP on loopback.
FileDescriptor open_unix_listener(const std::string& name);
FileDescriptor connect_unix_stream(const std::string& name);
FileDescriptor accept_unix_stream(const FileDescriptor& listener);

}  // namespace wovenline

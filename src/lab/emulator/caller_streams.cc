#include "lab/emulator/caller_streams.h"

#include "lab/network/source_ports.h"
#include "runtime/support/logging.h"

namespace wovenline {

CallerStreamSet::CallerStreamSet(const AddressPlan& addresses, std::vector<Poller>& pollers)
    : PollTarget{Kind::kCallerStreamListener},
      pollers_(pollers),
      listener_(open_unix_listener(addresses.get_caller_stream_name())) {
  pollers.front().add_fd(listener_.get(), to_token());
}

void CallerStreamSet::accept_connection() {
  try {
    FileDescriptor socket = accept_unix_stream(listener_);
    const size_t index = stream_count_;
    if (index == kMaxStreamCount) return;
    streams_[index] = std::make_unique<CallerStream>(index, std::move(socket));
    ++stream_count_;
    // From the last worker down, since the tunnels start at the first.
    pollers_[pollers_.size() - 1 - index % pollers_.size()].add_fd(streams_[index]->stream.get_fd(),
                                                                   streams_[index]->to_token());
  } catch (const std::system_error& error) {
    log_error("cannot accept a stream of callers", {{"error", error.what()}});
  }
}

SocketAddress CallerStreamSet::get_caller_address(uint16_t stream_index, const CallerStreamHeader& header) {
  return {get_planned_caller_ip(header.caller_index, header.network_index),
          static_cast<uint16_t>(header.port * kMaxStreamCount + stream_index)};
}

bool CallerStreamSet::send_datagram(const SocketAddress& source, const SocketAddress& destination, Bytes payload) {
  const size_t stream_index = destination.port % kMaxStreamCount;
  const size_t port = destination.port / kMaxStreamCount;
  if (stream_index >= stream_count_ || port >= SourcePorts::kPortCount) return false;
  std::optional<size_t> caller_index = find_planned_caller(destination.ip);
  if (!caller_index) caller_index = find_planned_caller(destination.ip, 1);
  if (!caller_index) return false;
  const CallerStreamHeader header{.caller_index = static_cast<uint32_t>(*caller_index),
                                  .relay = source,
                                  .payload_size = static_cast<uint16_t>(payload.size()),
                                  .port = static_cast<uint8_t>(port)};
  streams_[stream_index]->stream.append_record(header, payload, kDistantPast);
  return true;
}

bool CallerStreamSet::flush_streams() {
  bool has_backlog = false;
  for (size_t index = 0; index < stream_count_; ++index)
    has_backlog |= streams_[index]->stream.flush_records(kDistantPast);
  return has_backlog;
}

uint64_t CallerStreamSet::get_overflow_count() const {
  uint64_t count = 0;
  for (size_t index = 0; index < stream_count_; ++index) count += streams_[index]->stream.get_overflow_count();
  return count;
}

}  // namespace wovenline

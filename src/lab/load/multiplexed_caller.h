// A caller on the SDK's protocol code, without its sockets and its C API. Its datagrams share a stream to the emulator.
#pragma once

#include "client/client.h"
#include "lab/addressing/caller_stream_header.h"
#include "lab/addressing/record_stream.h"
#include "lab/load/load_caller.h"
#include "lab/network/source_ports.h"
#include "wire/crypto.h"

namespace wovenline {

class MultiplexedCaller final : public LoadCaller, private DatagramSink {
 public:
  // stream outlives the caller. Throws InputError for a bad ticket.
  MultiplexedCaller(const LoadContext& context, CallerThreadState& thread_state, CallerIndex caller_index,
                    const std::string& ticket, RecordStream& stream);
  ~MultiplexedCaller() override;

  // Call process_events afterwards.
  void receive_datagram(const CallerStreamHeader& header, MutableBytes datagram);
  Duration process_events(bool is_readable) override;

 private:
  ClientConfig make_client_config();
  MutableBytes begin_datagram() override;
  void commit_datagram(const NetworkPath& path, size_t size) override;

  const CallerIndex caller_index_;
  RecordStream& stream_;
  SourcePorts ports_;
  SystemEntropy entropy_;
  Client client_;
  // Since the last process_events.
  bool is_prefetched_ = false;
};

}  // namespace wovenline

// A caller with the SDK's link layer, and without its end-to-end seal, standbys, failover and deadline proof.
#pragma once

#include "flow_record.h"
#include "link/link.h"
#include "net/send_batch.h"
#include "net/tls_stream.h"
#include "wire/handshake.h"
#include "wire/header_compression.h"

namespace wovenline::rated_load {

// What the callers of one thread share.
struct CallerContext {
  const LoadPlan& plan;
  const Instant start_time;
  Random random;
  Instant now = start_time;
  SystemEntropy entropy;
  MessageStore store{size_t{1} << 30};
  SendBatch send_batch = SendBatch();
  Poller poller;
  // The index of the caller of each TLS stream, by its token in poller.
  std::unordered_map<uint64_t, ConnectionId> stream_owners;
};

class LightCaller final : MessageHandler, DatagramSink {
 public:
  // index is its connection ID, and the low bit of that its participant. All references outlive it.
  LightCaller(CallerContext& context, const PlannedCall& call, ConnectionId index, UdpSocket& socket);

  void set_peer(LightCaller& peer) { peer_ = &peer; }
  // arrival_time is after the emulated delay.
  void receive_udp_datagram(MutableBytes datagram, Instant arrival_time);
  void read_stream(uint64_t token);
  // Returns the next timeout.
  Instant poll();
  void add_to_totals(FlowTotals& totals) const;

 private:
  MutableBytes begin_datagram() override { return context_.send_batch.begin_datagram(); }
  void commit_datagram(const NetworkPath& path, size_t size) override;
  void handle_message(Bytes message) override;

  TlsStream& find_or_open_stream(Transport transport);
  void receive_datagram(MutableBytes datagram, Instant arrival_time);
  void start_link(const Acceptance& acceptance);
  void offer_frame(const MediaFrame& frame);
  void send_packet(Bytes body);
  void send_control_message(Bytes message);
  void send_reports();

  CallerContext& context_;
  const PlannedCall& call_;
  const ConnectionId index_;
  UdpSocket& socket_;
  const Ticket ticket_;
  const NetworkPath path_;
  LightCaller* peer_ = nullptr;
  HandshakeInitiator initiator_;
  std::unique_ptr<Link> link_;
  HeaderCompressor compressor_;
  // From Transport::kTls on.
  std::array<std::unique_ptr<TlsStream>, 3> streams_;
  uint64_t stream_peer_id_ = 0;
  MediaSource source_;
  // Of the packets that this caller sends.
  FlowRecord record_;
  PacketHeader header_;
  std::array<uint16_t, kSealedStreamCount> sequences_{};
  // Of the next hello or report.
  Instant control_time_;
  uint32_t report_count_ = 0;
  // Of the datagram that is being read.
  Instant arrival_time_;
  // Of header_.translation.
  Duration clock_offset_{};
  uint8_t carried_layer_count_ = kLayerCount;
};

}  // namespace wovenline::rated_load

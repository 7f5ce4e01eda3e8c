#pragma once

#include "link/chunk_packer.h"
#include "link/datagram_cipher.h"
#include "link/link_types.h"
#include "link/parity_streams.h"
#include "link/recovery/ack_tracker.h"

namespace wovenline {

struct BuiltDatagram {
  // Zero if nothing was sent.
  uint16_t ip_size = 0;
  // DatagramFlag bits.
  uint8_t flags = 0;
  bool needs_tail_probe = false;
};

// Builds and seals each kind of datagram in the sink's buffer, and records it in the loss detector and the counters.
class DatagramBuilder {
 public:
  // acks belongs to the receiving direction; its acknowledgements ride on this one.
  DatagramBuilder(const LinkConfig& config, const LinkSession& session, const ChunkPacker::Parts& parts,
                  AckTracker& acks);

  // The next datagram that has room carries an acknowledgement, or asks for an immediate one.
  void set_ack_pending(bool is_pending) { is_ack_pending_ = is_pending; }
  // With may_wait, the probe gets no datagram of its own.
  void request_probe(bool may_wait = false) { (may_wait ? is_probe_waiting_ : is_probe_pending_) = true; }
  bool is_ack_pending() const { return is_ack_pending_; }
  bool is_probe_pending() const { return is_probe_pending_; }

  BuiltDatagram send_chunks(Instant now, QueueMask queues, DatagramSink& sink);
  BuiltDatagram send_parity(Instant now, bool is_audio, DatagramSink& sink);
  BuiltDatagram send_padding(Instant now, size_t size, DatagramSink& sink);
  BuiltDatagram send_mtu_probe(Instant now, DatagramSink& sink);
  // Sends only the pending acknowledgement and probe.
  BuiltDatagram send_bare_datagram(Instant now, DatagramSink& sink);

  void set_path(const NetworkPath& path);
  const NetworkPath& get_path() const { return path_; }
  NetworkPath get_stream_path(Transport stream) const {
    NetworkPath path = path_;
    path.transport = stream;
    return path;
  }
  bool is_repairable() const { return path_.transport == Transport::kUdp; }
  size_t get_max_datagram_size() const {
    return (is_repairable() ? get_parts().detector.get_path_mtu().get_packet_size() : PathMtu::kMaxPacketSize) -
           ip_header_size_;
  }
  size_t get_paced_datagram_size() const {
    return std::min(get_max_datagram_size(), get_parts().decision.rate.max_datagram_size);
  }
  ChunkPacker& get_packer() { return packer_; }
  ParityStreams& get_parity() { return parity_; }
  const ParityStreams& get_parity() const { return parity_; }
  void prefetch_key() const { cipher_.prefetch_key(); }

 private:
  // A datagram in the sink's buffer. writer appends to its plaintext.
  struct OpenDatagram {
    MutableBytes buffer;
    ByteWriter writer;
    uint8_t flags = 0;
    bool is_mtu_probe = false;
    // Set if it takes another TCP connection than the path's first.
    std::optional<Transport> stream;
  };

  const ChunkPacker::Parts& get_parts() const { return packer_.get_parts(); }
  OpenDatagram open_datagram(DatagramSink& sink, size_t max_size) const;
  std::optional<Transport> select_stream(Instant now, QueueMask& queues);
  void append_ack(Instant now, OpenDatagram& datagram);
  // Returns the size of the parity that fits into space_size beside the next chunk, or nullopt if no audio can get any.
  std::optional<size_t> prepare_audio_parity(Instant now, QueueMask queues, size_t space_size);
  void protect_chunks(Instant now, bool is_audio, Bytes chunks, const PackedChunks& packed, OpenDatagram& datagram);
  BuiltDatagram commit_datagram(Instant now, OpenDatagram& datagram, DatagramSink& sink);

  AckTracker& acks_;
  ChunkPacker packer_;
  ParityStreams parity_;
  AudioParityEncoder audio_parity_;
  ConnectionId remote_id_;
  uint8_t ip_header_size_ = 0;
  bool is_ack_pending_ = false;
  bool is_probe_pending_ = false;
  bool is_probe_waiting_ = false;
  NetworkPath path_;
  DatagramCipher cipher_;
};

}  // namespace wovenline

// Keeps promise 1: it authenticates the peer's packets, removes duplicates, and checks the deadline at the handoff.
#pragma once

#include "client/call_context.h"
#include "client/duplicate_filter.h"
#include "client/reception_monitor.h"
#include "wire/flow_cipher.h"
#include "wire/peer_report.h"

namespace wovenline {

// An authentic and recent packet, whether or not it is a duplicate.
struct PacketArrival {
  // kUnprovenScale if this caller cannot bound the age of the packet.
  TimeScaleId time_scale = kUnprovenScale;
  MeshTime send_time;
  // The earliest that send_time can be on this caller's clock.
  Instant local_send_time;
  // Set for the first copy of a report.
  std::optional<PeerReport> report;
  // A clock offer can be opened even if nothing else of the peer can.
  bool is_clock_offer = false;
};

class FlowReceiver {
 public:
  explicit FlowReceiver(CallContext& context);

  std::optional<PacketArrival> receive_packet(const Packet& packet);
  std::optional<ReceivedPacket> pop_packet();
  // See Client::discard_popped_packet.
  void discard_popped_packet(Instant send_time);

  // The epoch of an instance of the peer that still sends, although a newer instance does too.
  std::optional<uint32_t> find_replaced_epoch() const;

  ReceptionMonitor& get_monitor() { return monitor_; }
  const ReceptionMonitor& get_monitor() const { return monitor_; }
  void fill_statistics(ClientStatistics& statistics) const;

 private:
  struct Epoch {
    uint32_t id = 0;
    Instant first_receive_time;
    Instant last_receive_time;
    // Bounds on the start of the instance that uses the epoch.
    Instant earliest_start_time = kDistantPast;
    Instant latest_start_time = first_receive_time;
    std::array<DuplicateFilter, kSealedStreamCount> filters;
  };
  struct QueuedPacket {
    Layer layer = Layer::kAudio;
    uint16_t sequence = 0;
    uint32_t epoch = 0;
    TimeScaleId time_scale = kUnprovenScale;
    MeshTime send_time;
    Route route;
    ByteVector payload;
    // Set from the discard until ClientConfig::observe_discarded_packet has seen it.
    bool awaits_observer = false;
  };

  // Fills opened_payload_. nullopt unless the packet is authentic, recent, stamped on scale and sealed on sealed_scale.
  std::optional<PacketArrival> open_packet(const Packet& packet, TimeScaleId scale, TimeScaleId sealed_scale);
  std::optional<PacketArrival> check_send_time(uint16_t send_time_ms, TimeScaleId scale) const;
  void record_unopened_packet(uint16_t send_time_ms);
  void accept_opened_packet(const PacketHeader& header, PacketArrival& arrival);
  bool is_replaced(const Epoch& epoch) const;
  Epoch& find_or_add_epoch(uint32_t id);
  // For a new packet of epoch, which becomes the current one if that is silent or replaced. Returns true if it is the
  // current one. It invalidates references to epochs.
  bool update_current_epoch(Epoch& epoch);
  void queue_opened_packet(const PacketHeader& header, const PacketArrival& arrival);
  void report_discarded_packets();

  CallContext& context_;
  FlowCipher cipher_;
  // Packets that may have been sent before this time are refused, because an earlier instance of the SDK, or an epoch
  // that is no longer kept, may have delivered them.
  Instant history_start_time_;
  // The first and the last of a series of packets whose send times fit no clock of this caller.
  Instant mismatch_start_time_ = kNever;
  Instant mismatch_time_ = kDistantPast;
  // The last is the peer's current one.
  std::vector<Epoch> epochs_;
  ReceptionMonitor monitor_;
  // The queue is queue_[queue_start_, queue_end_). The other entries keep their buffers for reuse.
  std::vector<QueuedPacket> queue_;
  size_t queue_start_ = 0;
  size_t queue_end_ = 0;
  ByteVector opened_payload_;
  uint64_t late_packets_ = 0;
  uint64_t duplicate_packets_ = 0;
};

}  // namespace wovenline

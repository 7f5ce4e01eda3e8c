// One thread of the emulator's UDP path: it reads its sockets and tunnels, applies the network model to each
// datagram, and delivers it at its arrival time.
#pragma once

#include <thread>

#include "lab/checker/tool_health.h"
#include "lab/emulator/caller_streams.h"
#include "lab/emulator/datagram_tunnel.h"
#include "lab/emulator/delay_queue.h"
#include "net/receive_batch.h"
#include "net/send_batch.h"

namespace wovenline {

class DatagramWorker {
 public:
  // All arguments outlive the worker. Starts its thread. While datagrams flow, it runs every poll_interval instead of
  // blocking on its sockets; kernel timestamps keep that wait out of the emulated delay.
  DatagramWorker(size_t index, EmulatorContext& context, PortTable& ports, TunnelSet& tunnels,
                 CallerStreamSet& caller_streams, Poller& poller, Duration poll_interval);
  ~DatagramWorker() { stop_thread(); }

  void stop_thread();
  // These two require a stopped thread. Health leaves out the warm-up.
  ToolHealth get_health() const;
  const WireCounters& get_wire_counters() const { return shard_.get_counters(); }

 private:
  // The datagrams from one peer to another.
  struct Channel {
    std::shared_ptr<PublicPort> source;
    std::shared_ptr<PublicPort> destination;
    uint32_t flow_hash = 0;
    ChannelOrder order;
    // When its last datagram was sent or arrives, whichever is later.
    Instant active_until;
  };

  void run_loop();
  void read_clocks();
  void start_measurement();
  uint64_t count_send_drops() const;
  void handle_event(PollTarget& target);
  // find_destination(const IpAddress&) returns the peer whose public port has that address, or null.
  template <typename FindDestination>
  void receive_datagrams(const UdpSocket& socket, FindDestination&& find_destination);
  void receive_from_caller_stream(uint16_t stream_index, const CallerStreamHeader& header, Bytes payload);
  // channel is that of the previous datagram, or null. Returns the one of this datagram, or null.
  Channel* start_transit(Instant send_time, const SocketAddress& source_address, const Peer& destination, Bytes payload,
                         Channel* channel);
  void receive_from_tunnel(MachineIndex machine, const TunnelHeader& header, Bytes payload);
  void send_rate_report(MachineIndex machine, Bytes report);
  Channel* find_channel(const Peer& source, const Peer& destination);
  void cross_mesh(Channel& channel, Transit transit, Bytes payload);
  void schedule_delivery(Channel& channel, Transit transit, Bytes payload);
  void send_to_machine(MachineIndex machine, TunnelRecordKind kind, const Channel& channel, Transit transit,
                       Bytes payload);
  bool deliver_due_datagrams();
  void remove_idle_channels();

  const size_t index_;
  EmulatorContext& context_;
  const MachineIndex local_machine_;
  PortTable& ports_;
  TunnelSet& tunnels_;
  CallerStreamSet& caller_streams_;
  Poller& poller_;
  const Duration poll_interval_;
  NetworkShard shard_;
  Random random_;
  ReceiveBatch receive_batch_;
  SendBatch send_batch_;
  DelayQueue queue_;
  absl::flat_hash_map<std::pair<Peer, Peer>, Channel> channels_;
  ToolHealth health_;
  bool is_measuring_ = false;
  uint64_t warmup_send_drop_count_ = 0;
  bool has_logged_unknown_source_ = false;

  // Read once per pass of the loop.
  Instant now_;
  Duration wall_clock_offset_{};
  EmulatorClock::Reading clock_{};
  std::shared_ptr<const RebindSchedule> rebinds_;

  WakeEvent stop_event_;
  PollTarget stop_target_{PollTarget::Kind::kStopEvent};
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace wovenline

// Links on virtual time, joined by the lab's network model. One hop is a pair of Links; more hops form a chain whose
// inner nodes forward every message.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <queue>
#include <string>

#include "lab/network/network_model.h"
#include "lab/workload/media_source.h"
#include "link/link.h"

namespace wovenline {

struct HopConfig {
  // Link conditions as in a scenario file, such as "delay_ms = 30\nloss_percent = 15".
  std::string conditions = "delay_ms = 30";
  LinkKind kind = LinkKind::kTrunk;
};

struct LinkChainConfig {
  std::vector<HopConfig> hops{HopConfig{}};
  LinkTuning tuning;
  uint64_t seed = 1;
  // From the sender's handoff to the arrival at the last node.
  Duration deadline = kDeliveryDeadline;
  uint64_t first_number = 0;
  bool uses_ipv6 = false;
  Transport transport = Transport::kUdp;
};

// Outcomes of the messages of one layer, by their send time.
struct DeliveryCounts {
  uint64_t offered = 0;
  uint64_t on_time = 0;
  uint64_t on_time_bytes = 0;
  std::vector<Duration> latencies;

  double get_on_time_percent() const { return 100.0 * static_cast<double>(on_time) / static_cast<double>(offered); }
  Duration get_latency_quantile(double fraction) const;
};

struct CapturedDatagram {
  size_t hop;
  LinkDirection direction;
  NetworkPath destination;
  ByteVector bytes;
};

class LinkChain {
 public:
  // A media message is its payload and a header of this size, as between relays.
  static constexpr size_t kMediaHeaderSize = 43;

  explicit LinkChain(const LinkChainConfig& config);
  ~LinkChain();

  // The end of hop that sends in direction, and the reading of its clock, which has an offset of its own.
  Link& get_link(size_t hop = 0, LinkDirection direction = LinkDirection::kForward);
  Instant get_local_time(size_t hop = 0, LinkDirection direction = LinkDirection::kForward) const;
  // Time since the start.
  Duration get_time() const { return now_; }
  // The keys with which get_link(hop, direction) was created.
  const LinkSession& get_session(size_t hop = 0, LinkDirection direction = LinkDirection::kForward);

  // Changes the named conditions from now on; "one_way = true" restricts them to the forward direction.
  void set_conditions(const std::string& conditions, size_t hop = 0);
  // Gives the sender of direction a new port. Datagrams to its old one vanish.
  void rebind_sender(size_t hop = 0, LinkDirection direction = LinkDirection::kForward);
  // Sees every datagram before the network does, and may change it or, by returning false, drop it.
  void set_datagram_filter(std::function<bool(CapturedDatagram&)> filter) { filter_ = std::move(filter); }
  // Hands a datagram to the receiver of direction, as if it came from source.
  ReceiveResult inject_datagram(size_t hop, LinkDirection direction, const NetworkPath& source, ByteVector datagram);

  // Adds flows of scenario media from end to end. With more than one, each has a rank of its own.
  void add_flows(size_t count, const std::vector<double>& video_kbit_s, LinkDirection direction);
  void add_calls(size_t count, const std::vector<double>& video_kbit_s);
  void stop_flows();
  // Sends one message of size bytes, at least 8; a priority of nullopt makes it a control message.
  bool send_message(std::optional<Priority> priority, size_t size, LinkDirection direction = LinkDirection::kForward,
                    bool deferrable = false);

  void run_for(Duration duration);

  // Of the messages sent in [begin, end), in both directions. A layer of nullopt selects control messages.
  DeliveryCounts count_deliveries(std::optional<Layer> layer, Duration begin = {},
                                  Duration end = Duration::max()) const;
  // Messages that arrived twice or with a wrong byte.
  uint64_t get_violation_count() const { return violation_count_; }
  // IP bytes offered to hop, in both directions.
  uint64_t get_wire_bytes(size_t hop = 0);
  uint64_t get_poll_count() const { return poll_count_; }

 private:
  class LinkEnd;
  struct MessageRecord {
    Duration send_time;
    std::optional<Duration> latency;
    std::optional<Priority> priority;
    uint16_t size;
  };
  struct Flow {
    MediaSource source;
    LinkDirection direction;
    uint8_t rank;
  };
  using FlowTimer = std::pair<Duration, size_t>;
  struct Arrival {
    size_t receiver_index;
    NetworkPath source;
    SocketAddress destination;
    ByteVector bytes;
  };

  LinkEnd& get_end(size_t hop, LinkDirection direction) const;
  bool forward_message(size_t hop, LinkDirection direction, uint64_t id, Bytes filler, bool deferrable);
  void receive_message(const LinkEnd& receiver, Bytes message);
  void transmit_datagram(LinkEnd& sender, const NetworkPath& path, Bytes bytes);
  void send_next_frame();

  LinkChainConfig config_;
  Scenario scenario_;
  NetworkModel model_;
  NetworkShard network_;
  Random random_;
  Duration now_{};
  // The forward and the reverse sender of each hop.
  std::vector<std::unique_ptr<LinkEnd>> ends_;
  std::multimap<Duration, Arrival> arrivals_;
  std::function<bool(CapturedDatagram&)> filter_;
  std::deque<MediaProfile> profiles_;
  std::vector<Flow> flows_;
  std::priority_queue<FlowTimer, std::vector<FlowTimer>, std::greater<>> flow_timers_;
  std::vector<MessageRecord> messages_;
  uint64_t violation_count_ = 0;
  uint64_t poll_count_ = 0;
};

}  // namespace wovenline

#pragma once

#include "link/rate/trunk_policy.h"
#include "relay/connection.h"
#include "relay/loss_window.h"
#include "relay/sent_bytes.h"
#include "relay/trunk_address_policy.h"
#include "wire/relay_contact.h"

namespace wovenline {

class TrunkTable;
class CallerTable;
class Forwarder;

struct LaneKey {
  RelayId neighbour = kNoRelay;
  uint8_t lane_index = 0;

  bool operator==(const LaneKey&) const = default;
  auto operator<=>(const LaneKey&) const = default;
  uint32_t to_integer() const { return uint32_t{neighbour} << 8 | lane_index; }
  static LaneKey from_integer(uint32_t value) {
    return {static_cast<RelayId>(value >> 8), static_cast<uint8_t>(value)};
  }
  auto tie_fields() { return std::tie(neighbour, lane_index); }
};

// What the handshake of a lane settled.
struct LaneSession {
  LaneKey key;
  // The lower limit on lanes of the two ends.
  uint8_t lane_count = 1;
  KeyId key_id = 0;
  RelayId initiator = kNoRelay;
};

// One session of one lane of a trunk. It reports its state to the coordinator.
class TrunkConnection final : public Connection {
 public:
  // The parts of its worker that it calls.
  struct Parts {
    ConnectionTable& connections;
    TrunkTable& trunks;
    CallerTable& callers;
    Forwarder& forwarder;
  };

  // parts outlives the connection.
  TrunkConnection(WorkerContext& worker, const Parts& parts, const LaneSession& session, const SessionKeys& keys,
                  const NetworkPath& path, Duration round_trip_time);

  void send_routed_packet(const Packet& packet, const MessageOptions& options);

  void set_allocation(const TrunkAllocation& allocation);
  // What the ingresses that use this lane need to know: its bottleneck, or that it has just ended.
  std::optional<BottleneckLoad> get_bottleneck_load() const;

  // Another address of the neighbour has answered after round_trip_time. Returns true if the lane should move there.
  bool record_address_probe(Duration round_trip_time);
  // This session replaces previous.
  void inherit_address_history(const TrunkConnection& previous);

  const LaneSession& get_session() const { return session_; }
  Instant get_open_time() const { return open_time_; }
  Duration get_suspect_duration() const;
  // True while the link sheds audio or loses too much to repair it, although acknowledgements arrive.
  bool is_overloaded() const { return is_overloaded_; }
  bool has_audio_surge(Instant now) const { return policy_.has_audio_surge(now); }

 private:
  struct AudioPacketCounts {
    // Of both directions.
    uint32_t total = 0;
    uint32_t urgent = 0;
    uint32_t late = 0;
    // Of the outgoing direction.
    uint32_t offered = 0;
    uint32_t shed = 0;
  };

  void handle_open() override;
  void handle_close() override;
  void prefetch_for_messages(std::span<const Bytes> messages) override;
  bool handle_packet_message(Bytes message) override;
  bool handle_control_message(Bytes message) override;
  void handle_suspicion_change() override;
  void check_overload() override;
  Instant run_maintenance() override;

  // Null unless the neighbour has several addresses.
  const RelayContact* find_multihomed_contact() const;
  Duration get_redial_delay() const;
  void count_audio_packet(Duration slack);
  void update_address_policy(bool is_busy);
  void count_sent_bytes();
  double estimate_loss(const LinkStatistics& statistics) const;
  void report_measurement();

  const Parts& parts_;
  TrunkPolicy& policy_;
  const LaneSession session_;
  const Instant open_time_;
  SentByteMeter byte_meter_;
  LossWindow loss_window_{open_time_};
  Instant suspect_since_ = kNever;
  Instant last_media_time_ = kDistantPast;
  Duration round_trip_time_ = Duration::max();
  TrunkAddressPolicy address_policy_;
  // Since the last maintenance.
  AudioPacketCounts audio_counts_;
  Instant growing_queue_time_ = kDistantPast;
  // When the lane last had a bottleneck.
  Instant bottleneck_time_ = kDistantPast;
  bool is_overloaded_ = false;
  bool sheds_audio_ = false;
  // Since the last maintenance.
  bool has_received_media_ = false;
};

}  // namespace wovenline

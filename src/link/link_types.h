// The arguments and results of Link.
#pragma once

#include <functional>
#include <optional>

#include "common/datagram.h"
#include "link/link_config.h"
#include "link/link_policy.h"
#include "wire/crypto.h"
#include "wire/datagram_header.h"
#include "wire/priority.h"

namespace wovenline {

inline constexpr size_t kMaxMessageSize = 4096;

class MessageStore;

struct LinkSession {
  // The ID that the peer chose; it goes into every datagram sent.
  ConnectionId remote_id = 0;
  SecretKey send_key{};
  SecretKey receive_key{};
  NetworkPath path;
  // From the handshake, where this side measured one.
  std::optional<Duration> round_trip_time;
  // Where both sides start all sequence numbers. Tests set it to just below a wrap.
  uint64_t first_number = 0;
  // Shared by the links of a worker. If null, the link has a store of its own.
  MessageStore* store = nullptr;
};

struct MessageOptions {
  // nullopt marks a control message, which is sent before all media and never shed.
  std::optional<Priority> priority;
  // A transmission that starts after this time is useless: the deadline minus the delay of this hop and those ahead.
  Instant latest_departure;
  // The hops after this one, which share the time left for repair.
  uint8_t hops_ahead = 0;
  // The message may wait up to kDeferralLimit for other traffic to share a datagram with. Video does so only
  // if audio is expected in that time.
  bool deferrable = false;
  // The message also travels on another route. It is retransmitted, but never copied, and earns no repair credit.
  bool is_duplicate = false;
  // The message is the original of such a duplicate, which stands in for its redundancy on a clean link. With
  // is_duplicate, the original is expected to arrive.
  bool has_duplicate = false;
  // More of the same video frame may follow. The frame leaves in one batch, kFramePartGap after its last part and at
  // most kMaxFrameWait after its first, or earlier with other traffic.
  bool is_frame_part = false;
  // The message has the priority of audio, but no jitter buffer waits for it.
  bool is_report = false;

  bool is_duplicate_audio() const { return is_duplicate && !is_report; }
};

using MessageVisitor = std::function<void(Bytes, const MessageOptions&)>;

inline constexpr Duration kDeferralLimit = 25ms;
// The time of one full datagram at 6 Mbit/s, and that of a usual frame.
inline constexpr Duration kFramePartGap = 2ms;
inline constexpr Duration kMaxFrameWait = 8ms;

class MessageHandler {
 public:
  virtual ~MessageHandler() = default;
  // message is valid during the call only. The handler may call send_message on any link, this one included.
  virtual void handle_message(Bytes message) = 0;
  // On a trunk, announces the small messages of a datagram before they are handled, so that their cache misses overlap.
  virtual void prefetch_for_messages(std::span<const Bytes> /*messages*/) {}

  static constexpr size_t kMaxPrefetchCount = 12;
};

enum class ReceiveResult : uint8_t { kAccepted, kDuplicate, kUnauthentic, kMalformed };

// The datagrams of one direction whose fate is known. Unlike the estimates for repair, they include outages.
struct DatagramCounts {
  uint64_t total = 0;
  uint64_t delivered = 0;
};

// Describes the sending direction. Rates are in IP bytes.
struct LinkStatistics : LinkCounters {
  uint64_t delivered_datagrams = 0;
  Duration round_trip_time{};
  // Without queueing; it follows a lasting change of the path within about a second.
  Duration min_round_trip_time{};
  double loss_fraction = 0;
  // At least loss_fraction; on a thin link it follows a jump seconds earlier.
  double recent_loss_fraction = 0;
  // The full size of a jump beyond what repair is designed for; otherwise, and behind a bottleneck, 0.
  double severe_loss_fraction = 0;
  DataRate send_rate;
  DataRate audio_rate;
  std::optional<DataRate> capacity;
  size_t max_datagram_size = 0;
};

}  // namespace wovenline

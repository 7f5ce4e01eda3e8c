// One hop, in both directions, after its handshake. Trunks and access links share this class.
#pragma once

#include <functional>
#include <memory>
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
  // More of the same video frame may follow. The frame leaves in one batch, kFramePartGap after its last part and at
  // most kMaxFrameWait after its first, or earlier with other traffic.
  bool is_frame_part = false;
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

// Describes the sending direction. Rates are in IP bytes.
struct LinkStatistics : LinkCounters {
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

// Delivers each message at most once, in any order, and repairs loss until the message's latest_departure.
class Link {
 public:
  Link(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy, Instant now,
       uint64_t seed);
  ~Link();

  // Queues a copy of header followed by body, together 1 to kMaxMessageSize bytes. Returns false if the message was
  // shed or the queue is full.
  bool send_message(Instant now, Bytes header, Bytes body, const MessageOptions& options);

  // Decrypts datagram in place. The link moves to source only if datagram is authentic and newer than all before it.
  // socket_delay is the time since the kernel received it, which is not counted as delay of the network.
  ReceiveResult receive_datagram(Instant now, const NetworkPath& source, MutableBytes datagram, MessageHandler& handler,
                                 Duration socket_delay = {});

  // Runs the timers and sends what is due.
  void poll(Instant now, DatagramSink& sink);
  // Keeps the link from adding to a relay's CPU overload. Acknowledgements may be waiting in this end's socket for
  // socket_backlog, so probes and suspicion wait that much longer. While is_relay_overloaded, which both ends set, they
  // also allow for the peer's queue, and the acknowledgements of sparse traffic wait for another datagram.
  void set_overload(Duration socket_backlog, bool is_relay_overloaded);
  // When poll must run next. Cheap; send_message, receive_datagram and poll change it.
  Instant get_next_timeout() const;

  // True from about 80 ms (up to 180 ms on a link with frequent outages) after an acknowledgement was due and none made
  // progress, until one does. It changes only in poll and receive_datagram. A suspect link probes often and keeps
  // carrying messages.
  bool is_suspect() const;
  // The send time of the newest acknowledged datagram, or kDistantPast.
  Instant get_last_acknowledged_send_time() const;
  Instant get_last_receive_time() const;
  // Makes the next poll send a datagram that the peer acknowledges at once.
  void request_probe(Instant now);
  // A background link repeats unanswered probes slowly, so that thousands of them cannot sustain a congestion.
  void set_background(bool is_background);
  // While this is false, a gap is reported once, since no deadline depends on its repair. The default is true.
  void set_receives_media(bool receives_media);

  // Visits each media message that is unacknowledged, still in time and not handed over, so that the caller can send
  // it on another link too. This link keeps repairing it.
  void visit_unacknowledged(Instant now, const MessageVisitor& visitor) const;
  // As visit_unacknowledged, but later calls of either method skip the visited messages.
  void hand_over_unacknowledged(Instant now, const MessageVisitor& visitor);

  // Media is carried if its priority is below this limit.
  Priority get_priority_limit() const;
  // Cheap; the loss in the newest acknowledgements, which reveals a collapse of capacity at once.
  double get_instant_loss_fraction() const;
  LinkStatistics get_statistics() const;
  // The object that the constructor was given.
  LinkPolicy& get_policy() const;
  // Asks the policy for a new decision, after its owner has changed an input that cannot wait for the next update.
  void update_policy(Instant now);
  // These load the link's state into the cache, and then what that state refers to for receive_datagram.
  void prefetch_state() const;
  void prefetch_receive_storage() const;
  const NetworkPath& get_path() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline

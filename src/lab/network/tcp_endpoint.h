// One end of a modelled TCP connection, segment by segment, so that callers' TCP can cross the same links as their UDP.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <utility>

#include "common/bytes.h"
#include "lab/network/cubic_window.h"

namespace wovenline {

// IPv4, and TCP with timestamps.
inline constexpr size_t kTcpIpHeaderSize = 52;
// The size that the SDK chooses for video.
inline constexpr size_t kTcpSegmentSize = 1220;

struct TcpHeader {
  enum class Kind : uint8_t { kAcknowledgement, kSyn, kData, kFin };

  Kind kind = Kind::kAcknowledgement;
  // Counts the segments of the other kinds.
  uint64_t index = 0;
  Duration send_time{};

  // Every segment acknowledges. All indexes below this have arrived.
  uint64_t expected_index = 0;
  // The index and send_time of the segment that arrived last. Bit i of received_mask is set if echo_index - i has
  // arrived.
  uint64_t echo_index = 0;
  Duration echo_time{};
  uint64_t received_mask = 0;
};

// CUBIC with selective and delayed acknowledgements, RACK (RFC 8985), and timeouts without backoff. There is no pacing,
// no Nagle algorithm and no receive window: the driver bounds what it writes.
class TcpEndpoint {
 public:
  using SendSegment = absl::FunctionRef<void(const TcpHeader& header, Bytes payload)>;

  // For a client, before anything else. Its data waits until the SYN is acknowledged.
  void open_connection() { segments_.push_back({TcpHeader::Kind::kSyn}); }
  void write_bytes(Bytes bytes) { unsent_bytes_.insert(unsent_bytes_.end(), bytes.begin(), bytes.end()); }
  void close_output() { needs_fin_ = true; }
  void receive_segment(Duration now, const TcpHeader& header, Bytes payload);
  // Sends what is due. Returns when to call it again, or Duration::max(). Call it also after each of the methods above.
  Duration send_segments(Duration now, SendSegment send_segment);
  // Returns the bytes that have arrived in order since the last call.
  ByteVector read_bytes() { return std::exchange(received_bytes_, {}); }

  size_t get_unsent_size() const { return unsent_bytes_.size(); }
  bool has_received_syn() const { return expected_index_ > 0; }
  bool has_received_fin() const { return has_received_fin_; }
  std::optional<Duration> get_min_round_trip_time() const {
    return round_trip_ ? std::optional(round_trip_->minimum) : std::nullopt;
  }

 private:
  struct Segment {
    enum class State : uint8_t { kQueued, kInFlight, kAcknowledged };

    TcpHeader::Kind kind;
    ByteVector payload;
    State state = State::kQueued;
    Duration send_time{};
  };

  struct RoundTrip {
    Duration latest;
    Duration minimum;
    Duration smoothed;
    Duration variation;
  };

  void process_acknowledgement(Duration now, const TcpHeader& header);
  void record_round_trip(Duration sample);
  // Returns when the next segment in flight will count as lost.
  Duration detect_losses(Duration now);
  // Returns false if there is nothing new to send.
  bool append_segment();
  void transmit_segment(Duration now, size_t offset, SendSegment send_segment);
  TcpHeader take_acknowledgement();
  Duration compute_timeout() const;

  std::deque<uint8_t> unsent_bytes_;
  bool needs_fin_ = false;
  // From the oldest unacknowledged segment, which has first_index_.
  std::deque<Segment> segments_;
  uint64_t first_index_ = 0;
  size_t in_flight_count_ = 0;
  CubicWindow window_;
  std::optional<RoundTrip> round_trip_;
  // The send time and index of the last sent segment that is known to have arrived.
  std::pair<Duration, uint64_t> last_delivered_{Duration::min(), 0};
  Duration timeout_time_ = Duration::max();
  bool has_timed_out_ = false;

  uint64_t expected_index_ = 0;
  std::map<uint64_t, Segment> out_of_order_segments_;
  std::optional<TcpHeader> last_received_header_;
  Duration acknowledgement_time_ = Duration::max();
  ByteVector received_bytes_;
  bool has_received_fin_ = false;
};

}  // namespace wovenline

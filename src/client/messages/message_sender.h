// Splits messages into segments, and repeats each until the peer acknowledges it.
#pragma once

#include <deque>

#include "client/messages/message_result.h"
#include "wire/data_packet.h"

namespace wovenline {

inline constexpr size_t kMaxPendingMessageCount = 256;
inline constexpr size_t kMaxPendingMessageBytes = 4 * kMaxDataMessageSize;
inline constexpr DataRate kInitialMessageRate = kMaxDataRate * 0.25;

class MessageSender {
 public:
  // bytes has 1 to kMaxDataMessageSize bytes. Returns nullopt if the queue is full.
  std::optional<DataMessageId> queue_message(Bytes bytes);
  // Returns the segment that is due at now, if any.
  std::optional<DataSegment> poll_segment(Instant now);
  Instant get_next_timeout() const;
  void record_acknowledgement(Instant now, const DataAcknowledgement& acknowledgement);
  // While audio nearly fills an access link of the path, a queue or a loss lowers the rate sooner and further.
  void set_path_narrow(Instant now, bool is_narrow);
  // The receiver is gone. Ends the messages of which it may have a part.
  void abandon_started_messages();
  void abandon_all_messages();
  // Each queued message has exactly one result, in the order of the queue.
  std::optional<MessageResult> pop_result();
  bool has_result() const { return !results_.empty(); }

 private:
  struct PendingMessage {
    DataMessageId id = 0;
    ByteVector bytes;
    size_t sent_size = 0;
  };
  struct SentSegment {
    DataSegment segment;
    Instant send_time;
    int repeat_count = 0;
    bool is_received = false;
  };

  Instant get_repeat_time(const SentSegment& sent) const;
  bool can_start_segment() const;
  void start_segment(Instant now);
  void record_round_trip(Instant now, Instant send_time);
  void reduce_rate(Instant now, Instant send_time);
  void restart_rate(Instant now);
  void finish_first_message(MessageOutcome outcome);

  DataMessageId last_message_id_ = 0;
  std::deque<PendingMessage> messages_;
  size_t pending_size_ = 0;
  std::deque<MessageResult> results_;
  // Consecutive, and ending before next_number_.
  std::deque<SentSegment> window_;
  uint32_t next_number_ = 0;
  uint32_t start_number_ = 0;

  DataRate rate_ = kInitialMessageRate;
  bool has_reduced_rate_ = false;
  bool is_path_narrow_ = false;
  // When is_path_narrow_ was last true.
  Instant narrow_time_ = kDistantPast;
  // Of consecutive round trips.
  int delayed_sample_count_ = 0;
  Instant next_send_time_ = kDistantPast;
  Instant reduction_time_ = kDistantPast;
  Duration min_round_trip_time_ = 1h;
};

}  // namespace wovenline

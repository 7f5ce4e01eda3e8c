// Reassembles the messages of one sending instance, in order and each once.
#pragma once

#include <map>

#include "wire/data_packet.h"

namespace wovenline {

class MessageReceiver {
 public:
  void add_segment(DataSegment segment);
  // Returns a copy of the next message, which stays unacknowledged.
  std::optional<ByteVector> peek_message();
  // The last segment of a message is acknowledged only after this has returned it.
  std::optional<ByteVector> pop_message();
  // Returns an acknowledgement if a segment has arrived or a message has been taken since the last one.
  std::optional<DataAcknowledgement> poll_acknowledgement();

 private:
  void remove_first_segment();

  // The sender has abandoned all earlier segments, including any in partial_message_.
  uint32_t start_number_ = 0;
  uint32_t next_number_ = 0;
  // Within kDataWindowSize of next_number_.
  std::map<uint32_t, DataSegment> segments_;
  // The part of a message before next_number_.
  ByteVector partial_message_;
  bool is_acknowledgement_due_ = false;
};

}  // namespace wovenline

#include "client/messages/message_receiver.h"

#include <utility>

namespace wovenline {

void MessageReceiver::add_segment(DataSegment segment) {
  if (segment.start_number > start_number_) {
    *this = {};
    next_number_ = start_number_ = segment.start_number;
  }
  is_acknowledgement_due_ = true;
  const uint32_t number = segment.number;
  if (number >= next_number_ && number - next_number_ < kDataWindowSize) segments_.emplace(number, std::move(segment));
}

std::optional<ByteVector> MessageReceiver::peek_message() {
  while (!segments_.empty() && segments_.begin()->first == next_number_) {
    const DataSegment& segment = segments_.begin()->second;
    // Only a faulty sender exceeds the limit, and its messages stop here.
    if (partial_message_.size() + segment.bytes.size() > kMaxDataMessageSize) return std::nullopt;
    if (segment.ends_message) {
      ByteVector message = partial_message_;
      message.insert(message.end(), segment.bytes.begin(), segment.bytes.end());
      return message;
    }
    partial_message_.insert(partial_message_.end(), segment.bytes.begin(), segment.bytes.end());
    remove_first_segment();
  }
  return std::nullopt;
}

std::optional<ByteVector> MessageReceiver::pop_message() {
  std::optional<ByteVector> message = peek_message();
  if (message) {
    partial_message_ = ByteVector();
    remove_first_segment();
  }
  return message;
}

void MessageReceiver::remove_first_segment() {
  segments_.erase(segments_.begin());
  ++next_number_;
  is_acknowledgement_due_ = true;
}

std::optional<DataAcknowledgement> MessageReceiver::poll_acknowledgement() {
  if (!std::exchange(is_acknowledgement_due_, false)) return std::nullopt;
  DataAcknowledgement acknowledgement{next_number_};
  for (const auto& [number, segment] : segments_) acknowledgement.received_mask |= 1U << (number - next_number_);
  return acknowledgement;
}

}  // namespace wovenline

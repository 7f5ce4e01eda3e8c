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

std::optional<ByteVector> MessageReceiver::pop_message() {
  while (!segments_.empty() && segments_.begin()->first == next_number_) {
    const DataSegment segment = std::move(segments_.extract(segments_.begin()).mapped());
    // Only a faulty sender exceeds the limit, and its messages stop here.
    if (partial_message_.size() + segment.bytes.size() > kMaxDataMessageSize) return std::nullopt;
    partial_message_.insert(partial_message_.end(), segment.bytes.begin(), segment.bytes.end());
    ++next_number_;
    is_acknowledgement_due_ = true;
    if (segment.ends_message) return std::exchange(partial_message_, {});
  }
  return std::nullopt;
}

std::optional<DataAcknowledgement> MessageReceiver::poll_acknowledgement() {
  if (!std::exchange(is_acknowledgement_due_, false)) return std::nullopt;
  DataAcknowledgement acknowledgement{next_number_};
  for (const auto& [number, segment] : segments_) acknowledgement.received_mask |= 1U << (number - next_number_);
  return acknowledgement;
}

}  // namespace wovenline

#pragma once

#include <cstdint>

namespace wovenline {

// Counts an instance's messages from 1.
using DataMessageId = uint64_t;

// The values are those of wovenline_message_outcome in the C API.
enum class MessageOutcome : uint8_t { kDelivered, kNotDelivered, kUnknown };

struct MessageResult {
  DataMessageId id = 0;
  MessageOutcome outcome = MessageOutcome::kDelivered;

  bool operator==(const MessageResult&) const = default;
};

}  // namespace wovenline

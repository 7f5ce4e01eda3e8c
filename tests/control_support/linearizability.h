// Checks a recorded history of one call_id against a sequential model, by the search of Wing and Gong.
#pragma once

#include <string>
#include <vector>

#include "control/call_request.h"

namespace wovenline {

inline constexpr size_t kMaxHistorySize = 64;

struct RecordedOperation {
  // kPut, kGet or kDelete.
  CallMethod method = CallMethod::kGet;
  // For kPut: operations with equal numbers sent equal bodies.
  int body_number = 0;
  Instant start_time;
  Instant end_time;
  // kUnavailable also stands for a lost reply: the operation takes effect at any time after its start, or never.
  CallOutcome outcome = CallOutcome::kUnavailable;
  // For kOk and kCreated: a hash of the reply, which identifies the admission. Never 0.
  uint64_t reply_hash = 0;
};

// The call does not exist at first. history has at most kMaxHistorySize operations.
bool is_linearizable(const std::vector<RecordedOperation>& history);

std::string format_history(const std::vector<RecordedOperation>& history);

}  // namespace wovenline

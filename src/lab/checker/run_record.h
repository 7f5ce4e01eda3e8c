// What the applications of one run sent and received: 8 bytes per frame offered and per packet delivered.
// The report is computed from it after the run. Each CallerRecord and AdmissionRecord is written by one thread, so
// threads share a RunRecord without locks; processes merge theirs.
#pragma once

#include <vector>

#include "client/client_types.h"
#include "lab/checker/tool_health.h"
#include "lab/workload/call_plan.h"

namespace wovenline {

struct OfferedFrame {
  int64_t time_us : 44;
  uint64_t packet_count : 19;
  uint64_t is_key_frame : 1;
};

// The first delivery of a packet. size is 0 if there was none.
struct Arrival {
  int64_t time_us : 42;
  uint64_t size : 11;
  // Into CallerRecord::routes.
  uint64_t route_index : 11;
};

struct DiscardedAudio {
  Duration time{};
  uint64_t sequence = 0;
};

struct StatusChange {
  Duration time{};
  // A CallStatus and a StatusReason, widened so that the struct has no padding.
  uint32_t status = 0;
  uint32_t reason = 0;
};

// The breaches that a receiver can tell without the sender's record.
struct ReceiverViolations {
  uint64_t duplicate = 0;
  uint64_t corrupted = 0;
  uint64_t cross_call = 0;
  uint64_t over_six_relays = 0;
  uint64_t loop = 0;
};

struct CallerRecord {
  // Per layer, in sequence order.
  std::array<std::vector<OfferedFrame>, kLayerCount> offered_frames;
  // The other participant's packets: per layer, indexed by sequence.
  std::array<std::vector<Arrival>, kLayerCount> arrivals;
  std::vector<std::vector<RelayId>> routes;
  std::vector<DiscardedAudio> discarded_audio;
  std::vector<StatusChange> status_changes;
  ReceiverViolations violations;
  // Whether this process played the caller; it need not be the one that requested the call.
  bool is_played = false;
};

enum class AdmissionOutcome : uint32_t { kNotRequested, kUndecided, kAdmitted, kRefused };

// The reply to the GET at the end of an admitted call.
enum class AdmissionCheck : uint32_t { kNoReply, kFound, kLost };

struct AdmissionRecord {
  AdmissionOutcome outcome = AdmissionOutcome::kNotRequested;
  AdmissionCheck check = AdmissionCheck::kNoReply;
  // The first PUT, and the 2xx or 429 reply.
  Duration request_time{};
  Duration decision_time{};
};

struct RunRecord {
  RunRecord() = default;
  explicit RunRecord(const CallPlan& plan) : calls(plan.calls.size()), callers(plan.get_caller_count()) {}

  // Takes the calls and callers that other recorded. Throws InputError if it belongs to another plan.
  void merge_record(RunRecord&& other);

  std::vector<AdmissionRecord> calls;
  std::vector<CallerRecord> callers;
  ToolHealth load_health;
};

}  // namespace wovenline

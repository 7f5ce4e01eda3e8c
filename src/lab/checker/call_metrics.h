// The figures of admission and call status, and the breaches of the promises.
#pragma once

#include "lab/checker/flow_trace.h"
#include "lab/network/wire_counters.h"

namespace wovenline {

struct CallMetrics {
  void add_request(const AdmissionRecord& call);
  void add_admitted_call(const PlannedCall& planned_call, const AdmissionRecord& call, const CallTraces& flows);
  void merge_metrics(const CallMetrics& other);

  uint64_t requested_count = 0;
  uint64_t admitted_count = 0;
  uint64_t refused_count = 0;
  // Admitted calls whose final GET never got a reply.
  uint64_t unchecked_count = 0;
  uint64_t degraded_count = 0;
  uint64_t false_degraded_count = 0;
  DurationHistogram admission_latency;
  DurationHistogram first_audio_latency;
  // The sum over calls of the measured time in which they sent.
  Duration call_time{};
};

// Whether the call had the status degraded or unreachable with no bad window near it.
bool is_falsely_degraded(const CallTraces& flows);
bool is_silently_starved(const FlowTrace& flow);

enum class Violation : uint8_t {
  kDuplicate,
  kCorrupted,
  kCrossCall,
  kLate,
  kOverSixRelays,
  kLoop,
  kLostAdmission,
  kSilentStarvation,
  // The packet's header names no relay, an unknown relay, or a hop on which the network carried nothing.
  kUnverifiedRoute,
};

inline constexpr std::array<std::string_view, 9> kViolationNames{
    "duplicate",      "corrupted",         "cross_call",      "late", "over_six_relays", "loop",
    "lost_admission", "silent_starvation", "unverified_route"};

struct ViolationCounts {
  // With null wire, routes are not verified.
  void add_flow(const FlowTrace& flow, size_t relay_count, const WireCounters* wire);
  void add_count(Violation violation, uint64_t count) { counts[static_cast<size_t>(violation)] += count; }
  void merge_counts(const ViolationCounts& other);
  uint64_t get_total() const;

  std::array<uint64_t, kViolationNames.size()> counts{};
};

}  // namespace wovenline

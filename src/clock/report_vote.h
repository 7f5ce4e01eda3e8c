#pragma once

#include "wire/clock_messages.h"

namespace wovenline {

// What one trunk has measured about the local relay's report of UTC.
struct TrunkEvidence {
  enum class Result : uint8_t { kUnknown, kConsistent, kContradictory };

  // From the baseline that the neighbour kept across the local reboot.
  Result baseline = Result::kUnknown;
  // From the delays since the trunk's first report. They show a standstill.
  Result history = Result::kUnknown;
  // baseline is kContradictory for a reason other than a change of the route or a lack of stable exchanges.
  bool indicates_false_clock = false;
  // history may be kContradictory only because of queues.
  bool is_explained_by_queues = false;
  // The neighbour is a source of the report, and has a dispute or a step of which the local relay has no record.
  bool has_disputed_source = false;
};

// A false clock affects all trunks of its relay, but only those with a history can measure it. This combines their
// results for the other trunks. A route change affects few trunks, so the majority decides, and a tie is a dispute.
class ReportVote {
 public:
  void add_evidence(const TrunkEvidence& evidence) {
    const bool is_baseline_invalid = evidence.has_disputed_source && evidence.baseline != Result::kUnknown;
    baselines_.add_result(is_baseline_invalid ? Result::kContradictory : evidence.baseline);
    if (evidence.baseline == Result::kConsistent || evidence.indicates_false_clock)
      conclusive_baselines_.add_result(evidence.baseline);
    if (!is_baseline_invalid || evidence.baseline != Result::kConsistent) own_baselines_.add_result(evidence.baseline);
    histories_.add_result(evidence.history);
    const bool is_inconclusive = evidence.history == Result::kContradictory && evidence.is_explained_by_queues;
    conclusive_histories_.add_result(is_inconclusive ? Result::kConsistent : evidence.history);
    sources_.add_result(evidence.has_disputed_source ? Result::kContradictory : evidence.history);
  }

  ReportDispute get_dispute() const {
    if (baselines_.is_disputed()) return ReportDispute::kSinceBoot;
    if (histories_.is_disputed()) return ReportDispute::kSinceStandstill;
    return sources_.is_disputed() ? ReportDispute::kInherited : ReportDispute::kNone;
  }
  // Whether the dispute rests only on those of neighbours.
  bool is_dispute_inherited() const { return !own_baselines_.is_disputed() && !histories_.is_disputed(); }
  // Whether the local clock is the probable cause of the dispute. This decides the status, and not the credit.
  bool indicates_false_clock() const {
    return conclusive_baselines_.is_disputed() || conclusive_histories_.is_disputed();
  }

 private:
  using Result = TrunkEvidence::Result;

  struct VoteCount {
    size_t consistent_count = 0;
    size_t contradictory_count = 0;

    void add_result(Result result) {
      consistent_count += result == Result::kConsistent;
      contradictory_count += result == Result::kContradictory;
    }
    bool is_disputed() const { return contradictory_count > 0 && contradictory_count >= consistent_count; }
  };

  VoteCount baselines_;
  VoteCount own_baselines_;
  VoteCount conclusive_baselines_;
  VoteCount histories_;
  VoteCount conclusive_histories_;
  VoteCount sources_;
};

}  // namespace wovenline

// Decides which paths to one egress get a probe. Probes share narrow links with the audio, so their rate follows the
// audio that they protect, and is bounded for all other paths together.
#pragma once

#include "common/token_bucket.h"
#include "routing/candidate_paths.h"

namespace wovenline {

using ProbedPathList = InlineVector<CandidatePath*, kMaxPathCount>;

class ProbeScheduler {
 public:
  // Returns the paths to probe now, and records their probes as sent.
  ProbedPathList take_due_probes(Instant now, CandidatePaths& candidates);

 private:
  bool take_backup_tokens(Instant now, const CandidatePath& path, bool has_audio, bool is_failing);

  TokenBucket extra_probe_bucket_;
  TokenBucket full_link_probe_bucket_;
  TokenBucket failure_probe_bucket_;
};

}  // namespace wovenline

#include "clock/interval_vote.h"

namespace wovenline {
namespace {

// An interval from the same region is at most this much wider than at its source.
constexpr Duration kWidthTolerance = 2ms;

ptrdiff_t count_votes(const std::vector<OffsetInterval>& candidates, Duration offset) {
  return std::count_if(candidates.begin(), candidates.end(),
                       [offset](const OffsetInterval& candidate) { return candidate.contains(offset); });
}

// At least one of candidates contains offset.
IntervalVote select_supporter(const std::vector<OffsetInterval>& candidates, Duration offset) {
  std::vector<OffsetInterval> supporters = candidates;
  std::erase_if(supporters, [offset](const OffsetInterval& candidate) { return !candidate.contains(offset); });
  std::stable_sort(supporters.begin(), supporters.end(), is_narrower);
  IntervalVote vote{supporters.front(), supporters.front()};
  for (const OffsetInterval& supporter : supporters) {
    vote.majority_range = vote.majority_range.intersect_with(supporter);
    if (supporter.get_width() <= supporters.front().get_width() + kWidthTolerance &&
        count_votes(candidates, supporter.get_midpoint()) > count_votes(candidates, vote.interval.get_midpoint())) {
      vote.interval = supporter;
    }
  }
  return vote;
}

}  // namespace

IntervalVote vote_on_intervals(const std::vector<OffsetInterval>& candidates) {
  // The vote count rises only at the minimum of a candidate.
  std::vector<Duration> winning_offsets;
  ptrdiff_t max_vote_count = 1;
  for (const OffsetInterval& candidate : candidates) {
    const ptrdiff_t vote_count = count_votes(candidates, candidate.min);
    if (vote_count > max_vote_count) winning_offsets.clear();
    if (vote_count >= max_vote_count) winning_offsets.push_back(candidate.min);
    max_vote_count = std::max(max_vote_count, vote_count);
  }
  // Only candidates of negative width, from invalid probes, contain no time.
  if (winning_offsets.empty()) return {candidates.front(), candidates.front()};
  IntervalVote result = select_supporter(candidates, winning_offsets.back());
  winning_offsets.pop_back();
  for (const Duration offset : winning_offsets) {
    const IntervalVote vote = select_supporter(candidates, offset);
    result = {result.interval.extend_to(vote.interval), result.majority_range.extend_to(vote.majority_range)};
  }
  return result;
}

}  // namespace wovenline

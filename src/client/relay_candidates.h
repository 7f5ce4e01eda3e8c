#pragma once

#include <algorithm>
#include <vector>

#include "common/units.h"
#include "wire/relay_contact.h"

namespace wovenline {

// The relays that a caller may attach to, in order of preference, and when each is worth another try.
class RelayCandidates {
 public:
  // The first contact, which is the assigned relay's, is never evicted.
  void add_contacts(const std::vector<RelayContact>& contacts) {
    for (const RelayContact& contact : contacts) {
      if (Candidate* known = find_candidate(contact.id)) {
        if (known->contact != contact) *known = {contact};
      } else if (candidates_.size() < kMaxCandidateCount) {
        candidates_.push_back({contact});
      } else if (const auto worst = std::max_element(candidates_.begin() + 1, candidates_.end(), has_fewer_failures);
                 worst->failure_count > 0) {
        *worst = {contact};
      }
    }
  }

  // Each failure doubles the delay before the next try, from a second up to max_delay.
  void record_failure(Instant now, RelayId id, Duration max_delay) {
    if (Candidate* candidate = find_candidate(id)) {
      candidate->failure_time = now;
      candidate->retry_time = now + std::min<Duration>(1s * (1 << candidate->failure_count), max_delay);
      candidate->failure_count = std::min(candidate->failure_count + 1, kMaxFailureCount);
    }
  }

  // Makes the contacts that is_eligible accepts due at most max_delay after their last failure.
  template <typename Predicate>
  void limit_retry_delays(Instant now, Duration max_delay, Predicate is_eligible) {
    for (Candidate& candidate : candidates_) {
      if (is_eligible(candidate.contact))
        candidate.retry_time = std::min(candidate.retry_time, std::max(now, candidate.failure_time + max_delay));
    }
  }

  void record_success(RelayId id) {
    if (Candidate* candidate = find_candidate(id)) candidate->failure_count = 0;
  }

  bool has_contact(RelayId id) { return find_candidate(id) != nullptr; }

  bool has_new_address(const RelayContact& contact) {
    const Candidate* candidate = find_candidate(contact.id);
    return candidate != nullptr && candidate->contact.addresses != contact.addresses;
  }

  bool has_failed(RelayId id) {
    const Candidate* candidate = find_candidate(id);
    return candidate != nullptr && candidate->failure_count > 0;
  }

  // Of the contacts that is_eligible accepts and that are due by `time`, the one whose retry time is earliest.
  template <typename Predicate>
  const RelayContact* choose_contact(Instant time, Predicate is_eligible) const {
    const Candidate* best = nullptr;
    for (const Candidate& candidate : candidates_) {
      if (candidate.retry_time <= time && (best == nullptr || candidate.retry_time < best->retry_time) &&
          is_eligible(candidate.contact)) {
        best = &candidate;
      }
    }
    return best != nullptr ? &best->contact : nullptr;
  }

 private:
  struct Candidate {
    RelayContact contact;
    Instant retry_time = kDistantPast;
    Instant failure_time = kDistantPast;
    int failure_count = 0;
  };

  // A ticket's relays, one relay list and the peer's relays, with room for a change of those.
  static constexpr size_t kMaxCandidateCount = 20;
  static constexpr int kMaxFailureCount = 8;

  static bool has_fewer_failures(const Candidate& first, const Candidate& second) {
    return first.failure_count < second.failure_count;
  }

  Candidate* find_candidate(RelayId id) {
    const auto candidate = std::find_if(candidates_.begin(), candidates_.end(),
                                        [&](const Candidate& entry) { return entry.contact.id == id; });
    return candidate == candidates_.end() ? nullptr : &*candidate;
  }

  std::vector<Candidate> candidates_;
};

}  // namespace wovenline

// Finds and fetches the adverts that the dissemination tree failed to deliver.
#pragma once

#include <map>
#include <set>

#include "common/random.h"
#include "routing/flooding_queue.h"

namespace wovenline {

class GapRepairer {
 public:
  GapRepairer(const LinkStateDatabase& database, FloodingQueue& flooding_queue, Instant now, uint64_t seed);

  // neighbour holds a version that the database may lack. It is requested unless the tree delivers it first.
  void record_notice(Instant now, RelayId neighbour, const VersionNotice& notice);
  // neighbour sent a delta that does not apply.
  void record_gap(Instant now, RelayId neighbour, const VersionNotice& notice, bool needs_full_advert);
  // Compares digests with neighbour next, because it may connect a part of the mesh that was unreachable.
  void prioritize_neighbour(Instant now, RelayId neighbour);
  void answer_digest_request(Instant now, RelayId neighbour, const DigestRequest& request);

  Instant get_next_timeout() const { return std::min(next_digest_time_, next_request_time_); }
  void poll(Instant now);

 private:
  struct Gap {
    Version version = kNoVersion;
    // A neighbour that holds version.
    RelayId holder = kNoRelay;
    Instant request_time = kNever;
    bool needs_full_advert = false;
    int request_count = 0;
  };

  bool is_missing(RelayId origin, Version version) const;
  Gap* open_gap(RelayId neighbour, const VersionNotice& notice, Instant request_time);
  void request_adverts(Instant now);
  void request_digest(Instant now);

  const LinkStateDatabase& database_;
  FloodingQueue& flooding_queue_;
  Random random_;
  std::map<RelayId, Gap> gaps_;
  std::set<RelayId> priority_neighbours_;
  Instant next_request_time_ = kNever;
  Instant next_digest_time_;
  Instant last_digest_time_ = kDistantPast;
  Instant next_answer_time_ = kDistantPast;
};

}  // namespace wovenline

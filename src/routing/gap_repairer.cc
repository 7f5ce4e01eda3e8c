#include "routing/gap_repairer.h"

#include <algorithm>

namespace wovenline {
namespace {

// The intervals are multiples of the batch delay, which grows with the mesh as the cost of a digest does.
// At 320 relays a digest of 2.2 kB is compared every 1.9 s, or every 0.35 s while new trunks wait.
constexpr int kDigestIntervalBatches = 16;
constexpr int kPriorityDigestIntervalBatches = 3;
// An update crosses the tree in about this many batch delays, plus propagation.
constexpr int kTreeDelayBatches = 3;
constexpr Duration kMaxPropagationDelay = 150ms;
// In addition to kTreeDelayBatches; above the longest round trip.
constexpr Duration kRequestTimeout = 400ms;
constexpr int kMaxRequestCount = 3;

uint64_t compute_digest(const std::vector<VersionNotice>& versions) {
  uint64_t digest = 0;
  for (const VersionNotice& notice : versions) digest += mix_bits(uint64_t{notice.origin} << 32 | notice.version);
  return digest;
}

}  // namespace

GapRepairer::GapRepairer(const LinkStateDatabase& database, FloodingQueue& flooding_queue, Instant now, uint64_t seed)
    : database_(database), flooding_queue_(flooding_queue), random_(seed), next_digest_time_(now) {}

bool GapRepairer::is_missing(RelayId origin, Version version) const {
  const Advert* advert = database_.find_advert(origin);
  return is_newer_version(version, advert == nullptr ? kNoVersion : advert->header.version);
}

GapRepairer::Gap* GapRepairer::open_gap(RelayId neighbour, const VersionNotice& notice, Instant request_time) {
  if (notice.origin == kNoRelay || !is_missing(notice.origin, notice.version)) return nullptr;
  if (gaps_.size() >= kMaxNodeCount && !gaps_.contains(notice.origin)) return nullptr;
  Gap& gap = gaps_[notice.origin];
  if (!is_missing(notice.origin, gap.version)) gap = {};
  if (!is_newer_version(gap.version, notice.version)) {
    gap.version = notice.version;
    gap.holder = neighbour;
  }
  if (gap.request_count == 0) gap.request_time = std::min(gap.request_time, request_time);
  next_request_time_ = std::min(next_request_time_, gap.request_time);
  return &gap;
}

void GapRepairer::record_notice(Instant now, RelayId neighbour, const VersionNotice& notice) {
  const bool is_known = database_.find_advert(notice.origin) != nullptr;
  const Duration tree_delay = kTreeDelayBatches * flooding_queue_.get_batch_delay() + kMaxPropagationDelay;
  open_gap(neighbour, notice, is_known ? now + tree_delay : now);
}

void GapRepairer::record_gap(Instant now, RelayId neighbour, const VersionNotice& notice, bool needs_full_advert) {
  if (Gap* gap = open_gap(neighbour, notice, now)) gap->needs_full_advert |= needs_full_advert;
}

void GapRepairer::prioritize_neighbour(Instant now, RelayId neighbour) {
  priority_neighbours_.insert(neighbour);
  const Instant earliest = last_digest_time_ + kPriorityDigestIntervalBatches * flooding_queue_.get_batch_delay();
  next_digest_time_ = std::min(next_digest_time_, std::max(now, earliest));
}

// All neighbours of a restarted relay ask it at once. Those that get no answer ask another neighbour next.
void GapRepairer::answer_digest_request(Instant now, RelayId neighbour, const DigestRequest& request) {
  const Duration interval = kPriorityDigestIntervalBatches * flooding_queue_.get_batch_delay();
  if (now < next_answer_time_ - interval || flooding_queue_.is_backlogged(now)) return;
  const std::vector<VersionNotice> versions = database_.list_versions();
  if (compute_digest(versions) == request.digest) return;
  next_answer_time_ = std::max(next_answer_time_, now) + interval;
  for (const VersionNotice& notice : versions) flooding_queue_.push_notice(now, neighbour, notice.origin);
}

void GapRepairer::request_adverts(Instant now) {
  next_request_time_ = kNever;
  std::erase_if(gaps_, [&](const auto& entry) {
    const Gap& gap = entry.second;
    return !is_missing(entry.first, gap.version) || (gap.request_count >= kMaxRequestCount && now >= gap.request_time);
  });
  for (auto& [origin, gap] : gaps_) {
    if (now >= gap.request_time) {
      const Advert* advert = database_.find_advert(origin);
      const Version base = advert == nullptr || gap.needs_full_advert ? kNoVersion : advert->header.version;
      flooding_queue_.push_request(now, gap.holder, AdvertRequest{origin, base});
      ++gap.request_count;
      gap.request_time = now + kRequestTimeout + kTreeDelayBatches * flooding_queue_.get_batch_delay();
      // What lost one update has probably lost others.
      prioritize_neighbour(now, gap.holder);
    }
    next_request_time_ = std::min(next_request_time_, gap.request_time);
  }
  next_request_time_ = std::max(next_request_time_, now + flooding_queue_.get_batch_delay() / 2);
}

void GapRepairer::request_digest(Instant now) {
  std::erase_if(priority_neighbours_,
                [&](RelayId neighbour) { return !flooding_queue_.is_neighbour_usable(neighbour); });
  const std::vector<RelayId> neighbours = priority_neighbours_.empty()
                                              ? flooding_queue_.list_usable_neighbours()
                                              : std::vector(priority_neighbours_.begin(), priority_neighbours_.end());
  if (!neighbours.empty()) {
    const RelayId neighbour = neighbours[random_.draw_below(neighbours.size())];
    flooding_queue_.push_request(now, neighbour, DigestRequest{compute_digest(database_.list_versions())});
    priority_neighbours_.erase(neighbour);
    // A few neighbours are enough to learn a whole component; the periodic comparison reaches the others.
    while (priority_neighbours_.size() > kMaxRequestCount) {
      priority_neighbours_.erase(neighbours[random_.draw_below(neighbours.size())]);
    }
    last_digest_time_ = now;
  }
  const Duration interval = flooding_queue_.get_batch_delay() *
                            (priority_neighbours_.empty() ? kDigestIntervalBatches : kPriorityDigestIntervalBatches);
  next_digest_time_ = now + random_.draw_duration(interval * 3 / 4, interval * 5 / 4);
}

void GapRepairer::poll(Instant now) {
  if (now >= next_request_time_) request_adverts(now);
  if (now >= next_digest_time_) request_digest(now);
}

}  // namespace wovenline

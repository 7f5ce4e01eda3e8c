#include "control/report_router.h"

#include <algorithm>

namespace wovenline {
namespace {

// Covers one missed exchange between distant regions, and lets another peer take over before a relay counts as silent.
constexpr Duration kListLifetime = 4 * kPeerExchangeInterval;

}  // namespace

std::vector<std::string> ReportRouter::record_direct_report(Instant now, RelayId relay) {
  histories_[relay].direct_time = now;
  return find_listing_peers(now, subscriptions_, relay);
}

bool ReportRouter::record_digest(Instant now, RelayId relay, uint64_t digest) {
  // Relays are replaced all the time, so each new one removes the silent ones.
  if (!histories_.contains(relay))
    std::erase_if(histories_, [&](const auto& entry) {
      return now - std::max(entry.second.digests.front().first, entry.second.direct_time) > kSilenceTimeout;
    });
  auto& digests = histories_[relay].digests;
  for (const auto& [time, earlier_digest] : digests) {
    if (earlier_digest == digest && now - time <= kSilenceTimeout) return false;
  }
  std::shift_right(digests.begin(), digests.end(), 1);
  digests.front() = {now, digest};
  return true;
}

size_t ReportRouter::count_indirect_relays(Instant now) const {
  return std::ranges::count_if(histories_, [&](const auto& entry) {
    const ReportHistory& history = entry.second;
    const Instant report_time = history.digests.front().first;
    return now - report_time <= kSilenceTimeout && report_time - history.direct_time > kSilenceTimeout;
  });
}

std::set<RelayId> ReportRouter::list_direct_relays(Instant now) const {
  std::set<RelayId> relays;
  for (const auto& [relay, history] : histories_) {
    if (now - history.direct_time <= kOverdueTimeout) relays.insert(relay);
  }
  return relays;
}

void ReportRouter::record_direct_relays(Instant now, const std::string& peer_name, std::set<RelayId> relays) {
  direct_relays_[peer_name] = {now, std::move(relays)};
}

std::set<RelayId> ReportRouter::select_subscription(Instant now, const std::string& peer_name) const {
  const auto peer = direct_relays_.find(peer_name);
  if (peer == direct_relays_.end()) return {};
  const std::set<RelayId> own_relays = list_direct_relays(now);
  std::set<RelayId> subscription;
  for (const RelayId relay : peer->second.relays) {
    if (own_relays.contains(relay)) continue;
    const std::vector<std::string> sources = find_listing_peers(now, direct_relays_, relay);
    if (!sources.empty() && sources[relay % sources.size()] == peer_name) subscription.insert(relay);
  }
  return subscription;
}

void ReportRouter::record_subscription(Instant now, const std::string& peer_name, std::set<RelayId> relays) {
  subscriptions_[peer_name] = {now, std::move(relays)};
}

std::vector<std::string> ReportRouter::find_listing_peers(Instant now, const PeerLists& lists, RelayId relay) {
  std::vector<std::string> names;
  for (const auto& [name, list] : lists) {
    if (now - list.time <= kListLifetime && list.relays.contains(relay)) names.push_back(name);
  }
  return names;
}

}  // namespace wovenline

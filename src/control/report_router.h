// Decides which load reports travel between control nodes. A node that does not hear a relay subscribes to its reports
// at one peer that does, so a relay needs to reach only one node that reaches the leader.
#pragma once

#include <map>
#include <set>

#include "control/relay_registry.h"

namespace wovenline {

// Peers repeat their lists of relays this often, and a list that is not repeated expires.
inline constexpr Duration kPeerExchangeInterval = kLoadReportInterval / 2;

class ReportRouter {
 public:
  // For a report that came from the relay itself. Returns the peers to send it to.
  std::vector<std::string> record_direct_report(Instant now, RelayId relay);
  // Returns false if a report with this digest has just arrived on another path.
  bool record_digest(Instant now, RelayId relay, uint64_t digest);

  // Those whose recent reports have all come through a peer.
  size_t count_indirect_relays(Instant now) const;
  std::set<RelayId> list_direct_relays(Instant now) const;
  void record_direct_relays(Instant now, const std::string& peer_name, std::set<RelayId> relays);

  // The relays whose reports this node needs from that peer. They are spread evenly over the peers that hear them.
  std::set<RelayId> select_subscription(Instant now, const std::string& peer_name) const;
  void record_subscription(Instant now, const std::string& peer_name, std::set<RelayId> relays);

 private:
  struct ReportHistory {
    Instant direct_time = kDistantPast;
    // Arrival times and digests, the newest first.
    std::array<std::pair<Instant, uint64_t>, kSilenceTimeout / kLoadReportInterval> digests{};
  };
  struct PeerList {
    Instant time;
    std::set<RelayId> relays;
  };
  using PeerLists = std::map<std::string, PeerList>;

  static std::vector<std::string> find_listing_peers(Instant now, const PeerLists& lists, RelayId relay);

  std::map<RelayId, ReportHistory> histories_;
  PeerLists direct_relays_;
  PeerLists subscriptions_;
};

}  // namespace wovenline

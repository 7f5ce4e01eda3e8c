#pragma once

#include <boost/dynamic_bitset.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "routing/advert.h"
#include "routing/directory.h"
#include "routing/policy_costs.h"
#include "routing/region_graph.h"
#include "wire/relay_contact.h"
#include "wire/route.h"

namespace wovenline {

// Indexed by NodeIndex.
using NodeSet = boost::dynamic_bitset<uint64_t>;
using AdvertTable = std::vector<std::shared_ptr<const Advert>>;

// An immutable view of the link-state database. Workers share it between threads.
class Topology {
 public:
  // The owner of the view has index 0. Successive views share their unchanged adverts.
  Topology(std::shared_ptr<const Directory> directory, AdvertTable adverts, NodeSet reachable,
           std::shared_ptr<const TrafficPolicy> policy = nullptr);

  const RelayContact* find_contact(RelayId relay) const;

  // Up to count live relays that are not draining, for a caller in region to attach to: some of that region, then some
  // of the nearest other regions. hash spreads callers evenly over the choices. Those that the policy drains come last.
  // Enough for a primary and its standbys have the caller's IP family, if that many exist.
  std::vector<RelayContact> list_attachment_candidates(const std::string& region, uint64_t hash, size_t count,
                                                       bool uses_ipv4 = true) const;

  // The count live relays with the highest rendezvous hash for key.
  std::vector<RelayId> list_rendezvous_relays(uint64_t key, size_t count) const;

  // The least delay from the region of one relay to that of another; zero if they are equal or have no link.
  Duration get_region_delay(RelayId from, RelayId to) const;
  // The mean loss of the links from the region of one relay to that of another; zero if they are equal or have no link.
  float get_region_loss_percent(RelayId from, RelayId to) const;
  // True if a hop of route joins two regions whose links are full, so that any further packet displaces another.
  bool crosses_full_region_pair(const Route& route) const;
  // True if usable links, any number of them, lead from the owner to relay.
  bool is_live(RelayId relay) const;
  // True if most members are not live.
  bool is_in_minority() const { return 2 * reachable_.count() < adverts_.size(); }
  const LinkAdvert* find_link(RelayId origin, RelayId neighbour) const;

  const Directory& get_directory() const { return *directory_; }
  const Advert& get_advert(NodeIndex node) const { return *adverts_[node]; }
  // Built on first use, so a relay without calls never pays for it.
  const RegionGraph& get_region_graph() const;
  const PolicyCosts& get_policy_costs() const { return policy_costs_; }
  // Such a relay keeps running, unlike one that drains before its exit.
  bool is_drained_by_policy(const Advert& advert) const {
    return advert.header.draining && !advert.header.is_stopping && advert.contact && policy_ &&
           policy_->drains_relay(*advert.contact);
  }
  bool has_policy_rules() const { return policy_ && !policy_->rules.empty(); }
  // The same mesh without the policy's costs, and without the drains that only the policy causes.
  std::shared_ptr<const Topology> copy_without_policy() const;

 private:
  std::vector<float> measure_region_delays(const std::string& region) const;

  std::shared_ptr<const Directory> directory_;
  AdvertTable adverts_;
  NodeSet reachable_;
  // Null without a policy.
  std::shared_ptr<const TrafficPolicy> policy_;
  PolicyCosts policy_costs_;
  mutable std::once_flag region_graph_flag_;
  mutable std::unique_ptr<const RegionGraph> region_graph_;
};

}  // namespace wovenline

#include "routing/link_state_database.h"

#include <algorithm>
#include <map>

#include "common/limit_counter.h"
#include "common/random.h"

namespace wovenline {
namespace {

constexpr NodeIndex kSelf = 0;
// A dead relay keeps its plane and is dialled for this long, which covers a reboot or a partition.
constexpr Duration kMemberExpiry = 1h;
// For a relay that the control nodes have removed, so that replaced relays do not fill the database.
constexpr Duration kRemovedMemberExpiry = 1min;

template <typename Visitor>
void visit_nodes(const NodeSet& nodes, Visitor visitor) {
  for (size_t node = nodes.find_first(); node != NodeSet::npos; node = nodes.find_next(node)) visitor(node);
}

const LimitCounter kNodeLimit("routed_relays", "further relays are on no route");

}  // namespace

LinkStateDatabase::LinkStateDatabase(const RelayContact& self) { add_member(kDistantPast, self, true); }

NodeIndex LinkStateDatabase::intern_relay(Instant now, RelayId relay) {
  if (const NodeIndex node = directory_.find_node(relay); node != kNoNode) return node;
  if (!kNodeLimit.check_capacity(adverts_.size(), kMaxNodeCount)) return kNoNode;
  if (adverts_.size() >= node_capacity_) {
    node_capacity_ += NodeSet::bits_per_block;
    for (Member& member : members_) {
      member.successors.resize(node_capacity_);
      member.predecessors.resize(node_capacity_);
    }
    for (NodeSet* nodes : {&reachable_, &level_, &visited_, &scratch_}) nodes->resize(node_capacity_);
  }
  if (relay >= directory_.index_by_id.size()) directory_.index_by_id.resize(relay + 1, kNoNode);
  directory_.nodes.push_back({relay});
  shared_directory_.reset();
  members_.push_back({now, false, NodeSet(node_capacity_), NodeSet(node_capacity_)});
  adverts_.push_back(std::make_shared<const Advert>(Advert{.header = {relay}}));
  return directory_.index_by_id[relay] = adverts_.size() - 1;
}

void LinkStateDatabase::add_member(Instant now, const RelayContact& contact, bool is_seed) {
  const NodeIndex node = contact.id == kNoRelay ? kNoNode : intern_relay(now, contact.id);
  if (node == kNoNode) return;
  members_[node].is_seed |= is_seed;
  members_[node].last_live_time = now;
  const Advert& stored = *adverts_[node];
  // A dead relay may have returned at a new address that only the control nodes know.
  if (stored.contact && (node == kSelf || reachable_[node] || *stored.contact == contact)) return;
  auto advert = std::make_shared<Advert>(stored);
  advert->contact = std::make_shared<const RelayContact>(contact);
  replace_advert(node, std::move(advert));
}

void LinkStateDatabase::set_listed_members(Instant now, std::span<const RelayContact> contacts) {
  for (Member& member : members_) {
    if (std::exchange(member.is_listed, false)) member.last_live_time = now - kMemberExpiry + kRemovedMemberExpiry;
  }
  for (const RelayContact& contact : contacts) {
    add_member(now, contact, false);
    if (const NodeIndex node = directory_.find_node(contact.id); node != kNoNode) members_[node].is_listed = true;
  }
}

void LinkStateDatabase::index_link(Instant now, NodeIndex node, const LinkAdvert& link) {
  // A failed link does not keep an expired member in the table.
  const NodeIndex neighbour = link.usable ? intern_relay(now, link.neighbour) : directory_.find_node(link.neighbour);
  if (neighbour == kNoNode) return;
  members_[node].successors[neighbour] = link.usable;
  members_[neighbour].predecessors[node] = link.usable;
}

void LinkStateDatabase::replace_advert(NodeIndex node, std::shared_ptr<const Advert> advert) {
  const Advert& stored = *adverts_[node];
  const std::optional<Plane> claim = advert->header.claimed_plane;
  const bool is_region_new =
      stored.contact != advert->contact && (!stored.contact || stored.contact->region != advert->contact->region);
  const bool is_plane_new = claim != stored.header.claimed_plane && claim != directory_.nodes[node].plane;
  if (is_region_new || is_plane_new) shared_directory_.reset();
  adverts_[node] = std::move(advert);
}

void LinkStateDatabase::store_advert(Instant now, std::shared_ptr<const Advert> advert) {
  const NodeIndex node = intern_relay(now, advert->header.origin);
  if (node == kNoNode) return;
  visit_nodes(members_[node].successors, [&](size_t neighbour) { members_[neighbour].predecessors.reset(node); });
  members_[node].successors.reset();
  for (const VersionedLink& link : advert->links) index_link(now, node, link.state);
  replace_advert(node, std::move(advert));
}

UpdateResult LinkStateDatabase::apply_update(Instant now, const AdvertUpdate& update) {
  const AdvertHeader& header = update.header;
  const NodeIndex node = intern_relay(now, header.origin);
  if (node == kNoNode) return UpdateResult::kObsolete;
  const Advert& stored = *adverts_[node];
  if (!is_newer_version(header.version, stored.header.version)) return UpdateResult::kObsolete;

  const bool is_delta = update.base != kNoVersion;
  if (is_delta && (stored.header.version == kNoVersion || stored.header.incarnation != header.incarnation)) {
    return UpdateResult::kMissingFullAdvert;
  }
  if (is_newer_version(update.base, stored.header.version)) return UpdateResult::kMissingBase;

  auto advert = std::make_shared<Advert>(is_delta ? stored : Advert{{}, update.contact, header.version});
  advert->header = header;
  advert->links.reserve(update.links.size());
  for (const LinkAdvert& link : update.links) advert->set_link(link, header.version);
  if (is_delta) {
    for (const LinkAdvert& link : update.links) index_link(now, node, link);
    replace_advert(node, std::move(advert));
  } else {
    store_advert(now, std::move(advert));
  }
  return UpdateResult::kApplied;
}

void LinkStateDatabase::advance_level(NodeSet& level, NodeSet& visited, NodeSet& scratch) const {
  scratch.reset();
  visit_nodes(level, [&](size_t node) { scratch |= members_[node].successors; });
  scratch -= visited;
  visited |= scratch;
  level.swap(scratch);
}

NodeSet LinkStateDatabase::find_reachable(NodeSet first_hops) const {
  NodeSet visited = first_hops;
  NodeSet scratch(node_capacity_);
  visited.set(kSelf);
  while (first_hops.any() && visited.count() < adverts_.size()) advance_level(first_hops, visited, scratch);
  return visited;
}

bool LinkStateDatabase::is_bridge(RelayId neighbour) const {
  const NodeIndex node = directory_.find_node(neighbour);
  return node != kNoNode && !find_reachable(NodeSet(members_[kSelf].successors).reset(node))[node];
}

// An origin with several trunks to another region uses one of them, and its far end passes the update on. The trunks of
// a region pair share a link, which would otherwise carry each update once per trunk.
void LinkStateDatabase::select_first_hops(NodeIndex root, NodeSet& hops) const {
  hops = members_[root].successors;
  const DirectoryEntry& origin = directory_.nodes[root];
  const auto get_score = [&](size_t node) { return combine_hashes(origin.id, directory_.nodes[node].id); };
  // The relay with the highest score in each region.
  gateways_.assign(directory_.region_names.size(), kNoNode);
  visit_nodes(hops, [&](size_t node) {
    NodeIndex& gateway = gateways_[directory_.nodes[node].region];
    if (gateway == kNoNode || get_score(node) > get_score(gateway)) gateway = node;
  });
  visit_nodes(members_[root].successors, [&](size_t node) {
    const RegionSlot region = directory_.nodes[node].region;
    if (region != origin.region && region != 0 && members_[gateways_[region]].successors[node]) hops.reset(node);
  });
}

bool LinkStateDatabase::list_children(RelayId origin, std::vector<RelayId>& children) const {
  children.clear();
  const NodeIndex root = directory_.find_node(origin);
  if (root == kNoNode) return false;
  select_first_hops(root, level_);
  if (root == kSelf) {
    visit_nodes(level_, [&](size_t child) { children.push_back(directory_.nodes[child].id); });
    return true;
  }
  (visited_ = level_).set(root);
  while (!level_[kSelf]) {
    advance_level(level_, visited_, scratch_);
    if (level_.none()) return false;
  }
  // While a mesh starts, a relay whose advert is still on its way is taken to reach its own region.
  RegionSet covered_regions;
  visit_nodes(visited_, [&](size_t node) {
    if (adverts_[node]->header.version == kNoVersion) covered_regions.set(directory_.nodes[node].region);
  });
  covered_regions.reset(directory_.nodes[kSelf].region).reset(0);
  visit_nodes(members_[kSelf].successors, [&](size_t child) {
    if (visited_[child] || covered_regions[directory_.nodes[child].region]) return;
    // A parent in the child's region batches the updates of a whole plane into a few datagrams, and its link to the
    // child is the least likely to fail.
    const auto get_score = [&](size_t parent) {
      const DirectoryEntry& entry = directory_.nodes[parent];
      return std::pair(entry.region == directory_.nodes[child].region, combine_hashes(origin, entry.id));
    };
    const auto own_score = get_score(kSelf);
    size_t better_count = 0;
    scratch_ = members_[child].predecessors;
    scratch_ &= level_;
    visit_nodes(scratch_, [&](size_t parent) { better_count += get_score(parent) > own_score; });
    if (better_count == 0) children.push_back(directory_.nodes[child].id);
  });
  return true;
}

const Advert* LinkStateDatabase::find_advert(RelayId origin) const {
  const NodeIndex node = directory_.find_node(origin);
  return node == kNoNode || adverts_[node]->header.version == kNoVersion ? nullptr : adverts_[node].get();
}

std::vector<VersionNotice> LinkStateDatabase::list_versions() const {
  std::vector<VersionNotice> versions;
  versions.reserve(adverts_.size());
  visit_nodes(reachable_, [&](size_t node) {
    const AdvertHeader& header = adverts_[node]->header;
    if (header.version != kNoVersion) versions.push_back({header.origin, header.version});
  });
  return versions;
}

// Indices change, so the whole database is inserted again. That is rare.
void LinkStateDatabase::remove_expired_members(Instant now) {
  const auto is_expired = [&](const Member& member) { return now - member.last_live_time > kMemberExpiry; };
  if (std::none_of(members_.begin(), members_.end(), is_expired)) return;
  LinkStateDatabase remaining(*adverts_[kSelf]->contact);
  for (size_t node = 0; node < adverts_.size(); ++node) {
    const Member& member = members_[node];
    if (!is_expired(member)) {
      remaining.store_advert(now, adverts_[node]);
    } else if (member.is_seed || member.is_listed) {
      remaining.add_member(now, *adverts_[node]->contact, member.is_seed);
    } else {
      continue;
    }
    Member& copy = remaining.members_[remaining.directory_.find_node(directory_.nodes[node].id)];
    copy.last_live_time = is_expired(member) ? now : member.last_live_time;
    copy.is_seed = member.is_seed;
    copy.is_listed = member.is_listed;
  }
  *this = std::move(remaining);
}

void LinkStateDatabase::rebuild_directory() {
  std::vector<PlanMember> plan_members;
  for (const auto& advert : adverts_) {
    if (advert->contact) {
      plan_members.push_back({advert->header.origin, advert->contact->region, advert->header.claimed_plane});
    }
  }
  assign_planes(plan_members);
  std::vector<std::string>& names = directory_.region_names;
  names.resize(1);
  std::map<std::string_view, RegionSlot> region_indices;
  for (const PlanMember& member : plan_members) {
    const auto [region, is_new] = region_indices.emplace(member.region, std::min(names.size(), kRegionIndexCount - 1));
    if (is_new && names.size() < kRegionIndexCount) names.emplace_back(member.region);
    directory_.nodes[directory_.find_node(member.id)] = {member.id, region->second, *member.plane};
  }
  shared_directory_ = std::make_shared<const Directory>(directory_);
}

std::shared_ptr<const Topology> LinkStateDatabase::build_topology(Instant now,
                                                                  std::shared_ptr<const Advert> local_advert,
                                                                  std::shared_ptr<const TrafficPolicy> policy) {
  visit_nodes(reachable_, [&](size_t node) { members_[node].last_live_time = now; });
  members_[kSelf].last_live_time = now;
  remove_expired_members(now);
  std::vector<NodeIndex> neighbours;
  for (const VersionedLink& link : local_advert->links) {
    if (link.state.usable) neighbours.push_back(intern_relay(now, link.state.neighbour));
  }
  NodeSet first_hops(node_capacity_);
  for (NodeIndex neighbour : neighbours) {
    if (neighbour != kNoNode) first_hops.set(neighbour);
  }
  reachable_ = find_reachable(std::move(first_hops));
  if (!shared_directory_) rebuild_directory();
  AdvertTable adverts = adverts_;
  adverts[kSelf] = std::move(local_advert);
  return std::make_shared<const Topology>(shared_directory_, std::move(adverts), reachable_, std::move(policy));
}

}  // namespace wovenline

#include "routing/router_mesh.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr size_t kDatagramOverhead = 60;
constexpr Duration kSuspicionDelay = 80ms;

}  // namespace

std::vector<RelayContact> make_contacts(const std::vector<size_t>& region_sizes) {
  std::vector<RelayContact> contacts;
  for (size_t region = 0; region < region_sizes.size(); ++region) {
    const std::string name = "r" + std::to_string(region);
    for (size_t index = 0; index < region_sizes[region]; ++index) {
      const auto id = static_cast<RelayId>(contacts.size() + 1);
      contacts.push_back(
          {id, name + "-" + std::to_string(index), name, {{IpAddress::from_ipv4(0x7f000000 + id), 7000}}});
    }
  }
  return contacts;
}

RouterMesh::RouterMesh(std::vector<RelayContact> contacts, Network network, uint64_t seed)
    : contacts_(std::move(contacts)), network_(std::move(network)), random_(seed), nodes_(contacts_.size() + 1) {}

RouterMesh::Conditions RouterMesh::get_conditions(RelayId first, RelayId second) const {
  const RelayContact& lower = contacts_[std::min(first, second) - 1];
  const RelayContact& higher = contacts_[std::max(first, second) - 1];
  Conditions conditions = network_(lower, higher);
  if (lower.region == higher.region) conditions.delay = 250us;
  return conditions;
}

bool RouterMesh::can_exchange(RelayId first, RelayId second) const {
  return nodes_[first].router && nodes_[second].router && get_conditions(first, second).open;
}

void RouterMesh::start_relay(RelayId relay, std::vector<RelayContact> seeds) {
  kill_relay(relay);
  Node& node = nodes_[relay];
  node.mesh = this;
  node.id = relay;
  node.process = next_order_++;
  node.router = std::make_unique<Router>(RouterConfig{contacts_[relay - 1], std::move(seeds)}, now_, random_());
  poll_router(node);
}

void RouterMesh::start_all_relays() {
  for (const RelayContact& contact : contacts_) start_relay(contact.id);
}

void RouterMesh::kill_relay(RelayId relay) { nodes_[relay] = {}; }

void RouterMesh::request_path(RelayId relay, RelayId destination) {
  nodes_[relay].router->request_path(now_, destination);
  poll_router(nodes_[relay]);
}

void RouterMesh::add_members(RelayId relay, std::span<const RelayContact> members) {
  nodes_[relay].router->add_members(now_, members);
  poll_router(nodes_[relay]);
}

void RouterMesh::schedule_action(Node& node, Duration delay, std::function<void()> action) {
  events_.push({now_ + delay, next_order_++, [this, &node, process = node.process, action = std::move(action)] {
                  if (!node.router || node.process != process) return;
                  action();
                  poll_router(node);
                }});
}

void RouterMesh::poll_router(Node& node) {
  const Instant timeout = node.router->poll(now_, node);
  ASSERT_GT(timeout, now_) << "relay " << node.id << " would spin";
  if (timeout >= node.poll_time && node.poll_time > now_) return;
  node.poll_time = timeout;
  schedule_action(node, timeout - now_, [] {});
}

void RouterMesh::run_for(Duration duration) {
  const Instant end = now_ + duration;
  while (!events_.empty() && events_.top().time <= end) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    event.action();
  }
  now_ = end;
}

Duration RouterMesh::run_until(const std::function<bool()>& condition, Duration limit) {
  const Instant start = now_;
  while (now_ - start < limit && !condition()) run_for(50ms);
  return now_ - start;
}

void RouterMesh::count_bytes(Node& node, size_t size) {
  const int64_t second = now_.time_since_epoch() / 1s;
  if (std::exchange(node.second, second) != second) node.second_bytes = 0;
  node.second_bytes += size + kDatagramOverhead;
  max_second_bytes_ = std::max(max_second_bytes_, node.second_bytes);
}

void RouterMesh::reset_statistics() {
  max_second_bytes_ = message_count_ = 0;
  dialled_pairs_.clear();
  for (Node& node : nodes_) node.second_bytes = 0;
}

void RouterMesh::Node::send_routing_message(RelayId neighbour, Bytes message) {
  mesh->count_bytes(*this, message.size());
  ++mesh->message_count_;
  Node& peer = mesh->nodes_[neighbour];
  if (!mesh->can_exchange(id, neighbour) || trunks[neighbour].peer_process != peer.process) {
    return mesh->probe_trunk(*this, neighbour);
  }
  if (mesh->random_.draw_chance(mesh->message_loss_)) return;
  const Duration delay = mesh->get_conditions(id, neighbour).delay + mesh->random_.draw_duration(0ms, 2ms);
  mesh->schedule_action(peer, delay, [&peer, sender = id, copy = ByteVector(message.begin(), message.end())] {
    peer.mesh->count_bytes(peer, 0);
    EXPECT_TRUE(peer.router->receive_message(peer.mesh->now_, sender, copy));
  });
}

void RouterMesh::Node::request_neighbour(const RelayContact& contact) {
  requested.insert(contact.id);
  mesh->start_maintenance(*this, contact.id);
}

void RouterMesh::start_maintenance(Node& node, RelayId neighbour) {
  if (!node.maintained.insert(neighbour).second) return;
  schedule_action(node, 1ms, [this, &node, neighbour] { maintain_trunk(node, neighbour); });
}

void RouterMesh::maintain_trunk(Node& node, RelayId neighbour) {
  Node& peer = nodes_[neighbour];
  if (!node.requested.contains(neighbour) && !peer.requested.contains(node.id)) {
    report_link(node, neighbour, false);
    node.trunks.erase(neighbour);
    node.maintained.erase(neighbour);
    return;
  }
  count_bytes(node, 0);
  dialled_pairs_.emplace(std::min(node.id, neighbour), std::max(node.id, neighbour));
  const Conditions conditions = get_conditions(node.id, neighbour);
  if (can_exchange(node.id, neighbour) && node.trunks[neighbour].peer_process != peer.process) {
    schedule_action(node, 2 * conditions.delay, [this, &node, neighbour] { establish_trunk(node, neighbour); });
    schedule_action(peer, 3 * conditions.delay, [this, &peer, id = node.id] { establish_trunk(peer, id); });
  } else {
    probe_trunk(node, neighbour);
  }
  const Duration interval = conditions.carries_media ? 100ms : node.trunks[neighbour].usable ? 1s : 300ms;
  schedule_action(node, random_.draw_duration(interval * 9 / 10, interval * 11 / 10),
                  [this, &node, neighbour] { maintain_trunk(node, neighbour); });
}

void RouterMesh::establish_trunk(Node& node, RelayId neighbour) {
  const uint64_t process = nodes_[neighbour].process;
  if (!can_exchange(node.id, neighbour) || std::exchange(node.trunks[neighbour].peer_process, process) == process)
    return;
  node.router->notify_trunk_established(now_, neighbour);
  report_link(node, neighbour, true);
  start_maintenance(node, neighbour);
}

void RouterMesh::probe_trunk(Node& node, RelayId neighbour) {
  const auto is_answered = [this, &node, neighbour] {
    return can_exchange(node.id, neighbour) && node.trunks[neighbour].peer_process == nodes_[neighbour].process;
  };
  const bool was_answered = is_answered();
  if (was_answered) count_bytes(nodes_[neighbour], 0);
  const Duration delay = 2 * get_conditions(node.id, neighbour).delay + (was_answered ? 0ms : kSuspicionDelay);
  schedule_action(node, delay, [=, this, &node] {
    if (node.maintained.contains(neighbour) && was_answered == is_answered())
      report_link(node, neighbour, was_answered);
  });
}

void RouterMesh::report_link(Node& node, RelayId neighbour, bool usable) {
  const Conditions conditions = get_conditions(node.id, neighbour);
  node.trunks[neighbour].usable = usable;
  node.router->update_link(now_, {.neighbour = neighbour,
                                  .usable = usable,
                                  .delay = conditions.delay + random_.draw_duration(0ms, 1ms),
                                  .loss_fraction = conditions.loss_fraction * 2 * random_.draw_fraction(),
                                  .audio_rate = DataRate::from_kbit_s(conditions.carries_media ? 64 : 0)});
}

std::shared_ptr<const Topology> RouterMesh::get_topology(RelayId relay) const {
  return nodes_[relay].router->get_topology();
}

bool RouterMesh::is_converged() const {
  for (const Node& observer : nodes_) {
    if (!observer.router) continue;
    const auto topology = observer.router->get_topology();
    for (const RelayContact& contact : contacts_) {
      const Node& origin = nodes_[contact.id];
      if (topology->is_live(contact.id) != (origin.router != nullptr)) return false;
      for (const auto& [neighbour, trunk] : origin.trunks) {
        const LinkAdvert* link = topology->find_link(contact.id, neighbour);
        if ((link != nullptr && link->usable) != trunk.usable) return false;
      }
    }
  }
  return true;
}

std::set<std::pair<RelayId, RelayId>> RouterMesh::list_trunks() const {
  std::set<std::pair<RelayId, RelayId>> trunks;
  for (const Node& node : nodes_) {
    for (const auto& [neighbour, trunk] : node.trunks) {
      if (trunk.usable) trunks.emplace(std::min(node.id, neighbour), std::max(node.id, neighbour));
    }
  }
  return trunks;
}

}  // namespace wovenline

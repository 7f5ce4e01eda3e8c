// A relay's routing control plane: neighbour choice, the link-state database and its dissemination.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "routing/topology.h"
#include "wire/load_report.h"

namespace wovenline {

struct RouterConfig {
  RelayContact self;
  // Any subset of the mesh. Other members are learned from link state and from the control nodes.
  std::vector<RelayContact> seeds;
};

class RouterOutput {
 public:
  virtual ~RouterOutput() = default;
  // Sent as a control message of at most 4,000 bytes: repaired for a second, delivered at most once, in any order.
  virtual void send_routing_message(RelayId neighbour, Bytes message) = 0;
  // The relay keeps a trunk to contact, dialling again whenever it fails, until release_neighbour. It also accepts the
  // trunks that others dial, and closes a trunk once neither end has requested it.
  virtual void request_neighbour(const RelayContact& contact) = 0;
  virtual void release_neighbour(RelayId neighbour) = 0;
};

class Router {
 public:
  Router(const RouterConfig& config, Instant now, uint64_t seed);
  ~Router();

  void add_members(Instant now, std::span<const RelayContact> members);
  // Called at once when `usable` changes, every 100 ms for a trunk that carries media, and every second otherwise.
  void update_link(Instant now, const LinkMeasurement& measurement);
  // Called for each new trunk session, before update_link. The neighbour may have restarted and lost its database.
  void notify_trunk_established(Instant now, RelayId neighbour);
  // Returns false if message is malformed.
  bool receive_message(Instant now, RelayId neighbour, Bytes message);
  // Media for destination has no working path, so other relay pairs are worth probing.
  void request_path(Instant now, RelayId destination);
  // Tells the mesh to move transit traffic and callers away from this relay.
  void begin_drain(Instant now);
  // Called on a change. Other relays prefer routes that do not transit a saturated one.
  void set_cpu_load(Instant now, double load, bool is_saturated);

  // Returns the next timeout. Any other call can bring it forward, so poll follows each batch of calls.
  Instant poll(Instant now, RouterOutput& output);
  // Never null. The pointer changes only in poll.
  std::shared_ptr<const Topology> get_topology() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline

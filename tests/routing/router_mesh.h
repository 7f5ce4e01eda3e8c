// Routers on virtual time, joined by a model of trunks: handshakes, delay, measurement and failure detection.
#pragma once

#include <functional>
#include <map>
#include <queue>
#include <set>

#include "common/random.h"
#include "routing/router.h"

namespace wovenline {

// Relays with consecutive IDs from 1, in regions named r0, r1 and so on.
std::vector<RelayContact> make_contacts(const std::vector<size_t>& region_sizes);

class RouterMesh {
 public:
  struct Conditions {
    bool open = true;
    Duration delay = 30ms;
    double loss_fraction = 0;
    bool carries_media = false;
  };
  // The first ID is the lower one.
  using Network = std::function<Conditions(const RelayContact&, const RelayContact&)>;

  RouterMesh(std::vector<RelayContact> contacts, Network network, uint64_t seed = 1);

  void start_relay(RelayId relay, std::vector<RelayContact> seeds);
  void start_relay(RelayId relay) { start_relay(relay, contacts_); }
  void start_all_relays();
  void kill_relay(RelayId relay);
  void request_path(RelayId relay, RelayId destination);
  void add_members(RelayId relay, std::span<const RelayContact> members);
  // Applies to routing messages, after repair.
  void set_message_loss(double fraction) { message_loss_ = fraction; }
  void run_for(Duration duration);
  // Returns the time taken, or limit.
  Duration run_until(const std::function<bool()>& condition, Duration limit);

  std::shared_ptr<const Topology> get_topology(RelayId relay) const;
  // True if every running relay sees exactly the running relays as live, and each one's links as that relay does.
  bool is_converged() const;
  std::set<std::pair<RelayId, RelayId>> list_trunks() const;

  void reset_statistics();
  // With 60 bytes for each datagram's headers and each acknowledgement.
  double get_max_kbit_s() const { return static_cast<double>(max_second_bytes_) / 125; }
  size_t get_message_count() const { return message_count_; }
  size_t get_dialled_pair_count() const { return dialled_pairs_.size(); }

 private:
  struct Trunk {
    bool usable = false;
    // The peer's process at the handshake.
    uint64_t peer_process = 0;
  };

  struct Node : RouterOutput {
    void send_routing_message(RelayId neighbour, Bytes message) override;
    void request_neighbour(const RelayContact& contact) override;
    void release_neighbour(RelayId neighbour) override { requested.erase(neighbour); }

    RouterMesh* mesh = nullptr;
    RelayId id = kNoRelay;
    uint64_t process = 0;
    std::unique_ptr<Router> router;
    std::set<RelayId> requested;
    std::set<RelayId> maintained;
    std::map<RelayId, Trunk> trunks;
    Instant poll_time = kNever;
    int64_t second = 0;
    size_t second_bytes = 0;
  };

  struct Event {
    Instant time;
    uint64_t order = 0;
    std::function<void()> action;
    bool operator<(const Event& other) const { return std::pair(time, order) > std::pair(other.time, other.order); }
  };

  Conditions get_conditions(RelayId first, RelayId second) const;
  bool can_exchange(RelayId first, RelayId second) const;
  // action is skipped if node's process has ended by then, and followed by a poll otherwise.
  void schedule_action(Node& node, Duration delay, std::function<void()> action);
  void poll_router(Node& node);
  void count_bytes(Node& node, size_t size);
  void start_maintenance(Node& node, RelayId neighbour);
  void maintain_trunk(Node& node, RelayId neighbour);
  void establish_trunk(Node& node, RelayId neighbour);
  void probe_trunk(Node& node, RelayId neighbour);
  void report_link(Node& node, RelayId neighbour, bool usable);

  std::vector<RelayContact> contacts_;
  Network network_;
  Random random_;
  std::vector<Node> nodes_;
  std::priority_queue<Event> events_;
  Instant now_;
  uint64_t next_order_ = 1;
  double message_loss_ = 0;
  size_t max_second_bytes_ = 0;
  size_t message_count_ = 0;
  std::set<std::pair<RelayId, RelayId>> dialled_pairs_;
};

}  // namespace wovenline

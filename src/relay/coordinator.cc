#include "relay/coordinator.h"

#include "relay/worker.h"

namespace wovenline {
namespace {

constexpr Duration kHeartbeatInterval = 1s;
// Transit traffic that has left a saturated relay stays away this long, so that it does not flap.
constexpr Duration kSaturationHoldTime = 30s;
// A trunk that neither end needs for this long is closed; that allows for a few lost heartbeats.
constexpr Duration kUnneededTimeout = 5s;
// Bounds the probes of all trunks to a fifth of their heartbeats.
constexpr Duration kFullProbeInterval = 5s;
// A MeshClockReading stays correct for a second.
constexpr Duration kClockInterval = 250ms;
// A smaller change of a hop's delay is not worth a message to every worker.
constexpr Duration kDelayResolution = 2ms;
constexpr size_t kMaxHeartbeatSize = 128;

MeshClockConfig make_clock_config(const RelayConfig& config) {
  MeshClockConfig clock_config{.min_error_bound = config.max_wall_clock_error,
                               .expects_neighbours = false,
                               .saved_state = config.saved_clock_state};
  for (const RelayContact& seed : config.seeds) {
    clock_config.expects_neighbours |= seed.id != config.self.id;
    clock_config.expects_other_regions |= seed.region != config.self.region;
  }
  return clock_config;
}

}  // namespace

Coordinator::Coordinator(WorkerContext& worker, MeshTime wall_time)
    : worker_(worker),
      router_({worker.shared.config.self, worker.shared.config.seeds}, worker.now, worker.random()),
      clock_(make_clock_config(worker.shared.config), worker.now, wall_time),
      region_pairs_(worker.shared.config.self, *this) {}

Router& Coordinator::access_router() {
  router_timeout_ = kDistantPast;
  return router_;
}

void Coordinator::open_lane(const LaneSession& session) {
  const RelayId id = session.key.neighbour;
  Neighbour& neighbour = neighbours_[id];
  neighbour.last_needed_time = worker_.now;
  if (session.key.lane_index != 0) return;
  neighbour.lane_count = 1;
  neighbour.max_lane_count = std::max<uint8_t>(session.lane_count, 1);
  // A neighbour that has restarted has a new monotonic clock.
  clock_.remove_neighbour(id);
  access_router().notify_trunk_established(worker_.now, id);
  send_heartbeat(id, neighbour);
  // The first interval is random, so that the heartbeats of many trunks are spread over the second.
  neighbour.next_heartbeat_time =
      worker_.align_timeout(worker_.now + worker_.random.draw_duration(0s, kHeartbeatInterval));
  heartbeat_timeout_ = std::min(heartbeat_timeout_, neighbour.next_heartbeat_time);
}

void Coordinator::close_lane(LaneKey key) {
  const auto entry = neighbours_.find(key.neighbour);
  if (entry == neighbours_.end()) return;
  entry->second.lanes.erase(key.lane_index);
  publish_neighbour(key.neighbour, entry->second);
  redial_lane(key);
}

void Coordinator::update_lane(LaneKey key, const LinkMeasurement& measurement) {
  const auto entry = neighbours_.find(key.neighbour);
  if (entry == neighbours_.end()) return;
  Neighbour& neighbour = entry->second;
  const bool was_usable = neighbour.view.usable;
  neighbour.lanes[key.lane_index] = measurement;
  if (measurement.audio_rate.to_kbit_s() >= 1) neighbour.last_needed_time = worker_.now;
  publish_neighbour(key.neighbour, neighbour);
  if (was_usable && !neighbour.view.usable)
    probe_trunks_after_failure(key.neighbour, measurement.audio_rate > DataRate());
}

void Coordinator::submit_report(const LaneReportMessage& message) {
  if (const std::string* region = find_region(message.lane.neighbour)) region_pairs_.submit_report(*region, message);
}

void Coordinator::redial_lane(LaneKey key) {
  const auto entry = neighbours_.find(key.neighbour);
  if (entry == neighbours_.end() || key.lane_index >= entry->second.lane_count) return;
  const std::optional<RelayContact>& requested = entry->second.requested_contact;
  // Either end may need further lanes.
  const RelayContact* listed = key.lane_index > 0 && topology_ ? topology_->find_contact(key.neighbour) : nullptr;
  if (const RelayContact* contact = requested ? &*requested : listed) dial_lane(key, *contact);
}

void Coordinator::rekey_lane(LaneKey key) {
  const RelayContact* listed = topology_ ? topology_->find_contact(key.neighbour) : nullptr;
  if (listed != nullptr) dial_lane(key, *listed);
  redial_lane(key);
}

void Coordinator::dial_lane(LaneKey key, const RelayContact& contact) {
  post_to_lane(key, [contact](Worker& owner, LaneKey lane) { owner.trunks.dial_lane(lane, contact); });
}

LinkMeasurement Coordinator::merge_lanes(RelayId id, const Neighbour& neighbour) const {
  const auto first_lane = neighbour.lanes.find(0);
  if (first_lane == neighbour.lanes.end()) return {.neighbour = id};
  LinkMeasurement total = first_lane->second;
  DataRate capacity = total.capacity.value_or(total.send_rate);
  bool has_capacity = total.capacity.has_value();
  for (const auto& [lane_index, lane] : neighbour.lanes) {
    if (lane_index == 0 || lane_index >= neighbour.lane_count) continue;
    total.usable = total.usable && lane.usable;
    total.send_rate += lane.send_rate;
    total.audio_rate += lane.audio_rate;
    // The loss is the mean of the lanes, weighted by their rates.
    if (lane.send_rate > DataRate{}) {
      total.loss_fraction += (lane.loss_fraction - total.loss_fraction) * (lane.send_rate / total.send_rate);
    }
    total.priority_limit = std::min(total.priority_limit, lane.priority_limit);
    capacity += lane.capacity.value_or(lane.send_rate);
    has_capacity = has_capacity || lane.capacity.has_value();
  }
  if (has_capacity) total.capacity = capacity;
  if (total.audio_rate > DataRate()) total.displayed_loss_fraction.reset();
  total.delay = clock_.estimate_forward_delay(id, total.round_trip_time);
  return total;
}

// A lane that is no longer used stays open, which costs its idle probes.
void Coordinator::update_lane_count(RelayId id, Neighbour& neighbour) {
  const uint8_t previous_count = neighbour.lane_count;
  neighbour.lane_count = worker_.shared.lanes.choose_lane_count(
      previous_count, neighbour.max_lane_count, neighbour.measurement.send_rate, neighbour.measurement.audio_rate);
  for (uint8_t lane_index = previous_count; lane_index < neighbour.lane_count; ++lane_index) {
    if (!neighbour.lanes.contains(lane_index)) redial_lane({id, lane_index});
  }
  for (uint8_t lane_index = neighbour.lane_count; lane_index < previous_count; ++lane_index) {
    post_to_lane({id, lane_index}, [](Worker& owner, LaneKey key) { owner.trunks.cancel_dial(key); });
  }
}

void Coordinator::publish_neighbour(RelayId id, Neighbour& neighbour) {
  neighbour.measurement = merge_lanes(id, neighbour);
  update_lane_count(id, neighbour);
  access_router().update_link(worker_.now, neighbour.measurement);
  NeighbourView view{.usable = neighbour.measurement.usable, .delay = neighbour.view.delay};
  while (view.lane_count < neighbour.lane_count && neighbour.lanes.contains(view.lane_count)) ++view.lane_count;
  if (std::chrono::abs(neighbour.measurement.delay - view.delay) >= kDelayResolution) {
    view.delay = neighbour.measurement.delay;
  }
  if (view == neighbour.view) return;
  if (std::exchange(neighbour.view, view).usable != view.usable) update_region_peers();
  worker_.post_to_all([id, view](Worker& worker) { worker.trunks.set_neighbour(id, view); });
}

const std::string* Coordinator::find_region(RelayId id) const {
  const RelayContact* contact = topology_ ? topology_->find_contact(id) : nullptr;
  return contact != nullptr ? &contact->region : nullptr;
}

std::vector<RelayId> Coordinator::list_usable_neighbours(const std::string& region) const {
  std::vector<RelayId> ids;
  for (const auto& [id, neighbour] : neighbours_) {
    const std::string* other_region = find_region(id);
    if (neighbour.view.usable && other_region != nullptr && *other_region == region) ids.push_back(id);
  }
  return ids;
}

void Coordinator::update_region_peers() {
  region_pairs_.set_peers(list_usable_neighbours(worker_.shared.config.self.region));
}

// Trunks to one region tend to fail together, and an idle one would take a second to notice while detours rely on it.
// The failure of a trunk with media may be a cut from many regions, which the flows would otherwise try in turn.
void Coordinator::probe_trunks_after_failure(RelayId id, bool had_media) {
  const std::string* region = find_region(id);
  if (region == nullptr) return;
  const bool probes_all = had_media && worker_.now - full_probe_time_ >= kFullProbeInterval;
  if (probes_all) full_probe_time_ = worker_.now;
  for (const auto& [other_id, other] : neighbours_) {
    const std::string* other_region = find_region(other_id);
    if (!other.view.usable || other_region == nullptr || (!probes_all && *other_region != *region)) continue;
    post_to_lane({other_id, 0}, [](Worker& owner, LaneKey key) {
      if (TrunkConnection* lane = owner.trunks.find_lane(key)) lane->request_probe();
    });
  }
}

void Coordinator::receive_trunk_message(RelayId id, Bytes message) {
  ByteReader reader(message);
  const auto type = static_cast<TrunkMessageType>(reader.read<uint8_t>());
  if (type == TrunkMessageType::kRouting && access_router().receive_message(worker_.now, id, reader.read_remaining())) {
    return;
  }
  if (type == TrunkMessageType::kLaneReport) {
    if (const auto report = decode_message<LaneReportMessage>(reader.read_remaining()))
      return receive_report(id, *report);
  }
  if (type == TrunkMessageType::kAllocation) {
    if (const auto allocation = decode_message<AllocationMessage>(reader.read_remaining()))
      return apply_allocation(*allocation);
  }
  if (type != TrunkMessageType::kHeartbeat) return worker_.increment_counter(RelayCounter::kMalformedMessages);
  const auto entry = neighbours_.find(id);
  if (entry == neighbours_.end()) return;
  if (reader.read<uint8_t>() != 0) entry->second.last_needed_time = worker_.now;
  const bool was_proven = clock_.is_proven();
  if (clock_.receive_probe(worker_.now, id, reader.read_remaining(), is_in_other_region(id)))
    send_heartbeat(id, entry->second);
  if (!has_clock_ || clock_.is_proven() != was_proven) publish_clock();
}

Instant Coordinator::poll() {
  if (router_timeout_ <= worker_.now) {
    router_timeout_ = router_.poll(worker_.now, *this);
    if (std::shared_ptr<const Topology> topology = router_.get_topology(); topology != topology_) {
      const auto previous = std::exchange(topology_, topology);
      if (!previous || &previous->get_directory() != &topology->get_directory()) update_region_peers();
      worker_.post_to_all([topology](Worker& worker) { worker.set_topology(topology); });
    }
  }
  if (heartbeat_timeout_ <= worker_.now) run_heartbeats();
  if (clock_timeout_ <= worker_.now) publish_clock();
  return std::min({router_timeout_, heartbeat_timeout_, clock_timeout_, region_pairs_.poll(worker_.now)});
}

// A seed answers before its advert arrives.
bool Coordinator::is_in_other_region(RelayId id) const {
  const RelayConfig& config = worker_.shared.config;
  if (const std::string* region = find_region(id)) return *region != config.self.region;
  return std::any_of(config.seeds.begin(), config.seeds.end(),
                     [&](const RelayContact& seed) { return seed.id == id && seed.region != config.self.region; });
}

void Coordinator::publish_clock() {
  const std::optional<MeshClockReading> reading = clock_.get_reading(worker_.now);
  has_clock_ = reading.has_value();
  clock_timeout_ = worker_.align_timeout(worker_.now + kClockInterval);
  worker_.post_to_all([reading, time = worker_.now](Worker& worker) { worker.set_clock(reading, time); });
}

void Coordinator::run_heartbeats() {
  const double cpu_load = worker_.shared.board.get_cpu_load();
  if (cpu_load >= kSaturatedCpuLoad) saturation_time_ = worker_.now;
  access_router().set_cpu_load(worker_.now, cpu_load, worker_.now - saturation_time_ < kSaturationHoldTime);
  access_router().set_clock_precise(worker_.now, clock_.is_precise());
  heartbeat_timeout_ = worker_.align_timeout(worker_.now + kHeartbeatInterval);
  for (auto entry = neighbours_.begin(); entry != neighbours_.end();) {
    const RelayId id = entry->first;
    Neighbour& neighbour = entry->second;
    if (neighbour.requested_contact) neighbour.last_needed_time = worker_.now;
    if (worker_.now - neighbour.last_needed_time > kUnneededTimeout) {
      for (const auto& [lane_index, measurement] : neighbour.lanes) {
        post_to_lane({id, lane_index}, [](Worker& owner, LaneKey key) {
          if (TrunkConnection* lane = owner.trunks.find_lane(key)) lane->close_connection(0s);
        });
      }
      neighbour.lanes.clear();
      publish_neighbour(id, neighbour);
      clock_.remove_neighbour(id);
      entry = neighbours_.erase(entry);
      continue;
    }
    if (neighbour.next_heartbeat_time <= worker_.now) {
      if (neighbour.view.usable) send_heartbeat(id, neighbour);
      neighbour.next_heartbeat_time = worker_.align_timeout(worker_.now + kHeartbeatInterval);
    }
    heartbeat_timeout_ = std::min(heartbeat_timeout_, neighbour.next_heartbeat_time);
    ++entry;
  }
}

void Coordinator::send_heartbeat(RelayId id, const Neighbour& neighbour) {
  ByteVector message(kMaxHeartbeatSize);
  ByteWriter writer(message);
  writer.write<uint8_t>(neighbour.requested_contact ? 1 : 0);
  clock_.write_probe(worker_.now, id, writer);
  send_trunk_message(id, TrunkMessageType::kHeartbeat, writer.get_written());
}

void Coordinator::send_routing_message(RelayId neighbour, Bytes message) {
  send_trunk_message(neighbour, TrunkMessageType::kRouting, message);
}

void Coordinator::send_report(RelayId relay, const LaneReportMessage& message) {
  if (relay == worker_.shared.config.self.id) return receive_report(relay, message);
  MessageBuffer buffer;
  send_trunk_message(relay, TrunkMessageType::kLaneReport, encode_message(message, buffer));
}

void Coordinator::send_allocation(RelayId relay, const AllocationMessage& message) {
  if (relay == worker_.shared.config.self.id) return apply_allocation(message);
  MessageBuffer buffer;
  send_trunk_message(relay, TrunkMessageType::kAllocation, encode_message(message, buffer));
}

void Coordinator::receive_report(RelayId sender, const LaneReportMessage& message) {
  if (const std::string* region = find_region(message.lane.neighbour)) {
    region_pairs_.receive_report(worker_.now, *region, sender, message);
  }
}

// Lanes without media get it too, since a failover may move flows to them.
void Coordinator::apply_allocation(const AllocationMessage& message) {
  if (find_region(message.far_relay) == nullptr) return;
  const Directory& directory = topology_->get_directory();
  for (const auto& [id, neighbour] : neighbours_) {
    if (directory.find_region(id) != directory.find_region(message.far_relay)) continue;
    for (const auto& lane_entry : neighbour.lanes) {
      const LaneKey lane{id, lane_entry.first};
      post_to_lane(lane, [allocation = message.get_allocation(lane)](Worker& owner, LaneKey key) {
        if (TrunkConnection* connection = owner.trunks.find_lane(key)) connection->set_allocation(allocation);
      });
    }
  }
}

void Coordinator::send_trunk_message(RelayId neighbour, TrunkMessageType type, Bytes body) {
  ByteVector message(body.size() + 1, static_cast<uint8_t>(type));
  std::copy(body.begin(), body.end(), message.begin() + 1);
  post_to_lane({neighbour, 0}, [message = std::move(message)](Worker& owner, LaneKey key) {
    if (TrunkConnection* lane = owner.trunks.find_lane(key)) lane->send_control_message(message);
  });
}

void Coordinator::request_neighbour(const RelayContact& contact) {
  Neighbour& neighbour = neighbours_[contact.id];
  neighbour.requested_contact = contact;
  neighbour.last_needed_time = worker_.now;
  if (!neighbour.lanes.contains(0)) redial_lane({contact.id, 0});
}

void Coordinator::release_neighbour(RelayId neighbour) {
  const auto entry = neighbours_.find(neighbour);
  if (entry == neighbours_.end()) return;
  entry->second.requested_contact.reset();
  for (uint8_t lane_index = 0; lane_index < worker_.shared.lanes.get_max_lane_count(); ++lane_index) {
    post_to_lane({neighbour, lane_index}, [](Worker& owner, LaneKey key) { owner.trunks.cancel_dial(key); });
  }
}

void Coordinator::post_to_lane(LaneKey key, std::function<void(Worker&, LaneKey)> task) {
  worker_.post_task(worker_.shared.lanes.get_lane_worker(key.neighbour, key.lane_index),
                    [key, task = std::move(task)](Worker& owner) { task(owner, key); });
}

void Coordinator::fill_status(RelayStatus& status) const {
  for (const auto& [id, neighbour] : neighbours_) {
    if (!neighbour.lanes.empty()) status.links.push_back(neighbour.measurement);
    if (neighbour.lanes.empty() && neighbour.requested_contact) status.dialled_neighbours.push_back(id);
  }
}

}  // namespace wovenline

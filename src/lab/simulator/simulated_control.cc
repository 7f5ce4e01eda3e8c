#include "lab/simulator/simulated_control.h"

#include "lab/simulator/simulated_process.h"

namespace wovenline {
namespace {

constexpr Duration kTickInterval = 100ms;
// Measured with etcd 3.4: the sync of a batch, the pause of admissions after a leader's crash, and a member's restart.
constexpr Duration kSyncDuration = 3ms;
constexpr Duration kElectionTimeout = 1200ms;
constexpr Duration kRestartDuration = 2300ms;
// From the backend to the node that it asks.
constexpr Duration kBackendDelay = 1ms;

}  // namespace

SimulatedControl::SimulatedControl(Scheduler& scheduler, NetworkTimeline& timeline, AdmissionConfig config)
    : scheduler_(scheduler),
      timeline_(timeline),
      network_(timeline),
      config_(std::move(config)),
      entropy_(combine_hashes(timeline.get_scenario().seed, kSimulationEpoch.time_since_epoch().count())),
      random_(entropy_.draw_integer()),
      nodes_(timeline.get_scenario().control_node_count),
      election_time_(scheduler.get_time()) {
  for (Node& node : nodes_) node.service = std::make_unique<AdmissionService>(config_, get_local_time(), entropy_);
  run_tick();
}

Instant SimulatedControl::get_local_time() const { return SkewedClock{}.to_local_time(scheduler_.get_time()); }

std::optional<Duration> SimulatedControl::find_round_trip_time(const Endpoint& endpoint, uint32_t node_index) {
  if (!nodes_[node_index].is_running()) return std::nullopt;
  const Endpoint node = Endpoint::for_control(timeline_.get_scenario(), node_index);
  const NetworkState& state = network_.get_state(scheduler_.get_time());
  const std::optional<Duration> forward = state.get_stream_delay(endpoint, node);
  const std::optional<Duration> reverse = state.get_stream_delay(node, endpoint);
  return forward && reverse ? std::optional(*forward + *reverse) : std::nullopt;
}

std::optional<Duration> SimulatedControl::find_quorum_time(uint32_t node_index) {
  if (!nodes_[node_index].is_running()) return std::nullopt;
  const Endpoint endpoint = Endpoint::for_control(timeline_.get_scenario(), node_index);
  std::vector<Duration> times;
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    const std::optional<Duration> time = index == node_index ? 0us : find_round_trip_time(endpoint, index);
    if (time && nodes_[index].is_member) times.push_back(*time);
  }
  if (times.size() <= nodes_.size() / 2) return std::nullopt;
  std::sort(times.begin(), times.end());
  return times[nodes_.size() / 2];
}

void SimulatedControl::submit_request(const CallRequest& request, const ReplyCallback& callback) {
  const ReplyCallback send_reply = [this, callback](CallReply reply) {
    scheduler_.schedule_after(kBackendDelay, [callback, reply = std::move(reply)] { callback(reply); });
  };
  scheduler_.schedule_after(kBackendDelay, [this, request, send_reply] {
    if (!leader_index_ || !nodes_[*leader_index_].is_running()) return send_reply(CallReply{});
    const MeshTime wall_time = kSimulationEpoch + scheduler_.get_time();
    nodes_[*leader_index_].service->submit_request(get_local_time(), wall_time, request, send_reply);
    start_commit();
  });
}

void SimulatedControl::change_policy(const std::vector<PolicyChange>& changes, const PolicyCallback& callback) {
  scheduler_.schedule_after(kBackendDelay, [this, changes, callback] {
    if (!leader_index_ || !nodes_[*leader_index_].is_running()) return;
    nodes_[*leader_index_].service->change_policy(changes, callback);
    start_commit();
  });
}

std::optional<ControlUpdate> SimulatedControl::receive_load_report(RelayIndex relay, const LoadReport& report) {
  std::optional<ControlUpdate> update;
  std::vector<Endpoint> senders{Endpoint::for_relay(timeline_.get_scenario(), relay)};
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    if (find_round_trip_time(senders.front(), index))
      senders.push_back(Endpoint::for_control(timeline_.get_scenario(), index));
  }
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    if (std::ranges::none_of(senders,
                             [&](const Endpoint& sender) { return find_round_trip_time(sender, index).has_value(); }))
      continue;
    std::optional<ControlUpdate> reply = nodes_[index].service->receive_load_report(get_local_time(), report);
    if (reply) update = std::move(reply);
  }
  return update;
}

void SimulatedControl::set_keys(const MeshKeys& keys) {
  config_.keys = keys;
  for (Node& node : nodes_) {
    if (node.service) node.service->set_keys(keys);
  }
}

// While there is no leader, "control-leader" is the last one.
uint32_t SimulatedControl::resolve_target(const NodeSelector& target) const {
  if (target.kind == NodeSelector::Kind::kControl) return target.index;
  if (target.kind == NodeSelector::Kind::kControlLeader) return last_leader_index_;
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    if (index != last_leader_index_ && nodes_[index].is_running()) return index;
  }
  return (last_leader_index_ + 1) % nodes_.size();
}

void SimulatedControl::apply_event(const Event& event, bool is_undo) {
  if (event.action == EventAction::kPartition) {
    return timeline_.bind_control_leader(scheduler_.get_time(), last_leader_index_);
  }
  const uint32_t index = event_targets_.try_emplace(&event, resolve_target(event.target)).first->second;
  Node& node = nodes_[index];
  (event.action == EventAction::kPause ? node.pause_count : node.kill_count) += is_undo ? -1 : 1;
  if (node.kill_count > 0 && node.service) {
    if (leader_index_ == index) remove_leader();
    node.service.reset();
    node.is_member = false;
  } else if (node.kill_count == 0 && !node.service) {
    node.service = std::make_unique<AdmissionService>(config_, get_local_time(), entropy_);
    node.join_time = scheduler_.get_time() + kRestartDuration;
  }
}

void SimulatedControl::run_tick() {
  join_restarted_nodes();
  update_leader();
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    if (node.is_member && leader_index_ != index && find_quorum_time(index)) replicate_log(node);
    if (node.is_running()) node.service->poll(get_local_time());
  }
  start_commit();
  scheduler_.schedule_after(kTickInterval, [this] { run_tick(); });
}

// A restarted member may have rolled back, so it joins through a quorum of the others, or once all nodes run.
void SimulatedControl::join_restarted_nodes() {
  const auto is_started = [&](const Node& node) {
    return node.is_running() && (node.is_member || node.join_time <= scheduler_.get_time());
  };
  const bool are_all_started = std::all_of(nodes_.begin(), nodes_.end(), is_started);
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    if (!node.is_member && is_started(node)) node.is_member = are_all_started || find_quorum_time(index);
  }
}

void SimulatedControl::update_leader() {
  if (leader_index_ && find_quorum_time(*leader_index_)) election_time_ = scheduler_.get_time() + kElectionTimeout;
  if (scheduler_.get_time() < election_time_) return;
  remove_leader();
  std::vector<uint32_t> candidates;
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].is_member && find_quorum_time(index)) candidates.push_back(index);
  }
  if (candidates.empty()) return;
  leader_index_ = last_leader_index_ = candidates[random_.draw_below(candidates.size())];
  election_time_ = scheduler_.get_time() + kElectionTimeout;
  replicate_log(nodes_[last_leader_index_]);
  nodes_[last_leader_index_].service->become_leader(get_local_time());
}

void SimulatedControl::remove_leader() {
  if (!leader_index_) return;
  nodes_[*leader_index_].service->step_down();
  leader_index_.reset();
  ++term_;
}

void SimulatedControl::replicate_log(Node& node) {
  if (log_.empty()) return;
  AdmissionService& service = *node.service;
  if (service.get_applied_sequence() + 1 < log_.front().sequence) service.clear_ledger();
  const uint64_t first_sequence = std::max(service.get_applied_sequence() + 1, log_.front().sequence);
  for (size_t index = first_sequence - log_.front().sequence; index < log_.size(); ++index) {
    if (!service.apply_batch(log_[index].bytes)) {
      throw std::logic_error("a control node rejected the stored batch " + std::to_string(log_[index].sequence));
    }
  }
}

void SimulatedControl::start_commit() {
  if (!leader_index_ || !nodes_[*leader_index_].is_running()) return;
  std::optional<LedgerBatch> batch = nodes_[*leader_index_].service->take_batch();
  if (!batch) return;
  const Duration commit_duration = kSyncDuration + find_quorum_time(*leader_index_).value_or(kElectionTimeout);
  scheduler_.schedule_after(commit_duration,
                            [this, batch = std::move(*batch), term = term_] { finish_commit(batch, term); });
}

// If the leader fails during a commit, the batch may or may not be stored, unless a new leader has fenced it off.
void SimulatedControl::finish_commit(LedgerBatch batch, uint64_t term) {
  const bool is_confirmed = term == term_ && leader_index_ && find_quorum_time(*leader_index_);
  const bool is_fenced = term != term_ && (leader_index_ || term + 1 != term_);
  if (!batch.bytes.empty() && (is_confirmed || (!is_fenced && random_.draw_chance(0.5)))) {
    log_.push_back(std::move(batch));
    while (log_.front().sequence < log_.back().first_needed_sequence) log_.pop_front();
  }
  if (is_confirmed) {
    nodes_[*leader_index_].service->confirm_batch();
    start_commit();
  } else if (term == term_) {
    remove_leader();
  }
}

}  // namespace wovenline

#include "relay/relay.h"

#include "relay/coordinator.h"
#include "relay/worker.h"

namespace wovenline {
namespace {

RelayClocksConfig make_clocks_config(const RelayConfig& config) {
  return {.min_wall_clock_error = config.max_wall_clock_error,
          .trusts_wall_clock = config.trusts_wall_clock,
          .expects_neighbours =
              std::ranges::any_of(config.seeds, [&](const RelayContact& seed) { return seed.id != config.self.id; })};
}

}  // namespace

class Relay::Implementation {
 public:
  Implementation(const RelayConfig& config, Instant now, MeshTime wall_time, EntropySource& entropy,
                 std::function<void(size_t)> wake_thread)
      : clocks(make_clocks_config(config), config.saved_clock_state, entropy.draw_integer(), now, wall_time),
        shared(config, clocks, entropy, std::move(wake_thread), now),
        incarnation(entropy.draw_integer()),
        coordinator(shared, now) {
    shared.host_clock.publish_value(clocks.get_snapshot());
    for (size_t index = 0; index < config.worker_count; ++index)
      workers.push_back(std::make_unique<Worker>(shared, index, now));
  }

  size_t get_call_worker(CallId call_id) const { return shared.calls.find_worker(call_id); }

  void post_to_worker(size_t worker_index, WorkerMessage message) {
    std::vector messages{std::move(message)};
    shared.workers[worker_index].mailbox.post_messages(messages);
    shared.wake_thread(worker_index);
  }

  void post_to_workers(const WorkerMessage& message) {
    for (size_t index = 0; index < workers.size(); ++index) post_to_worker(index, message);
  }

  void post_to_coordinator(CoordinatorMessage message) {
    std::vector messages{std::move(message)};
    shared.coordinator_mailbox.post_messages(messages);
    shared.wake_coordinator();
  }

  RelayClocks clocks;
  SharedState shared;
  const uint64_t incarnation;
  Coordinator coordinator;
  std::vector<std::unique_ptr<Worker>> workers;
};

Relay::Relay(const RelayConfig& config, Instant now, MeshTime wall_time, EntropySource& entropy,
             std::function<void(size_t thread_index)> wake_thread)
    : implementation_(std::make_unique<Implementation>(config, now, wall_time, entropy, std::move(wake_thread))) {}

Relay::~Relay() = default;

void Relay::receive_datagram(size_t worker_index, Instant now, const NetworkPath& source, MutableBytes datagram,
                             Duration socket_delay) {
  implementation_->workers[worker_index]->receive_datagram(now, source, datagram, socket_delay);
}

std::optional<size_t> Relay::select_worker(Instant now, Bytes datagram) {
  SharedState& shared = implementation_->shared;
  ByteReader reader(datagram);
  const std::optional<DatagramHeader> header = read_datagram_header(reader);
  if (header && header->type == DatagramType::kData) return shared.get_steered_worker(datagram[kSteeringByteOffset]);
  const std::optional<Hello> hello = parse_hello(datagram);
  const std::optional<Grant> grant =
      hello ? authenticate_caller(*hello, shared.keys.get_value(), shared.config.self.id) : std::nullopt;
  return grant ? std::optional(shared.calls.place_call(now, *grant)) : std::nullopt;
}

void Relay::prefetch_connections(size_t worker_index, std::span<const ReceivedDatagram> datagrams) const {
  implementation_->workers[worker_index]->connections.prefetch_connections(datagrams);
}

Instant Relay::poll(size_t worker_index, Instant now, DatagramSink& sink) {
  return implementation_->workers[worker_index]->poll(now, sink);
}

Instant Relay::poll_coordinator(Instant now) { return implementation_->coordinator.poll(now); }

PassPacing Relay::record_load(size_t worker_index, const LoadSample& sample) {
  return implementation_->workers[worker_index]->record_load(sample);
}

const RelayCounters& Relay::get_counters(size_t worker_index) const {
  return implementation_->workers[worker_index]->counters;
}

void Relay::observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> ntp_error_bound) {
  implementation_->clocks.observe_wall_clock(now, wall_time, ntp_error_bound);
  implementation_->shared.host_clock.publish_value(implementation_->clocks.get_snapshot());
}

ByteVector Relay::export_clock_state() const { return implementation_->clocks.save_state(); }

void Relay::set_keys(const MeshKeys& keys) {
  implementation_->shared.keys.publish_value(keys);
  implementation_->shared.wake_workers();
}

void Relay::begin_drain() {
  implementation_->shared.is_draining = true;
  implementation_->shared.wake_workers();
  implementation_->shared.wake_coordinator();
}

bool Relay::is_drained() const { return implementation_->shared.board.is_drained(); }

bool Relay::is_load_report_urgent() const { return implementation_->shared.board.has_capacity_dropped(); }

LoadReport Relay::build_load_report(Instant now) {
  LoadReport report = implementation_->shared.board.take_load_report(now);
  report.contact = implementation_->shared.config.self;
  const std::optional<uint32_t> capacity_callers = implementation_->shared.config.capacity_callers;
  report.capacity_callers = capacity_callers.value_or(kDefaultCapacityCallers);
  // The operator has measured what the relay only estimates.
  if (capacity_callers) report.cpu_capacity.reset();
  report.incarnation = implementation_->incarnation;
  return report;
}

void Relay::apply_control_update(const ControlUpdate& update) {
  // A revoked call may be placed on any worker when it dials again.
  if (!update.revoked_calls.empty()) implementation_->post_to_workers(RevokeCalls{update.revoked_calls});
  std::map<size_t, UpdateRates> rate_updates;
  for (const RateUpdate& rates : update.rate_updates)
    rate_updates[implementation_->get_call_worker(rates.call_id)].updates.push_back(rates);
  for (auto& [index, message] : rate_updates) implementation_->post_to_worker(index, std::move(message));
  if (!update.suspect_groups.empty()) implementation_->post_to_worker(0, ProbeSuspects{update.suspect_groups});
  if (update.policy) {
    auto& shared = implementation_->shared;
    shared.is_drained_by_policy = update.policy->drains_relay(shared.config.self);
    shared.policy.publish_value(*update.policy);
    shared.board.set_policy_version(update.policy->compute_version());
    shared.wake_workers();
    shared.wake_coordinator();
  }
  if (update.members.empty()) return;
  implementation_->shared.board.set_membership(update.membership_version, update.members);
  implementation_->shared.members.publish_value(update.members);
  implementation_->shared.wake_coordinator();
}

void Relay::mark_revocations_stale() { implementation_->post_to_workers(MarkRevocationsStale{}); }

void Relay::forget_revocations() { implementation_->post_to_workers(ForgetRevocations{}); }

RelayStatus Relay::get_status() const {
  RelayStatus status = implementation_->shared.board.get_status();
  // The workers publish it only after their next wake-up.
  status.draining |= implementation_->shared.is_drained_by_policy;
  return status;
}

void Relay::describe_call(CallId call_id, std::function<void(std::vector<CallerDetails>)> callback) {
  implementation_->post_to_worker(implementation_->get_call_worker(call_id),
                                  DescribeCall{call_id, std::move(callback)});
}

void Relay::set_black_hole(bool enabled) { implementation_->shared.black_hole = enabled; }

}  // namespace wovenline

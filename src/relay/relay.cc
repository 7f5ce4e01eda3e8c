#include "relay/relay.h"

#include "relay/worker.h"

namespace wovenline {

class Relay::Implementation {
 public:
  Implementation(const RelayConfig& config, Instant now, MeshTime wall_time, EntropySource& entropy,
                 std::function<void(size_t)> wake_worker)
      : shared(config, entropy, std::move(wake_worker)), incarnation(entropy.draw_integer()) {
    for (size_t index = 0; index < config.worker_count; ++index) {
      workers.push_back(std::make_unique<Worker>(shared, index, now, wall_time));
      workers.back()->set_topology(workers.front()->coordinator->access_router().get_topology());
    }
  }

  void post_to_all(const WorkerTask& task) {
    for (size_t index = 0; index < workers.size(); ++index) shared.post_task(index, task);
  }

  void post_to_call(CallId call_id, WorkerTask task) {
    shared.post_task(shared.get_steered_worker(get_steering_byte(call_id)), std::move(task));
  }

  SharedState shared;
  const uint64_t incarnation;
  std::vector<std::unique_ptr<Worker>> workers;
};

Relay::Relay(const RelayConfig& config, Instant now, MeshTime wall_time, EntropySource& entropy,
             std::function<void(size_t worker_index)> wake_worker)
    : implementation_(std::make_unique<Implementation>(config, now, wall_time, entropy, std::move(wake_worker))) {}

Relay::~Relay() = default;

void Relay::receive_datagram(size_t worker_index, Instant now, const NetworkPath& source, MutableBytes datagram,
                             Duration socket_delay) {
  implementation_->workers[worker_index]->receive_datagram(now, source, datagram, socket_delay);
}

void Relay::prefetch_connections(size_t worker_index, std::span<const ReceivedDatagram> datagrams) const {
  implementation_->workers[worker_index]->connections.prefetch_connections(datagrams);
}

Instant Relay::poll(size_t worker_index, Instant now, DatagramSink& sink) {
  return implementation_->workers[worker_index]->poll(now, sink);
}

double Relay::record_load(size_t worker_index, const LoadSample& sample) {
  Worker& worker = *implementation_->workers[worker_index];
  const bool has_new_limit = worker.cpu.record_load(worker.now, sample);
  if (has_new_limit) worker.callers.announce_cpu_limit();
  return worker.cpu.get_measured_load();
}

const RelayCounters& Relay::get_counters(size_t worker_index) const {
  return implementation_->workers[worker_index]->counters;
}

void Relay::observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> ntp_error_bound) {
  implementation_->shared.post_task(0, [now, wall_time, ntp_error_bound](Worker& worker) {
    worker.coordinator->access_clock().observe_wall_clock(now, wall_time, ntp_error_bound);
  });
}

void Relay::export_clock_state(std::function<void(ByteVector)> callback) {
  implementation_->shared.post_task(0, [callback = std::move(callback)](Worker& worker) {
    callback(worker.coordinator->access_clock().save_state());
  });
}

void Relay::set_keys(const MeshKeys& keys) {
  implementation_->post_to_all([keys](Worker& worker) {
    worker.keys = keys;
    worker.keys_time = worker.now;
  });
}

void Relay::begin_drain() {
  implementation_->post_to_all([](Worker& worker) { worker.begin_drain(); });
}

bool Relay::is_drained() const { return implementation_->shared.board.is_drained(); }

LoadReport Relay::build_load_report() {
  LoadReport report = implementation_->shared.board.take_load_report();
  report.contact = implementation_->shared.config.self;
  report.capacity_callers = implementation_->shared.config.capacity_callers;
  report.incarnation = implementation_->incarnation;
  return report;
}

void Relay::apply_control_update(const ControlUpdate& update) {
  for (CallId call_id : update.revoked_calls) {
    implementation_->post_to_call(call_id, [call_id](Worker& worker) { worker.callers.revoke_call(call_id); });
  }
  for (const RateUpdate& rates : update.rate_updates) {
    implementation_->post_to_call(rates.call_id, [rates](Worker& worker) {
      for (CallerSession* session : worker.callers.list_call_sessions(rates.call_id)) session->apply_rate_update(rates);
    });
  }
  if (update.members.empty()) return;
  implementation_->shared.board.set_membership_version(update.membership_version);
  implementation_->shared.post_task(0, [members = update.members](Worker& worker) {
    worker.coordinator->access_router().add_members(worker.now, members);
  });
}

void Relay::mark_revocations_stale() {
  implementation_->post_to_all([](Worker& worker) { worker.callers.mark_revocations_stale(); });
}

void Relay::forget_revocations() {
  implementation_->post_to_all([](Worker& worker) { worker.callers.forget_revocations(); });
}

RelayStatus Relay::get_status() const { return implementation_->shared.board.get_status(); }

void Relay::describe_call(CallId call_id, std::function<void(std::vector<CallerDetails>)> callback) {
  implementation_->post_to_call(call_id, [call_id, callback = std::move(callback)](Worker& worker) {
    std::vector<CallerDetails> details;
    for (CallerSession* session : worker.callers.list_call_sessions(call_id)) details.push_back(session->get_details());
    callback(std::move(details));
  });
}

void Relay::set_black_hole(bool enabled) { implementation_->shared.black_hole = enabled; }

}  // namespace wovenline

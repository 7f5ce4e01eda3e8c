#include "lab/simulator/cpu_model.h"

#include <cmath>

#include "lab/simulator/simulated_process.h"

namespace wovenline {
namespace {

// What one recvmmsg call returns.
constexpr size_t kBatchSize = 64;
// The kernel doubles the 16 MiB that a relay asks for.
constexpr size_t kSocketSize = 32 << 20;
// On a shared host the cost of the same work varies this much in each direction, from one such interval to the next.
constexpr double kCostVariation = 0.12;
constexpr Duration kCostVariationInterval = 500ms;

}  // namespace

CpuModel::CpuModel(const SkewedClock& clock, uint64_t seed, double max_cost_error, DatagramSink& output)
    : clock_(clock), output_(output), seed_(seed), faults_(seed) {
  Random random(mix_bits(seed));
  for (double& error : cost_errors_) error = std::pow(max_cost_error, 2 * random.draw_fraction() - 1);
}

void CpuModel::add_cost(CpuWork work, size_t count) {
  workers_[running_worker_index_].meter.record_work(work, count);
  step_cost_ += get_cpu_cost(work) * count * get_cost_error(work);
}

void CpuModel::set_relay(Duration now, Relay* relay, size_t worker_count) {
  relay_ = relay;
  workers_.assign(worker_count, {LoadMeter(clock_.to_local_time(now), kDefaultReceiveBatchDelay), now});
}

void CpuModel::apply_event(Duration now, const Event& event, bool is_undo, double busiest_use) {
  const std::optional<uint32_t> index = event.worker_index;
  CpuFaults& faults = index ? worker_faults_.try_emplace(*index, combine_hashes(seed_, *index)).first->second : faults_;
  faults.apply_event(now, event, is_undo, busiest_use);
  if (index && *index < workers_.size()) workers_[*index].step_time = now;
  resume_time_ = now;
}

void CpuModel::queue_datagram(Duration now, size_t worker_index, const NetworkPath& source, Bytes datagram) {
  ModelledWorker& worker = workers_[worker_index];
  if (worker.socket_size >= kSocketSize) {
    ++worker.dropped_count;
    return;
  }
  worker.socket_size += datagram.size() + kSocketOverheadPerDatagram;
  worker.socket.push_back({clock_.to_local_time(now), source, ByteVector(datagram.begin(), datagram.end())});
  if (worker.step == Step::kWait) worker.step_time = std::min(worker.step_time, now + kWakeUpDelay);
}

void CpuModel::wake_worker(Duration now, size_t worker_index) {
  // The relay's constructor wakes workers too.
  if (worker_index >= workers_.size()) return;
  ModelledWorker& worker = workers_[worker_index];
  worker.is_wake_requested = true;
  if (worker.step == Step::kWait) worker.step_time = std::min(worker.step_time, now + kWakeUpDelay);
}

bool CpuModel::run_workers(Duration now) {
  if (const CpuFaults::Permission permission = faults_.get_permission(now); !permission.may_run) {
    resume_time_ = std::min(permission.end_time, kEndOfTime);
    return false;
  }
  for (auto& [worker_index, faults] : worker_faults_) {
    Duration& step_time = workers_[worker_index].step_time;
    if (const auto [may_run, end_time] = faults.get_permission(now); !may_run)
      step_time = std::max(step_time, end_time);
  }
  for (size_t worker_index = 0; worker_index < workers_.size(); ++worker_index) {
    if (workers_[worker_index].step_time <= now) run_step(now, worker_index);
  }
  return true;
}

Duration CpuModel::get_next_run_time(Duration other_work_time) const {
  Duration time = other_work_time;
  for (const ModelledWorker& worker : workers_) time = std::min(time, worker.step_time);
  return std::max(time, resume_time_);
}

// A step takes effect at its start, and its cost delays the next one.
void CpuModel::run_step(Duration now, size_t worker_index) {
  ModelledWorker& worker = workers_[worker_index];
  running_worker_index_ = worker_index;
  if (worker.step == Step::kEndPass) return end_pass(now, worker_index);
  const Instant local_time = clock_.to_local_time(now);
  if (worker.step >= Step::kSleep) {
    step_cost_ += get_cpu_cost(CpuWork::kPass) * get_cost_error(CpuWork::kPass);
    worker.pass_start_time = now;
    worker.event_count = std::exchange(worker.is_wake_requested, false) ? 1 : 0;
    worker.meter.begin_pass(local_time);
    worker.step = Step::kReceive;
  }
  if (worker.step == Step::kReceive) {
    receive_batch(local_time, worker_index);
    if (!worker.has_backlog || now - worker.pass_start_time >= kMaxReceiveTime) worker.step = Step::kPoll;
  } else {
    last_sent_path_ = {};
    worker.timeout = relay_->poll(worker_index, local_time, *this);
    worker.step = Step::kEndPass;
  }
  const RelayCounters& counters = relay_->get_counters(worker_index);
  const CpuTime counted_cost =
      (sum_forwarding_work(counters) + sum_recovery_work(counters)) * get_cost_error(CpuWork::kForwardedPacket);
  step_cost_ += counted_cost - std::exchange(worker.counted_cost, counted_cost);
  const double cost_factor = get_cost_factor(now);
  const auto cost = std::chrono::floor<Duration>(step_cost_ * cost_factor);
  step_cost_ -= cost / cost_factor;
  worker.step_time = now + cost;
  worker.cpu_time += cost;
  cpu_time_ += cost;
  if (now < 0us) warmup_cpu_time_ = cpu_time_;
  faults_.charge_cpu_time(cost);
}

double CpuModel::get_cost_factor(Duration now) const {
  Random random(combine_hashes(seed_, now / kCostVariationInterval));
  return 1 + kCostVariation * (2 * random.draw_fraction() - 1);
}

// Consecutive datagrams of one path count as one message, as with GRO and GSO.
void CpuModel::receive_batch(Instant now, size_t worker_index) {
  ModelledWorker& worker = workers_[worker_index];
  NetworkPath last_source;
  size_t message_count = 0;
  for (; !worker.socket.empty() && message_count < kBatchSize; worker.socket.pop_front()) {
    auto& [arrival_time, source, bytes] = worker.socket.front();
    message_count += std::exchange(last_source, source) == source ? 0 : 1;
    add_cost(CpuWork::kByte, bytes.size());
    worker.socket_size -= bytes.size() + kSocketOverheadPerDatagram;
    worker.meter.record_arrival(now, arrival_time);
    relay_->receive_datagram(worker_index, now, source, bytes, now - arrival_time);
  }
  add_cost(CpuWork::kReceivedMessage, message_count);
  worker.event_count += message_count;
  worker.has_backlog = message_count == kBatchSize;
}

void CpuModel::commit_datagram(const NetworkPath& path, size_t size) {
  if (std::exchange(last_sent_path_, path) != path) add_cost(CpuWork::kSentMessage);
  add_cost(CpuWork::kByte, size);
  output_.commit_datagram(path, size);
}

void CpuModel::end_pass(Duration now, size_t worker_index) {
  ModelledWorker& worker = workers_[worker_index];
  const Instant local_time = clock_.to_local_time(now);
  if (worker.meter.end_pass(local_time, worker.event_count)) {
    const LoadSample sample = worker.meter.take_sample(local_time, worker.cpu_time, worker.dropped_count);
    worker.meter.update_batching(relay_->record_load(worker_index, sample));
    usage_.record_cpu_time(now, cpu_time_);
  }
  worker.step = Step::kSleep;
  worker.step_time = now;
  if (worker.has_backlog) return;
  const LoadMeter::Wait wait = worker.meter.begin_wait(local_time, worker.timeout);
  if (!wait.is_batching && (!worker.socket.empty() || worker.is_wake_requested)) return;
  if (!wait.is_batching) worker.step = Step::kWait;
  if (wait.end_time > local_time) worker.step_time = clock_.to_true_time(wait.end_time) + kWakeUpDelay;
}

}  // namespace wovenline

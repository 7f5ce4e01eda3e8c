#include "lab/simulator/simulated_relay.h"

#include "clock/mesh_clock.h"
#include "wire/datagram_header.h"

namespace wovenline {
namespace {

// How often a relay process reads its wall clock and checks whether its drain is over.
constexpr Duration kPeriodicWorkInterval = 250ms;

}  // namespace

SimulatedRelay::SimulatedRelay(const SkewedClock& clock, uint64_t seed, std::function<RelayConfig()> make_config,
                               ReportCallback send_report)
    : SimulatedProcess(clock, seed), make_config_(std::move(make_config)), send_report_(std::move(send_report)) {}

void SimulatedRelay::start_relay() {
  if (relay_ || stop_count_ > 0) return;
  close_socket();
  RelayConfig config = make_config_();
  config.saved_clock_state = saved_clock_state_;
  worker_poll_times_.assign(config.worker_count, get_time());
  periodic_work_time_ = report_time_ = clock_save_time_ = get_time() + kPeriodicWorkInterval;
  relay_ = std::make_unique<Relay>(config, get_local_time(), get_wall_time(), entropy_,
                                   [this](size_t worker_index) { wake_worker(worker_index); });
  if (cpu_model_) cpu_model_->set_relay(get_time(), relay_.get(), config.worker_count);
  relay_->set_black_hole(black_hole_count_ > 0);
  observe_wall_clock();
  update_timer();
}

void SimulatedRelay::stop_relay() {
  relay_.reset();
  if (cpu_model_) cpu_model_->set_relay(get_time(), nullptr, 0);
  is_draining_ = false;
  close_socket();
}

void SimulatedRelay::apply_event(const Event& event, bool is_undo, double busiest_use) {
  if (cpu_model_ && (event.is_cpu_event() || event.action == EventAction::kPause)) {
    cpu_model_->apply_event(get_time(), event, is_undo, busiest_use);
    return set_timer(get_time());
  }
  const int sign = is_undo ? -1 : 1;
  switch (event.action) {
    case EventAction::kKill:
    case EventAction::kDrain:
      stop_count_ += sign;
      if (is_undo) {
        // Another disk implies a reboot, after which no saved clock state is valid.
        if (event.disk != DiskState::kKeep) saved_clock_state_.clear();
        start_relay();
      } else if (event.action == EventAction::kKill) {
        stop_relay();
      } else if (relay_ && !std::exchange(is_draining_, true)) {
        relay_->begin_drain();
      }
      break;
    case EventAction::kPause:
      is_undo ? resume_process() : pause_process();
      break;
    case EventAction::kStepClock:
    case EventAction::kSlewClock:
      clock_faults_.apply_event(get_time(), event, is_undo);
      break;
    case EventAction::kBlackHole:
      black_hole_count_ += sign;
      if (relay_) relay_->set_black_hole(black_hole_count_ > 0);
      break;
    default:
      break;
  }
}

void SimulatedRelay::process_datagram(const NetworkPath& source, MutableBytes datagram, Duration socket_delay) {
  if (!relay_) return;
  const size_t steering_byte = datagram.size() > kSteeringByteOffset ? datagram[kSteeringByteOffset] : 0;
  const size_t worker_index = steering_byte % worker_poll_times_.size();
  if (cpu_model_) {
    cpu_model_->queue_datagram(get_time(), worker_index, source, datagram);
    return update_timer();
  }
  relay_->receive_datagram(worker_index, get_local_time(), source, datagram, socket_delay);
  wake_worker(worker_index);
}

void SimulatedRelay::wake_worker(size_t worker_index) {
  if (cpu_model_) {
    cpu_model_->wake_worker(get_time(), worker_index);
    return update_timer();
  }
  if (worker_poll_times_[worker_index] <= get_time() + kWakeUpDelay) return;
  worker_poll_times_[worker_index] = get_time() + kWakeUpDelay;
  update_timer();
}

void SimulatedRelay::process_timer() {
  if (relay_ && cpu_model_ && !cpu_model_->run_workers(get_time())) return update_timer();
  if (relay_ && get_time() >= periodic_work_time_) run_periodic_work();
  if (!relay_) return;
  if (cpu_model_) return update_timer();
  for (size_t worker_index = 0; worker_index < worker_poll_times_.size(); ++worker_index) {
    Duration& poll_time = worker_poll_times_[worker_index];
    if (poll_time > get_time()) continue;
    // A wake-up during the poll lowers poll_time again.
    poll_time = kEndOfTime;
    const Duration timeout = to_true_time(relay_->poll(worker_index, get_local_time(), *this));
    poll_time = std::min(poll_time, timeout + kWakeUpDelay);
  }
  update_timer();
}

void SimulatedRelay::run_periodic_work() {
  periodic_work_time_ = get_time() + kPeriodicWorkInterval;
  observe_wall_clock();
  if (get_time() >= clock_save_time_) save_clock_state();
  if (get_time() >= report_time_) {
    report_time_ = get_time() + kLoadReportInterval;
    send_report_(get_time(), relay_->build_load_report());
  }
  if (is_draining_ && relay_->is_drained()) {
    stop_relay();
    start_relay();
  }
}

void SimulatedRelay::observe_wall_clock() {
  relay_->observe_wall_clock(get_local_time(), get_wall_time(), clock_faults_.get_state(get_time()).error_bound);
}

void SimulatedRelay::save_clock_state() {
  relay_->export_clock_state([this](ByteVector state) {
    if (state.empty()) return;
    saved_clock_state_ = std::move(state);
    clock_save_time_ = get_time() + kClockStateInterval;
  });
}

void SimulatedRelay::update_timer() {
  if (cpu_model_) return set_timer(std::max(get_time(), cpu_model_->get_next_run_time(periodic_work_time_)));
  set_timer(std::min(periodic_work_time_, *std::min_element(worker_poll_times_.begin(), worker_poll_times_.end())));
}

}  // namespace wovenline

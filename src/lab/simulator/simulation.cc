#include "lab/simulator/simulation.h"

#include "common/assertion.h"
#include "lab/simulator/engine/addressing.h"
#include "lab/simulator/layout.h"

namespace wovenline {
namespace {

// `run` starts its relays one after another and begins the warm-up when all are ready.
constexpr Duration kStartupDuration = 3s;
constexpr Duration kRelayStartSpread = 500ms;
// After the measured time, the last GET requests may wait this long for the control nodes.
constexpr Duration kFinalCheckTimeout = 30s;

Duration get_start_time(const Scenario& scenario) { return -scenario.warmup - kStartupDuration; }

AdmissionConfig make_admission_config(const Scenario& scenario) {
  MeshKey key{.id = 1};
  SeededEntropy(scenario.seed).fill_bytes(key.secret);
  return {.keys = {{key}}, .links = scenario.list_unmeasured_links()};
}

}  // namespace

Simulation::Simulation(Scenario scenario, size_t thread_count)
    : scenario_(std::move(scenario)),
      plan_(make_call_plan(scenario_, scenario_.seed)),
      thread_count_(thread_count),
      results_{.mode = "simulate", .record = RunRecord(plan_)},
      network_(scenario_, scenario_.events),
      scheduler_(get_start_time(scenario_)),
      control_(scheduler_, network_.get_timeline(), make_admission_config(scenario_)),
      backend_(scheduler_, control_, plan_, results_.record.calls,
               [this](size_t call_index, const std::array<Ticket, 2>& tickets) { start_call(call_index, tickets); }),
      engine_(network_, plan_layout(scenario_, plan_), get_start_time(scenario_), thread_count) {
  enable_assertions();
  rebinds_.add_events(scenario_.events, 0us);
  Random random(combine_hashes(scenario_.seed, scenario_.relays.size()));
  for (RelayIndex relay = 0; relay < scenario_.relays.size(); ++relay) add_relay(relay, random);
  for (CallerIndex caller = 0; caller < plan_.get_caller_count(); ++caller) {
    callers_.emplace_back(plan_, caller, scenario_.link_tuning, results_.record.callers[caller]);
    engine_.attach_node(get_caller_node(scenario_, caller), callers_.back());
  }
  for (const EventStep& step : list_event_steps(scenario_.events)) {
    scheduler_.schedule_at(step.time, [this, step] { apply_event(scenario_.events[step.event_index], step.is_undo); });
  }
}

void Simulation::add_relay(RelayIndex relay, Random& random) {
  const ScenarioRelay& entry = scenario_.relays[relay];
  contacts_.push_back(
      {to_relay_id(relay), entry.name, scenario_.regions[entry.region].name, {to_socket_address({relay})}});
  const SkewedClock clock{.offset = random.draw_duration(0s, 1h),
                          .drift_ppm = (2 * random.draw_fraction() - 1) * scenario_.relay_clock_drift_ppm};
  const auto send_report = [this, relay](Duration time, LoadReport report) {
    const std::lock_guard lock(report_mutex_);
    pending_reports_.push_back({time, relay, std::move(report)});
  };
  const auto make_config = [this, relay] { return make_relay_config(relay); };
  engine_.attach_node(relay, relays_.emplace_back(clock, random(), make_config, send_report));
  if (std::ranges::any_of(scenario_.events, &Event::is_cpu_event))
    relays_.back().enable_cpu_model(clock, random(), scenario_.relay_cpu_cost_error);
  schedule_relay_action(relay, get_time() + random.draw_duration(0s, kRelayStartSpread), &SimulatedRelay::start_relay);
}

RelayConfig Simulation::make_relay_config(RelayIndex relay) const {
  RelayConfig config{.self = contacts_[relay],
                     .seeds = contacts_,
                     .keys = control_.get_keys(),
                     .worker_count = scenario_.relay_worker_count,
                     .link_tuning = scenario_.link_tuning,
                     .path_selection = scenario_.path_selection};
  config.seeds.erase(config.seeds.begin() + relay);
  config.capacity_callers = scenario_.relay_capacity_calls;
  return config;
}

void Simulation::schedule_relay_action(RelayIndex relay, Duration time, std::function<void(SimulatedRelay&)> action) {
  engine_.schedule_action(relay, time, [this, relay, action = std::move(action)] { action(relays_[relay]); });
}

void Simulation::schedule_caller_action(CallerIndex caller, Duration time,
                                        std::function<void(SimulatedCaller&)> action) {
  engine_.schedule_action(get_caller_node(scenario_, caller), time,
                          [this, caller, action = std::move(action)] { action(callers_[caller]); });
}

void Simulation::apply_event(const Event& event, bool is_undo) {
  const Duration now = scheduler_.get_time();
  if (event.action == EventAction::kPartition || event.target.is_control()) {
    control_.apply_event(event, is_undo);
  } else if (event.action == EventAction::kRebind) {
    for (CallerIndex caller = 0; caller < plan_.get_caller_count(); ++caller) {
      Endpoint endpoint = get_caller_endpoint(plan_, caller);
      endpoint.network_index = event.callers.network_index;
      if (endpoint.group != event.callers.group || !event.callers.contains_caller(endpoint.index)) continue;
      const uint32_t generation = rebinds_.get_generation(endpoint, now);
      schedule_caller_action(caller, now, [&event, generation](SimulatedCaller& node) {
        node.set_address_generation(event.callers.network_index, generation);
      });
    }
  } else if (!event.is_network_event()) {
    const std::vector<RelayIndex> targets = scenario_.list_relays(event.target);
    double busiest_use = 0;
    for (const RelayIndex relay : targets) {
      if (const auto& model = relays_[relay].get_cpu_model())
        busiest_use = std::max(busiest_use, model->get_mean_use());
    }
    for (const RelayIndex relay : targets) {
      schedule_relay_action(relay, now, [&event, is_undo, busiest_use](SimulatedRelay& node) {
        node.apply_event(event, is_undo, busiest_use);
      });
    }
  }
}

void Simulation::start_call(size_t call_index, const std::array<Ticket, 2>& tickets) {
  for (size_t participant = 0; participant < tickets.size(); ++participant) {
    const CallerIndex caller = get_caller_index(call_index, participant);
    schedule_caller_action(caller, scheduler_.get_time(),
                           [ticket = tickets[participant]](SimulatedCaller& node) { node.join_call(ticket); });
    schedule_caller_action(caller, plan_.calls[call_index].end_time, &SimulatedCaller::leave_call);
  }
}

void Simulation::deliver_load_reports() {
  std::sort(pending_reports_.begin(), pending_reports_.end(), [](const auto& first, const auto& second) {
    return std::tie(first.time, first.relay) < std::tie(second.time, second.relay);
  });
  for (const PendingReport& pending : pending_reports_) {
    std::optional<ControlUpdate> update = control_.receive_load_report(pending.relay, pending.report);
    if (!update) continue;
    schedule_relay_action(pending.relay, get_time(), [update = std::move(*update)](SimulatedRelay& node) {
      if (Relay* relay = node.get_relay()) relay->apply_control_update(update);
    });
  }
  pending_reports_.clear();
}

// In each step the scheduler runs first, so that it can start things on the nodes at their exact times.
void Simulation::run_until(Duration end_time) {
  end_time = std::min(end_time, scenario_.duration);
  while (get_time() < end_time) run_step(end_time);
}

void Simulation::run_step(Duration max_end_time) {
  const Duration next_time = std::min(engine_.get_next_event_time(), scheduler_.get_next_time());
  const Duration step_end_time = std::min(next_time + engine_.get_lookahead(), max_end_time);
  const Duration leading_end_time = std::min(engine_.find_leading_end_time(next_time, step_end_time), max_end_time);
  scheduler_.run_until(leading_end_time);
  engine_.run_step(step_end_time, leading_end_time);
  deliver_load_reports();
}

Json Simulation::finish_run() {
  run_until(scenario_.duration);
  while (backend_.has_open_calls() && scheduler_.get_time() < scenario_.duration + kFinalCheckTimeout) {
    scheduler_.run_until(scheduler_.get_time() + 1s);
  }
  const WireCounters wire = engine_.collect_wire_counters();
  results_.wire = &wire;
  Duration cpu_time{};
  for (const SimulatedRelay& relay : relays_) {
    if (const auto& model = relay.get_cpu_model()) cpu_time += model->get_cpu_time();
  }
  results_.notes = {
      std::string("Simulated on virtual time, with real payloads and ciphers. ") +
      (cpu_time > 0us ? "The relays' CPU and etcd are models." : "Processing takes no time, and etcd is a model.")};
  results_.extra_fields = {
      {"simulation", {{"datagrams", count_sent_datagrams()}, {"relay_cpu_seconds", to_seconds(cpu_time)}}}};
  Json report = build_report(scenario_, plan_, results_, thread_count_);
  results_.wire = nullptr;
  return report;
}

}  // namespace wovenline

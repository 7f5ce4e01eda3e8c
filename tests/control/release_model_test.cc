// Random faults of relays and leaders, under callers that move between relays. No live call may be released, unless a
// relay that has carried it since its last report has expired, and then its next report must restore it. Every other
// call must be released once the faults have ended.
#include "admission_fixture.h"

namespace wovenline {
namespace {

constexpr Duration kIdleTimeout = 20s;
constexpr Duration kFaultDuration = 10min;
constexpr Duration kExpiryTimeout = 10 * kIdleTimeout;

enum class RelayCondition : uint8_t { kHealthy, kReportsBlocked, kPartitioned, kDraining, kStopped };

struct ModelRelay {
  RelayCondition condition = RelayCondition::kHealthy;
  Instant fault_end_time = kNever;
  std::vector<ActiveCall> new_calls;
  // With the time of the close. They are kept until a report arrives.
  std::vector<std::pair<CallId, Instant>> closed_calls;
};

struct RelayAbsence {
  // Since any node last reached the relay, and the part of that in which its region reported.
  Duration duration{};
  Duration observed_duration{};
  bool has_reported_drain = false;
  bool has_expired = false;
};

struct ModelCall {
  CallRecord record;
  RelayId relay = kNoRelay;
  // Callers that have attached once may know every relay.
  bool knows_all_relays = false;
  Instant next_step_time;
  Instant last_carried_time;
  // The relays that have carried the call since a report last listed it, and whether one of them has expired.
  std::set<RelayId> unreported_relays;
  bool may_be_released = false;
};

class ReleaseModelTest : public AdmissionFixture, public testing::WithParamInterface<int> {
 protected:
  void start_mesh() {
    config_.idle_timeout = kIdleTimeout;
    add_two_regions(3);
    mesh_.add_region("far", 1);
    mesh_.add_region("farther", 2);
    mesh_.link_regions("far", "farther", 10ms);
    for (size_t id = 1; id <= mesh_.get_relay_count(); ++id) relays_[id] = {};
    start_leader();
  }

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  // Short and long ones are equally likely.
  Duration draw_duration() { return kLoadReportInterval * (1 + draw_below(2U << draw_below(9))); }
  RelayId draw_relay() { return 1 + draw_below(relays_.size()); }

  void set_condition(RelayId id, RelayCondition condition) {
    ModelRelay& relay = relays_[id];
    if (condition == RelayCondition::kStopped) {
      relay = {};
      ++mesh_.get_report(id).incarnation;
    }
    relay.condition = condition;
    relay.fault_end_time = condition == RelayCondition::kHealthy    ? kNever
                           : condition == RelayCondition::kDraining ? now_ + 1s
                                                                    : now_ + draw_duration();
    mesh_.get_report(id).draining = condition == RelayCondition::kDraining;
    mesh_.set_running(id, condition != RelayCondition::kStopped && condition != RelayCondition::kPartitioned);
  }

  void inject_faults() {
    for (const auto& [id, relay] : relays_) {
      if (now_ < relay.fault_end_time) continue;
      const auto next = draw_below(3) == 0 ? RelayCondition::kPartitioned : RelayCondition::kHealthy;
      set_condition(id, relay.condition == RelayCondition::kDraining ? RelayCondition::kStopped : next);
    }
    if (draw_below(60) == 0) set_condition(draw_relay(), static_cast<RelayCondition>(1 + draw_below(4)));
    if (draw_below(600) == 0) {
      service_->step_down();
      if (draw_below(2) == 0) {
        service_.emplace(config_, now_, entropy_);
        for (const ByteVector& batch : log_) ASSERT_TRUE(service_->apply_batch(batch));
      }
      service_->become_leader(now_);
    }
  }

  void attach_call(ModelCall& call) {
    const RelayList& ticket_relays = call.record.placement[draw_below(2)];
    const RelayId id = call.knows_all_relays ? draw_relay() : ticket_relays[draw_below(ticket_relays.size())];
    ModelRelay& relay = relays_[id];
    if (relay.condition == RelayCondition::kStopped || relay.condition == RelayCondition::kDraining) return;
    relay.new_calls.push_back({call.record.call_id});
    call.relay = id;
    call.unreported_relays.insert(id);
    call.knows_all_relays = true;
    call.next_step_time = now_ + draw_duration();
  }

  void step_call(ModelCall& call) {
    if (call.relay != kNoRelay && relays_[call.relay].condition == RelayCondition::kStopped) {
      call.relay = kNoRelay;
      call.next_step_time = now_;
    }
    if (call.relay != kNoRelay) call.last_carried_time = now_;
    if (now_ < call.next_step_time) return;
    if (call.relay == kNoRelay || draw_below(4) != 0) return attach_call(call);
    // The callers close the call, and may open it again.
    relays_[std::exchange(call.relay, kNoRelay)].closed_calls.emplace_back(call.record.call_id, now_);
    call.knows_all_relays = false;
    call.next_step_time = now_ + draw_duration();
  }

  void send_report(RelayId id) {
    ModelRelay& relay = relays_[id];
    std::vector<ActiveCall> active_calls = std::exchange(relay.new_calls, {});
    mesh_.get_report(id).slice_index = (now_.time_since_epoch() / kLoadReportInterval + id) % kCallSliceCount;
    std::optional<LoadReport> report = mesh_.build_report(id);
    if (!report || relay.condition == RelayCondition::kReportsBlocked) return;
    for (const ModelCall& call : calls_) {
      if (call.relay == id && call.record.call_id % kCallSliceCount == report->slice_index)
        active_calls.push_back({call.record.call_id});
    }
    report->active_calls = std::move(active_calls);
    for (const auto& [call_id, time] : std::exchange(relay.closed_calls, {}))
      report->ended_calls.push_back({call_id, 0, {}, {.age_ms = static_cast<uint32_t>((now_ - time) / 1ms)}});
    service_->receive_load_report(now_, *report);
    region_report_times_[mesh_.get_region(id)] = now_;
    absences_[id].has_reported_drain = report->draining;
    for (const ActiveCall& call : report->active_calls) check_reported_call(id, call.call_id);
  }

  void check_reported_call(RelayId id, CallId call_id) {
    EXPECT_NE(service_->get_ledger().get_calls().find_by_id(call_id), nullptr)
        << "a call of relay " << id << " was not restored";
    for (ModelCall& call : calls_) {
      if (call.record.call_id != call_id) continue;
      call.unreported_relays = {call.relay};
      call.may_be_released = false;
    }
  }

  // The model measures each absence itself, so that a premature expiry excuses no release.
  void check_expiries() {
    for (const auto& [id, relay] : relays_) {
      RelayAbsence& absence = absences_[id];
      if (relay.condition != RelayCondition::kStopped && relay.condition != RelayCondition::kPartitioned) {
        absence.duration = absence.observed_duration = 0s;
      } else {
        absence.duration += kLoadReportInterval;
        if (now_ - region_report_times_[mesh_.get_region(id)] <= kSilenceTimeout)
          absence.observed_duration += kLoadReportInterval;
      }
      const bool has_expired = !service_->get_ledger().get_directory()->contains(id);
      if (has_expired && !absence.has_expired) {
        EXPECT_GE(absence.has_reported_drain ? absence.duration : absence.observed_duration, kExpiryTimeout)
            << "relay " << id << " expired early";
      }
      absence.has_expired = has_expired;
      // The expiry of a drained relay in a silent region excuses no release.
      if (!has_expired || absence.observed_duration < kExpiryTimeout) continue;
      for (ModelCall& call : calls_) call.may_be_released |= call.unreported_relays.contains(id);
    }
  }

  void run_step() {
    now_ += kLoadReportInterval;
    inject_faults();
    if (draw_below(2) == 0) {
      const CallReply reply = execute_request(make_put(std::to_string(offered_count_++)));
      if (reply.outcome == CallOutcome::kCreated)
        calls_.push_back({.record = reply.record, .next_step_time = now_ + draw_duration(), .last_carried_time = now_});
    }
    for (ModelCall& call : calls_) step_call(call);
    // These callers have given up.
    std::erase_if(calls_, [&](const ModelCall& call) { return now_ - call.last_carried_time > kIdleTimeout / 3; });
    for (const auto& [id, relay] : relays_) send_report(id);
    service_->poll(now_);
    store_batches();
    check_expiries();
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  std::map<RelayId, ModelRelay> relays_;
  std::map<RelayId, RelayAbsence> absences_;
  std::map<std::string, Instant> region_report_times_;
  std::vector<ModelCall> calls_;
};

TEST_P(ReleaseModelTest, ReleasesOnlyAbandonedCalls) {
  start_mesh();
  for (const Instant end_time = now_ + kFaultDuration; now_ < end_time;) {
    run_step();
    for (const ModelCall& call : calls_) {
      const Ledger& ledger = service_->get_ledger();
      if (call.may_be_released && ledger.get_released_calls().find_by_id(call.record.call_id) != nullptr) continue;
      ASSERT_NE(ledger.get_calls().find_by_id(call.record.call_id), nullptr)
          << "call " << call.record.call_name << " was released on relay " << call.relay;
    }
  }
  for (const auto& [id, relay] : relays_) set_condition(id, RelayCondition::kHealthy);
  run_for(kIdleTimeout * 5 / 4 + 16s);
  EXPECT_EQ(service_->get_call_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReleaseModelTest, testing::Range(1, 101));

}  // namespace
}  // namespace wovenline

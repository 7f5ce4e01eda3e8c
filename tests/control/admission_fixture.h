// A leader on virtual time, with a vector for its store and a SyntheticMesh for its relays.
#pragma once

#include <gmock/gmock.h>

#include "control/admission_service.h"
#include "control_support/synthetic_mesh.h"

namespace wovenline {

class AdmissionFixture : public testing::Test {
 protected:
  static constexpr MeshTime kWallTime{1'800'000'000s};

  // Call this after building mesh_ and config_.
  void start_leader() {
    service_.emplace(config_, now_, entropy_);
    service_->become_leader(now_);
    run_for(3s);
  }

  void run_for(Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time;) {
      now_ += kLoadReportInterval;
      for (size_t relay = 1; relay <= mesh_.get_relay_count(); ++relay) {
        const std::optional<LoadReport> report =
            silent_relays_.contains(relay) ? std::nullopt : mesh_.build_report(relay);
        const std::optional<ControlUpdate> update =
            report ? service_->receive_load_report(now_, *report) : std::nullopt;
        if (!update) continue;
        for (CallId call_id : update->revoked_calls) revoked_calls_[relay].insert(call_id);
        for (const RateUpdate& rates : update->rate_updates) rate_updates_[relay] = rates;
      }
      service_->poll(now_);
      store_batches();
    }
  }

  void store_batches() {
    while (std::optional<LedgerBatch> batch = is_store_available_ ? service_->take_batch() : std::nullopt) {
      if (!batch->bytes.empty()) log_.push_back(std::move(batch->bytes));
      service_->confirm_batch();
    }
  }

  std::shared_ptr<std::optional<CallReply>> submit_request(const CallRequest& request) {
    auto reply = std::make_shared<std::optional<CallReply>>();
    service_->submit_request(now_, wall_time_, request, [reply](CallReply value) {
      EXPECT_FALSE(reply->has_value());
      *reply = std::move(value);
    });
    return reply;
  }

  CallReply execute_request(const CallRequest& request) {
    const auto reply = submit_request(request);
    store_batches();
    return reply->value();
  }

  static CallRequest make_put(const std::string& name, const std::string& from = "a", const std::string& to = "b") {
    return {CallMethod::kPut, name, {{{"p1", from, {64, 300}}, {"p2", to}}}};
  }

  bool has_call(const std::string& name) {
    return execute_request({CallMethod::kGet, name}).outcome == CallOutcome::kOk;
  }

  // Returns the records of those that were admitted; the others must get 429.
  std::vector<CallRecord> offer_calls(size_t count, const std::string& from = "a", const std::string& to = "b") {
    std::vector<CallRecord> records;
    for (size_t index = 0; index < count; ++index) {
      const CallReply reply = execute_request(make_put("call-" + std::to_string(offered_count_++), from, to));
      if (reply.outcome == CallOutcome::kCreated) {
        records.push_back(reply.record);
      } else {
        EXPECT_EQ(reply.outcome, CallOutcome::kRefused) << reply.error.message;
      }
    }
    return records;
  }

  void add_two_regions(size_t relay_count = 2, uint32_t capacity_callers = 10'000) {
    mesh_.add_region("a", relay_count, capacity_callers);
    mesh_.add_region("b", relay_count, capacity_callers);
    mesh_.link_regions("a", "b", 30ms);
  }

  SyntheticMesh mesh_;
  // These run, but their reports do not arrive.
  std::set<RelayId> silent_relays_;
  AdmissionConfig config_{.keys = {{{.id = 1, .secret = {1}}}}};
  SeededEntropy entropy_{1};
  Instant now_{1000s};
  MeshTime wall_time_ = kWallTime;
  std::optional<AdmissionService> service_;
  bool is_store_available_ = true;
  std::vector<ByteVector> log_;
  std::map<RelayId, std::set<CallId>> revoked_calls_;
  std::map<RelayId, RateUpdate> rate_updates_;
  size_t offered_count_ = 0;
};

}  // namespace wovenline

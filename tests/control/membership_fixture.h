// A leader of two regions whose relays expire after 100 s.
#pragma once

#include "admission_fixture.h"
#include "wire/message_codec.h"
#include "wire/relay_assignment.h"

namespace wovenline {

class MembershipFixture : public AdmissionFixture {
 protected:
  void SetUp() override {
    config_.idle_timeout = 10s;
    add_two_regions();
    start_leader();
  }

  // The first report of a relay whose address follows from host_index.
  LoadReport assign_relay(uint32_t host_index, const std::string& region = "a") {
    LoadReport report{
        .contact = {.region = region, .addresses = {{IpAddress::from_ipv4(0xc6130000 + host_index), 7000}}},
        .ready = true,
        .capacity_callers = 10'000};
    service_->assign_relay_id(now_, report.contact,
                              [&](const auto& result) { report.generation = std::get<uint32_t>(result); });
    store_batches();
    report.contact.id = get_assigned_relay_id(report.generation);
    report.contact.name = make_default_relay_name(report.contact.id);
    return report;
  }

  ReportRejection send_report(const LoadReport& report) {
    return service_->receive_load_report(now_, report).value().rejection;
  }
  bool has_relay(RelayId relay) const { return service_->get_ledger().get_directory()->contains(relay); }

  void restart_leader(size_t first_batch_index = 0) {
    service_.emplace(config_, now_, entropy_);
    for (size_t index = first_batch_index; index < log_.size(); ++index)
      ASSERT_TRUE(service_->apply_batch(log_[index]));
    service_->become_leader(now_);
  }

  // The present service stands for another node, which keeps running.
  void restart_leader_beside_peer() {
    std::vector<CallObservations> pages;
    do {
      const CallObservations page =
          service_->list_observations(now_, pages.empty() ? 0 : pages.back().next_shard_index);
      pages.push_back(decode_message<CallObservations>(encode_message(page)).value());
    } while (pages.back().next_shard_index != 0);
    restart_leader();
    for (const CallObservations& page : pages) service_->add_observations(now_, page);
  }

  // The new leader then has only what checkpoints have written.
  void restart_leader_after_truncation() {
    for (const size_t old_batch_count = log_.size();;) {
      service_->request_heartbeat();
      LedgerBatch batch = service_->take_batch().value();
      service_->confirm_batch();
      log_.push_back(std::move(batch.bytes));
      if (batch.first_needed_sequence > old_batch_count) return restart_leader(batch.first_needed_sequence - 1);
    }
  }
};

}  // namespace wovenline

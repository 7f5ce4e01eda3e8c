// An emulator in the test's process, and plain sockets in the roles of relays and callers.
#pragma once

#include <gmock/gmock.h>

#include "lab/addressing/block_reservation.h"
#include "lab/emulator/emulator.h"
#include "lab/scenario/scenario_parser.h"
#include "net/clocks.h"

namespace wovenline {

// Regions a and b with two relays each, and the group "main" of one call from a to b.
class EmulatorFixture : public testing::Test {
 protected:
  static constexpr LabNodeIndex kRelayA0 = 0;
  static constexpr LabNodeIndex kRelayA1 = 1;
  static constexpr LabNodeIndex kRelayB0 = 2;
  static constexpr LabNodeIndex kControl0 = 4;
  static constexpr LabNodeIndex kControl1 = 5;

  // Measured time starts now.
  void start_emulator(const std::string& link_conditions, const std::string& access_conditions = "delay_ms = 10",
                      bool starts_workers = true) {
    scenario_ = parse_scenario(R"(duration_s = 600
                                  regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
                                  calls = [{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [], access = { )" +
                                   access_conditions + R"( } }]
                                  links = [{ between = ["a", "b"], )" +
                                   link_conditions + " }]",
                               "test.toml");
    emulator_.emplace(scenario_, EmulatorConfig{.addresses = get_addresses(),
                                                .worker_count = 3,
                                                .planned_callers = {Endpoint::for_caller(0, 0, 0)}});
    emulator_->get_context().clock.set_start_time(read_clock(CLOCK_MONOTONIC));
    if (starts_workers) emulator_->start_workers();
  }

  // The times in keys count from now.
  void inject_event(const std::string& keys) {
    EmulatorContext& context = emulator_->get_context();
    context.add_events(parse_event_file("[[events]]\n" + keys, "events", scenario_),
                       context.clock.get_reading().to_scenario_time(read_monotonic_clock()));
  }

  const AddressPlan& get_addresses() const { return reservation_.get_plan(); }
  SocketAddress get_listen_address(LabNodeIndex node, uint16_t port = kLabRelayPort) const {
    return {get_addresses().get_listen_ip(node), port};
  }
  SocketAddress get_advertised_address(LabNodeIndex node, uint16_t port = kLabRelayPort) const {
    return {get_addresses().get_advertised_ip(node), port};
  }

  BlockReservation reservation_;
  Scenario scenario_;
  std::optional<Emulator> emulator_;
};

}  // namespace wovenline

// The clocks of relays and callers on virtual time, with their exchanges but without links or routing.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>

#include "clock/access_clock.h"
#include "clock/relay_clocks.h"
#include "common/random.h"
#include "flow/flow_clock.h"

namespace wovenline {

struct TestClock {
  Duration origin{};
  double rate_error_ppm = 0;

  Instant read_time(Duration true_time) const {
    return Instant{origin + true_time + from_seconds(to_seconds(true_time) * rate_error_ppm / 1e6)};
  }
};

struct TestDelays {
  Duration forward{};
  Duration reverse = forward;
  Duration jitter{};
};

// Every packet of every call is checked: its proven age must not be less than its true age.
class ClockNetworkTest : public testing::Test {
 protected:
  static constexpr Duration kUtcOrigin = 500'000h;

  struct Host {
    TestClock clock;
    Duration wall_error{};
    std::optional<Duration> error_bound = 2ms;
    // If set, error_bound grows as the kernel's maxerror does between two updates.
    Duration poll_interval{};
    RelayClocksConfig config;
    std::unique_ptr<RelayClocks> clocks;
    // A packet does not outlive the process of either end of its link.
    Duration start_time{};
  };
  struct Caller {
    TestClock clock;
    // forward is the uplink.
    TestDelays access{20ms};
    CallClock call_clock;
    // By host index.
    std::map<size_t, AccessClock> access_clocks;
    size_t primary_index = 0;
    // The hosts that get heartbeats beside the primary.
    std::vector<size_t> standbys;
    // See AccessClock::add_exchange.
    Duration asserted_delay{};
    // If set, the application reports UTC with this error, and claims 1 ms.
    std::optional<Duration> utc_error;
    // The true time until which the caller does not run.
    Duration resume_time{};
    std::optional<Instant> last_run_time;
  };
  // One direction of a call.
  struct Call {
    std::vector<size_t> route;
    Caller sender;
    Caller receiver;
    FlowClock flow_clock;
    // Of the last packet: its proven age minus its true age. nullopt without a proof.
    std::optional<Duration> cost;
    Duration max_cost{};
    // Of the last packet, at the receiver.
    std::optional<ClockTranslation> translation;
    // The true send times and the headers of the last deadline's packets.
    std::deque<std::pair<Duration, PacketHeader>> sent_packets;
  };

  // The hosts start at the next run_for.
  void add_hosts(size_t count);
  void set_link(size_t first, size_t second, const TestDelays& delays);
  // Hosts 0 and 1 are one region, 2 and 3 the next, and so on. All pairs have a trunk.
  void add_regions(size_t region_count, const TestDelays& delays);
  Call& add_call(const std::vector<size_t>& route);
  void restart_relay(size_t index);
  void reboot_host(size_t index);
  // Like a live migration: for duration, the host does nothing and all its clocks stand still.
  void freeze_host(size_t index, Duration duration);
  // For duration the caller does nothing, and its clock advances by counted_duration.
  void stop_caller(Caller& caller, Duration duration, Duration counted_duration) const;
  // Sends the packets of the last deadline again, on the current route.
  void replay_packets(Call& call);
  // call.cost is that of a packet of send_time that is delivered now.
  virtual void check_cost(const Call& call, Duration send_time);
  void run_for(Duration duration);
  // The cost of a call that starts now and has no history, after two seconds.
  Duration measure_cost(const std::vector<size_t>& route);
  Duration measure_worse_cost(size_t first, size_t second);
  ClockCondition get_condition(size_t index) const { return hosts[index].clocks->get_snapshot().condition; }

  Duration now{};
  // Cleared for a time in which no measurement can show a false clock.
  bool checks_cost = true;
  Random random{1};
  std::deque<Host> hosts;

 private:
  // Indexed by the local host and the remote one.
  using LaneIndex = std::pair<size_t, size_t>;
  struct Lane {
    TestDelays delays;
    RelayClocks::Remote remote;
    LinkOffset offset;
    int session_number = 0;
  };

  void start_relay(size_t index, Bytes saved_state);
  void observe_wall_clock(Host& host) const;
  void update_lane(LaneIndex index, const std::optional<ClockProbe>& probe);
  Instant advance_caller_time(Caller& caller) const;
  void run_call(Call& call);
  void send_heartbeats(Caller& caller, size_t primary_index, Duration phase);
  void send_heartbeat(Caller& caller, size_t relay_index);
  // nullptr if the caller has not measured the current clock of that relay.
  const AccessClock* find_access_clock(Caller& caller, size_t relay_index) const;
  void send_packet(Call& call, PacketHeader header, Duration send_time);
  void forward_packet(Call& call, size_t hop_index, PacketHeader header, Duration send_time);
  void receive_packet(Call& call, PacketHeader header, Duration send_time);
  // A task for a frozen host waits, as a datagram does in its socket.
  void schedule_task(Duration delay, Duration jitter, std::optional<size_t> host_index, std::function<void()> task);
  // A task of a stopped caller waits too.
  void schedule_downlink_task(Caller& caller, size_t relay_index, const std::function<void()>& task);
  void run_caller_task(Caller& caller, const std::function<void()>& task);

  std::map<LaneIndex, Lane> lanes_;
  std::deque<Call> calls_;
  std::multimap<Duration, std::pair<std::optional<size_t>, std::function<void()>>> tasks_;
  std::optional<size_t> frozen_host_;
  Duration resume_time_{};
};

}  // namespace wovenline

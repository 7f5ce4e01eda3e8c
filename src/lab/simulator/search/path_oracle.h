// Decides from the scenario alone when a flow had a path, which is the premise of promises 3 and 4.
#pragma once

#include "lab/checker/flow_trace.h"

namespace wovenline {

// What every link of a path must offer, in both directions, and the whole path.
struct PathRequirement {
  double max_loss_fraction = 0;
  // For the one-way delay with jitter, plus one round trip of each access link for the bounds on the callers' clocks.
  Duration max_delay{};
};

class PathOracle {
 public:
  // The references outlive the oracle.
  PathOracle(const Scenario& scenario, const CallPlan& plan);

  // The spans without a start or end of an event in which the flow of sender has a path of at most kMaxRouteLength
  // relays that meets requirement, has room for the audio of all calls, and has done so for kSettlingTime.
  std::vector<TimeSpan> list_spans_with_path(CallerIndex sender, const PathRequirement& requirement);

  // The time that the mesh has to find a relay or link that came back.
  static constexpr Duration kSettlingTime = 5s;

 private:
  bool has_path(CallerIndex sender, const PathRequirement& requirement, const TimeSpan& span);
  // Removes from spans each time at which a trace of caller's link is too slow for audio, and the kSettlingTime after
  // a long outage.
  void remove_trace_outages(const Endpoint& caller, std::vector<TimeSpan>& spans);
  bool is_relay_working(RelayIndex relay, const TimeSpan& span) const;
  // The largest cost at any of times; nullopt if the hop fails requirement at one of them.
  std::optional<Duration> find_hop_cost(const Endpoint& source, const Endpoint& destination,
                                        const PathRequirement& requirement, const std::vector<Duration>& times);

  const Scenario& scenario_;
  const CallPlan& plan_;
  NetworkTimeline timeline_;
  NetworkCursor network_;
  // Ascending, from zero to the scenario's duration.
  std::vector<Duration> change_times_;
  DataRate total_audio_rate_;
  // What a host receives and sends per second if it carries the audio of all calls.
  double host_packet_rate_;
};

}  // namespace wovenline

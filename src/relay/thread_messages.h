// The events that the threads of a relay send each other. State is not sent, but published: see SharedState.
// Mailbox explains kIsRepeated.
#pragma once

#include <functional>
#include <variant>

#include "relay/lane_types.h"
#include "relay/region_pair_exchange.h"
#include "relay/relay_status.h"

namespace wovenline {

// From the control nodes and the operator, to the worker of the calls.
struct RevokeCalls {
  std::vector<CallId> call_ids;
};
struct UpdateRates {
  std::vector<RateUpdate> updates;
};
struct MarkRevocationsStale {};
struct ForgetRevocations {};
struct ProbeSuspects {
  std::vector<Route> groups;
};
struct DescribeCall {
  static constexpr bool kIsRepeated = true;
  CallId call_id = 0;
  std::function<void(std::vector<CallerDetails>)> callback;
};

// From the coordinator, to the worker of the lane.
struct DialLane {
  LaneKey key;
  RelayContact contact;
};
struct CancelDial {
  LaneKey key;
};
struct CloseLane {
  LaneKey key;
};
// Another worker has a session of the lane. This one still repairs and receives what was under way.
struct RetireLane {
  LaneSession session;
};
// The lane reports its measurement as soon as the probe is acknowledged.
struct ProbeLane {
  static constexpr bool kIsRepeated = true;
  LaneKey key;
};
struct SetAllocation {
  static constexpr bool kIsRepeated = true;
  LaneKey key;
  TrunkAllocation allocation;
};
struct SendTrunkMessage {
  static constexpr bool kIsRepeated = true;
  LaneKey key;
  ByteVector bytes;
};

// From the worker of a lane, to every worker. bottleneck_rate is set if the trunk sheds.
struct TrunkCongested {
  static constexpr bool kIsRepeated = true;
  RelayId neighbour = kNoRelay;
  std::optional<DataRate> bottleneck_rate;
};

using WorkerMessage = std::variant<RevokeCalls, UpdateRates, MarkRevocationsStale, ForgetRevocations, ProbeSuspects,
                                   DescribeCall, DialLane, CancelDial, CloseLane, RetireLane, ProbeLane, SetAllocation,
                                   SendTrunkMessage, TrunkCongested>;

// From a worker, to the coordinator.
struct LaneOpened {
  LaneSession session;
};
struct LaneClosed {
  LaneSession session;
};
// measurement.round_trip_time is the lane's minimum, and measurement.delay is not set.
struct LaneMeasured {
  static constexpr bool kIsRepeated = true;
  LaneSession session;
  LinkMeasurement measurement;
  // When the newest datagram that is known to have arrived was sent.
  Instant delivery_time;
  // The lane has left the listening port for one that only its worker has.
  bool uses_worker_port = false;
};
struct SubmitLaneReport {
  static constexpr bool kIsRepeated = true;
  LaneReportMessage report;
};
struct RedialLane {
  static constexpr bool kIsRepeated = true;
  LaneKey key;
};
// Replaces a lane whose key is retired, even if only the neighbour needs it.
struct RekeyLane {
  static constexpr bool kIsRepeated = true;
  LaneKey key;
};
struct TrunkMessageReceived {
  static constexpr bool kIsRepeated = true;
  RelayId neighbour = kNoRelay;
  ByteVector bytes;
};
struct RequestPath {
  static constexpr bool kIsRepeated = true;
  RelayId destination = kNoRelay;
};

using CoordinatorMessage = std::variant<LaneOpened, LaneClosed, LaneMeasured, SubmitLaneReport, RedialLane, RekeyLane,
                                        TrunkMessageReceived, RequestPath>;

}  // namespace wovenline

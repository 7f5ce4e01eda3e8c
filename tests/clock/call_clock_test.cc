#include "clock/call_clock.h"

#include <gtest/gtest.h>

#include "support/expected_failure.h"
#include "wire/peer_report.h"

namespace wovenline {
namespace {

constexpr Duration kEpoch = 500'000h;
constexpr Duration kAccessDelay = 10ms;

struct RelayClock {
  bool is_proven = true;
  // The relay's bounds minus true time.
  OffsetInterval error{-5ms, 5ms};
  bool is_stepping = false;
};

constexpr RelayClock kRunningRelay{};
constexpr RelayClock kUnprovenRelay{false, {200ms, 200ms}};
constexpr RelayClock kWideRelay{true, {-300ms, 300ms}};

// Two callers whose clocks drift apart at the highest rate.
class CallClockTest : public testing::Test {
 protected:
  struct Caller {
    Duration origin{};
    int64_t drift_ppm = 0;
    // The first is the primary.
    std::vector<RelayClock> relays;
    CallClock clock;
    Duration access_delay = kAccessDelay;
    // False for the SDK of 0.2.0.
    bool reports_steps = true;
  };

  static Instant get_local_time(const Caller& caller, Duration time) {
    return Instant{caller.origin + time + time * caller.drift_ppm / 1'000'000};
  }

  // Every 100 ms, each caller samples its relays and sends one packet, with an offer if one is due.
  void run_for(Duration duration) {
    for (const Duration end_time = time_ + duration; time_ < end_time;) {
      time_ += 100ms;
      for (Caller& caller : callers_) sample_relays(caller);
      const std::array stamps{create_stamp(0), create_stamp(1)};
      for (size_t sender : {0, 1}) {
        Caller& receiver = callers_[1 - sender];
        if (!is_connected_) continue;
        const Instant arrival_time = get_local_time(receiver, time_ + path_delay_);
        receiver.clock.record_peer_scale(stamps[sender].scale);
        if (auto offer = callers_[sender].clock.create_offer(get_local_time(callers_[sender], time_), random_)) {
          // The SDK of 0.2.0 neither sends nor reads the flag.
          if (!callers_[sender].reports_steps || !receiver.reports_steps) offer->reports_steps = false;
          receiver.clock.receive_offer(arrival_time, *offer);
          ++offer_count_;
        }
      }
    }
  }

  void sample_relays(Caller& caller) const {
    const MeshTime relay_time{kEpoch + time_ - caller.access_delay};
    for (const RelayClock& relay : caller.relays) {
      caller.clock.add_sample({get_local_time(caller, time_ - 2 * caller.access_delay),
                               {relay_time + relay.error.min, relay_time + relay.error.max},
                               get_local_time(caller, time_),
                               relay.is_proven,
                               &relay == caller.relays.data(),
                               0us,
                               relay.is_stepping});
    }
  }

  SendStamp create_stamp(size_t sender) {
    const Instant now = get_local_time(callers_[sender], time_);
    return callers_[sender].clock.create_stamp(now, now).value();
  }

  // The age that the receiver proves for a packet of sender with no delay; nullopt if it proves none.
  std::optional<Duration> get_proof_cost(size_t sender) {
    const SendStamp stamp = create_stamp(sender);
    const Caller& receiver = callers_[1 - sender];
    const std::optional<TimeBounds> bounds = receiver.clock.get_bounds(stamp.scale, get_local_time(receiver, time_));
    return bounds ? std::optional(bounds->latest - stamp.time) : std::nullopt;
  }

  void expect_proof_cost(Duration max_cost) {
    for (size_t sender : {0, 1}) {
      const std::optional<Duration> cost = get_proof_cost(sender);
      ASSERT_TRUE(cost) << "sender " << sender;
      EXPECT_TRUE(*cost >= 0us && *cost <= max_cost) << "sender " << sender << ": " << to_milliseconds(*cost) << " ms";
    }
  }

  std::array<Caller, 2> callers_{Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}}};
  Duration path_delay_ = 2 * kAccessDelay;
  bool is_connected_ = true;
  int offer_count_ = 0;

 private:
  Duration time_{};
  Random random_{1};
};

TEST_F(CallClockTest, PreciseRelaysCauseNoOffer) {
  run_for(30s);
  expect_proof_cost(31ms);
  EXPECT_EQ(offer_count_, 0);
}

TEST_F(CallClockTest, UnprovenRelayProvesNoAgeUntilOffersArrive) {
  for (const RelayClock& peer_relay : {kUnprovenRelay, kRunningRelay}) {
    callers_ = {Caller{1h, 100, {kUnprovenRelay}}, Caller{30h, -100, {peer_relay}}};
    is_connected_ = false;
    run_for(5s);
    EXPECT_FALSE(get_proof_cost(0));
    EXPECT_FALSE(get_proof_cost(1));
    is_connected_ = true;
    run_for(300ms);
    for (int minute = 0; minute < 10; ++minute) {
      expect_proof_cost(21ms);
      run_for(1min);
    }
  }
}

TEST_F(CallClockTest, StandbyProvesMeshTimeForAnUnprovenPrimary) {
  callers_[0].relays = {kUnprovenRelay, kRunningRelay};
  run_for(5s);
  EXPECT_EQ(create_stamp(0).scale, kMeshScale);
  expect_proof_cost(31ms);
}

TEST_F(CallClockTest, StampsFollowAJumpOfTheRelaysEstimate) {
  for (Caller& caller : callers_) caller.relays = {kUnprovenRelay};
  run_for(1s);
  const MeshTime time = create_stamp(0).time;
  for (Caller& caller : callers_) caller.relays = {{false, {1h, 1h}}};
  run_for(100ms);
  EXPECT_GT(create_stamp(0).time, time + 59min);
  run_for(300ms);
  expect_proof_cost(21ms);
}

TEST_F(CallClockTest, OffersReplaceAWideIntervalForHours) {
  for (const RelayClock& peer_relay : {kWideRelay, kRunningRelay}) {
    callers_[0].relays = {kWideRelay};
    callers_[1].relays = {peer_relay};
    for (int minute = 0; minute < 120 && !HasFailure(); ++minute) {
      run_for(1min);
      expect_proof_cost(31ms);
    }
  }
}

TEST_F(CallClockTest, BoundFromAShorterRouteOutlivesTheReplacementOfAnOfferedClock) {
  for (Caller& caller : callers_) caller.relays = {kWideRelay};
  run_for(1s);
  const TimeScaleId scale = create_stamp(0).scale;
  path_delay_ = 300ms;
  callers_[1].relays = {{true, {-300ms, 200ms}}};
  run_for(1s);
  EXPECT_NE(create_stamp(0).scale, scale);
  expect_proof_cost(21ms);
}

TEST_F(CallClockTest, MeshTimeReturnsWhenOffersStop) {
  for (Caller& caller : callers_) caller.relays = {kWideRelay};
  run_for(1s);
  EXPECT_NE(create_stamp(0).scale, kMeshScale);
  is_connected_ = false;
  run_for(1200ms);
  EXPECT_EQ(create_stamp(0).scale, kMeshScale);
}

TEST_F(CallClockTest, SamplesFromBeforeAWideIntervalAreKept) {
  path_delay_ = 300ms;
  run_for(5s);
  callers_[0].relays = {kWideRelay};
  run_for(100s);
  // 200 ppm of 100 s on top of the usual cost, and the actual drift.
  expect_proof_cost(61ms);
}

TEST_F(CallClockTest, ApplicationClockNarrowsTheBoundsUnlessTheRelaysContradictIt) {
  run_for(1s);
  CallClock& clock = callers_[0].clock;
  const Instant now = get_local_time(callers_[0], 1s);
  const MeshTime utc{kEpoch + 1s};
  clock.add_application_sample(now, {utc + 49ms, utc + 51ms}, now);
  EXPECT_GE(clock.get_uncertainty(now), 30ms);
  EXPECT_EQ(clock.get_savings(now).send, 0us);
  expect_proof_cost(31ms);

  CallClock& peer_clock = callers_[1].clock;
  const Instant peer_now = get_local_time(callers_[1], 1s);
  peer_clock.add_application_sample(peer_now, {utc - 1ms, utc + 3ms}, peer_now);
  EXPECT_EQ(peer_clock.get_uncertainty(peer_now), 4ms);
  EXPECT_NEAR(to_milliseconds(peer_clock.get_savings(peer_now).send), 14, 0.1);
  EXPECT_NEAR(to_milliseconds(peer_clock.get_savings(peer_now).receive), 12, 0.1);
  expect_proof_cost(19ms);
}

TEST_F(CallClockTest, ApplicationClocksProveTheAgeWithoutAnyRelayOrOffer) {
  for (Caller& caller : callers_) {
    caller.relays = {kUnprovenRelay};
    const Instant now = get_local_time(caller, 0s);
    caller.clock.add_application_sample(now, {MeshTime{kEpoch - 1ms}, MeshTime{kEpoch + 1ms}}, now);
  }
  run_for(1s);
  expect_proof_cost(3ms);
  EXPECT_EQ(offer_count_, 0);
}

TEST(AssertedClockTest, FalseApplicationClockNeitherCancelsNorOverridesATrueAsymmetryBound) {
  const Instant now{1s};
  const MeshTime utc{kEpoch};
  // The relay's proof contradicts the first error, and only the asymmetry bound the second.
  for (const auto& [error, max_width] : {std::pair{300ms, 15ms}, {-60ms, 70ms}}) {
    CallClock clock;
    clock.add_sample({.request_time = now - 200ms,
                      .relay_time = {utc - 102ms, utc - 98ms},
                      .reply_time = now,
                      .min_one_way_delay = 95ms});
    for (const Duration elapsed : {0s, 1s, 2s, 3s}) {
      clock.add_application_sample(now + elapsed, {utc + elapsed + error, utc + elapsed + error}, now + elapsed);
      const TimeBounds bounds = clock.get_bounds(kMeshScale, now + elapsed).value();
      EXPECT_TRUE(bounds.contains(utc + elapsed));
      EXPECT_LE(bounds.get_width(), max_width + 4 * get_max_drift(elapsed));
    }
  }
}

TEST(ClockOfferTest, IsNeverMistakenForAPeerReport) {
  MessageBuffer buffer;
  EXPECT_TRUE(decode_clock_offer(encode_message(ClockOffer{}, buffer)));
  EXPECT_FALSE(decode_message<PeerReport>(encode_message(ClockOffer{}, buffer)));
  EXPECT_FALSE(decode_clock_offer(encode_message(PeerReport{}, buffer)));
}

TEST_F(CallClockTest, StampsRemainLowerBoundsIfACallerJoinsJustBeforeASharedStep) {
  for (const Duration step : {120ms, -120ms}) {
    const OffsetInterval new_time = kRunningRelay.error.shift_by(step);
    const OffsetInterval both_times = new_time.extend_to(kRunningRelay.error);
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {{true, both_times}}}};
    run_for(5s);
    callers_[0].relays = {{true, both_times}};
    run_for(5s);
    for (Caller& caller : callers_) caller.relays = {{true, both_times, true}};
    run_for(10s);
    for (const size_t index : {1, 0}) {
      callers_[index].relays = {{true, new_time, true}};
      run_for(1s);
    }
    run_for(4s);
    expect_proof_cost(31ms);
  }
}

TEST_F(CallClockTest, LongCallReturnsToMeshTimeAfterTheStepIfACallerJoinedDuringWideIntervals) {
  path_delay_ = 210ms;
  const OffsetInterval new_time = kRunningRelay.error.shift_by(300ms);
  const OffsetInterval both_times = new_time.extend_to(kRunningRelay.error);
  callers_[1].relays = {{true, both_times}};
  run_for(5s);
  for (Caller& caller : callers_) caller.relays = {{true, both_times, true}};
  run_for(10s);
  for (Caller& caller : callers_) caller.relays = {{true, new_time, true}};
  run_for(4s);
  expect_proof_cost(31ms);
}

TEST_F(CallClockTest, LongCallIsExpectedToLoseAudioUntilAStepBackIfThePeerJoinedDuringTheNotice) {
  path_delay_ = 210ms;
  run_for(5s);
  callers_[0].relays = {{true, kRunningRelay.error.shift_by(-300ms).extend_to(kRunningRelay.error), true}};
  callers_[1] = {30h, -100, callers_[0].relays};
  run_for(4s);
  report_expected_failure(get_proof_cost(0).value() + path_delay_ > kDeliveryDeadline,
                          "a long call that is opened during the notice of a step back has no audio until the step");
}

TEST_F(CallClockTest, LongCallIsExpectedToLoseOneDirectionBetweenTheStepsOfItsRelays) {
  path_delay_ = 300ms;
  run_for(5s);
  const OffsetInterval new_time = kRunningRelay.error.shift_by(100ms);
  for (Caller& caller : callers_) caller.relays = {{true, new_time.extend_to(kRunningRelay.error)}};
  run_for(15s);
  callers_[0].relays = {{true, new_time}};
  run_for(14s);
  report_expected_failure(get_proof_cost(1).value() + path_delay_ > kDeliveryDeadline,
                          "a long call loses one direction between the steps of relays that keep separate schedules");
}

TEST_F(CallClockTest, UnannouncedStepOfBothRelaysIsCoveredBrieflyEvenIfThePeersRoundTripExceedsIt) {
  path_delay_ = 245ms;
  for (const Duration step : {100ms, -100ms, 50ms, -50ms, 500ms}) {
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}, {}, 70ms}};
    const OffsetInterval new_time = kRunningRelay.error.shift_by(step);
    run_for(10s);
    for (Caller& caller : callers_) caller.relays = {{true, new_time.extend_to(kRunningRelay.error)}};
    run_for(30s);
    for (Caller& caller : callers_) caller.relays = {{true, new_time}};
    run_for(2s);
    expect_proof_cost(91ms);
  }
}

TEST_F(CallClockTest, StepIsAcceptedIfThePeerWasOfflineAndReturnsOnAnotherLink) {
  path_delay_ = 230ms;
  for (const auto& [old_delay, new_delay] : {std::pair{10ms, 120ms}, {120ms, 10ms}}) {
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}, {}, old_delay}};
    run_for(10s);
    callers_[0].relays = {{true, kRunningRelay.error.shift_by(100ms)}};
    callers_[1].relays.clear();
    is_connected_ = false;
    run_for(30s);
    callers_[1].relays = callers_[0].relays;
    callers_[1].access_delay = new_delay;
    is_connected_ = true;
    run_for(2s);
    expect_proof_cost(141ms);
  }
}

TEST_F(CallClockTest, LongCallBehindAQueueReturnsToMeshTimeAfterALargeStep) {
  run_for(5s);
  callers_[0].access_delay = 120ms;
  path_delay_ = 230ms;
  run_for(30s);
  for (const Duration step : {0s, 3s}) {
    for (Caller& caller : callers_) caller.relays = {{true, kRunningRelay.error.shift_by(step), true}};
    run_for(2s);
  }
  expect_proof_cost(141ms);
}

TEST_F(CallClockTest, SuddenStepOfBothRelaysIsCoveredBriefly) {
  path_delay_ = 245ms;
  run_for(10s);
  for (Caller& caller : callers_) caller.relays = {{true, kRunningRelay.error.shift_by(500ms)}};
  run_for(2s);
  expect_proof_cost(31ms);
}

TEST_F(CallClockTest, SuddenStepBehindALongAccessLinkIsNoticedDuringANotice) {
  path_delay_ = 245ms;
  callers_[1].access_delay = 70ms;
  run_for(10s);
  for (const Duration step : {0ms, 100ms}) {
    for (Caller& caller : callers_) caller.relays = {{true, kRunningRelay.error.shift_by(step), true}};
    run_for(10s);
  }
  expect_proof_cost(91ms);
}

TEST_F(CallClockTest, DownloadAndThenUploadOfThePeerAreNotTakenForAStep) {
  path_delay_ = 245ms;
  callers_[1].access_delay = 25ms;
  // A queue of 30 ms in one direction gives the samples of a symmetric link whose relay is off by 15 ms.
  for (const Duration shift : {-15ms, 15ms}) {
    callers_[1].relays = {{true, kRunningRelay.error.shift_by(shift)}};
    run_for(25s);
  }
  callers_[0].relays = {{true, kRunningRelay.error.shift_by(120ms)}};
  run_for(5s);
  expect_proof_cost(200ms);
}

TEST_F(CallClockTest, SamplesFromBeforeAQueueDoNotOutlastAStepWithoutNotice) {
  for (const Duration step : {100ms, -100ms}) {
    const OffsetInterval new_time = kRunningRelay.error.shift_by(step);
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}}};
    run_for(5s);
    callers_[0].access_delay = 120ms;
    path_delay_ = 230ms;
    run_for(60s);
    for (Caller& caller : callers_) caller.relays = {{true, new_time.extend_to(kRunningRelay.error)}};
    run_for(30s);
    for (Caller& caller : callers_) caller.relays = {{true, new_time}};
    run_for(2s);
    expect_proof_cost(141ms);
  }
}

TEST_F(CallClockTest, CallerBehindAQueueCoversAStepThatAnOlderPeerTakesFirst) {
  for (const Duration step : {100ms, -100ms}) {
    const OffsetInterval new_time = kRunningRelay.error.shift_by(step);
    const OffsetInterval both_times = new_time.extend_to(kRunningRelay.error);
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}}};
    callers_[1].reports_steps = false;
    run_for(5s);
    callers_[0].access_delay = 120ms;
    path_delay_ = 230ms;
    run_for(30s);
    for (const RelayClock& relay : {RelayClock{true, both_times, true}, {true, new_time, true}, {true, new_time}}) {
      callers_[0].relays = {{true, both_times}, relay};
      callers_[1].relays = {relay};
      for (int second = 0; second < 10; ++second) {
        run_for(1s);
        expect_proof_cost(250ms);
      }
    }
    callers_[0].relays = {{true, new_time}};
    run_for(2s);
    expect_proof_cost(141ms);
  }
}

TEST_F(CallClockTest, CallerBehindAQueueAcceptsNoLatePacketIfAnOlderPeerStepsFirstWithoutNotice) {
  const OffsetInterval new_time = kRunningRelay.error.shift_by(100ms);
  callers_[1].reports_steps = false;
  run_for(5s);
  callers_[0].access_delay = 120ms;
  path_delay_ = 230ms;
  run_for(30s);
  for (Caller& caller : callers_) caller.relays = {{true, new_time.extend_to(kRunningRelay.error)}};
  run_for(15s);
  // A new clock has only the new time, as the SDK of 0.2.0 does 1.5 s after a step.
  callers_[1].clock = {};
  callers_[1].relays = {{true, new_time}};
  run_for(5s);
  expect_proof_cost(250ms);
}

TEST_F(CallClockTest, DelaySpikeDoesNotEndTheHoldoverOfACallWithAnOlderPeer) {
  callers_[1].reports_steps = false;
  path_delay_ = 300ms;
  run_for(5s);
  callers_[0].relays = {kWideRelay};
  for (const Duration delay : {kAccessDelay, Duration{120ms}, kAccessDelay}) {
    callers_[0].access_delay = delay;
    run_for(25s);
    expect_proof_cost(61ms);
  }
}

TEST_F(CallClockTest, AnnouncedStepStaysCoveredIfThePeersRelayKeepsTheOldTime) {
  path_delay_ = 210ms;
  for (const Duration step : {100ms, -100ms}) {
    const OffsetInterval new_time = kRunningRelay.error.shift_by(step);
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}}};
    run_for(5s);
    for (const RelayClock& relay :
         {RelayClock{true, new_time.extend_to(kRunningRelay.error), true}, {true, new_time, true}, {true, new_time}}) {
      callers_[0].relays = {relay};
      run_for(10s);
      expect_proof_cost(145ms);
    }
  }
}

TEST_F(CallClockTest, AnnouncedStepStaysCoveredIfItsFirstSampleIsDelayed) {
  path_delay_ = 210ms;
  const OffsetInterval new_time = kRunningRelay.error.shift_by(100ms);
  run_for(5s);
  callers_[0].relays = {{true, new_time.extend_to(kRunningRelay.error), true}};
  run_for(10s);
  callers_[0].relays = {{true, new_time, true}};
  callers_[0].access_delay = 150ms;
  run_for(100ms);
  callers_[0].access_delay = kAccessDelay;
  run_for(5s);
  expect_proof_cost(145ms);
}

TEST_F(CallClockTest, AnnouncedStepIsAcceptedIfThePeerJoinsBetweenTheStepsOfTheTwoRelays) {
  path_delay_ = 250ms;
  const OffsetInterval new_time = kRunningRelay.error.shift_by(-300ms);
  run_for(5s);
  callers_[0].relays = {{true, new_time.extend_to(kRunningRelay.error), true}};
  callers_[1] = {30h, -100, {{true, new_time, true}}};
  run_for(9s);
  callers_[0].relays = callers_[1].relays;
  run_for(3s);
  expect_proof_cost(31ms);
}

TEST_F(CallClockTest, ChangingRoundTripOfThePeerIsNotTakenForAStep) {
  path_delay_ = 245ms;
  for (const Duration step : {130ms, -130ms}) {
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}, {}, 70ms}};
    run_for(10s);
    callers_[0].relays = {{true, kRunningRelay.error.shift_by(step)}};
    for (const Duration delay : {70ms, 100ms, 20ms, 70ms}) {
      callers_[1].access_delay = delay;
      run_for(25s);
      expect_proof_cost(255ms);
    }
  }
}

TEST_F(CallClockTest, BoundsFromBeforeAQueueStayInUseAcrossAnAnnouncedStep) {
  for (const Duration step : {100ms, -100ms, 1000ms}) {
    const OffsetInterval new_time = kRunningRelay.error.shift_by(step);
    const OffsetInterval both_times = new_time.extend_to(kRunningRelay.error);
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}}};
    run_for(5s);
    callers_[0].access_delay = 120ms;
    path_delay_ = 230ms;
    for (const RelayClock& relay : {RelayClock{true, both_times},
                                    {true, both_times, true},
                                    {true, new_time, true},
                                    {true, new_time},
                                    {true, new_time}}) {
      for (Caller& caller : callers_) caller.relays = {relay};
      for (int second = 0; second < 10; ++second) {
        run_for(1s);
        expect_proof_cost(70ms);
      }
    }
  }
}

TEST(CallClockStepTest, UnannouncedStepStaysCoveredOnlyForAPeerThatWouldReportIt) {
  for (const bool reports_steps : {false, true}) {
    CallClock clock;
    clock.add_sample({Instant{1s}, {MeshTime{1s}, MeshTime{1s}}, Instant{1010ms}});
    clock.add_sample({Instant{2s}, {MeshTime{1700ms}, MeshTime{1700ms}}, Instant{2010ms}});
    clock.receive_offer(Instant{3s}, {.scale = to_offered_scale(7), .reports_steps = reports_steps});
    EXPECT_EQ(clock.get_uncertainty(Instant{5s}) > 300ms, reports_steps);
  }
}

TEST_F(CallClockTest, SmallUnannouncedStepIsAcceptedIfThePeerJoinsAfterIt) {
  path_delay_ = 250ms;
  for (const Duration outage : {0s, 30s}) {
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}}};
    run_for(5s);
    callers_[0].relays = {{true, kRunningRelay.error.shift_by(-300ms)}};
    callers_[1] = {30h, -100, callers_[0].relays};
    is_connected_ = false;
    run_for(outage);
    is_connected_ = true;
    run_for(3s);
    expect_proof_cost(31ms);
  }
}

TEST_F(CallClockTest, SmallUnannouncedStepIsAcceptedIfThePeerJoinsDuringWideIntervals) {
  path_delay_ = 250ms;
  for (const Duration step : {300ms, -300ms}) {
    const RelayClock stepped_relay{true, kRunningRelay.error.shift_by(step)};
    const RelayClock wide_relay{true, stepped_relay.error.extend_to(kRunningRelay.error)};
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {wide_relay}}};
    run_for(25s);
    callers_[1].relays = {stepped_relay};
    run_for(15s);
    callers_[0].relays = {stepped_relay};
    run_for(3s);
    expect_proof_cost(31ms);
  }
}

TEST_F(CallClockTest, SmallUnannouncedStepStaysCoveredIfANewPeersOffersContradictIt) {
  path_delay_ = 250ms;
  for (const Duration step : {350ms, -350ms}) {
    callers_ = {Caller{1h, 100, {kRunningRelay}}, Caller{30h, -100, {kRunningRelay}}};
    run_for(5s);
    callers_[0].relays = {{true, kRunningRelay.error.shift_by(step)}};
    callers_[1] = {30h, -100, {kRunningRelay}};
    run_for(10s);
    expect_proof_cost(400ms);
  }
}

TEST_F(CallClockTest, SmallUnannouncedStepStaysCoveredIfThePeerWouldHaveSeenIt) {
  path_delay_ = 250ms;
  run_for(5s);
  callers_[0].relays = {{true, kRunningRelay.error.shift_by(100ms)}};
  run_for(30s);
  expect_proof_cost(150ms);
}

TEST_F(CallClockTest, SmallUnannouncedStepIsExpectedToStayCoveredIfThePeerJoinedOnTheNewTimeLongBeforeIt) {
  path_delay_ = 250ms;
  callers_[1].relays = {{true, kRunningRelay.error.shift_by(-300ms)}};
  run_for(10s);
  callers_[0].relays = callers_[1].relays;
  run_for(30s);
  report_expected_failure(get_proof_cost(1).value() + path_delay_ > kDeliveryDeadline,
                          "a long call has no audio if its peer joins between the steps of the two callers' relays");
}

TEST(CallClockQueueTest, SamplesFromBeforeAQueueDoNotOutlastAnAnnouncedStep) {
  constexpr Duration kStep = 100ms;
  CallClock clock;
  for (Duration time = 1s; time <= 72s; time += 500ms) {
    const Duration delay = time < 5s ? 10ms : 120ms;
    const bool is_stepping = time >= 60s && time < 70s;
    const MeshTime relay_time{kEpoch + time - delay + (time >= 70s ? kStep : 0ms)};
    clock.add_sample({Instant{time - 2 * delay},
                      {relay_time, relay_time + (is_stepping ? kStep : 0ms)},
                      Instant{time},
                      true,
                      true,
                      0us,
                      is_stepping});
  }
  EXPECT_GE(clock.get_bounds(kMeshScale, Instant{72s}).value().latest, MeshTime{kEpoch + 72s + kStep});
}

}  // namespace
}  // namespace wovenline

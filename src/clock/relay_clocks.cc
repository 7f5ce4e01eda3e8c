#include "clock/relay_clocks.h"

namespace wovenline {
namespace {

// An idle lane polls once a second, on a grid of 100 ms.
constexpr Duration kProbeInterval = 900ms;
// The first exchanges follow each other at once, because the least delayed of several gives the bound.
constexpr int kFastExchangeCount = 2;
// A trunk whose offset expires within kExpiryMargin asks for a reply at this interval.
constexpr Duration kUrgentProbeInterval = 300ms;
constexpr Duration kExpiryMargin = 1200ms;
// Outlasts several lost probes.
constexpr Duration kProbeLifetime = 6s;
constexpr Duration kStartupTimeout = 2s;
// A shorter standstill is within the error bounds of two kernels.
constexpr Duration kMinStandstill = 4ms;
// Covers the handshake and the first probe of the longest trunk.
constexpr Duration kBaselineWaitTime = 1s;
// Several packets of each flow, or its reports, cross a trunk in this time.
constexpr Duration kWithdrawalNoticeTime = 1s;
// Above the round trip within a region.
constexpr Duration kMaxSourceExtraWidth = 3ms;

bool needs_reply(Instant now, const LinkClock& clock) {
  return clock.get_bounds().needs_confirmation() || !clock.get_offset(now).is_valid_at(now + kExpiryMargin);
}

bool has_unexplained_contradiction(const WallClockClaim& claim) {
  return claim.is_report_contradicted() && !claim.is_explained_by_route_change() && !claim.is_explained_by_queues();
}

// Returns report with only the steps since known_step, and updates known_step.
WallClockReport extract_new_steps(WallClockReport report, OffsetInterval& known_step) {
  const OffsetInterval sum{report.min_step, report.max_step};
  const OffsetInterval new_step = sum.overlaps(known_step) ? OffsetInterval{} : sum - known_step;
  known_step = sum;
  report.min_step = new_step.min;
  report.max_step = new_step.max;
  return report;
}

}  // namespace

RelayClockReading HostClockSnapshot::create_reading(Instant now) const {
  RelayClockReading result{reading.clock_id, now, reading.report};
  if (result.report.max_error) *result.report.max_error += get_max_drift(now - reading.time);
  return result;
}

RelayClockReading HostClockSnapshot::create_caller_reading(Instant now) const {
  RelayClockReading result = create_reading(now);
  if (dispute != ReportDispute::kNone) result.report.max_error.reset();
  result.revokes_reports = dispute >= ReportDispute::kSinceBoot;
  return result;
}

RelayClocks::RelayClocks(const RelayClocksConfig& config, Bytes saved_state, uint32_t new_clock_id, Instant now,
                         MeshTime wall_time)
    : config_(config) {
  const ClockState state = decode_clock_state(saved_state, now);
  // An ID of 28 bits takes four bytes in a message.
  snapshot_.reading.clock_id = state.clock_id != 0 ? state.clock_id : std::max(new_clock_id >> 4, 1U);
  host_ = state.host;
  for (const TrunkClockState& trunk : state.trunks) trunks_[trunk.neighbour] = {trunk};
  ready_time_ = config.expects_neighbours && trunks_.empty() ? now + kStartupTimeout : kDistantPast;
  if (!trunks_.empty()) vote_time_ = kDistantPast;
  host_.access_kernel().add_reading(now, wall_time, std::nullopt, {});
  snapshot_.reading.time = now;
  snapshot_.reading.report.offset = host_.get_report(now).offset;
}

void RelayClocks::observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> error_bound) {
  const std::scoped_lock lock(mutex_);
  host_.access_kernel().add_reading(now, wall_time, error_bound, config_.min_wall_clock_error);
  std::erase_if(trunks_, [now](const auto& entry) { return now - entry.second.receive_time > kWallClockDistrustTime; });
  update_snapshot(now);
}

// A distant kernel that has stepped, or is disputed since its reboot, does not vote against the local one. If it won,
// the local report would become wide enough to hide its further steps from the trunks.
std::vector<OffsetInterval> RelayClocks::collect_neighbour_reports(Instant now) const {
  const std::optional<OffsetInterval> own_report = host_.get_kernel_report(now);
  std::vector<OffsetInterval> reports;
  for (const auto& [neighbour, trunk] : trunks_) {
    const std::optional<OffsetInterval> offset = trunk.clock.get_bounds().get_interval(now);
    if (!offset || !trunk.kernel_report || now - trunk.kernel_report->time >= kProbeLifetime ||
        trunk.clock.has_rate_error()) {
      continue;
    }
    const OffsetInterval report = trunk.kernel_report->get_offset_at(now) + *offset;
    const bool is_suspect =
        !trunk.kernel_steps.get_sum(now).contains(0us) || trunk.remote_dispute == ReportDispute::kSinceBoot;
    const bool is_distant = offset->get_width() > kMaxSourceExtraWidth;
    if (!is_suspect || !is_distant || !own_report || own_report->overlaps(report)) reports.push_back(report);
  }
  return reports;
}

void RelayClocks::update_snapshot(Instant now) {
  const bool has_baseline = std::ranges::any_of(
      trunks_, [](const auto& entry) { return entry.second.baseline_origin == BaselineOrigin::kLocalReboot; });
  host_.select_report(now, collect_neighbour_reports(now), has_baseline);
  snapshot_.reading.time = now;
  snapshot_.reading.report = host_.get_report(now);
  if (!config_.trusts_wall_clock) snapshot_.reading.report.max_error.reset();
  ReportVote vote;
  for (const auto& [neighbour, trunk] : trunks_) vote.add_evidence(collect_evidence(now, trunk));
  const ReportDispute previous_dispute = dispute_;
  if (vote.get_dispute() == ReportDispute::kSinceBoot && dispute_ != ReportDispute::kSinceBoot) {
    for (auto& [neighbour, trunk] : trunks_) start_withdrawal(now, trunk);
  }
  dispute_ = std::max(vote.get_dispute(), now < vote_time_ ? ReportDispute::kAwaitingNeighbours : ReportDispute::kNone);
  is_dispute_inherited_ = dispute_ > ReportDispute::kInherited && vote.is_dispute_inherited();
  if (dispute_ != previous_dispute) {
    for (auto& [neighbour, trunk] : trunks_) trunk.probe_time = kDistantPast;
  }
  // A relay without neighbours has no vote to wait for.
  snapshot_.dispute = vote_time_ != kNever ? dispute_ : ReportDispute::kNone;
  snapshot_.condition = find_condition(now, vote);
}

// A silent trunk keeps its results, because the loss of a neighbour does not correct a clock.
TrunkEvidence RelayClocks::collect_evidence(Instant now, const Trunk& trunk) const {
  using enum TrunkEvidence::Result;
  const WallClockReport& report = snapshot_.reading.report;
  const std::optional<OffsetInterval> utc = to_interval(report);
  if (!utc || trunk.clock.has_rate_error()) return {};
  const std::optional<OffsetInterval> offset = trunk.clock.get_bounds().get_interval(now);
  std::optional<OffsetInterval> neighbour_utc;
  if (offset && trunk.kernel_report) neighbour_utc = trunk.kernel_report->get_offset_at(now) + *offset;
  const bool has_other_time = neighbour_utc && !utc->overlaps(*neighbour_utc);
  const WallClockClaim& claim = trunk.clock.get_claim();
  // The report covers all that the neighbour's kernel allows, so a change of the delays says nothing against it.
  const bool covers_neighbour =
      neighbour_utc && utc->extend_to(*neighbour_utc).get_width() <= utc->get_width() + kMaxSourceExtraWidth;
  TrunkEvidence evidence;
  if (trunk.baseline_origin == BaselineOrigin::kLocalReboot) {
    if (!claim.get_baseline()) {
      evidence.baseline = kConsistent;
    } else if (has_other_time || (!covers_neighbour && (!claim.get_offset(now) || claim.is_report_contradicted()))) {
      evidence.baseline = kContradictory;
      evidence.indicates_false_clock = has_other_time || has_unexplained_contradiction(claim);
    }
  }
  if (claim.has_history(now)) evidence.history = claim.has_local_standstill(now) ? kContradictory : kConsistent;
  evidence.is_explained_by_queues = claim.is_explained_by_queues();
  const bool is_source = offset && !has_other_time && offset->get_width() <= utc->get_width() + kMaxSourceExtraWidth;
  const bool has_unknown_step =
      !trunk.announced_step.contains(0us) && !trunk.announced_step.overlaps({report.min_step, report.max_step});
  // An inherited dispute is not passed on, so it ends with the measured one.
  evidence.has_disputed_source =
      is_source &&
      (has_unknown_step || (trunk.remote_dispute > ReportDispute::kInherited && !trunk.is_remote_dispute_inherited));
  return evidence;
}

// Whether the neighbour's step or reboot accounts for the result of trunk, so that it does not test the local clock.
bool RelayClocks::is_neighbour_suspect(const Trunk& trunk) const {
  const OffsetInterval local_step{snapshot_.reading.report.min_step, snapshot_.reading.report.max_step};
  if (!local_step.contains(0us)) return trunk.announced_step.overlaps(local_step);
  return !trunk.announced_step.contains(0us) ||
         (trunk.baseline_origin == BaselineOrigin::kRemoteReboot && trunk.remote_dispute == ReportDispute::kSinceBoot);
}

ClockCondition RelayClocks::find_condition(Instant now, const ReportVote& vote) const {
  size_t trunk_count = 0;
  size_t wrong_rate_count = 0;
  size_t voter_count = 0;
  size_t contradiction_count = 0;
  for (const auto& [neighbour, trunk] : trunks_) {
    if (now - trunk.receive_time >= kProbeLifetime) continue;
    ++trunk_count;
    wrong_rate_count += trunk.clock.has_rate_error();
    if (is_neighbour_suspect(trunk)) continue;
    ++voter_count;
    contradiction_count += has_unexplained_contradiction(trunk.clock.get_claim());
  }
  if (2 * wrong_rate_count > trunk_count) return ClockCondition::kWrongRate;
  if (!config_.trusts_wall_clock) return ClockCondition::kHealthy;
  if (host_.is_kernel_contradicted() || vote.indicates_false_clock() || 2 * contradiction_count > voter_count)
    return ClockCondition::kContradicted;
  if (!snapshot_.is_precise()) return ClockCondition::kImprecise;
  return dispute_ > ReportDispute::kAwaitingNeighbours ? ClockCondition::kUnconfirmed : ClockCondition::kHealthy;
}

HostClockSnapshot RelayClocks::get_snapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

ByteVector RelayClocks::save_state() const {
  std::unique_lock lock(mutex_);
  ClockState state{snapshot_.reading.clock_id, snapshot_.reading.time, host_};
  for (const auto& [neighbour, trunk] : trunks_) state.trunks.push_back(static_cast<const TrunkClockState&>(trunk));
  lock.unlock();
  return encode_clock_state(state);
}

const RelayClocks::Trunk* RelayClocks::find_trunk(const Remote& remote) const {
  const auto entry = trunks_.find(remote.neighbour);
  const bool is_current =
      remote.clock_id != 0 && entry != trunks_.end() && entry->second.remote_clock_id == remote.clock_id;
  return is_current ? &entry->second : nullptr;
}

std::optional<ClockProbe> RelayClocks::poll_probe(Instant now, const Remote& remote) {
  const std::scoped_lock lock(mutex_);
  // Without an echo, which could be of the neighbour's earlier clock.
  if (find_trunk(remote) == nullptr) return create_probe(now);
  Trunk& trunk = trunks_[remote.neighbour];
  const Duration elapsed = now - trunk.probe_time;
  if (elapsed < kUrgentProbeInterval || (elapsed < kProbeInterval && !needs_reply(now, trunk.clock)))
    return std::nullopt;
  return create_probe(now, trunk);
}

ClockProbe RelayClocks::create_probe(Instant now) const {
  ClockProbe probe{.reading = snapshot_.create_reading(now),
                   .requests_reply = true,
                   .dispute = dispute_,
                   .is_dispute_inherited = is_dispute_inherited_,
                   .has_dissenting_kernel = host_.has_dissenting_kernel()};
  const Instant snapshot_time = snapshot_.reading.time;
  const std::optional<OffsetInterval> kernel_report = host_.get_kernel_report(snapshot_time);
  if (!kernel_report || !config_.trusts_wall_clock) return probe;
  probe.uses_kernel_report = to_interval(to_report(*kernel_report)) == to_interval(snapshot_.reading.report);
  if (!probe.uses_kernel_report)
    probe.kernel_report = to_report(kernel_report->widen_by(get_max_drift(now - snapshot_time)));
  return probe;
}

ClockProbe RelayClocks::create_probe(Instant now, Trunk& trunk) {
  trunk.probe_time = now;
  // Another worker may have received a probe after this one read its clock.
  now = std::max(now, trunk.receive_time);
  ClockProbe probe = create_probe(now);
  probe.requests_reply = trunk.exchange_count < kFastExchangeCount || needs_reply(now, trunk.clock);
  if (trunk.remote_send_time && now - trunk.receive_time < kProbeLifetime) {
    probe.echo_time = trunk.remote_send_time;
    probe.hold_time = now - trunk.receive_time;
  }
  if (const std::optional<LinkBaseline>& baseline = trunk.clock.get_claim().get_baseline()) {
    probe.baseline = baseline->delays;
    probe.baseline_lifetime = baseline->expiry_time - now;
  }
  return probe;
}

// A clock that the trunk has not measured inherits the baseline that either end has.
RelayClocks::Trunk& RelayClocks::select_trunk(Instant now, RelayId neighbour, const ClockProbe& probe) {
  Trunk& trunk = trunks_[neighbour];
  if (trunk.remote_clock_id != probe.reading.clock_id) {
    std::optional<LinkBaseline> baseline = trunk.clock.create_baseline();
    if (baseline) baseline->delays.had_dissenting_kernel |= trunk.has_dissenting_kernel;
    const BaselineOrigin origin =
        trunk.clock.get_claim().get_baseline() ? trunk.baseline_origin : BaselineOrigin::kRemoteReboot;
    trunk = {{neighbour, probe.reading.clock_id, now}};
    if (baseline) {
      trunk.clock.set_baseline(*baseline);
      trunk.baseline_origin = origin;
    }
  }
  if (probe.baseline && !trunk.clock.get_claim().get_last_report()) {
    if (trunk.baseline_origin == BaselineOrigin::kNone) trunk.baseline_origin = BaselineOrigin::kLocalReboot;
    LinkDelays delays = *probe.baseline;
    std::swap(delays.incoming, delays.outgoing);
    if (delays.had_dissenting_kernel && trunk.baseline_origin == BaselineOrigin::kLocalReboot)
      host_.record_dissenting_kernel();
    trunk.clock.set_baseline({delays, now + std::min(probe.baseline_lifetime, kWallClockDistrustTime)});
  }
  return trunk;
}

std::optional<ClockProbe> RelayClocks::receive_probe(Instant now, Remote& remote, const ClockProbe& probe) {
  const std::scoped_lock lock(mutex_);
  const bool is_outdated_session = remote.clock_id != 0 && find_trunk(remote) == nullptr;
  if (probe.reading.clock_id == 0 || (is_outdated_session && trunks_.contains(remote.neighbour))) return std::nullopt;
  remote.clock_id = probe.reading.clock_id;
  Trunk& trunk = select_trunk(now, remote.neighbour, probe);
  const bool needed_confirmation = trunk.clock.get_bounds().needs_confirmation();
  if (probe.reading.time >= trunk.remote_send_time) {
    trunk.remote_send_time = probe.reading.time;
    trunk.receive_time = now;
    if (probe.echo_time) add_exchange(now, trunk, probe, *probe.echo_time);
  }
  const bool starts_confirmation = !needed_confirmation && trunk.clock.get_bounds().needs_confirmation();
  if (!probe.requests_reply && !starts_confirmation) return std::nullopt;
  ClockProbe reply = create_probe(now, trunk);
  // Replies must not answer each other without end, whatever the round trip.
  reply.requests_reply = trunk.exchange_count < kFastExchangeCount || starts_confirmation || !probe.echo_time;
  return reply;
}

void RelayClocks::add_exchange(Instant now, Trunk& trunk, const ClockProbe& probe, Instant request_time) {
  const Instant remote_time = probe.reading.time;
  const ClockExchange exchange{request_time, now, {remote_time - now, remote_time - probe.hold_time - request_time}};
  const std::optional<OffsetInterval> expected = trunk.clock.get_bounds().get_interval(now);
  const bool has_stood_still =
      expected && exchange.offset.min > expected->max + kMinStandstill && !trunk.clock.has_rate_error();
  if (has_stood_still) {
    host_.record_standstill();
    // The other trunks may still have the earlier offset.
    for (auto& [neighbour, other] : trunks_) other.kernel_report.reset();
  }
  trunk.exchange_count = std::min(trunk.exchange_count + 1, kFastExchangeCount);
  trunk.clock.add_exchange(exchange);
  if (expected && !trunk.clock.has_rate_error()) {
    const Duration rise = trunk.clock.get_bounds().get_interval(now).value_or(*expected).max - expected->max;
    if (has_stood_still || (rise > kMoveTolerance && is_nearest_trunk(now, trunk)))
      snapshot_.lost_time += std::max(rise, 0us);
  }
  trunk.announced_step = {probe.reading.report.min_step, probe.reading.report.max_step};
  if (probe.dispute == ReportDispute::kSinceBoot && trunk.remote_dispute != probe.dispute) start_withdrawal(now, trunk);
  trunk.remote_dispute = probe.dispute;
  trunk.is_remote_dispute_inherited = probe.is_dispute_inherited;
  trunk.has_dissenting_kernel = probe.has_dissenting_kernel;
  vote_time_ = std::min(vote_time_, now + kBaselineWaitTime);

  const bool had_kernel_report = trunk.kernel_report.has_value();
  const std::optional<OffsetInterval> kernel_report =
      to_interval(probe.uses_kernel_report ? probe.reading.report : probe.kernel_report.value_or(WallClockReport{}));
  if (kernel_report && trunk.kernel_report)
    trunk.kernel_steps.compare_offsets(now, trunk.kernel_report->get_offset_at(now), *kernel_report);
  trunk.kernel_report.reset();
  // A probe that waited in the socket shows only a part of a standstill.
  if (kernel_report && !trunk.clock.get_bounds().needs_confirmation())
    trunk.kernel_report = {*kernel_report, std::min(request_time + probe.hold_time, now)};
  if (trunk.kernel_report && !had_kernel_report) update_snapshot(now);
  add_reports(now, trunk, probe.reading.report);
  ready_time_.store(kDistantPast, std::memory_order_relaxed);
}

// A change of its route imitates a standstill least often.
bool RelayClocks::is_nearest_trunk(Instant now, const Trunk& trunk) const {
  return std::ranges::none_of(trunks_, [&](const auto& entry) {
    const LinkClock& other = entry.second.clock;
    return other.get_offset(now).is_valid_at(now) &&
           other.get_bounds().get_min_round_trip_time() < trunk.clock.get_bounds().get_min_round_trip_time();
  });
}

// A disputed report counts only on a trunk whose own measurements precede the fault.
void RelayClocks::add_reports(Instant now, Trunk& trunk, const WallClockReport& remote_report) const {
  const ReportDispute dispute = std::max(dispute_, trunk.remote_dispute);
  WallClockClaim& claim = trunk.clock.access_claim();
  if (dispute != ReportDispute::kNone && trunk.baseline_origin == BaselineOrigin::kNone &&
      (dispute >= ReportDispute::kSinceBoot || !claim.has_history(now))) {
    claim = {};
    trunk.local_step = trunk.remote_step = {};
    return;
  }
  // A baseline that has matched by chance must not outlast the dispute.
  if (dispute >= ReportDispute::kSinceBoot && claim.get_baseline()) claim.discard_offset();
  const WallClockReport local_report = snapshot_.create_reading(now).report;
  if (!local_report.max_error || !remote_report.max_error) return;
  const WallClockReport local = extract_new_steps(local_report, trunk.local_step);
  const WallClockReport remote = extract_new_steps(remote_report, trunk.remote_step);
  if (local.min_step != local.max_step || remote.min_step != remote.max_step) start_withdrawal(now, trunk);
  trunk.clock.add_reports(local, remote);
}

// A receiver keeps its own credit for a while if the margin rises by what the credit falls, and otherwise drops it at
// once.
void RelayClocks::start_withdrawal(Instant now, Trunk& trunk) const {
  trunk.margin_before_withdrawal = get_trunk_offset(now, trunk).margin;
  trunk.withdrawal_time = now;
}

LinkOffset RelayClocks::get_trunk_offset(Instant now, const Trunk& trunk) const {
  LinkOffset offset = trunk.clock.get_offset(now);
  if (is_disputed_since_boot(trunk)) offset.remove_credit();
  // After a standstill, the earlier credit was true.
  if (now - trunk.withdrawal_time < kWithdrawalNoticeTime && !trunk.clock.covers_move(now))
    offset.margin = std::min(offset.margin, trunk.margin_before_withdrawal);
  return offset;
}

LinkOffset RelayClocks::get_offset(Instant now, const Remote& remote) const {
  const std::scoped_lock lock(mutex_);
  const Trunk* trunk = find_trunk(remote);
  return trunk != nullptr ? get_trunk_offset(now, *trunk) : LinkOffset{};
}

Duration RelayClocks::estimate_outgoing_delay(Instant now, RelayId neighbour, Duration round_trip_time) const {
  const std::scoped_lock lock(mutex_);
  const auto trunk = trunks_.find(neighbour);
  // A short delay by disputed reports would attract flows that cannot prove it.
  if (trunk == trunks_.end() || is_disputed_since_boot(trunk->second)) return round_trip_time / 2;
  return trunk->second.clock.estimate_outgoing_delay(now, round_trip_time);
}

}  // namespace wovenline

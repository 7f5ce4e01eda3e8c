// The deadline check needs only that all relays' intervals contain one common time scale. Taking over a neighbour's
// interval and widening an interval both preserve that. docs/clocks.md states the rules and their assumptions.
#include "link/clock/mesh_clock.h"

#include <map>
#include <vector>

#include "link/clock/neighbour_clock.h"

namespace wovenline {
namespace {

constexpr Duration kStartupTimeout = 1s;   // A handshake and a probe exchange on the longest path.
constexpr Duration kReadingLifetime = 2s;  // Twice what MeshClockReading promises.
// Relays that start together have exchanged probes by then.
constexpr Duration kEstablishmentDelay = 3s;
// One established clock outweighs all neighbours that have just started, since callers already depend on it.
constexpr int kEstablishedWeight = 1000;
// A relay that is outvoted corrects itself and reports so within two probe intervals.
constexpr Duration kDisputeTimeout = 3s;
// A larger change between two observations is a step: NTP slews by at most 500 ppm.
constexpr Duration kWallClockStepThreshold = 1ms;
// How long wall clocks must agree on another time before it is followed. Intervals widen by 12 ms meanwhile.
constexpr Duration kCorrectionDelay = 120s;
// Both time scales stay in the interval until the generation has spread and callers' old samples have expired.
constexpr Duration kTransitionDuration = 2 * OffsetFilter::kWindow + 10s;
// Past this change, a packet stamped on the other scale appears late or from the future, and is dropped either way.
constexpr Duration kMaxTransitionDistance = 2s;

int get_vote_weight(const ClockClaim& claim) { return claim.is_established ? kEstablishedWeight : 1; }
bool is_newer_generation(uint16_t first, uint16_t second) { return static_cast<int16_t>(first - second) > 0; }

}  // namespace

class MeshClock::Implementation {
 public:
  Implementation(const MeshClockConfig& config, Instant now, MeshTime wall_time)
      : max_wall_clock_error_(config.max_wall_clock_error),
        ready_time_(config.expects_neighbours ? now + kStartupTimeout : kDistantPast),
        update_time_(now),
        observation_time_(now),
        wall_offset_(wall_time.time_since_epoch() - now.time_since_epoch()) {
    adopt_wall_clock();
  }

  void observe_wall_clock(Instant now, MeshTime wall_time) {
    advance_time(now);
    const Duration offset = wall_time.time_since_epoch() - now.time_since_epoch();
    const bool has_stepped = std::chrono::abs(offset - wall_offset_) > kWallClockStepThreshold;
    const Duration max_slew = 2 * get_max_drift(now - observation_time_);
    wall_offset_ = offset;
    observation_time_ = now;

    // An estimate that has drifted toward a stepped wall clock confirms nothing, so it must be as precise as one.
    const bool is_estimate_precise =
        local_.interval.get_width() <= 2 * (max_wall_clock_error_ + kWallClockStepThreshold);
    if (!trusts_wall_clock_ && has_stepped && local_.interval.contains(offset)) adopt_wall_clock();
    trusts_wall_clock_ = (trusts_wall_clock_ || is_estimate_precise) &&
                         std::chrono::abs(offset - local_.estimate) <= max_wall_clock_error_;
    if (trusts_wall_clock_) {
      // The limit on the slew leaves behind a wall clock that drifts faster than an oscillator can.
      local_.estimate += std::clamp(offset - local_.estimate, -max_slew, max_slew);
      local_.interval = OffsetInterval::from_point(local_.estimate).widen_by(max_wall_clock_error_);
    }
    compare_with_neighbours(now);
  }

  void write_probe(Instant now, RelayId neighbour, ByteWriter& writer) {
    advance_time(now);
    local_.wall_clock_deviation = wall_offset_ - local_.estimate;
    write_clock_probe(writer, neighbours_[neighbour].create_probe(now, local_));
  }

  bool receive_probe(Instant now, RelayId neighbour, Bytes bytes) {
    const std::optional<ClockProbe> probe = read_clock_probe(bytes);
    if (!probe || !neighbours_[neighbour].receive_probe(now, *probe)) return false;
    advance_time(now);
    compare_with_neighbours(now);
    return probe->requests_reply;
  }

  void remove_neighbour(RelayId neighbour) { neighbours_.erase(neighbour); }

  std::optional<MeshClockReading> get_reading(Instant now) const {
    if (now < ready_time_) return std::nullopt;
    OffsetInterval interval = local_.interval;
    if (trusts_wall_clock_) interval = interval.extend_to(get_wall_clock_interval());
    if (tied_interval_) interval = interval.extend_to(*tied_interval_);
    if (now < transition_end_time_) interval = interval.extend_to(previous_interval_);
    interval = interval.widen_by(get_max_drift(now - update_time_) + get_max_drift(kReadingLifetime));
    return MeshClockReading{interval.min, interval.max, local_.estimate};
  }

  double get_forward_delay_share(RelayId neighbour) const {
    const auto entry = neighbours_.find(neighbour);
    return entry == neighbours_.end() ? 0.5 : entry->second.get_forward_delay_share(local_.estimate);
  }

 private:
  OffsetInterval get_wall_clock_interval() const {
    return OffsetInterval::from_point(wall_offset_).widen_by(max_wall_clock_error_);
  }

  void adopt_wall_clock() {
    local_.estimate = wall_offset_;
    local_.interval = get_wall_clock_interval();
    trusts_wall_clock_ = true;
  }

  void adopt_claim(const ClockClaim& claim) {
    trusts_wall_clock_ = false;
    local_.estimate = claim.estimate;
    local_.interval = claim.interval;
  }

  void advance_time(Instant now) {
    if (now <= update_time_) return;
    const Duration drift = get_max_drift(now - update_time_);
    local_.interval = local_.interval.widen_by(drift);
    previous_interval_ = previous_interval_.widen_by(drift);
    update_time_ = now;
  }

  void compare_with_neighbours(Instant now) {
    collect_claims(now);
    hold_vote();
    resolve_lasting_dispute(now);
    if (!trusts_wall_clock_) narrow_interval();
    follow_wall_clock_correction(now);

    const auto supporter_count = std::count_if(claims_.begin(), claims_.end(), [&](const ClockClaim& claim) {
      return claim.interval.contains(local_.estimate);
    });
    local_.support_percent = claims_.empty() ? 0 : 100 * supporter_count / claims_.size();
    if (supporter_count > 0 && !tied_interval_) {
      ready_time_ = std::min(ready_time_, now);
      confirmation_time_ = std::min(confirmation_time_, now);
    }
    local_.is_established = now - confirmation_time_ >= kEstablishmentDelay;
  }

  // Joins the newest generation, and fills claims_ with the claims of that generation.
  void collect_claims(Instant now) {
    claims_.clear();
    for (const auto& entry : neighbours_) {
      const std::optional<ClockClaim> claim = entry.second.get_claim(now);
      if (!claim) continue;
      if (is_newer_generation(claim->generation, local_.generation)) {
        start_generation(now, claim->generation, claim->estimate);
        if (claim->interval.contains(wall_offset_)) {
          adopt_wall_clock();
        } else {
          adopt_claim(*claim);
        }
      }
      if (claim->generation == local_.generation) claims_.push_back(*claim);
    }
  }

  void start_generation(Instant now, uint16_t generation, Duration new_estimate) {
    local_.generation = generation;
    claims_.clear();
    dispute_start_time_ = correction_start_time_ = kNever;
    if (now < ready_time_ || std::chrono::abs(new_estimate - local_.estimate) > kMaxTransitionDistance) {
      transition_end_time_ = kDistantPast;
      return;
    }
    previous_interval_ = now < transition_end_time_ ? previous_interval_.extend_to(local_.interval) : local_.interval;
    transition_end_time_ = now + kTransitionDuration;
  }

  int count_votes(Duration offset) const {
    int vote_count = 0;
    for (const ClockClaim& claim : claims_) vote_count += claim.interval.contains(offset) ? get_vote_weight(claim) : 0;
    return vote_count;
  }

  // Each neighbour votes for every offset in its interval, so a distant one, which cannot tell two offsets apart,
  // decides nothing. The challenger is the narrowest dissenting claim at the offset with the most votes.
  void hold_vote() {
    const ClockClaim* challenger = nullptr;
    int challenger_votes = 0;
    for (const ClockClaim& claim : claims_) {
      if (claim.interval.contains(local_.estimate)) continue;
      const int vote_count =
          std::max({count_votes(claim.interval.min), count_votes(claim.estimate), count_votes(claim.interval.max)});
      if (!challenger || vote_count > challenger_votes ||
          (vote_count == challenger_votes && claim.interval.get_width() < challenger->interval.get_width())) {
        challenger = &claim;
        challenger_votes = vote_count;
      }
    }
    tied_interval_.reset();
    if (!challenger) return;
    const int local_votes = get_vote_weight(local_) + count_votes(local_.estimate);
    if (challenger_votes > local_votes) adopt_claim(*challenger);
    if (challenger_votes == local_votes) tied_interval_ = challenger->interval;
  }

  // A tie, or two neighbours that each have a local majority, would last forever. The one with more support prevails,
  // then the one with the earlier time, under which no ticket expires early.
  void resolve_lasting_dispute(Instant now) {
    const bool prevails = std::any_of(claims_.begin(), claims_.end(), [&](const ClockClaim& claim) {
      if (claim.interval.overlaps(local_.interval)) return false;
      if (claim.support_percent != local_.support_percent) return local_.support_percent > claim.support_percent;
      return local_.estimate < claim.estimate;
    });
    dispute_start_time_ = prevails ? std::min(dispute_start_time_, now) : kNever;
    if (now - dispute_start_time_ >= kDisputeTimeout) start_generation(now, local_.generation + 1, local_.estimate);
  }

  // Without a wall clock the interval grows by the drift, until that of an agreeing neighbour is narrower.
  void narrow_interval() {
    for (const ClockClaim& claim : claims_) {
      if (claim.interval.contains(local_.estimate) && claim.interval.get_width() < local_.interval.get_width()) {
        adopt_claim(claim);
      }
    }
  }

  // One dissenter is tolerated among four or more relays, so that one broken wall clock cannot block a correction.
  bool do_wall_clocks_agree() const {
    const Duration deviation = wall_offset_ - local_.estimate;
    const Duration tolerance = std::chrono::abs(deviation) / 2;
    const auto dissenter_count = std::count_if(claims_.begin(), claims_.end(), [&](const ClockClaim& claim) {
      const Duration saturation = std::chrono::milliseconds{INT32_MAX};
      return std::chrono::abs(claim.wall_clock_deviation - std::clamp(deviation, -saturation, saturation)) > tolerance;
    });
    return dissenter_count <= (claims_.size() >= 3 ? 1 : 0);
  }

  void follow_wall_clock_correction(Instant now) {
    const bool is_pending = !trusts_wall_clock_ && do_wall_clocks_agree();
    correction_start_time_ = is_pending ? std::min(correction_start_time_, now) : kNever;
    if (now - correction_start_time_ < kCorrectionDelay) return;
    start_generation(now, local_.generation + 1, wall_offset_);
    adopt_wall_clock();
  }

  const Duration max_wall_clock_error_;
  Instant ready_time_;
  Instant confirmation_time_ = kNever;
  // local_.interval and previous_interval_ hold at this time.
  Instant update_time_;
  ClockClaim local_;

  Instant observation_time_;
  Duration wall_offset_;
  bool trusts_wall_clock_ = true;

  std::map<RelayId, NeighbourClock> neighbours_;
  std::vector<ClockClaim> claims_;
  std::optional<OffsetInterval> tied_interval_;
  Instant dispute_start_time_ = kNever;
  Instant correction_start_time_ = kNever;
  OffsetInterval previous_interval_;
  Instant transition_end_time_ = kDistantPast;
};

MeshClock::MeshClock(const MeshClockConfig& config, Instant now, MeshTime wall_time)
    : implementation_(std::make_unique<Implementation>(config, now, wall_time)) {}
MeshClock::~MeshClock() = default;

void MeshClock::observe_wall_clock(Instant now, MeshTime wall_time) {
  implementation_->observe_wall_clock(now, wall_time);
}
void MeshClock::write_probe(Instant now, RelayId neighbour, ByteWriter& writer) {
  implementation_->write_probe(now, neighbour, writer);
}
bool MeshClock::receive_probe(Instant now, RelayId neighbour, Bytes probe) {
  return implementation_->receive_probe(now, neighbour, probe);
}
void MeshClock::remove_neighbour(RelayId neighbour) { implementation_->remove_neighbour(neighbour); }
std::optional<MeshClockReading> MeshClock::get_reading(Instant now) const { return implementation_->get_reading(now); }
double MeshClock::get_forward_delay_share(RelayId neighbour) const {
  return implementation_->get_forward_delay_share(neighbour);
}

}  // namespace wovenline

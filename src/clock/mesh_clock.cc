// The deadline check needs only that all relays' intervals contain one common time scale. Taking over a neighbour's
// interval and widening an interval both preserve that. docs/clocks.md states the rules and their assumptions.
#include "clock/mesh_clock.h"

#include <map>
#include <vector>

#include "clock/clock_serialization.h"
#include "clock/link_baselines.h"
#include "clock/local_clock.h"
#include "common/random.h"

namespace wovenline {
namespace {

// A relay with no state waits for a neighbour on an older time scale: for a handshake on the longest path, and longer
// while a probe exchange is under way.
constexpr Duration kMinStartupDuration = 900ms;
constexpr Duration kMaxStartupDuration = 2s;
// In a longer interval the process was paused, and its neighbours had no chance to answer.
constexpr Duration kMaxObservationInterval = 400ms;
constexpr Duration kReadingLifetime = 2s;  // Twice what MeshClockReading promises.
// Ages that differ by less are of one time scale, since a probe may be this old.
constexpr Duration kScaleAgeTolerance = 2s;
// No caller depends on a scale with a wider interval, and joining it would stop the audio of a mesh that works.
constexpr Duration kMaxJoinedWidth = 1s;
// A relay that is outvoted corrects itself and reports so within two probe intervals.
constexpr Duration kDisputeTimeout = 3s;
// How long wall clocks must agree on another time before it is followed. Intervals widen by 12 ms meanwhile.
constexpr Duration kCorrectionDelay = 120s;
// Both time scales stay in the interval until the generation has spread and callers' old samples have expired.
constexpr Duration kTransitionDuration = 2 * OffsetFilter::kWindow + 10s;
// Past this change, a packet stamped on the other scale appears late or from the future, and is dropped either way.
constexpr Duration kMaxTransitionDistance = 2s;
// The interval of an older state has grown by over 60 ms on each side, so the neighbours' baselines are more precise.
constexpr Duration kMaxStateAge = 10min;
constexpr uint8_t kStateVersion = 2;
constexpr uint8_t kFirstVersionWithScale = 2;
// The ID of a scale that is shared with a relay of the first release. Such a relay passes no ID on, so the relays on
// either side of it can agree only on a constant. It is the lowest ID, and so replaces every other one of its scale.
constexpr TimeScaleId kFirstReleaseScale = kUnnamedTimeScale + 1;

TimeScaleId get_claimed_scale(const ClockClaim& claim) {
  return claim.scale != kUnnamedTimeScale ? claim.scale : kFirstReleaseScale;
}

bool is_newer_generation(uint16_t first, uint16_t second) { return static_cast<int16_t>(first - second) > 0; }

}  // namespace

class MeshClock::Implementation {
 public:
  Implementation(const MeshClockConfig& config, Instant now, MeshTime wall_time)
      : is_ready_(!config.expects_neighbours),
        local_(config.max_wall_clock_error, now, wall_time),
        max_wall_clock_error_(config.max_wall_clock_error),
        scale_(to_time_scale_id(combine_hashes(now.time_since_epoch().count(), wall_time.time_since_epoch().count()))) {
    if (restore_state(now, config.saved_state)) follow_local_clock(local_.observe_wall_clock(now, wall_time, {}));
  }

  void observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> ntp_error_bound) {
    const Duration elapsed = local_.observe_wall_clock(now, wall_time, ntp_error_bound);
    running_duration_ += std::min(elapsed, kMaxObservationInterval);
    compare_with_neighbours(now);
    follow_local_clock(elapsed);
  }

  void write_probe(Instant now, RelayId id, ByteWriter& writer) {
    local_.advance_time(now);
    NeighbourClock& neighbour = neighbours_[id];
    ClockProbe probe =
        neighbour.create_probe(now, {.estimate = local_.get_estimate(),
                                     .interval = local_.get_interval(),
                                     .wall_clock_deviation = local_.get_wall_clock_deviation(),
                                     .generation = generation_,
                                     .support_percent = support_percent_,
                                     .scale_age = get_scale_age(now),
                                     .is_precise = local_.is_precise() && !local_.has_lost_synchronization(),
                                     .is_synchronized = local_.is_synchronized(),
                                     .scale = scale_});
    if (const std::optional<NeighbourClaim> claim = neighbour.get_claim(now); !is_precise_on_local_scale(now, claim)) {
      probe.baseline = baselines_.find_baseline(now, id, claim ? claim->estimate_window.get_width() : 0us);
    }
    write_clock_probe(writer, probe);
  }

  bool receive_probe(Instant now, RelayId id, Bytes bytes) {
    const std::optional<ClockProbe> probe = read_clock_probe(bytes);
    if (!probe || !neighbours_[id].receive_probe(now, *probe)) return false;
    local_.advance_time(now);
    compare_with_neighbours(now);
    const std::optional<NeighbourClaim> claim = neighbours_[id].get_claim(now);
    if (claim && is_precise_on_local_scale(now, claim)) {
      baselines_.record_claim(now, id, *claim,
                              local_.is_precise() ? std::optional(local_.get_estimate()) : std::nullopt);
    }
    return probe->requests_reply;
  }

  void remove_neighbour(RelayId neighbour) { neighbours_.erase(neighbour); }

  std::optional<MeshClockReading> get_reading(Instant now) const {
    if (!is_ready_) return std::nullopt;
    OffsetInterval interval = local_.get_interval_at(now);
    if (tied_interval_) interval = interval.extend_to(*tied_interval_);
    if (now < transition_end_time_) interval = interval.extend_to(previous_interval_);
    interval = interval.widen_by(get_max_drift(kReadingLifetime));
    const Duration offset = std::min(local_.get_estimate(), interval.min + 2 * max_wall_clock_error_);
    return MeshClockReading{interval.min, interval.max, offset, get_time_scale()};
  }

  TimeScaleId get_time_scale() const { return to_time_scale_id(combine_hashes(scale_, generation_)); }

  double get_forward_delay_share(RelayId neighbour) const {
    const auto entry = neighbours_.find(neighbour);
    return entry == neighbours_.end() ? 0.5 : entry->second.get_forward_delay_share(local_.get_estimate());
  }

  ByteVector save_state(Instant now) const {
    if (!is_ready_) return {};
    ByteVector state(sizeof kStateVersion + sizeof generation_ + sizeof(int64_t) + LocalClock::kStateSize +
                     baselines_.get_state_size() + sizeof scale_);
    ByteWriter writer(state);
    writer.write<uint8_t>(kStateVersion);
    writer.write<uint16_t>(generation_);
    write_duration(writer, get_scale_age(now));
    local_.write_state(writer);
    baselines_.write_state(writer);
    writer.write<TimeScaleId>(scale_);
    return state;
  }

 private:
  bool restore_state(Instant now, Bytes state) {
    ByteReader reader(state);
    const auto version = reader.read<uint8_t>();
    if (version == 0 || version > kStateVersion) return false;
    const auto generation = reader.read<uint16_t>();
    const Duration scale_age = read_duration(reader);
    LocalClock local = local_;
    local.read_state(reader);
    LinkBaselines baselines;
    baselines.read_state(reader);
    const TimeScaleId scale = version >= kFirstVersionWithScale ? reader.read<TimeScaleId>() : scale_;
    const Duration state_age = now - local.get_update_time();
    if (!reader.is_complete() || state_age < 0us || state_age > kMaxStateAge) return false;
    scale_ = scale;
    generation_ = generation;
    if (scale_age > 0us) scale_start_time_ = local.get_update_time() - scale_age;
    has_checked_scale_ = scale_age > 0us;
    local_ = local;
    baselines_ = std::move(baselines);
    return true;
  }

  Duration get_scale_age(Instant now) const { return std::clamp(now - scale_start_time_, 0us, kMaxScaleAge); }

  bool is_on_local_scale(Instant now, const ClockClaim& claim) const {
    return claim.generation == generation_ && claim.scale_age + kScaleAgeTolerance >= get_scale_age(now);
  }

  bool is_precise_on_local_scale(Instant now, const std::optional<NeighbourClaim>& claim) const {
    return claim && claim->is_precise && is_on_local_scale(now, *claim);
  }

  void follow_local_clock(Duration elapsed) {
    baselines_.follow_local_clock(elapsed,
                                  local_.trusts_wall_clock() ? std::optional(local_.get_estimate()) : std::nullopt);
  }

  void compare_with_neighbours(Instant now) {
    const bool trusted_wall_clock = local_.trusts_wall_clock();
    const uint16_t old_generation = generation_;
    collect_claims(now);
    local_.set_has_synchronized_neighbour(
        std::any_of(claims_.begin(), claims_.end(), [](const ClockClaim& claim) { return claim.is_synchronized; }));
    const Duration startup_duration = claims_.size() < neighbours_.size() ? kMaxStartupDuration : kMinStartupDuration;
    if (running_duration_ >= startup_duration) is_ready_ = true;

    for (const NeighbourClaim& claim : claims_) local_.narrow_interval(claim);
    hold_vote();
    // Any baseline takes precedence over the assumption that the wall clock is correct.
    // The first relay to answer may be a seed that never was a neighbour, so the wait starts again at a join.
    const bool has_heard_neighbours = running_duration_ - join_duration_ >= startup_duration;
    for (const bool has_baseline : {true, false}) {
      for (const NeighbourClaim& claim : claims_) {
        if (claim.has_baseline == has_baseline) local_.check_wall_clock(claim, has_heard_neighbours);
      }
    }
    resolve_lasting_dispute(now);
    follow_wall_clock_correction(now);
    if (local_.trusts_wall_clock() != trusted_wall_clock || generation_ != old_generation) follow_local_clock(0us);

    const int supporter_count = count_votes(local_.get_estimate());
    support_percent_ = claims_.empty() ? 0 : 100 * supporter_count / claims_.size();
    if (supporter_count == 0 || tied_interval_) return;
    scale_start_time_ = std::min(scale_start_time_, now);
    // Neighbours that have just started too may share the error of the wall clock.
    is_ready_ = is_ready_ || has_checked_scale_;
  }

  // Joins the oldest time scale and its newest generation, and fills claims_ with the claims on that scale.
  void collect_claims(Instant now) {
    claims_.clear();
    for (const auto& entry : neighbours_) {
      const std::optional<NeighbourClaim> claim = entry.second.get_claim(now);
      if (!claim || claim->scale_age + kScaleAgeTolerance < get_scale_age(now)) continue;
      if (claim->scale_age > get_scale_age(now) + kScaleAgeTolerance) {
        if (claim->source_width > kMaxJoinedWidth) continue;
        join_older_scale(*claim);
      } else if (is_newer_generation(claim->generation, generation_)) {
        join_generation(now, *claim);
      }
      if (claim->generation != generation_) continue;
      scale_ = std::min(scale_, get_claimed_scale(*claim));
      if (claim->scale_age > 0us) scale_start_time_ = std::min(scale_start_time_, now - claim->scale_age);
      claims_.push_back(*claim);
    }
  }

  void join_older_scale(const ClockClaim& claim) {
    scale_ = get_claimed_scale(claim);
    set_generation(claim.generation);
    local_.adopt_claim(claim, true);
    join_duration_ = running_duration_;
    baselines_ = {};
    transition_end_time_ = kDistantPast;
    has_checked_scale_ = true;
  }

  void join_generation(Instant now, const NeighbourClaim& claim) {
    if (!claim.has_moved && claim.interval.contains(local_.get_estimate())) return set_generation(claim.generation);
    start_generation(now, claim.generation, claim.interval);
    local_.adopt_claim(claim, local_.trusts_wall_clock() || local_.may_assume_wall_clock());
  }

  // For a generation that moves mesh time to somewhere in new_interval.
  void start_generation(Instant now, uint16_t generation, const OffsetInterval& new_interval) {
    set_generation(generation);
    const Duration distance = new_interval.extend_to(local_.get_interval()).get_width();
    baselines_.add_drift(distance);
    if (!is_ready_ || distance > kMaxTransitionDistance) {
      transition_end_time_ = kDistantPast;
      return;
    }
    const OffsetInterval interval = local_.get_interval();
    previous_interval_ = (now < transition_end_time_ ? previous_interval_.extend_to(interval) : interval)
                             .widen_by(get_max_drift(kTransitionDuration));
    transition_end_time_ = now + kTransitionDuration;
  }

  void set_generation(uint16_t generation) {
    generation_ = generation;
    claims_.clear();
    dispute_start_time_ = correction_start_time_ = kNever;
  }

  int count_votes(Duration offset) const {
    return std::count_if(claims_.begin(), claims_.end(),
                         [&](const ClockClaim& claim) { return claim.interval.contains(offset); });
  }

  // Each neighbour votes for every offset in its interval, so a distant one, which cannot tell two offsets apart,
  // decides nothing. The challenger is the narrowest dissenting claim at the offset with the most votes.
  void hold_vote() {
    const ClockClaim* challenger = nullptr;
    int challenger_votes = 0;
    for (const ClockClaim& claim : claims_) {
      if (claim.interval.contains(local_.get_estimate())) continue;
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
    const int local_votes = 1 + count_votes(local_.get_estimate());
    if (challenger_votes > local_votes) local_.adopt_claim(*challenger, true);
    if (challenger_votes == local_votes) tied_interval_ = challenger->interval;
  }

  // A tie, or two neighbours that each have a local majority, would last forever. The one with more support prevails,
  // then the one with the earlier time, under which no ticket expires early.
  void resolve_lasting_dispute(Instant now) {
    const bool prevails = std::any_of(claims_.begin(), claims_.end(), [&](const ClockClaim& claim) {
      if (claim.interval.overlaps(local_.get_interval())) return false;
      if (claim.support_percent != support_percent_) return support_percent_ > claim.support_percent;
      return local_.get_estimate() < claim.estimate;
    });
    dispute_start_time_ = prevails ? std::min(dispute_start_time_, now) : kNever;
    if (now - dispute_start_time_ >= kDisputeTimeout) set_generation(generation_ + 1);
  }

  // One dissenter is tolerated among four or more relays, so that one broken wall clock cannot block a correction.
  bool do_wall_clocks_agree() const {
    const Duration deviation = local_.get_wall_clock_deviation();
    const Duration tolerance = std::chrono::abs(deviation) / 2;
    const auto dissenter_count = std::count_if(claims_.begin(), claims_.end(), [&](const ClockClaim& claim) {
      const Duration saturation = std::chrono::milliseconds{INT32_MAX};
      return std::chrono::abs(claim.wall_clock_deviation - std::clamp(deviation, -saturation, saturation)) > tolerance;
    });
    return dissenter_count <= (claims_.size() >= 3 ? 1 : 0);
  }

  // If no relay trusts a wall clock, all intervals grow without limit. The narrowest then starts a new time scale.
  bool is_best_of_imprecise_clocks() const {
    const OffsetInterval& interval = local_.get_interval();
    return !local_.is_precise() && interval.contains(local_.get_estimate() + local_.get_wall_clock_deviation()) &&
           std::all_of(claims_.begin(), claims_.end(), [&](const NeighbourClaim& claim) {
             return !claim.is_precise && claim.source_width > interval.get_width();
           });
  }

  void follow_wall_clock_correction(Instant now) {
    const bool is_pending = !local_.trusts_wall_clock() && !local_.lacks_synchronization() &&
                            (do_wall_clocks_agree() || is_best_of_imprecise_clocks());
    correction_start_time_ = is_pending ? std::min(correction_start_time_, now) : kNever;
    if (now - correction_start_time_ < kCorrectionDelay) return;
    start_generation(now, generation_ + 1,
                     OffsetInterval::from_point(local_.get_estimate() + local_.get_wall_clock_deviation()));
    local_.adopt_wall_clock();
  }

  Duration running_duration_{};
  bool is_ready_;
  // running_duration_ when an older scale was last joined.
  Duration join_duration_{};
  // The time scale comes from a saved state or from an older neighbour, and not only from the wall clock.
  bool has_checked_scale_ = false;
  LocalClock local_;
  const Duration max_wall_clock_error_;
  // Unique to each start, until the lowest ID of relays with one scale age has replaced the others.
  TimeScaleId scale_;
  // When a neighbour first confirmed the time scale, on any relay.
  Instant scale_start_time_ = kNever;
  uint16_t generation_ = 0;
  uint8_t support_percent_ = 0;

  std::map<RelayId, NeighbourClock> neighbours_;
  LinkBaselines baselines_;
  std::vector<NeighbourClaim> claims_;
  std::optional<OffsetInterval> tied_interval_;
  Instant dispute_start_time_ = kNever;
  Instant correction_start_time_ = kNever;
  OffsetInterval previous_interval_;
  Instant transition_end_time_ = kDistantPast;
};

MeshClock::MeshClock(const MeshClockConfig& config, Instant now, MeshTime wall_time)
    : implementation_(std::make_unique<Implementation>(config, now, wall_time)) {}
MeshClock::~MeshClock() = default;

void MeshClock::observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> ntp_error_bound) {
  implementation_->observe_wall_clock(now, wall_time, ntp_error_bound);
}
void MeshClock::write_probe(Instant now, RelayId neighbour, ByteWriter& writer) {
  implementation_->write_probe(now, neighbour, writer);
}
bool MeshClock::receive_probe(Instant now, RelayId neighbour, Bytes probe) {
  return implementation_->receive_probe(now, neighbour, probe);
}
void MeshClock::remove_neighbour(RelayId neighbour) { implementation_->remove_neighbour(neighbour); }
std::optional<MeshClockReading> MeshClock::get_reading(Instant now) const { return implementation_->get_reading(now); }
TimeScaleId MeshClock::get_time_scale() const { return implementation_->get_time_scale(); }
double MeshClock::get_forward_delay_share(RelayId neighbour) const {
  return implementation_->get_forward_delay_share(neighbour);
}

ByteVector MeshClock::save_state(Instant now) const { return implementation_->save_state(now); }

}  // namespace wovenline

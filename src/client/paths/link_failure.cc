#include "client/paths/link_failure.h"

#include <algorithm>
#include <tuple>

#include "wire/packet.h"

namespace wovenline {
namespace {

// An outage of the caller's own link silences every relay. So a link is replaced only if it stays silent for this long
// after another has answered.
constexpr Duration kPromotionDelay = 45ms;
// Just over TCP's shortest retransmission timeout, and two periods of a CPU quota.
constexpr Duration kMaxRecoverableSilence = 230ms;
// The silence that precedes the first probe of the standbys.
constexpr Duration kDetectionTime = 70ms;
// A loss that costs a replay about one packet on its way to a remote relay and back, and a detour that makes two late.
constexpr int kMaxAddedLossPercent = 5;
constexpr Duration kMaxAddedRoundTripTime = 40ms;
// A link that has returned delivers the peer's next audio packet within this time.
constexpr Duration kMaxReplayDelay = 22ms;
// What a replay leaves of the deadline for its repair, and for a detour to the peer's standby.
constexpr Duration kReplayMargin = 70ms;

}  // namespace

LinkFailure::LinkFailure(Instant now, const AccessPath& failing, const PathList& paths,
                         const CallConditions& conditions)
    : now_(now), failing_(failing), paths_(paths), conditions_(conditions) {}

bool LinkFailure::has_answered(const AccessPath& path) const {
  // The acknowledgements of a link that is still heard may wait behind its media.
  const bool is_heard = !failing_.is_valid() && !failing_.is_down(now_);
  return (failing_.is_black_hole ? path.forwarding_time : path.acknowledged_time) >=
         failing_.doubt_time + (is_heard ? kMaxJitter : 0ms);
}

// Radios fade far more often than relays fail, and a replay then makes a second of audio late. So it waits for the
// answer of a standby, if the deadline leaves time for that and no second network would cover the fade.
bool LinkFailure::allows_speculation(const AccessPath& path, Duration route_delay) const {
  // Bare acknowledgements wait behind the audio that another link brings over a narrow last mile.
  const bool may_be_queued = conditions_.is_narrow && failing_.audio_time < failing_.acknowledged_time &&
                             std::ranges::any_of(paths_, [this](const AccessPath* other) {
                               return other->audio_time > failing_.acknowledged_time;
                             });
  if (may_be_stalled_ || may_be_queued) return false;
  if (is_down_ && !std::ranges::all_of(paths_, [this](const AccessPath* other) { return shares_network(*other); }))
    return true;
  const Duration age = kDetectionTime + failing_.min_round_trip_time + path.min_round_trip_time + route_delay;
  return age > kDeliveryDeadline && (is_down_ || (failing_.is_silent && failing_.queue_delay < kMaxJitter));
}

PathList LinkFailure::list_alternatives(Duration route_delay) const {
  const auto proves_network = [this](const AccessPath* path) { return shares_network(*path) && has_answered(*path); };
  const bool is_relay_fault = failing_.is_black_hole || (is_down_ && std::ranges::any_of(paths_, proves_network));
  // A stream and an overloaded relay are suspected late, because both may still recover. Audio need not wait for that.
  const bool is_suspect = !failing_.is_valid() || ((failing_.cost.uses_tls || failing_.is_overloaded) &&
                                                   now_ - failing_.receive_time > kMaxRecoverableSilence);
  PathList alternatives;
  for (const AccessPath* path : paths_) {
    if (path == &failing_ || !path->is_valid()) continue;
    const bool may_help = shares_network(*path) ? is_relay_fault || (is_suspect && has_answered(*path)) ||
                                                      allows_speculation(*path, route_delay)
                                                : failing_.doubt_time != kNever;
    if (may_help) alternatives.push_back(path);
  }
  return alternatives;
}

const AccessPath& LinkFailure::choose_first_path(const PathList& alternatives) const {
  return *std::ranges::min(alternatives, {}, [this](const AccessPath* path) {
    const bool is_speculative = !has_answered(*path);
    // A narrow link has room for one speculative path only, which should survive the loss of the region too.
    const bool covers_region = is_speculative && !conditions_.has_spare_rate && path->region != failing_.region &&
                               path->region_loss_percent < kMaxAddedLossPercent &&
                               path->min_round_trip_time < failing_.min_round_trip_time + kMaxAddedRoundTripTime;
    // A radio fails more often than a relay, and the peer need not follow a change of network.
    const bool changes_only_network =
        !shares_network(*path) && path->relay == failing_.relay && (is_speculative || conditions_.expects_stalls);
    // Paths are dialled in the ticket's order of preference.
    return std::tuple(is_speculative, is_speculative && path->doubt_time != kNever, !changes_only_network,
                      !path->has_route, path->is_overloaded, path->is_behind_full_link(), !covers_region, path->cost,
                      path->id);
  });
}

const AccessPath* LinkFailure::choose_second_path(PathList alternatives, const AccessPath& first) const {
  alternatives.remove_element(&first);
  if (!is_down_ || alternatives.empty() || (!conditions_.has_spare_rate && shares_network(first))) return nullptr;
  return std::ranges::min(alternatives, {}, [&](const AccessPath* path) {
    return std::tuple(path->doubt_time != kNever, path->region == first.region, path->cost);
  });
}

bool LinkFailure::is_replaced_by(const AccessPath& first) const {
  return is_down_ || (failing_.is_down(now_) && shares_network(first));
}

// After a stall, any link may be the first to answer, and a replay would fill a radio that has only begun to recover.
Duration LinkFailure::get_replay_delay(const AccessPath& first, Duration route_delay) const {
  if (failing_.is_black_hole || !failing_.has_link() || !shares_network(first) || !has_answered(first) ||
      conditions_.is_narrow)
    return 0ms;
  const Duration detour_delay = std::max(first.min_round_trip_time - failing_.min_round_trip_time, 0us);
  const Duration age = now_ - failing_.acknowledged_time + route_delay + detour_delay + kReplayMargin;
  return std::clamp(kDeliveryDeadline - age, 0us, Duration(kMaxReplayDelay));
}

std::optional<Duration> LinkFailure::get_promotion_delay(const AccessPath& first) const {
  // After a stall, the answers of all relays leave its queue over some time.
  if (failing_.is_valid() || !has_answered(first) || (conditions_.expects_stalls && first.doubt_time != kNever))
    return std::nullopt;
  // Such a path was dialled only after a long silence.
  if (first.relay == failing_.relay && shares_network(first) && now_ - failing_.receive_time >= kSlowPromotionDelay)
    return 0ms;
  // On a lossy link, more probes must go unanswered.
  const Duration delay = shares_network(first) ? std::min(is_down_ ? kPromotionDelay + failing_.get_repair_time() : 1s,
                                                          kSlowPromotionDelay)
                                               : 0ms;
  if (failing_.has_link()) return delay;
  if (failing_.validator.get_state() != PathState::kProbing || first.relay == failing_.relay) return 0ms;
  return std::max(failing_.doubt_time + kSlowPromotionDelay - now_, delay) + first.get_round_trip_time();
}

}  // namespace wovenline

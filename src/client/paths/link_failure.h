// Judges a selected link that has stopped answering: whether its relay or its network has failed, and which other
// paths should carry its audio.
#pragma once

#include "client/paths/call_conditions.h"

namespace wovenline {

// A link that is still heard or in its handshake, and a route, which the mesh repairs in this time, are replaced only
// after this long.
inline constexpr Duration kSlowPromotionDelay = 300ms;

// A view of one instant. Its arguments outlive it.
class LinkFailure {
 public:
  // paths includes failing.
  LinkFailure(Instant now, const AccessPath& failing, const PathList& paths, const CallConditions& conditions);

  // The paths that may carry audio now. route_delay is the delay from end to end before the failure.
  PathList list_alternatives(Duration route_delay) const;
  // alternatives is not empty.
  const AccessPath& choose_first_path(const PathList& alternatives) const;
  // Null if there is no other alternative than first, or no room for it.
  const AccessPath* choose_second_path(PathList alternatives, const AccessPath& first) const;
  // Whether first takes the audio in place of the failing link, and not beside it.
  bool is_replaced_by(const AccessPath& first) const;
  // For how long after the first answer of first the replay can wait for the end of a stall, and still be in time.
  Duration get_replay_delay(const AccessPath& first, Duration route_delay) const;
  // For how long the failing link must stay silent before first is selected. nullopt while first is not proven.
  std::optional<Duration> get_promotion_delay(const AccessPath& first) const;
  bool shares_network(const AccessPath& path) const { return path.carrier.network_id == failing_.carrier.network_id; }

 private:
  // Whether path has answered a datagram that left after those which the failing link has not.
  bool has_answered(const AccessPath& path) const;
  // Whether path gets audio before any path of its network has answered.
  bool allows_speculation(const AccessPath& path, Duration route_delay) const;

  const Instant now_;
  const AccessPath& failing_;
  const PathList& paths_;
  const CallConditions& conditions_;
  // A burst of loss raises a suspicion too, but no long silence.
  const bool may_be_stalled_ = conditions_.expects_stalls && failing_.usual_silence > kMinStallSilence;
  const bool is_down_ = failing_.is_down(now_) && (failing_.is_black_hole || !may_be_stalled_);
};

}  // namespace wovenline

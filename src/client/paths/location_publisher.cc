#include "client/paths/location_publisher.h"

namespace wovenline {
namespace {

// The interval doubles between these, from the start of the silence or this caller's last move. A relay keeps a
// location for over three of the longest intervals.
constexpr Duration kMinRequestInterval = 200ms;
constexpr Duration kMaxRequestInterval = 4s;
// A relay that is short of CPU explains a shorter silence.
constexpr Duration kOverloadSilenceTime = 3s;

}  // namespace

void LocationPublisher::run_maintenance(std::optional<uint32_t> replaced_epoch) {
  const Instant now = context_.now;
  RelayConnection* primary = attachments_.get_primary();
  const bool is_trunk_congested = primary != nullptr && primary->get_state().service.trunk_congested;
  // Relay messages are never shed, so they wait for this caller's own silence if a trunk is full.
  const bool is_silent =
      is_trunk_congested || !peer_.is_call_settled() ? peer_.is_peer_silent() : peer_.is_either_caller_silent();
  if (!is_silent && !replaced_epoch) {
    next_request_time_ = kDistantPast;
    request_count_ = 0;
    return;
  }
  const bool is_overloaded = peer_.get_report().call_shed || (primary != nullptr && primary->is_healthy() &&
                                                              primary->get_state().service.relay_overloaded);
  if (is_overloaded && peer_.get_silence_duration() < kOverloadSilenceTime) return;
  const AttachmentList relays = attachments_.list_relays();
  if (!attachments_.has_healthy_relay()) return;
  const ConnectionList standbys = attachments_.list_standbys();
  if (now < next_request_time_ && relays == published_relays_) return;
  const CallerLocation location{context_.get_uptime_ms(), relays, replaced_epoch};
  if (primary != nullptr && primary->is_healthy()) primary->send_message(location);
  // The primary may be the relay that has failed. Each relay that a search finds may be one that the peer finds too.
  for (size_t index = 0; index < standbys.size(); ++index) {
    const bool is_selected = index == request_count_ % standbys.size() &&
                             (!standbys[index]->get_path().cost.is_outside_home || !is_trunk_congested);
    if ((is_selected || attachments_.is_searching()) && !standbys[index]->get_path().is_behind_full_link())
      standbys[index]->send_message(location);
  }
  ++request_count_;
  if (std::exchange(published_relays_, relays) != relays) change_time_ = now;
  const Duration interval = std::min(peer_.get_silence_duration(), now - change_time_ + kMinRequestInterval);
  next_request_time_ = now + std::clamp(interval, kMinRequestInterval, kMaxRequestInterval);
}

}  // namespace wovenline

// Tells a caller the state of its route and of this relay.
#include "relay/callers/caller_session.h"
#include "relay/forwarder.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// One heartbeat interval of a primary.
constexpr Duration kPolicingMemory = 500ms;
// The caller checks the standby and moves within a few round trips.
constexpr Duration kInvitationLifetime = 900ms;
// The audio of about three flows, or five if some is shed already. A useless bypass of such a link harms few calls.
constexpr DataRate kMaxBypassRate = DataRate::from_kbit_s(300);
constexpr DataRate kMaxOverloadedBypassRate = DataRate::from_kbit_s(500);

}  // namespace

void CallerSession::record_route(const PathChoice& result) {
  participant_->rank.record_limit(worker_.now, result.priority_limit);
  route_limit_ = result.priority_limit;
  route_ = result.route;
  route_delay_ = result.delay;
  ServiceState service = service_;
  service.has_route = !result.route.empty();
  service.route_suspect = result.is_egress_suspect;
  const Priority limit = std::min(result.priority_limit, worker_.cpu.get_limit(grant_.call_id));
  // The caller's recovery would cross the queue of a direct route too, but may avoid one link between other regions.
  service.route_overloaded = limit < kFirstCopyRank || (result.has_long_queue && count_region_crossings() <= 1);
  service.trunk_congested = has_congested_trunk_to(route_) || has_congested_trunk_to(peer_relays_) ||
                            has_congested_trunk_to(caller_relays_) || limit < kNoPriorityLimit;
  update_service(apply_cpu_state(service));
}

size_t CallerSession::count_region_crossings() const {
  const Directory& directory = worker_.topology->get_directory();
  size_t crossing_count = 0;
  for (size_t index = 1; index < route_.size(); ++index)
    crossing_count += directory.find_region(route_[index - 1]) != directory.find_region(route_[index]);
  return crossing_count;
}

bool CallerSession::has_congested_trunk_to(std::span<const RelayId> relays) const {
  return worker_.trunk_congestion.is_congested(worker_.now, worker_.topology->get_directory(), relays);
}

Priority CallerSession::get_priority_limit() const {
  return std::min(route_limit_, worker_.cpu.get_limit(grant_.call_id));
}

uint8_t CallerSession::count_route_layers() const {
  const uint8_t video_rank = selected_link_->is_local() ? UINT8_MAX : participant_->rank.get_video_rank();
  return count_carried_layers(get_priority_limit(), participant_->rank.get_audio_rank(), video_rank);
}

// A standby that does not know of the overload would follow each delayed heartbeat with a dozen probes.
bool CallerSession::has_unannounced_limit() const {
  return (selected_link_->role_ > PathRole::kBackground &&
          service_.relay_overloaded != worker_.cpu.is_overloaded(worker_.now)) ||
         (is_primary() && count_route_layers() != service_.route_layer_count);
}

ServiceState CallerSession::apply_cpu_state(ServiceState service) const {
  service.route_layer_count = count_route_layers();
  service.relay_overloaded = worker_.cpu.is_overloaded(worker_.now);
  return service;
}

bool CallerSession::is_invited() const { return worker_.now - invitation_time_ < kInvitationLifetime; }

ServiceState CallerSession::apply_drain_state(ServiceState service) const {
  service.draining = worker_.should_move_callers();
  service.is_drain_optional = service.draining && !worker_.is_draining();
  return service;
}

void CallerSession::announce_drain() {
  update_service(apply_drain_state(service_));
  if (!service_.draining) return;
  list_check_time_ = kDistantPast;
  refresh_relay_list();
}

void CallerSession::update_service(const ServiceState& service) {
  const bool allows_bypass =
      route_.size() > 1 &&
      worker_.trunk_congestion.has_bottleneck_below(
          worker_.now, route_[1], route_limit_ < kFirstCopyRank ? kMaxOverloadedBypassRate : kMaxBypassRate);
  if (std::exchange(allows_bypass_, allows_bypass) == allows_bypass && service == service_) return;
  service_ = service;
  send_state(*selected_link_, 0);
}

void CallerSession::send_state(CallerLink& link, uint32_t heartbeat_sequence) {
  link.has_announced_overload_ = service_.relay_overloaded;
  RelayNotice state{
      .sequence = ++link.notice_sequence_,
      .service = service_,
      .route_delay = route_delay_,
      .route_length = static_cast<uint8_t>(route_.size()),
      .downlink_kbit_s = static_cast<uint32_t>(link.get_policy().get_capacity().value_or(DataRate()).to_kbit_s()),
      .allows_bypass = allows_bypass_,
      .has_policed_audio = worker_.now - audio_policing_time_ < kPolicingMemory,
      .invites_caller = is_invited(),
      .routes_to_standby = !route_.empty() && !peer_relays_.empty() && route_.back() != peer_relays_.front()};
  const Directory& directory = worker_.topology->get_directory();
  state.is_peer_region_unreachable =
      state.routes_to_standby && directory.find_region(route_.back()) != directory.find_region(peer_relays_.front());
  if (!is_primary() && !caller_relays_.empty()) {
    state.region_loss_percent = static_cast<uint8_t>(
        worker_.topology->get_region_loss_percent(worker_.shared.config.self.id, caller_relays_.front()));
  }
  // A caller that bypassed the delay of a route that sheds audio would take the capacity of the older calls.
  state.is_route_direct =
      service_.trunk_congested && !route_.empty() && count_region_crossings() <= 1 && route_limit_ >= kFirstCopyRank;
  state.is_relay_busy = worker_.cpu.is_busy();
  link.get_policy().set_relay_busy(state.is_relay_busy);
  add_clock_reading(state, heartbeat_sequence);
  link.send_message(state);
}

void CallerSession::answer_heartbeat(CallerLink& link, const CallerHeartbeat& heartbeat) {
  // A standby does not see the shedding itself, and must not promote the flow meanwhile.
  if (!is_primary() && heartbeat.audio_shed) {
    participant_->rank.record_shedding(worker_.now);
    if (!is_invited() && worker_.cpu.try_invite_caller(worker_.now)) invitation_time_ = worker_.now;
  }
  // No packets renew a standby's state, and its caller waits for a route to return to it.
  const Route start{worker_.shared.config.self.id};
  service_.has_route =
      service_.has_route || std::any_of(peer_relays_.begin(), peer_relays_.end(), [&](RelayId relay) {
        return relay == start.front() || worker_.paths.find_detour(worker_.now, start, relay, kNoRelay);
      });
  service_ = apply_cpu_state(service_);
  send_state(link, heartbeat.sequence);
  refresh_relay_list();
}

}  // namespace wovenline

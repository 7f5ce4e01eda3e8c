#include "client/interruption_monitor.h"

namespace wovenline {
namespace {

// The time in which a policer refills.
constexpr Duration kExcessHoldTime = 1s;
// Recovery continues for this long after the last failure.
constexpr Duration kRecoveryHoldTime = 1s;
// This long after a cut, its backlog has drained and the trunks have measured their capacity again.
constexpr Duration kBacklogTime = 4s;
// A congested route loses the probes that report its limit, and then appears free.
constexpr Duration kCongestionHoldTime = 2s;
// On a congested path, a shorter interruption is a full queue.
constexpr Duration kCongestedRecoveryDelay = 250ms;
// Relays drop late audio but no report, so only the absence of two reports is silence behind a queue.
constexpr Duration kCongestedSilenceTime = 560ms;
// The same if every route or relay has stopped answering. Audio behind such a queue would be late anyway.
constexpr Duration kFaultSilenceTime = kDeliveryDeadline;
// A queue delay is harmless once the call has been whole with it for one to two of these.
constexpr Duration kHarmlessDelayWindow = 500ms;

bool has_failed_route(const ServiceState& service) { return service.route_suspect || !service.has_route; }

}  // namespace

void InterruptionMonitor::run_maintenance() {
  const Instant now = context_.now;
  if (const RelayConnection* primary = attachments_.get_primary()) {
    // A route that has stopped answering keeps its last limit.
    const ServiceState& service = primary->get_state().service;
    if (service.route_overloaded && !service.route_suspect) shed_time_ = now;
    if (has_failed_route(service)) route_failure_time_ = now;
    track_harmless_delay(primary->get_quality());
    if (primary->get_quality().has_queue())
      access_congestion_time_ = attachments_.is_queue_beyond_last_mile() ? kDistantPast : now;
    // Any other relay would police the same audio. The replay of a failover fills a narrow link before any round trip
    // can show it, and one with a short queue shows its overload only as loss.
    if ((primary->is_answering() &&
         (primary->get_state().has_policed_audio || now - context_.excess_audio_time < kExcessHoldTime)) ||
        ((primary->get_link()->is_suspect() || primary->get_quality().is_lossy()) && !primary->is_remote() &&
         primary->get_policy().is_narrow()))
      access_congestion_time_ = now;
  }
  track_total_silence();
  if (attachments_.has_outage_backlog()) access_congestion_time_ = now;
  if (attachments_.has_outage_backlog() || (peer_.get_report().access_congested && are_primaries_connected()))
    total_silence_time_ = kDistantPast;
  if (has_access_congestion() || attachments_.is_trunk_congested()) congestion_time_ = now;

  if (is_interrupted_) duration_ += now - update_time_;
  update_time_ = now;
  const bool is_silent = peer_.is_either_caller_silent();
  is_interrupted_ = !peer_.get_report().closed && !(peer_.is_report_fresh() && peer_.get_report().call_shed) &&
                    (is_silent || (peer_.is_call_settled() && peer_.is_either_flow_lossy()));
  if (is_interrupted_ || (needs_recovery_ && is_primary_bypassed())) failure_time_ = now;
  const bool has_failed = now - failure_time_ < kRecoveryHoldTime;
  if (!has_failed) duration_ = {};

  Duration delay = is_congested() && attachments_.has_healthy_relay() ? kCongestedRecoveryDelay : 0ms;
  if (!needs_recovery_ && !is_silent) delay = kRerouteTime;
  needs_recovery_ = has_failed && duration_ >= delay && !is_overloaded() && !attachments_.has_outage_backlog();
  // Every relay lies behind an access link's queue. While reports still arrive, nothing else has failed.
  if (has_access_congestion() && !is_path_broken() && !is_primary_bypassed() &&
      peer_.get_silence_duration() < kCongestedSilenceTime &&
      (!peer_.get_report().peer_silent || peer_.get_report().path_too_slow ||
       peer_.get_peer_reception() != Reception::kUnreachable))
    needs_recovery_ = false;
}

// A handover to a longer path looks like a queue. A delay with which the call was whole explains no later interruption.
void InterruptionMonitor::track_harmless_delay(const LinkQuality& quality) {
  recent_queue_delay_.add_sample(context_.now, quality.get_queue_delay(), kHarmlessDelayWindow);
  const Duration delay = recent_queue_delay_.get_minimum();
  if (context_.now - failure_time_ >= 2 * kHarmlessDelayWindow || delay < context_.harmless_delay)
    context_.harmless_delay = delay;
}

// A route that has stopped answering keeps its last limit. That may be a long queue, unless other relays of the peer
// deliver on time.
bool InterruptionMonitor::is_route_overloaded(const ServiceState& service) const {
  return service.route_overloaded && (!service.route_suspect || peer_.list_delivering_ingress_relays().empty() ||
                                      peer_.is_delivering_ingress(peer_.get_primary_relay()));
}

// An overload delays and sheds packets, but lets reports pass.
void InterruptionMonitor::track_total_silence() {
  const Instant now = context_.now;
  const bool is_unheard = peer_.is_report_fresh() && peer_.get_report().peer_silent && peer_.is_call_settled();
  unheard_start_time_ = is_unheard ? std::min(unheard_start_time_, now - kAudioSilenceTime) : kNever;
  if (!peer_.has_received_from_peer() || !peer_.is_either_caller_silent()) return;
  // A call that was already failing is a victim of the overload, and its recovery would prolong that. So only a silence
  // after the overload counts, and only if the routes have stopped answering.
  const bool was_failing = duration_ >= kRecoveryHoldTime;
  const Duration silence = std::max(now - unheard_start_time_, peer_.get_silence_duration());
  if (const RelayConnection* primary = attachments_.get_primary(); primary != nullptr && primary->is_healthy()) {
    const ServiceState& service = primary->get_state().service;
    if (service.relay_overloaded || is_route_overloaded(service)) return;
    // The peer's own recovery may reach a standby, which says nothing about the primary's route.
    const Duration primary_silence =
        now - std::max(primary->last_delivery_time, attachments_.get_primary_change_time());
    if (has_failed_route(service) &&
        (was_failing ? std::min(silence, now - shed_time_) : std::max(silence, primary_silence)) >= kFaultSilenceTime)
      total_silence_time_ = now;
  }
  if (was_failing) return;
  const bool has_lost_all_relays = !attachments_.has_healthy_relay() && !attachments_.is_narrow();
  if (silence >= (has_lost_all_relays ? kFaultSilenceTime : kCongestedSilenceTime) && now - shed_time_ > silence)
    total_silence_time_ = now;
}

// Whether a failure of the primary's route explains the last total silence, and that primary carries the call again.
bool InterruptionMonitor::has_route_returned() const {
  const RelayConnection* primary = attachments_.get_primary();
  return primary != nullptr && attachments_.get_primary_change_time() < route_failure_time_ &&
         total_silence_time_ - route_failure_time_ < kCongestedSilenceTime &&
         peer_.is_primary_delivering_through(primary->get_contact().id) &&
         !has_failed_route(primary->get_state().service);
}

// The recovery of all callers would overload a link that has just returned.
bool InterruptionMonitor::is_path_broken() const {
  return context_.now - total_silence_time_ <
             (are_primaries_disconnected() ? kCongestionHoldTime : kRecoveryHoldTime) &&
         !has_route_returned();
}

bool InterruptionMonitor::has_path_just_returned() const {
  return !is_path_broken() && context_.now - total_silence_time_ < kBacklogTime;
}

// A new silence after lasting loss is a new failure.
bool InterruptionMonitor::is_lasting() const {
  return is_interrupted_ &&
         (peer_.is_either_caller_silent() ? peer_.get_silence_duration() : duration_) >= kLongSilenceTime;
}

bool InterruptionMonitor::is_overloaded() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || !primary->is_healthy()) return false;
  const ServiceState& service = primary->get_state().service;
  if (service.relay_overloaded || is_route_overloaded(service)) return true;
  // A relay also announces overload after one stall, which explains a silence only briefly.
  return !is_path_broken() && (context_.now - primary->get_overload_time() < kRecoveryHoldTime ||
                               context_.now - shed_time_ < kCongestionHoldTime);
}

bool InterruptionMonitor::has_own_access_congestion() const {
  return context_.now - access_congestion_time_ < kRecoveryHoldTime;
}

bool InterruptionMonitor::has_access_congestion() const {
  return has_own_access_congestion() ||
         (peer_.get_report().access_congested && context_.now - peer_.get_report_time() < kCongestionHoldTime);
}

bool InterruptionMonitor::is_congested() const {
  return !is_path_broken() && context_.now - congestion_time_ <= kCongestionHoldTime;
}

// In both directions.
bool InterruptionMonitor::are_primaries_connected() const {
  const RelayConnection* primary = attachments_.get_primary();
  return primary != nullptr && peer_.is_primary_delivering_through(primary->get_contact().id) &&
         peer_.list_confirmed_relays().contains(primary->get_contact().id);
}

bool InterruptionMonitor::are_primaries_disconnected() const {
  const RelayConnection* primary = attachments_.get_primary();
  return primary != nullptr && attachments_.is_searching() && peer_.is_report_fresh() &&
         !peer_.is_primary_delivering_through(primary->get_contact().id);
}

bool InterruptionMonitor::is_primary_bypassed() const {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr || !peer_.is_report_fresh()) return false;
  const auto lacks_relay = [](const AttachmentList& delivering_relays, RelayId relay) {
    return !delivering_relays.empty() && !delivering_relays.contains(relay);
  };
  return are_primaries_disconnected() || lacks_relay(peer_.list_confirmed_relays(), primary->get_contact().id) ||
         lacks_relay(peer_.list_delivering_ingress_relays(), peer_.get_primary_relay());
}

}  // namespace wovenline

// Sends packets to a caller, and keeps the access policy informed.
#include "clock/time_bounds.h"
#include "relay/callers/caller_session.h"
#include "relay/connection_table.h"
#include "relay/forwarder.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// Recorded cellular uplinks are silent for up to about 3 s while their downlink delivers.
constexpr Duration kMaxUplinkOutage = 4s;

}  // namespace

bool CallerSession::deliver_packet(Packet& packet) {
  CallerLink& link = *selected_link_;
  link.prefetch_state();
  if (link.is_answering()) {
    send_to_caller(packet);
    return true;
  }
  // The outage may be that of the uplink alone. The caller's other relays then do not hear it either.
  if (link.role_ == PathRole::kActive && !is_video(packet.header.stream) && !link.is_local() &&
      link.get_silence_duration() < kMaxUplinkOutage) {
    Packet copy = packet;
    send_to_caller(copy);
  }
  return false;
}

void CallerSession::send_to_caller(Packet& packet) {
  CallerLink& link = *selected_link_;
  if (link.is_local() && link.intercept_packet(packet)) return;
  if (worker_.now - kDeliveryDeadline < reception_start_time_ && may_have_reached_predecessor(packet.header)) return;
  if (would_evade_shedding(packet.header.stream)) {
    worker_.increment_counter(RelayCounter::kShedPackets);
    return;
  }
  PacketHeader& header = packet.header;
  if (header.stream == Stream::kAudio && !recent_audio_.record_packet(worker_.now, header)) {
    // The header alone tells the caller that this ingress delivers too.
    if (!recent_audio_.has_several_ingresses(worker_.now)) return;
    packet.body = {};
  }
  // By this session's rank, so that both directions of a call are shed together.
  const Priority priority = is_video(header.stream) ? header.get_priority() : participant_->rank.get_audio_rank();
  if (header.stream != Stream::kReport && !worker_.cpu.admit_packet(priority, grant_.call_id)) {
    WOVENLINE_ASSERT(is_video(header.stream) || !is_primary() || priority < worker_.cpu.get_limit(grant_.call_id) ||
                         service_.is_call_shed(),
                     "a caller whose audio is shed for CPU has been told");
    worker_.increment_counter(RelayCounter::kShedPackets);
    return;
  }
  // The downlink's delay and the width of the caller's clock bound add up to one round trip.
  const Duration downlink_cost = std::min(link.round_trip_time_ - heartbeat_.clock_savings,
                                          heartbeat_.max_downlink_cost.value_or(Duration::max()));
  header.delay_ahead = std::max(downlink_cost, 0us) + kClockErrorAllowance;
  // A receiver that has retained a bound through its primary does not pay for the uplink to a distant standby.
  if (!is_primary() && header.stream == Stream::kAudio && parts_.forwarder.get_time_left(header) < 0us)
    header.delay_ahead = std::min(header.delay_ahead, link.round_trip_time_ / 2 + kClockErrorAllowance);
  // Whichever of a packet and its duplicate arrives first is the only one on this link, and needs its repair.
  header.is_duplicate = false;
  header.rank = 0;
  header.alternates = {};
  if (MessageOptions options; parts_.forwarder.fill_message_options(header, options)) {
    options.hops_ahead = 0;
    options.is_frame_part = is_video(header.stream);
    options.deferrable = header.stream == Stream::kReport || packet.body.empty() || may_defer_media(header, options);
    if (duplicate_link_ != nullptr && !is_video(header.stream))
      duplicate_link_->send_compressed_packet(packet, options);
    worker_.increment_counter(link.send_compressed_packet(packet, options) ? RelayCounter::kEgressPackets
                                                                           : RelayCounter::kShedPackets);
  }
  // Between its updates the policy is out of the cache, and its rate does not change.
  if (!is_video(header.stream) && link.link_.take_policy_update()) {
    link.round_trip_time_ = link.get_policy().get_base_round_trip_time();
    ServiceState service = service_;
    service.downlink_video_limit = encode_rate_limit(link.get_policy().get_video_payload_rate());
    service.downlink_audio_limit = encode_rate_limit(link.get_policy().get_audio_payload_rate());
    service.video_expiry_counter = link.link_.get_video_expiry_counter();
    update_service(service);
  }
}

bool CallerSession::would_evade_shedding(Stream stream) const {
  const PathRole role = selected_link_->role_;
  if (role <= PathRole::kBackground) return has_congested_trunk_to(caller_relays_);
  return role != PathRole::kActive && is_video(stream) && !caller_relays_.empty() &&
         has_congested_trunk_to({&caller_relays_.front(), 1});
}

bool CallerSession::has_received_audio(const PacketHeader& header) const {
  return recent_audio_.contains_packet(worker_.now, header) && !recent_audio_.has_several_ingresses(worker_.now);
}

// The wait must leave time for two retransmissions.
bool CallerSession::may_defer_media(const PacketHeader& header, const MessageOptions& options) const {
  const bool saves_needed_cpu = is_video(header.stream)
                                    ? worker_.cpu.get_load() > worker_.shared.config.link_tuning.video_deferral_cpu_load
                                    : service_.relay_overloaded && header.starts_audio_pair();
  return saves_needed_cpu &&
         options.latest_departure - worker_.now > 3 * selected_link_->round_trip_time_ + kDeferralLimit;
}

void CallerSession::update_access_policy(CallerLink& link, const CallerHeartbeat& heartbeat) {
  link.link_.set_background(heartbeat.role <= PathRole::kBackground);
  AccessPolicy& policy = link.get_policy();
  policy.set_role(heartbeat.role == PathRole::kActive ? AccessRole::kPrimary : AccessRole::kStandby);
  policy.set_audio_demand(DataRate::from_kbit_s(heartbeat.peer_rates_kbit_s[0]));
  policy.set_video_demand(sum_video_rates(heartbeat.peer_rates_kbit_s));
  policy.set_adaptive_encoder(heartbeat.peer_follows_target);
  if (heartbeat.role == PathRole::kActive && heartbeat.downlink_kbit_s != 0) {
    policy.adopt_capacity(worker_.now, DataRate::from_kbit_s(heartbeat.downlink_kbit_s));
    service_.downlink_video_limit = encode_rate_limit(policy.get_video_payload_rate());
  }
}

}  // namespace wovenline

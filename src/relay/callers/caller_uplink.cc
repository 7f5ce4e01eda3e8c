// Polices the packets of a caller, and hands them to the forwarder.
#include "relay/callers/caller_session.h"
#include "relay/callers/caller_table.h"
#include "relay/forwarder.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// The caller has new rates within this time.
constexpr Duration kRateChangeTime = 2s;
// A caller sends at most one echo probe per audio interval.
constexpr double kMaxEchoesPerSecond = 50;
// In packets.
constexpr int kBudgetMemory = 32;

}  // namespace

bool CallerSession::may_send_while_not_current(Stream stream) const {
  // A Detach can overtake the last audio and the last report.
  if (state_ == State::kClosed) return final_end_ == SessionEnd::kClosed && participant_->current_session == nullptr;
  // The instance may still prove to be the newest, and would not send its media again. Its report could close the call.
  return is_candidate() && (stream == Stream::kAudio || (is_video(stream) && !start_bounds_.is_known()));
}

void CallerSession::handle_packet(CallerLink& link, Packet& packet) {
  PacketHeader& header = packet.header;
  if (!is_current() && !may_send_while_not_current(header.stream)) return;
  if (header.call_id != grant_.call_id || header.sender != grant_.participant) {
    return worker_.increment_counter(RelayCounter::kMalformedMessages);
  }
  if (header.stream == Stream::kRelay && packet.body.empty()) return echo_probe(link, packet);
  if (is_second_copy(header)) return;
  // The backlog of an uplink's outage arrives at once, and must not use up the admitted rate of the packets behind it.
  if (parts_.forwarder.drop_if_expired(header)) {
    mark_active();
    return announce_cpu_limit();
  }
  if (!participant_->policer.admit_packet(worker_.now, packet, grant_.rates_kbit_s)) {
    ++policed_packets_;
    if (worker_.now - rate_change_time_ > kRateChangeTime) excess_time_ = worker_.now;
    if (header.stream == Stream::kAudio) audio_policing_time_ = worker_.now;

    return worker_.increment_counter(RelayCounter::kPolicedPackets);
  }
  mark_active();
  const bool is_video_packet = is_video(header.stream);
  // A front spreads one video stream over several ranks.
  if (!is_video_packet || !link.is_local())
    header.rank = is_video_packet ? participant_->rank.get_video_rank() : participant_->rank.get_audio_rank();
  if (!is_video_packet && !is_primary()) header.rank = get_copy_rank(header.rank);
  // A primary's state describes the caller's selected egress, and not one that it probes.
  const bool is_probe = header.is_duplicate && is_primary() && header.alternates.front() != peer_relays_.front();
  if (is_primary()) header.is_duplicate = is_probe;
  if (!is_probe) peer_relays_ = header.alternates;
  if (header.stream < Stream::kReport && !link.is_local()) select_local_egress(packet);
  const PathChoice result = parts_.forwarder.route_from_caller(
      packet, !is_primary(), heartbeat_.avoided_relay.value_or(kNoRelay), update_route_budget(header));
  // Audio and reports keep flowing while video is shed, so the state follows them.
  if (is_video_packet || header.stream == Stream::kData || is_probe) return;
  record_route(result);
}

// An SDK seals for a TURN peer's new instance before it changes the egress. The former relay could not pass the packet
// back to its ingress.
void CallerSession::select_local_egress(Packet& packet) const {
  AttachmentList& egresses = packet.header.alternates;
  const auto self = std::ranges::find(egresses, worker_.shared.config.self.id);
  if (self == egresses.begin() || self == egresses.end()) return;
  const CallerSession* peer = parts_.callers.find_session(grant_.call_id, grant_.participant ^ 1);
  if (peer != nullptr && peer->selected_link_->is_recipient(packet)) std::rotate(egresses.begin(), self, self + 1);
}

// The budget follows audio and reports, which do not wait behind video.
Duration CallerSession::update_route_budget(const PacketHeader& header) {
  if (!is_video(header.stream) && header.translation) {
    const Duration time_left = parts_.forwarder.get_time_left(header);
    mean_time_left_ =
        time_left + (mean_time_left_.value_or(time_left) - time_left) * (kBudgetMemory - 1) / kBudgetMemory;
  }
  return mean_time_left_.value_or(Duration::max());
}

void CallerSession::echo_probe(CallerLink& link, const Packet& packet) {
  if (!participant_->echo_bucket.take_tokens(worker_.now, 1, kMaxEchoesPerSecond)) {
    return worker_.increment_counter(RelayCounter::kPolicedPackets);
  }
  link.send_packet(packet, {.latest_departure = worker_.now + kControlMessageLifetime});
}

}  // namespace wovenline

#include "client/flow_sender.h"

namespace wovenline {
namespace {

// One deadline's worth of a 15 Mbit/s call.
constexpr size_t kMaxPendingPackets = 640;
// The receiver refuses send times that go back within an epoch, so a larger correction of mesh time starts a new one.
constexpr Duration kMaxSendTimeRegression = 500ms;
// The delays ahead are estimates, so every packet gets at least this long for its first transmission.
constexpr Duration kMinDepartureTime = 20ms;

}  // namespace

FlowSender::FlowSender(CallContext& context, AttachmentSet& attachments, const PeerTracker& peer, PacketRouter& router)
    : context_(context),
      attachments_(attachments),
      peer_(peer),
      router_(router),
      cipher_(context.ticket.end_to_end_key, context.ticket.call_id, context.ticket.participant),
      epoch_(context.entropy.draw_integer()) {
  for (uint16_t& sequence : last_sequences_) sequence = context.random();
}

bool FlowSender::send_payload(Instant offer_time, Stream stream, Bytes payload) {
  const uint16_t sequence = ++last_sequences_[static_cast<size_t>(stream)];
  if (stream != Stream::kReport) ++packet_counts_[to_index(get_stream_layer(stream))];
  flush_pending();
  if (const auto result = seal_and_send(offer_time, stream, sequence, payload)) return result == SendResult::kAccepted;
  if (pending_.size() >= kMaxPendingPackets) return false;
  pending_.push_back({offer_time, stream, sequence, ByteVector(payload.begin(), payload.end())});
  return true;
}

void FlowSender::send_totals() {
  const SendTotals totals{
      .uptime_ms = context_.get_uptime_ms(), .last_sequences = get_last_sequences(), .packet_counts = packet_counts_};
  MessageBuffer buffer;
  send_payload(context_.now, Stream::kReport, encode_message(totals, buffer));
}

void FlowSender::flush_pending() {
  if (pending_.empty()) return;
  std::erase_if(pending_, [this](const PendingPacket& packet) {
    return context_.now - packet.offer_time >= kDeliveryDeadline ||
           seal_and_send(packet.offer_time, packet.stream, packet.sequence, packet.payload);
  });
  if (pending_.empty()) pending_.shrink_to_fit();
}

void FlowSender::run_maintenance() {
  const RelayConnection* primary = attachments_.get_primary();
  if (primary == nullptr) return;
  if (const std::optional<ClockOffer> offer = context_.clock.create_offer(context_.now, context_.random)) {
    MessageBuffer buffer;
    send_payload(context_.now, Stream::kReport, encode_message(*offer, buffer));
  }
  const Duration round_trip_time = primary->get_policy().get_base_round_trip_time();
  const ClockSavings savings = context_.clock.get_savings(context_.now);
  uplink_cost_ = std::max(round_trip_time - savings.send, 0us);
  downlink_cost_ = std::max(round_trip_time - savings.receive, 0us);
  context_.heartbeat.clock_savings = savings.receive;
}

std::optional<SendResult> FlowSender::seal_and_send(Instant offer_time, Stream stream, uint16_t sequence,
                                                    Bytes payload) {
  const RelayConnection* primary = attachments_.get_primary();
  const std::optional<SendStamp> stamp = context_.clock.create_stamp(context_.now, offer_time);
  if (primary == nullptr || !stamp) return std::nullopt;
  if (stamp->scale == kUnprovenScale && stream != Stream::kReport) return std::nullopt;
  if (stamp->time < newest_send_time_ - kMaxSendTimeRegression) {
    ++epoch_;
    newest_send_time_ = stamp->time;
  }
  newest_send_time_ = std::max(newest_send_time_, stamp->time);
  const bool is_offer = stream == Stream::kReport && is_clock_offer(payload);
  const TimeScaleId scale = is_offer ? kUnprovenScale : stamp->scale;
  const MeshTime send_time = is_offer ? context_.clock.get_offer_send_time(offer_time, *stamp) : stamp->time;

  // Reports update the peer's estimate of this round trip, so an outdated estimate must not make them expire.
  const Duration peer_access_delay = stream == Stream::kReport ? 0us : peer_.get_report().access_round_trip_time;
  const PacketHeader header{.stream = stream,
                            .sender = context_.ticket.participant,
                            .call_id = context_.ticket.call_id,
                            .epoch = epoch_,
                            .sequence = sequence,
                            .send_time_ms = static_cast<uint16_t>(to_whole_milliseconds(send_time)),
                            .delay_ahead = peer_access_delay + kClockErrorAllowance};
  std::array<uint8_t, kMaxPayloadSize + kSealTagSize> body_buffer;
  const MutableBytes body = MutableBytes(body_buffer).first(payload.size() + kSealTagSize);
  cipher_.seal_payload(header, send_time, payload, body, scale);

  const RelayNotice& relay_state = primary->get_state();
  const Duration time_left =
      kDeliveryDeadline - uplink_cost_ - kClockErrorAllowance - relay_state.route_delay - header.delay_ahead;
  // A deferred packet shares the kernel messages of the next audio packet, if each hop can still retransmit it.
  const Duration path_round_trip = uplink_cost_ + 2 * relay_state.route_delay + peer_access_delay;
  const bool is_deferrable = is_video(stream) || (relay_state.service.relay_overloaded && header.starts_audio_pair());
  const MessageOptions options{.priority = header.get_priority(),
                               .latest_departure = std::max(offer_time + time_left, context_.now + kMinDepartureTime),
                               .hops_ahead = std::max<uint8_t>(relay_state.route_length, 1),
                               .deferrable = is_deferrable && time_left - kDeferralLimit >= path_round_trip * 3 / 2,
                               .is_frame_part = is_video(stream)};
  return router_.send_packet({header, body}, options) ? SendResult::kAccepted : SendResult::kDropped;
}

std::array<uint16_t, kLayerCount> FlowSender::get_last_sequences() const {
  std::array<uint16_t, kLayerCount> sequences{};
  std::copy_n(last_sequences_.begin(), kLayerCount, sequences.begin());
  return sequences;
}

}  // namespace wovenline
